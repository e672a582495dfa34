"""The lab, with a Python script as its stations."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
import safetensors.numpy

EXAMPLES = Path(__file__).parents[2] / "examples"
STATIONS, DURATION_S, SLOWEST_STEPS_PER_S = 8, 45, 5
FAULTS = """[
    {at_s = 6, for_s = 4, kind = "kill", target = "leader"},
    {at_s = 16, for_s = 5, kind = "partition", target = "region:2"},
]"""


def lab(command, scenario, out, *settings):
    settings = (f"script.python={json.dumps(sys.executable)}", *settings)
    arguments = [f"--set={setting}" for setting in settings]
    run = [command, "lab", "run", scenario, "--out", out, *arguments]
    return subprocess.run(run, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("example", ["crop_yield", "digits"])
def test_an_example_keeps_up_with_ddp_through_a_kill_and_a_partition(command, tmp_path, example):
    steps = DURATION_S * SLOWEST_STEPS_PER_S
    ddp = [
        sys.executable,
        EXAMPLES / "ddp.py",
        example,
        f"--stations={STATIONS}",
        f"--steps={steps}",
    ]
    baseline = subprocess.check_output(ddp, text=True).split()[-1]
    short = [f"stations.count={STATIONS}", f"duration_s={DURATION_S}", f"fault={FAULTS}"]
    run = lab(
        command, EXAMPLES / f"{example}.toml", tmp_path, f"script.baseline={baseline}", *short
    )
    assert run.returncode == 0, run.stdout + run.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["worst_station_accuracy"] >= float(baseline) - 1 > 85


NORMALISING = """
import os, torch, relaywood
model = torch.nn.BatchNorm1d(1, momentum=1.0)
score = lambda model: model.running_mean.item()
optimizer = relaywood.Optimizer(model, torch.optim.SGD(model.parameters(), lr=0.01))
for x in optimizer.repeat([torch.tensor([[9.0], [11.0]]) + 20 * int(os.environ["RANK"])]):
    (model(x) - 1).square().mean().backward()
    optimizer.step()
"""


def test_a_model_is_scored_with_the_mean_of_the_stations_buffers(command, tmp_path):
    (tmp_path / "norm.py").write_text(NORMALISING)
    scenario = tmp_path / "norm.toml"
    scenario.write_text('duration_s = 8\nstations.count = 2\nscript.command = ["norm.py"]')
    lab(command, scenario, tmp_path / "out")
    report = json.loads((tmp_path / "out/report.json").read_text())
    assert report["worst_station_accuracy"] == pytest.approx(20)
    final = safetensors.numpy.load_file(tmp_path / "out/models/station-0001.safetensors")
    assert final["running_mean"] == pytest.approx(20)


def test_a_script_that_fails_is_quoted(command, tmp_path):
    (tmp_path / "broken.py").write_text("raise ValueError('no such field')")
    scenario = tmp_path / "broken.toml"
    scenario.write_text('duration_s = 5\nstations.count = 2\nscript.command = ["broken.py"]')
    run = lab(command, scenario, tmp_path / "out")
    assert run.returncode == 2 and "ValueError: no such field" in run.stderr
