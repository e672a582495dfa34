"""Gives Relaywood a tuned optimiser, and holds it against that optimiser run synchronously.

It makes a run for each combination of the options. The exit status is 1 if a goal was missed or a
run failed its audit.
"""

import argparse
import dataclasses
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

import torch

from . import lab, table
from .lab import Outcome
from .optimizers import OPTIMIZERS
from .runs import PACES, Run
from .tuning import DEPTHS, RESULTS, Results, Tuner
from .workloads import HELD_OUT, WORKLOADS


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m bench.suite", description=__doc__)
    add = parser.add_argument
    add("workloads", nargs="*", help=f"of {', '.join(WORKLOADS)} (default: all but the last three)")
    add("--given", nargs="+", choices=[*OPTIMIZERS, "diloco"], default=["adamw"])
    add("--pace", choices=PACES, default="field", help="a run takes 600 s, or 120 s if quick")
    add("--seeds", type=int, nargs="+", default=[201, 202, 203])
    add("--rate", type=float, nargs="+", default=[1], help="factors on the tuned rate")
    add("--time", type=float, nargs="+", default=[1], help="factors on the time")
    add("--out", type=Path, default=Path("out/suite"), help="runs already there are not repeated")
    add("--at-once", type=int, default=1, help="real runs at a time")
    add("--relaywood", type=Path, help="the command (default: a release build of this checkout)")
    add("--rivals-only", action="store_true", help="make no real runs")
    add("--results", type=Path, default=RESULTS, help="the folder of rivals' results to fill in")
    add("--jobs", type=int, default=os.cpu_count(), help="rivals' runs at a time")
    add("--device", choices=["cpu", "cuda"], default="cpu", help="where the rivals train")
    add("--fast", action="store_true", help="compile the rivals' GPTs; needs a C++ compiler")
    add("--depth", choices=DEPTHS, default=DEPTHS[-1], help="how thoroughly to tune a rival")
    add("--start", type=float, nargs=2, metavar=("LR", "DECAY"), help="tune again, from this point")
    arguments = parser.parse_args()
    if unknown := [name for name in arguments.workloads if name not in WORKLOADS]:
        parser.error(f"there is no workload named {unknown[0]}")
    if "diloco" in arguments.given and not arguments.rivals_only:
        parser.error("DiLoCo is only a rival: add --rivals-only")
    return arguments


def _outcome(command: Path, results: Results, out: Path, run: Run) -> Outcome:
    saved = out / run.name / "outcome.json"
    if not saved.exists():
        tuned, drawn = results.settings(run), results.draw(run)
        outcome = lab.carry_out(command, run, tuned, drawn, saved.parent)
        saved.write_text(json.dumps(dataclasses.asdict(outcome)))
        print(f"{run.name}: {outcome.score:.2f}", *outcome.broken, file=sys.stderr)
    return Outcome(**json.loads(saved.read_text()))


def main() -> int:
    arguments = _arguments()
    torch.set_num_threads(1)
    if not (command := arguments.relaywood):
        build = ["cargo", "build", "--quiet", "--release", "--bin=relaywood"]
        subprocess.run(build, cwd=lab.ROOT, check=True)
        command = lab.ROOT / "target/release/relaywood"
    names = arguments.workloads or [name for name in WORKLOADS if name not in HELD_OUT]
    options = product(names, arguments.given, arguments.rate, arguments.time, arguments.seeds)
    runs = [
        Run(name, given, arguments.pace, seed, *factors) for name, given, *factors, seed in options
    ]

    results = Results(arguments.results)
    rivals = [*map(table.usual, runs), *(dataclasses.replace(run, time=1) for run in runs)]
    start = arguments.start and dict(zip(("lr", "weight_decay"), arguments.start, strict=True))
    search = arguments.jobs, arguments.device, arguments.fast, arguments.depth, start
    Tuner(results, partial(lab.draw, command), *search).complete(rivals)
    if arguments.rivals_only:
        return 0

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
