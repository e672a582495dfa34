"""Tunes the rivals on validation data, runs them on the reported seeds, and keeps the results."""

import json
import math
import multiprocessing
import re
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import safetensors.torch
import torch

from .rivals import Settings, Trial
from .workloads import PRETRAINED, WORKLOADS, Workload

RESULTS = Path(__file__).with_name("rivals.json")
TUNING_SEED = 100

_RATES = [0.01 * 2.0**power for power in range(-12, 12)]
_ADAMW = {"lr": _RATES, "weight_decay": [0, 0.01, 0.1, 0.3, 1, 3, 10, 30]}
#: The values that each setting may take.
GRIDS = {
    "sgd": {"lr": _RATES, "weight_decay": [0, 1e-5, 1e-4, 3e-4, 1e-3, 3e-3, 1e-2, 3e-2, 0.1]},
    "adamw": _ADAMW,
    "muon": _ADAMW,
    "diloco": {
        "lr": _RATES,
        "weight_decay": _ADAMW["weight_decay"],
        "outer_lr": [0.1, 0.2, 0.4, 0.7, 1.0, 1.4, 2.0, 2.8],
        "momentum": [0.5, 0.8, 0.9, 0.95],
        "period": [1, 2, 4, 8, 16, 32],
        "equalise": [0, 1],
    },
}
#: Where each search starts.
GUESSES = {
    "sgd": {"lr": 0.32, "weight_decay": 1e-4},
    "adamw": {"lr": 0.01, "weight_decay": 0.1},
    "muon": {"lr": 0.02, "weight_decay": 0.1},
    "diloco": {
        "lr": 0.005,
        "weight_decay": 0.1,
        "outer_lr": 1.0,
        "momentum": 0.9,
        "period": 2,
        "equalise": 0,
    },
}


class Results:
    """The file of rivals' results. Under each workload and rival it has:

    - `tried`: each point of the search, as its settings and then its validation score;
    - `settings`: the best of those, once the search has ended;
    - `test`: their test score for each seed.
    """

    def __init__(self, path: Path = RESULTS) -> None:
        self._path = path
        self._lock = threading.Lock()
        self._content = json.loads(path.read_text()) if path.exists() else {}

    def get(self, *keys: str):
        """What is under these keys, or None."""
        found = self._content
        for key in keys:
            if (found := found.get(key)) is None:
                break
        return found

    def put(self, *keys: str, value) -> None:
        with self._lock:
            place = self._content
            for key in keys[:-1]:
                place = place.setdefault(key, {})
            place[keys[-1]] = value
            text = json.dumps(self._content, indent=1, sort_keys=True)
            # Lists and innermost objects go on one line.
            text = re.sub(r"\[[^{}:]*\]|\{[^{}\[]*\}", lambda m: " ".join(m[0].split()), text)
            self._path.write_text(text.replace("[ ", "[").replace(" ]", "]") + "\n")


def neighbours(settings: Settings, grid: dict[str, list[float]]) -> Iterator[Settings]:
    """The points that are one place up or down in one setting."""
    for name, values in grid.items():
        place = values.index(settings[name])
        for value in values[max(place - 1, 0) : place + 2]:
            if value != settings[name]:
                yield settings | {name: value}


def _start_worker() -> None:
    torch.set_num_threads(1)
    torch.set_float32_matmul_precision("high" if torch.cuda.is_available() else "highest")


def _score(trial: Trial, part: str) -> float:
    rows = getattr(trial.workload.data(trial.device), part)
    score = trial.workload.score(trial.train(), rows)
    return round(max(score, 0.0), 2) if math.isfinite(score) else 0.0


def _pretrain(trial: Trial) -> None:
    weights = {name: tensor.half().cpu() for name, tensor in trial.train().state_dict().items()}
    safetensors.torch.save_file(weights, PRETRAINED)


class Tuner:
    """Fills in whatever the results lack, on a pool of processes."""

    def __init__(
        self,
        results: Results,
        draw_speeds: Callable[[int], list[float]],
        jobs: int,
        device: str,
        fast: bool,
    ) -> None:
        self._results, self._draw_speeds = results, draw_speeds
        self._device, self._fast = device, fast
        self._pool = ProcessPoolExecutor(jobs, multiprocessing.get_context("spawn"), _start_worker)

    def complete(self, wanted: list[tuple[Workload, str]], seeds: list[int]) -> None:
        for seed in map(str, (TUNING_SEED, *seeds)):
            if not self._results.get("speeds", seed):
                self._results.put("speeds", seed, value=self._draw_speeds(int(seed)))
        with self._pool, ThreadPoolExecutor(len(wanted) + 1) as threads:
            if any(workload.fine_tune for workload, _ in wanted) and not PRETRAINED.exists():
                trial = self._trial(WORKLOADS["gpt"], "muon", GUESSES["muon"], TUNING_SEED)
                self._pool.submit(_pretrain, trial).result()
            list(threads.map(lambda pair: self._test(*pair, seeds), wanted))

    def _trial(self, workload: Workload, rival: str, settings: Settings, seed: int) -> Trial:
        speeds = self._results.get("speeds", str(seed))
        return Trial(workload, rival, settings, seed, speeds, self._device, self._fast)

    def _tune(self, workload: Workload, rival: str) -> Settings:
        """Climbs the grid until every neighbour of the best point has been tried."""
        grid, keys = GRIDS[rival], (workload.name, rival)
        if settings := self._results.get(*keys, "settings"):
            return settings
        tried = {tuple(row[:-1]): row[-1] for row in self._results.get(*keys, "tried") or []}
        while True:
            best = dict(zip(grid, max(tried, key=tried.get), strict=True)) if tried else None
            centre = best or GUESSES[rival]
            points = {tuple(s.values()): s for s in (centre, *neighbours(centre, grid))}
            running = {
                point: self._pool.submit(
                    _score, self._trial(workload, rival, settings, TUNING_SEED), "validation"
                )
                for point, settings in points.items()
                if point not in tried
            }
            if not running:
                self._results.put(*keys, "settings", value=best)
                return best
            for point, future in running.items():
                tried[point] = future.result()
                print(*keys, points[point], tried[point], file=sys.stderr)
                self._results.put(*keys, "tried", value=sorted([*p, s] for p, s in tried.items()))

    def _test(self, workload: Workload, rival: str, seeds: list[int]) -> None:
        settings, keys = self._tune(workload, rival), (workload.name, rival, "test")
        running = {
            seed: self._pool.submit(_score, self._trial(workload, rival, settings, seed), "test")
            for seed in seeds
            if self._results.get(*keys, str(seed)) is None
        }
        for seed, future in running.items():
            self._results.put(*keys, str(seed), value=future.result())
