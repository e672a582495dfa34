"""Runs the workloads on real stations, and holds them against tuned rivals.

With no options it makes every run that the goals need, for three seeds. The exit status is 1 if a
goal was missed or a run failed its audit.
"""

import argparse
import dataclasses
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import torch

from . import lab, table
from .lab import Outcome, Run
from .rivals import RIVALS, SYNCHRONOUS
from .tuning import RESULTS, Results, Tuner
from .workloads import WORKLOADS, Workload


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m bench.suite", description=__doc__)
    add = parser.add_argument
    add("workloads", nargs="*", help=f"of {', '.join(WORKLOADS)} (default: the held-out ones)")
    add("--seeds", type=int, nargs="+", default=[101, 102, 103])
    add("--rate", type=float, nargs="+", help="run with the rate multiplied by each of these")
    add("--time", type=float, nargs="+", help="run with the time multiplied by each of these")
    add("--out", type=Path, default=Path("out/suite"), help="runs already there are not repeated")
    add("--at-once", type=int, default=1, help="real runs at a time; each needs 2 to 12 cores")
    add("--relaywood", type=Path, help="the command (default: a release build of this checkout)")
    add(
        "--cached",
        action="store_true",
        help="run no rival that the results lack, but for AdamW's rate",
    )
    add("--rivals-only", action="store_true", help="make no real runs")
    add("--results", type=Path, default=RESULTS, help="the file of rivals' results to fill in")
    add("--jobs", type=int, default=os.cpu_count(), help="rivals' runs at a time")
    add("--device", choices=["cpu", "cuda"], default="cpu", help="where the rivals train")
    add("--fast", action="store_true", help="compile the rivals' models; needs a C++ compiler")
    arguments = parser.parse_args()
    if unknown := [name for name in arguments.workloads if name not in WORKLOADS]:
        parser.error(f"there is no workload named {unknown[0]}")
    return arguments


def _variants(workload: Workload, arguments: argparse.Namespace) -> list[tuple[float, float]]:
    """The factors on the rate and on the time with which to run this workload."""
    if arguments.rate or arguments.time:
        return [(rate, time) for rate in arguments.rate or [1] for time in arguments.time or [1]]
    return [(1, 1), (1, 0.5), (3, 1), (1 / 3, 1)] if workload.name == "gpt" else [(1, 1)]


def _outcome(command: Path, results: Results, out: Path, run: Run) -> Outcome:
    saved = out / run.name / "outcome.json"
    if not saved.exists():
        adamw = results.get(run.workload.rate_from or run.workload.name, "adamw", "settings")
        outcome = lab.carry_out(command, run, adamw, results.get("speeds", str(run.seed)), out)
        saved.write_text(json.dumps(dataclasses.asdict(outcome)))
        print(run.name, outcome, file=sys.stderr)
    return Outcome(**json.loads(saved.read_text()))


def main() -> int:
    arguments = _arguments()
    torch.set_num_threads(1)
    named = [WORKLOADS[name] for name in arguments.workloads]
    workloads = named or [workload for workload in WORKLOADS.values() if workload.reported]
    if not (command := arguments.relaywood):
        build = ["cargo", "build", "--quiet", "--release", "--bin=relaywood"]
        subprocess.run(build, cwd=lab.ROOT, check=True)
        command = lab.ROOT / "target/release/relaywood"
    for workload in workloads:
        workload.data()

    results = Results(arguments.results)
    wanted = [(w, rival) for w in workloads for rival in (RIVALS if w.diloco else SYNCHRONOUS)]
    rates = [(WORKLOADS[w.rate_from or w.name], "adamw") for w in workloads]
    untuned = [(w, rival) for w, rival in rates if not results.get(w.name, rival, "settings")]
    tuner = Tuner(
        results, partial(lab.draw_speeds, command), arguments.jobs, arguments.device, arguments.fast
    )
    tuner.complete(
        list(dict.fromkeys(untuned + ([] if arguments.cached else wanted))), arguments.seeds
    )
    if arguments.rivals_only:
        return 0

    runs = [
        Run(workload, seed, *factors)
        for workload in workloads
        for factors in _variants(workload, arguments)
        for seed in arguments.seeds
    ]
    # Seed by seed, so that the heaviest runs do not coincide.
    order = sorted(runs, key=lambda run: run.seed)
    with ThreadPoolExecutor(arguments.at_once) as pool:
        carry_out = partial(_outcome, command, results, arguments.out.resolve())
        outcomes = dict(zip(order, pool.map(carry_out, order), strict=True))
    text, passed = table.render({run: outcomes[run] for run in runs}, results)
    print(text)
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
