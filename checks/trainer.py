"""A Python client. It trains, and writes down all that it is told, as soon as it is told."""

from __future__ import annotations

import hashlib
import json
import math
import time
import warnings
from pathlib import Path

import numpy as np

import relaywood

from . import task
from .plan import Plan, Station

#: How often receipts are collected. One that is on its way when the power goes is not witnessed.
POLL_S = 0.02
#: The part of the run in which a wild trainer sends gradients that are huge, or not numbers.
WILD = (0.1, 0.2)
#: A trainer that pushes sends a vector this many times as long as its gradient.
PUSH = 3


class Torch:
    """A trainer on the package's public interface."""

    def __init__(self, folder: Path, first: task.Weights, rows: int) -> None:
        import torch

        torch.set_num_threads(1)
        self._model = torch.nn.Module()
        shapes = (w.shape[::-1] for w in first.values() if w.ndim == 2)
        self._model.layers = torch.nn.ModuleList(torch.nn.Linear(*shape) for shape in shapes)
        sgd = torch.optim.SGD(self._model.parameters(), lr=task.RATE, momentum=0.9)
        self._optimizer = relaywood.Optimizer(self._model, sgd, folder)
        self.weights = {name: self._model.get_parameter(name).detach().numpy() for name in first}
        self._batches = self._optimizer.repeat(torch.utils.data.DataLoader(range(rows)))

    def is_running(self) -> bool:
        return next(self._batches, None) is not None

    def step(self, slopes: task.Weights, loss: float) -> None:
        for name, parameter in self._model.named_parameters():
            parameter.grad = parameter.new_tensor(slopes[name])
        with warnings.catch_warnings(action="ignore"):
            self._optimizer.step(loss=loss)

    def round(self) -> int:
        return self._optimizer.status().round

    def receipts(self) -> list[tuple]:
        return [(str(r.update), r.state, r.round, r.age) for r in self._optimizer.receipts()]

    def finish(self) -> None:
        self._optimizer.finish()


class Arrays:
    """The same on `relaywood.arrays`, for machines that have no room for torch."""

    def __init__(self, folder: Path, first: task.Weights, rows: int) -> None:
        self._station = relaywood.arrays.Station(first, relaywood.arrays.SGD(task.RATE), folder)
        self.weights = self._station.weights

    def is_running(self) -> bool:
        return self._station.running

    def step(self, slopes: task.Weights, loss: float) -> None:
        with warnings.catch_warnings(action="ignore"):
            self._station.step(slopes, loss=loss)

    def round(self) -> int:
        return self._station.status().round

    def receipts(self) -> list[tuple]:
        return [(str(r.update), r.state, r.round, r.age) for r in self._station.receipts()]

    def finish(self) -> None:
        self._station.finish()


def flat(weights: task.Weights) -> np.ndarray:
    return np.concatenate([w.ravel() for w in weights.values()])


def digest(weights: task.Weights) -> str:
    return hashlib.sha256(flat(weights).tobytes()).hexdigest()


def train(plan: Plan, station: Station, folder: Path, diary: Path) -> None:
    """Steps at the station's pace until the run is over. The diary gets one JSON list a line."""
    data, rng = task.load(folder / "data.safetensors"), np.random.default_rng()
    kind = {"torch": Torch, "arrays": Arrays}[station.client]
    client = kind(folder, task.first_weights(plan), len(data["y"]))
    out = diary.open("a", buffering=1)

    def note(*fields) -> None:
        out.write(json.dumps([time.time(), *fields]) + "\n")

    def collect() -> None:
        for receipt in client.receipts():
            note("receipt", *receipt)

    start_s = due_s = time.monotonic()
    read_after = None
    push = {name: rng.normal(size=w.shape) for name, w in client.weights.items()}
    while client.is_running():
        rows = rng.integers(len(data["y"]), size=task.BATCH)
        slopes, loss = task.gradient(client.weights, data["x"][rows], data["y"][rows])
        if station.wild and WILD[0] < (time.monotonic() - start_s) / plan.duration_s < WILD[1]:
            factor = np.float32(rng.choice([1e9, -1e9, math.nan, math.inf]))
            slopes = {name: (slope + 1) * factor for name, slope in slopes.items()}
            note("wild")
        if station.pushes:
            factor = PUSH * np.linalg.norm(flat(slopes)) / np.linalg.norm(flat(push))
            slopes = {name: factor * part for name, part in push.items()}
        due_s = max(due_s + 1 / station.steps_per_s, time.monotonic())
        while (left_s := due_s - time.monotonic()) > 0:
            collect()
            time.sleep(min(left_s, POLL_S))
        before, round_before = flat(client.weights), client.round()
        client.step(slopes, loss)
        if read_after is not None:
            moved = float(np.linalg.norm(flat(client.weights) - before))
            note("read", client.round() - read_after, moved, read_after)
        read_after = round_before
        collect()
    client.finish()
    collect()
    note("final", digest(client.weights))
