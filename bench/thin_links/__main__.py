"""Holds the coarse stream against the full one and against tuned rivals, all on the same thin links.

A full-width sweep lasts over 30 of the slowest station's steps. The rivals' results are kept in
`bench/thin_links/tuned`, and whatever that lacks is worked out first, which can take hours.
"""

import argparse
import json
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path

import torch

from bench.suite import lab
from bench.suite.runs import Run
from bench.suite.tuning import Results

from . import stations
from .rivals import PACE, THIN, ThinRun, ThinTuner

RIVALS = {"diloco": "DiLoCo, 4 bits", "muon": "Muon on a bf16 ring"}


def _arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("python -m bench.thin_links", description=__doc__)
    add = parser.add_argument
    add("--workloads", nargs="+", choices=THIN, default=list(THIN))
    add("--kinds", nargs="*", choices=stations.KINDS, default=list(stations.KINDS))
    add("--rivals", nargs="*", choices=RIVALS, default=list(RIVALS))
    add("--seeds", type=int, nargs="+", default=[201, 202, 203])
    add("--out", type=Path, default=Path("out/thin"), help="runs already there are not repeated")
    add("--at-once", type=int, default=1, help="runs at a time; one of the GPT needs 5 cores")
    add("--relaywood", type=Path, default=lab.ROOT / "target/release/relaywood")
    add("--results", type=Path, default=Path(__file__).with_name("tuned"))
    return parser.parse_args()


def main() -> None:
    arguments = _arguments()
    torch.set_num_threads(1)
    results, cases = Results(arguments.results), list(product(arguments.workloads, arguments.seeds))
    # Relaywood is given the AdamW that is best for synchronous training, as in the suite.
    given = {(name, seed): Run(name, "adamw", "field", seed) for name, seed in cases}
    rivals = [Run(name, rival, PACE, seed) for rival in arguments.rivals for name, seed in cases]
    draw = partial(lab.draw, arguments.relaywood)
    tuner = ThinTuner(results, draw, arguments.at_once, fast=True, depth="axes")
    if wanted := [run for run in given.values() if not results.settings(run)] + rivals:
        tuner.complete(wanted)
    for run in rivals:
        print(run.workload_name, run.seed, RIVALS[run.optimizer], results.test(run)["score"])

    def outcome(name: str, seed: int, kind: str) -> str:
        saved = arguments.out.resolve() / f"{name}-{seed}-{kind}" / "outcome.json"
        if not saved.exists():
            (protocol, time), usual = stations.KINDS[kind], given[name, seed]
            run = ThinRun(name, "adamw", PACE, seed, time=time)
            drawn = results.draw(run) or draw(run.workload.stations, seed)
            text = stations.scenario(run, protocol, results.settings(usual), drawn)
            found = stations.carry_out(arguments.relaywood, run, text, saved.parent)
            saved.write_text(json.dumps(found))
        return f"{name} {seed} {kind} {saved.read_text()}"

    with ThreadPoolExecutor(arguments.at_once) as pool:
        for line in [pool.submit(outcome, *case, k) for case in cases for k in arguments.kinds]:
            print(line.result(), flush=True)


if __name__ == "__main__":
    main()
