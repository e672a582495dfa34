"""Tries the optimiser on the suite's workloads in virtual time: seconds for a table, on one core.

The step, the look-ahead and the quantiser are the product's own. The protocol is left out, and a
quarter of the stations are away for a tenth of the run. Confirm what it says on real stations.
"""

import argparse
import json
import math
import statistics
import subprocess
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from multiprocessing import get_context
from pathlib import Path

import torch
from torch import nn

from relaywood._model import Model

from . import optimizers
from .lab import ROOT
from .runs import STEPS, Run
from .tuning import RESULTS, Results
from .workloads import HELD_OUT, losses

DRIVER = ROOT / "target/release/examples/virtual_time"
#: For each pace, the sweeps in the slowest station's step, and from an update to its seal.
SWEEPS = {"field": (8, 1), "quick": (4, 3)}
#: A station that is quicker than this takes more minibatches at once, and not more steps.
MOST_SPEED = 3


def train(run: Run, recipe: dict[str, float], folder: Path, driver: Path) -> float:
    """The run's test score, with these numbers of the recipe changed."""
    workload, results = run.workload, Results(folder)
    tuned, drawn = results.settings(run), results.draw(run).speeds
    model, data = workload.model(run.seed), workload.data()
    own = optimizers.build(run.optimizer, model, tuned["lr"] * run.rate, tuned["weight_decay"])
    given = Model(model, own)
    described, parameters = json.loads(given.describe()), [t.parameter for t in given.trained]
    weights = nn.utils.parameters_to_vector(parameters).detach()
    speeds = [speed / drawn[0] for speed in drawn]
    step_sweeps, latency = SWEEPS[run.pace]
    sweeps, stations = int(STEPS * run.time * step_sweeps), len(speeds)
    trial = {
        "shapes": [
            [t.parameter.numel(), 1] if t.by_value else [len(t.parameter), t.parameter[0].numel()]
            for t in given.trained
        ],
        "optimizer": {
            "rate": described["rate"],
            "groups": [tensor["group"] for tensor in described["tensors"]],
        },
        "recipe": recipe,
        "fragments": -(-len(weights) // 2**20),
        "sweeps": sweeps,
        "latency": latency,
        "steps": [step_sweeps / min(speed, MOST_SPEED) for speed in speeds],
        "rows": data.train.sizes.log().mean().exp().item(),
        "away": {"start": stations // 2, "end": stations * 3 // 4},
        "away_in": {"start": sweeps // 2, "end": sweeps * 6 // 10},
    }

    # The driver's messages are read straight into the model's weights.
    message = torch.zeros(1 + len(weights))
    nn.utils.vector_to_parameters(message[1:], parameters)
    generator = torch.Generator().manual_seed(run.seed)
    with subprocess.Popen([driver], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as other:
        other.stdin.write(json.dumps(trial).encode() + b"\n" + weights.numpy().tobytes())
        other.stdin.flush()
        while other.stdout.readinto(message.numpy()) and (station := int(message[0])) >= 0:
            minibatches = torch.tensor([station] * max(1, round(speeds[station] / MOST_SPEED)))
            x, y = data.train.draw(minibatches, workload.batch, generator)
            loss = losses(model(x.flatten(0, 1)), y.flatten(0, 1)).mean()
            gradients = list(torch.autograd.grad(loss, parameters))
            given.add_weight_decay(gradients)
            other.stdin.write(torch.cat([*map(torch.ravel, [loss.detach(), *gradients])]).numpy())
            other.stdin.flush()
    if other.returncode:
        raise RuntimeError("the driver failed")
    return workload.score(model, data.test)


def main() -> None:
    parser = argparse.ArgumentParser("python -m bench.suite.virtual", description=__doc__)
    add = parser.add_argument
    add("cases", nargs="+", metavar="WORKLOAD:GIVEN[:RATE[:PACE]]", help="such as chess:muon:3")
    add("--set", nargs="+", default=[], metavar="NAME=NUMBER", help="each is a row of the table")
    add("--seeds", type=int, nargs="+", default=[201])
    add("--results", type=Path, default=RESULTS, help="the folder of rivals' results")
    add("--driver", type=Path, help="the `virtual_time` example (default: a release build of it)")
    add("--jobs", type=int, default=1)
    arguments = parser.parse_args()
    if not arguments.driver:
        build = ["cargo", "build", "--quiet", "--release", "--example=virtual_time"]
        subprocess.run([*build, "-p", "relaywood-optim"], cwd=ROOT, check=True)

    def runs(name: str, given: str, rate: str = "1", pace: str = "field") -> list[Run]:
        if name in HELD_OUT:
            parser.error(f"{name} is held out")
        return [Run(name, given, pace, seed, float(rate)) for seed in arguments.seeds]

    def row(title: str, scores: list[list[float]]) -> None:
        means = (f"{statistics.mean(each):.1f}" for each in scores)
        print("|", " | ".join([title, *means]), "|", flush=True)

    cases, results = (
        [runs(*case.split(":")) for case in arguments.cases],
        Results(arguments.results),
    )
    print("| |", " | ".join(arguments.cases), "|")
    row(
        "synchronous",
        [[(results.test(run) or {}).get("score", math.nan) for run in case] for case in cases],
    )
    with ProcessPoolExecutor(
        arguments.jobs, get_context("spawn"), torch.set_num_threads, [1]
    ) as pool:
        scores = {}
        for change, case in product(["", *arguments.set], cases):
            pairs = (each.split("=") for each in change.split())
            recipe = {name: float(number) for name, number in pairs}
            given = recipe, arguments.results, arguments.driver or DRIVER
            scores.setdefault(change, []).append([pool.submit(train, run, *given) for run in case])
        for change, futures in scores.items():
            row(change or "as it is", [[each.result() for each in case] for case in futures])


if __name__ == "__main__":
    main()
