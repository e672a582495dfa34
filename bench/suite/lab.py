"""Makes a run on real stations, through the lab, with Relaywood's default settings."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from dataclasses import asdict, dataclass
from pathlib import Path

import safetensors.torch

from . import optimizers
from .runs import PACES, SPREAD, Draw, Run, Settings

ROOT = Path(__file__).parents[2]
#: Each fault's kind, target, start and length. The times are shares of the run.
FAULTS = [
    ("kill", "random:1", 0.15, 0.1),
    ("kill", "leader", 0.3, 0.1),
    ("partition", "subtree:0.25", 0.5, 0.1),
    ("kill", "random:2", 0.7, 0.1),
]


@dataclass(frozen=True)
class Outcome:
    #: The test score of the model that the stations exported, and of the one they started from.
    score: float
    start: float
    #: Seconds, and the score of the sealed model on a sample of the test set.
    curve: list[tuple[float, float]]
    #: The steps that the stations took, over those that their speeds allow.
    kept_pace: float
    #: The names of the audit's checks that failed.
    broken: list[str]


def _cluster(seed: int, duration_s: float, stations: int, regions: int, least: float) -> str:
    return f"""seed = {seed}
duration_s = {duration_s}

[stations]
count = {stations}
regions = {regions}
steps_per_s = [{least}, {least * SPREAD}]
speed_follows_region = true
"""


def _least(run: Run, drawn: Draw) -> float:
    """Where the range of speeds must start, if the slowest that is drawn is to be the run's pace."""
    return PACES[run.pace] / drawn.speeds[0]


def scenario(run: Run, tuned: Settings, drawn: Draw) -> str:
    """The text of the run's scenario file."""
    workload, script = run.workload, Path(__file__).with_name("station.py")
    text = _cluster(
        run.seed, run.duration_s, workload.stations, workload.regions, _least(run, drawn)
    )
    text += f"""
[script]
command = {json.dumps([str(script), json.dumps(asdict(run)), json.dumps(tuned)])}
python = {json.dumps(sys.executable)}
"""
    for kind, target, start, length in FAULTS:
        text += f"""
[[fault]]
kind = "{kind}"
target = "{target}"
at_s = {start * run.duration_s:g}
for_s = {length * run.duration_s:g}
"""
    return text


def run_scenario(command: Path, text: str, folder: Path) -> dict:
    """Runs a scenario in `folder`, and returns its report."""
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "scenario.toml").write_text(text)
    paths = os.pathsep.join([str(ROOT), *map(os.path.abspath, filter(None, sys.path))])
    with open(log := folder / "lab.log", "w") as output:
        status = subprocess.call(
            [
                command,
                "lab",
                "run",
                folder / "scenario.toml",
                "--no-baseline",
                "--out",
                folder / "lab",
            ],
            env=os.environ | {"PYTHONPATH": paths, "OMP_NUM_THREADS": "1"},
            stdout=output,
            stderr=output,
        )
    if status not in (0, 1):
        raise RuntimeError(f"the lab could not make the run:\n{log.read_text()}")
    return json.loads((folder / "lab/report.json").read_text())


def _draw(report: dict, least: float) -> Draw:
    speeds = [round(speed / least, 3) for speed in report["steps_per_s"]]
    return Draw(speeds, round(min(report["link_mbit"]), 1))


def draw(command: Path, stations: int, seed: int) -> Draw:
    with tempfile.TemporaryDirectory() as folder:
        return _draw(run_scenario(command, _cluster(seed, 1, stations, 1, 1), Path(folder)), 1)


def carry_out(command: Path, run: Run, tuned: Settings, drawn: Draw, folder: Path) -> Outcome:
    """Makes the run. Its report stays in `folder`, and the stations' disks do if a check failed."""
    workload, report = run.workload, run_scenario(command, scenario(run, tuned, drawn), folder)
    if _draw(report, _least(run, drawn)) != drawn:
        raise RuntimeError("the lab drew other stations than the rivals had: run the rivals again")
    model, test = workload.model(run.seed), workload.data().test
    start = workload.score(model, test)
    optimizers.build(run.optimizer, model, **tuned)  # Muon reshapes the convolutions
    # The audit has checked that every station exported the same weights.
    exported = min((folder / "lab/models").glob("station-*.safetensors"))
    weights = safetensors.torch.load_file(exported)
    for name, parameter in model.named_parameters():
        parameter.detach().copy_(weights[name])
    broken = [check["name"] for check in report["checks"] if check["held"] is False]
    if not broken:
        shutil.copy(exported, folder / "model.safetensors")
        for bulky in ("stations", "models"):
            shutil.rmtree(folder / "lab" / bulky)
    curve = [(at_s, score or 0.0) for at_s, score in report["curve"] if at_s < run.duration_s]
    curve.append((run.duration_s + report["drain_s"], workload.curve_score(model)))
    return Outcome(workload.score(model, test), start, curve, report["step_rate"], broken)
