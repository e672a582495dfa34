"""Runs a workload on real stations, through the lab, with Relaywood's default settings."""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

import safetensors.torch

from .data import STATIONS
from .rivals import Settings
from .workloads import SPREAD, Workload

ROOT = Path(__file__).parents[2]
#: Each fault's kind, target, start and length. The times are shares of the run.
FAULTS = [
    ("kill", "random:1", 0.15, 0.1),
    ("kill", "leader", 0.3, 0.1),
    ("partition", "subtree:0.25", 0.5, 0.1),
    ("kill", "random:2", 0.7, 0.1),
]


@dataclass(frozen=True)
class Run:
    """One real run. `rate` and `time` multiply the tuned rate and the workload's duration."""

    workload: Workload
    seed: int
    rate: float = 1
    time: float = 1

    @property
    def name(self) -> str:
        return f"{self.workload.name}-seed{self.seed}-rate{self.rate:.2g}-time{self.time:.2g}"

    @property
    def duration_s(self) -> float:
        return self.workload.duration_s * self.time


@dataclass(frozen=True)
class Outcome:
    #: The test score of the model that the stations exported, and of the one they started from.
    score: float
    start: float
    #: The steps that the stations took, over those that their speeds allow.
    pace: float
    #: The names of the audit's checks that failed.
    broken: list[str]


def _cluster(seed: int, duration_s: float, regions: int, slowest: float) -> str:
    return f"""seed = {seed}
duration_s = {duration_s}

[stations]
count = {STATIONS}
regions = {regions}
steps_per_s = [{slowest}, {slowest * SPREAD}]
speed_follows_region = true
"""


def scenario(run: Run, adamw: Settings) -> str:
    """The text of the run's scenario file."""
    workload, script = run.workload, Path(__file__).with_name("station.py")
    command = (script, workload.name, run.seed, adamw["lr"] * run.rate, adamw["weight_decay"])
    text = _cluster(run.seed, run.duration_s, workload.regions, workload.slowest_steps_per_s)
    text += f"""
[script]
command = {json.dumps([str(word) for word in command])}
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


def _lab(command: Path, text: str, folder: Path) -> dict:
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


def draw_speeds(command: Path, seed: int) -> list[float]:
    """The speeds that the lab draws for this seed, over the least that it could."""
    with tempfile.TemporaryDirectory() as folder:
        report = _lab(command, _cluster(seed, duration_s=1, regions=1, slowest=1), Path(folder))
    return [round(speed, 3) for speed in report["steps_per_s"]]


def carry_out(command: Path, run: Run, adamw: Settings, speeds: list[float], out: Path) -> Outcome:
    """Makes the run. Its report stays under `out`, and the stations' disks do if a check failed."""
    workload, folder = run.workload, out / run.name
    report = _lab(command, scenario(run, adamw), folder)
    drawn = [speed / workload.slowest_steps_per_s for speed in report["steps_per_s"]]
    if any(abs(ours - theirs) > 0.001 for ours, theirs in zip(drawn, speeds, strict=True)):
        raise RuntimeError("the lab drew other speeds than the rivals had: run the rivals again")
    model, test = workload.model(run.seed), workload.data().test
    start = workload.score(model, test)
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
    return Outcome(workload.score(model, test), start, report["step_rate"], broken)
