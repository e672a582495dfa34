"""`relaywood launch` trains a script, and resumes it."""

import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
import safetensors.numpy

ROOT = Path(__file__).parents[2]

BEFORE_THE_README = """
import os, torch
x = torch.zeros(256, 2)
x[:, int(os.environ["RANK"])] = torch.randn(256)
loader = torch.utils.data.DataLoader(list(zip(x, x @ torch.tensor([[0.2], [-0.2]]))), 32)
model, loss_fn = torch.nn.Linear(2, 1, bias=False), torch.nn.MSELoss()
torch.nn.init.zeros_(model.weight)
"""

#: It trains until it is told to stop, and writes down where it stands.
ARRAYS = """
import os, pathlib, sys, time, numpy
from relaywood import arrays
rank, here = os.environ["RANK"], pathlib.Path(sys.argv[2])
station = arrays.Station({"w": numpy.zeros(2)}, arrays.AdamW(0.01))
print("rank", rank, "begins at round", station.status().round)
while station.running:
    station.step({"w": station.weights["w"] - 1}, loss=1.0)
    if station.status().round > 20:
        (here / f"{rank}.pid").write_text(str(os.getpid()))
    assert not (here / f"{rank}.fail").exists(), "the data is spoilt"
    time.sleep(0.01)
station.finish()
"""


def launch(command, folder, *arguments):
    line = [command, "launch", "--python", sys.executable, *arguments]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    return subprocess.Popen(line, cwd=folder, text=True, **pipes)


def outcome(process):
    try:
        return process.communicate(timeout=240)[0], process.returncode
    finally:
        process.kill()


def wait_for(condition):
    deadline_s = time.monotonic() + 120
    while not (value := condition()):
        assert time.monotonic() < deadline_s
        time.sleep(0.05)
    return value


def test_the_readmes_change_is_all_that_a_script_needs(command, tmp_path):
    [diff] = re.findall(r"```diff\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)
    after = [line[1:] for line in diff.splitlines() if not line.startswith("-")]
    (tmp_path / "train.py").write_text(BEFORE_THE_README + "\n".join(after))
    said, status = outcome(launch(command, tmp_path, "--stations=2", "--duration=15s", "train.py"))
    assert status == 0 and "The live page is at http" in said and re.search(r"\[#+\.*\]", said), (
        said
    )
    [learnt] = safetensors.numpy.load_file(tmp_path / "runs/train/model.safetensors")["weight"]
    assert learnt == pytest.approx([0.2, -0.2], abs=0.05)


def test_a_run_goes_on_after_a_kill_an_error_and_ctrl_c(command, tmp_path):
    (tmp_path / "train.py").write_text(ARRAYS)

    def start(stations=3):
        for path in tmp_path.glob("*.pid"):
            path.unlink()
        plan = [f"--stations={stations}", "--duration=1h"]
        return launch(command, tmp_path, *plan, "train.py", "--here", tmp_path)

    def pid(rank):
        path = tmp_path / f"{rank}.pid"
        return int(wait_for(lambda: path.exists() and path.read_text()))

    process = start()
    os.kill(killed := pid(1), signal.SIGKILL)
    wait_for(lambda: pid(1) != killed)
    process.send_signal(signal.SIGINT)
    said, status = outcome(process)
    assert status == 130 and "Starting it again" in said and "The same command resumes" in said

    said, status = outcome(start(stations=2))
    assert status == 2 and "give the same" in said

    process = start()
    pid(0), pid(2), (tmp_path / "2.fail").touch()
    said, status = outcome(process)
    assert status == 2 and "station 2 ended" in said and "the data is spoilt" in said
    assert int(re.search(r"rank 0 begins at round (\d+)", said)[1]) > 20
    (tmp_path / "2.fail").unlink()

    process = start()
    orphans = [Path(f"/proc/{pid(rank)}/cwd") for rank in range(3)]
    process.kill()
    wait_for(lambda: not any(orphan.exists() for orphan in orphans))

    process = start()
    pid(0)
    subprocess.run([command, "finish", tmp_path / "runs/train/operator"], check=True)
    said, status = outcome(process)
    assert status == 0 and "Its final model is in" in said


@pytest.mark.parametrize(
    ("example", "steps", "most"),
    [
        ("gpt", 60, 4.0),
        ("least_squares", 300, 0.3),
        ("with_transformers", 60, 4.0),
        ("with_lightning", 600, 0.2),
    ],
)
def test_an_example_learns(command, tmp_path, example, steps, most):
    """Before training, a GPT's last figure would be 5.5, the regression's 1 and the digits' 0.9."""
    script = ROOT / f"examples/{example}.py"
    said, status = outcome(launch(command, tmp_path, "--stations=2", f"--steps={steps}", script))
    assert status == 0, said
    assert float(re.search(r"(?:held-out loss|off by|error rate) (\S+)", said)[1]) < most
