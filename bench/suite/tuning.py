"""Tunes the rivals on validation data, runs them on the reported seeds, and keeps the results."""

import json
import multiprocessing
import re
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import asdict, dataclass, replace
from itertools import product
from pathlib import Path

import torch

from .rivals import Trial
from .runs import Draw, Run, Settings

RESULTS = Path(__file__).with_name("tuned")
TUNING_SEED = 100
#: How thorough a search is. Each tries more of a point's neighbours than the last.
DEPTHS = ("rate", "axes", "diagonals")

_RATES = [0.01 * 2.0**power for power in range(-12, 12)]
_ADAMW = {"lr": _RATES, "weight_decay": [0, 0.01, 0.03, 0.1, 0.3, 1, 3, 10, 30]}
#: The values that each setting may take.
GRIDS = {
    "sgd": {"lr": _RATES, "weight_decay": [0, 1e-5, 3e-5, 1e-4, 3e-4, 1e-3, 3e-3, 1e-2, 3e-2, 0.1]},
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
        "weight_decay": 0.01,
        "outer_lr": 1.0,
        "momentum": 0.9,
        "period": 2,
        "equalise": 0,
    },
}


class Results:
    """A folder with the lab's draws, and a file for each workload. By optimiser and pace, that has:

    - `tried`: each point of the search, as its settings and then its validation score;
    - `settings`: the best of those, once the search has ended;
    - `test`: what `Trial.test` found with them, for each seed, rate and time.
    """

    def __init__(self, folder: Path = RESULTS) -> None:
        self._folder = folder
        self._lock = threading.Lock()
        self._content = {path.stem: json.loads(path.read_text()) for path in folder.glob("*.json")}

    def settings(self, run: Run) -> Settings | None:
        return self.get(*_keys(run), "settings")

    def test(self, run: Run) -> dict[str, float] | None:
        return self.get(*_keys(run), "test", run.variant)

    def draw(self, run: Run) -> Draw | None:
        found = self.get("draws", str(run.workload.stations), str(run.seed))
        return found and Draw(**found)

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
            text = json.dumps(self._content[keys[0]], indent=1, sort_keys=True)
            # Lists and innermost objects go on one line.
            text = re.sub(r"\[[^{}:]*\]|\{[^{}\[]*\}", lambda m: " ".join(m[0].split()), text)
            self._folder.mkdir(parents=True, exist_ok=True)
            path = self._folder / f"{keys[0]}.json"
            path.write_text(text.replace("[ ", "[").replace(" ]", "]") + "\n")


def _keys(run: Run) -> tuple[str, str, str]:
    return run.workload_name, run.optimizer, run.pace


def neighbours(centre: Settings, grid: dict[str, list[float]]) -> list[list[Settings]]:
    """The points next to this one, for each of `DEPTHS`: along the rate, any setting, or two."""

    def near(name: str) -> list[float]:
        place = grid[name].index(centre[name])
        return grid[name][max(place - 1, 0) : place + 2]

    both = product(near("lr"), near("weight_decay"))
    return [
        [centre | {"lr": lr} for lr in near("lr")],
        [centre | {name: value} for name in grid for value in near(name)],
        [centre | {"lr": lr, "weight_decay": weight_decay} for lr, weight_decay in both],
    ]


def _start_worker() -> None:
    torch.set_num_threads(1)
    torch.set_float32_matmul_precision("high" if torch.cuda.is_available() else "highest")


@dataclass
class Tuner:
    """Fills in whatever the results lack, on a pool of processes."""

    results: Results
    draw: Callable[[int, int], Draw]
    jobs: int
    device: str = "cpu"
    fast: bool = False
    depth: str = DEPTHS[-1]
    #: Where to climb from, even if a search has already ended.
    start: Settings | None = None

    def complete(self, runs: list[Run]) -> None:
        searches = list(dict.fromkeys(Run(*_keys(run), TUNING_SEED) for run in runs))
        for run in searches + runs:
            if not self.results.draw(run):
                drawn = asdict(self.draw(stations := run.workload.stations, run.seed))
                self.results.put("draws", str(stations), str(run.seed), value=drawn)

        def complete_one(search: Run) -> None:
            self._test([run for run in runs if _keys(run) == _keys(search)], self._tune(search))

        context = multiprocessing.get_context("spawn")
        self._pool = ProcessPoolExecutor(self.jobs, context, _start_worker)
        with self._pool, ThreadPoolExecutor(len(searches)) as threads:
            list(threads.map(complete_one, searches))

    def _trial(self, run: Run, settings: Settings) -> Trial:
        return Trial(run, settings, self.results.draw(run), self.device, self.fast)

    def _tune(self, run: Run) -> Settings:
        """Climbs the grid until no neighbour is better, and takes the best point ever tried."""
        if (before := self.results.settings(run)) and not self.start:
            return before
        grid, keys = GRIDS[run.optimizer], _keys(run)
        tried = {tuple(row[:-1]): row[-1] for row in self.results.get(*keys, "tried") or []}

        def point(settings: Settings) -> tuple[float, ...]:
            return tuple(settings[name] for name in grid)

        def best_of(candidates: list[Settings]) -> Settings:
            untried = {point(each): each for each in candidates if point(each) not in tried}
            trials = (self._trial(run, each) for each in untried.values())
            running = [self._pool.submit(trial.validation_score) for trial in trials]
            for place, future in zip(untried, running, strict=True):
                tried[place] = future.result()
                print(*keys, untried[place], tried[place], file=sys.stderr)
                self.results.put(*keys, "tried", value=sorted([*p, s] for p, s in tried.items()))
            return max(candidates, key=lambda each: tried[point(each)])

        centre = self.results.settings(replace(run, pace="field")) or GUESSES[run.optimizer]
        centre, depth = centre | (self.start or {}), 0
        while depth <= DEPTHS.index(self.depth):
            better = best_of([centre, *neighbours(centre, grid)[depth]])
            centre, depth = better, depth + 1 if better == centre else 0
        best = dict(zip(grid, max(point(centre), *tried, key=tried.get), strict=True))
        if best != before:
            self.results.put(*keys, "test", value={})
            self.results.put(*keys, "settings", value=best)
        return best

    def _test(self, runs: list[Run], settings: Settings) -> None:
        lacking = [run for run in dict.fromkeys(runs) if not self.results.test(run)]
        running = [self._pool.submit(self._trial(run, settings).test) for run in lacking]
        for run, future in zip(lacking, running, strict=True):
            self.results.put(*_keys(run), "test", run.variant, value=future.result())
