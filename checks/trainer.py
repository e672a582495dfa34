"""A Python client. It trains, and writes down all that it is told, as soon as it is told."""

from __future__ import annotations

import hashlib
import importlib.machinery
import importlib.util
import json
import math
import time
import warnings
from itertools import pairwise
from pathlib import Path

import numpy as np

from . import task
from .plan import Plan, Station

#: How often receipts are collected. One that is on its way when the power goes is not witnessed.
POLL_S = 0.02
#: The part of the run in which a wild trainer sends gradients that are huge, or not numbers.
WILD = (0.1, 0.2)


class Torch:
    """A trainer on the package's public interface."""

    def __init__(self, folder: Path, first: task.Weights, rows: int) -> None:
        import torch

        import relaywood

        torch.set_num_threads(1)
        self._model = torch.nn.Module()
        widths = pairwise(task.WIDTHS)
        self._model.layers = torch.nn.ModuleList(torch.nn.Linear(*pair) for pair in widths)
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


class Native:
    """The same on the package's native module alone, for machines that have no room for torch."""

    def __init__(self, folder: Path, first: task.Weights, rows: int) -> None:
        package = importlib.util.find_spec("relaywood").submodule_search_locations
        spec = importlib.machinery.PathFinder.find_spec("relaywood._native", package)
        native = importlib.util.module_from_spec(spec)
        spec.loader.exec_module(native)
        self.weights = first
        self._arrays = [w.reshape(-1) for w in first.values()]
        self._station = native.Station(folder, json.dumps(task.describe(first)), self._arrays)
        self._station.set_rows(rows)
        while not (reading := self._station.read(self._arrays)):
            time.sleep(POLL_S)
        self._reading = reading

    def is_running(self) -> bool:
        return not self._station.is_over()

    def step(self, slopes: task.Weights, loss: float) -> None:
        self._station.submit(self._reading, [slope.ravel() for slope in slopes.values()], loss)
        self._reading = self._station.read(self._arrays)

    def round(self) -> int:
        return json.loads(self._station.status())["round"]

    def receipts(self) -> list[tuple]:
        entries = self._station.receipts()
        return [("{}/{:08x}/{}".format(*update), *rest) for update, *rest in entries]

    def finish(self) -> None:
        while not self._station.read_final(self._arrays):
            time.sleep(POLL_S)
        time.sleep(1)
        deadline_s = time.monotonic() + 9
        while json.loads(self._station.status())["children"] and time.monotonic() < deadline_s:
            time.sleep(POLL_S)
        self._station.stop()


def flat(weights: task.Weights) -> np.ndarray:
    return np.concatenate([w.ravel() for w in weights.values()])


def digest(weights: task.Weights) -> str:
    return hashlib.sha256(flat(weights).tobytes()).hexdigest()


def train(plan: Plan, station: Station, folder: Path, diary: Path) -> None:
    """Steps at the station's pace until the run is over. The diary gets one JSON list a line."""
    data, rng = task.load(folder / "data.safetensors"), np.random.default_rng()
    kind = {"torch": Torch, "native": Native}[station.client]
    client = kind(folder, task.first_weights(plan.seed), len(data["y"]))
    out = diary.open("a", buffering=1)

    def note(*fields) -> None:
        out.write(json.dumps([time.time(), *fields]) + "\n")

    def collect() -> None:
        for receipt in client.receipts():
            note("receipt", *receipt)

    start_s = due_s = time.monotonic()
    read_after = None
    while client.is_running():
        rows = rng.integers(len(data["y"]), size=task.BATCH)
        slopes, loss = task.gradient(client.weights, data["x"][rows], data["y"][rows])
        if station.wild and WILD[0] < (time.monotonic() - start_s) / plan.duration_s < WILD[1]:
            factor = np.float32(rng.choice([1e9, -1e9, math.nan, math.inf]))
            slopes = {name: (slope + 1) * factor for name, slope in slopes.items()}
            note("wild")
        due_s = max(due_s + 1 / station.steps_per_s, time.monotonic())
        while (left_s := due_s - time.monotonic()) > 0:
            collect()
            time.sleep(min(left_s, POLL_S))
        before, round_before = flat(client.weights), client.round()
        client.step(slopes, loss)
        if read_after is not None:
            moved = float(np.linalg.norm(flat(client.weights) - before))
            note("read", client.round() - read_after, moved)
        read_after = round_before
        collect()
    client.finish()
    collect()
    note("final", digest(client.weights))
