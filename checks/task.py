"""The check's own data, network and synchronous baseline, in NumPy."""

from __future__ import annotations

import math
from functools import cache
from itertools import pairwise
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save_file

from .plan import Plan

BATCH = 32
#: The rate that the operator tells the run. The baseline searches for its own.
RATE = 0.1
ROWS = 120_000
TEST_ROWS = 24_000
BLOBS = 8

Weights = dict[str, np.ndarray]


class Task:
    """Twelve classes of overlapping blobs, seen through bent sensors.

    Nine tenths of a machine's rows come from its own few classes.
    """

    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        rng = np.random.default_rng([plan.seed, 0])
        classes = plan.widths[-1]
        self.centres = rng.normal(size=(classes, BLOBS, 7))
        self.sensors = rng.normal(size=(7, plan.widths[0])) / 3
        own = math.ceil(classes / plan.machines) + 1
        self.shares = np.full((plan.machines, classes), 0.1 / classes)
        for machine in range(plan.machines):
            first = machine * classes // plan.machines
            self.shares[machine, np.arange(first, first + own) % classes] += 0.9 / own

    def _draw(self, shares: np.ndarray, rows: int, stream: int) -> Weights:
        rng = np.random.default_rng([self.plan.seed, 1, stream])
        y = rng.choice(len(shares), rows, p=shares)
        causes = self.centres[y, rng.integers(BLOBS, size=rows)] + 0.5 * rng.normal(size=(rows, 7))
        x = 1.5 * np.tanh(causes @ self.sensors)
        x += 0.15 * rng.normal(size=x.shape)
        return {"x": x.astype(np.float32), "y": y.astype(np.int64)}

    def shard(self, number: int) -> Weights:
        stations = self.plan.stations
        return self._draw(self.shares[stations[number].machine], ROWS // len(stations), number + 1)

    def accuracy(self, weights: Weights) -> float:
        """In percent, on fresh rows from all machines alike."""
        test = self._draw(self.shares.mean(axis=0), TEST_ROWS, 0)
        logits = _forward(weights, test["x"])[-1]
        return 100 * float(np.mean((logits.argmax(1) == test["y"]) & np.isfinite(logits).all(1)))


def first_weights(plan: Plan) -> Weights:
    """In order of name, which is the order of a run's flat list."""
    rng, weights = np.random.default_rng([plan.seed, 2]), {}
    for k, (inputs, outputs) in enumerate(pairwise(plan.widths)):
        weights[f"layers.{k}.bias"] = np.zeros(outputs, np.float32)
        matrix = rng.normal(size=(outputs, inputs)) / math.sqrt(inputs)
        weights[f"layers.{k}.weight"] = matrix.astype(np.float32)
    return weights


def save(tensors: Weights, path: Path) -> None:
    save_file(tensors, path)


def load(path: Path) -> Weights:
    return dict(sorted(load_file(path).items()))


def _forward(weights: Weights, x: np.ndarray) -> list[np.ndarray]:
    outputs, layers = [x], len(weights) // 2
    for k in range(layers):
        output = outputs[-1] @ weights[f"layers.{k}.weight"].T + weights[f"layers.{k}.bias"]
        outputs.append(np.maximum(output, 0) if k < layers - 1 else output)
    return outputs


def gradient(weights: Weights, x: np.ndarray, y: np.ndarray) -> tuple[Weights, float]:
    """The gradient of the mean cross-entropy, and that loss."""
    *inputs, logits = _forward(weights, x)
    error = np.exp(np.maximum(logits - logits.max(axis=1, keepdims=True), -30))
    error /= error.sum(axis=1, keepdims=True)
    loss = -float(np.log(error[np.arange(len(y)), y]).mean())
    error[np.arange(len(y)), y] -= 1
    error /= len(y)
    slopes = {}
    for k in reversed(range(len(inputs))):
        slopes[f"layers.{k}.weight"] = error.T @ inputs[k]
        slopes[f"layers.{k}.bias"] = error.sum(axis=0)
        error = (error @ weights[f"layers.{k}.weight"]) * (inputs[k] > 0)
    return {name: slopes[name] for name in weights}, loss


def baseline(plan: Plan) -> dict:
    """Synchronous SGD with no faults and a free network, for as many steps as the slowest station
    could take. The rate is searched until both neighbours are worse, and then the weight decay."""
    task = Task(plan)
    shards = [task.shard(station.number) for station in plan.stations]
    x, y = (np.stack([shard[key] for shard in shards]) for key in "xy")
    steps = int(plan.duration_s * min(station.steps_per_s for station in plan.stations))
    tried = []

    @cache
    def score(rate: float, decay: float) -> float:
        with np.errstate(all="ignore"):
            accuracy = task.accuracy(_train(x, y, steps, rate, decay, plan))
        tried.append({"rate": rate, "decay": decay, "accuracy": accuracy})
        return accuracy

    rate = 4 * RATE
    while (best := max(rate, rate / 2, rate * 2, key=lambda each: score(each, 0.0))) != rate:
        rate = best
    for decay in (3e-5, 1e-4, 3e-4):
        score(rate, decay)
    return max(tried, key=lambda each: each["accuracy"]) | {"steps": steps, "tried": tried}


def _train(x, y, steps: int, rate: float, decay: float, plan: Plan) -> Weights:
    """Nesterov momentum, with a warm-up and a cosine. Every station gives one minibatch a step."""
    rng, weights = np.random.default_rng([plan.seed, 3]), first_weights(plan)
    velocity = {name: np.zeros_like(w) for name, w in weights.items()}
    stations = np.arange(len(x)).repeat(BATCH)
    for step in range(steps):
        rows = rng.integers(x.shape[1], size=len(stations))
        slopes, _ = gradient(weights, x[stations, rows], y[stations, rows])
        now = rate * min(1, 20 * (step + 1) / steps) * (1 + math.cos(math.pi * step / steps)) / 2
        for name, w in weights.items():
            slope = slopes[name] + decay * w
            velocity[name] = 0.9 * velocity[name] + slope
            w -= now * (slope + 0.9 * velocity[name])
    return weights
