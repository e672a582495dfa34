"""A start with the wrong script gets one clear error, and loses nothing that had been accepted."""

import os
import subprocess
import sys
import time
from contextlib import ExitStack

import pytest
import torch
from torch import nn

MISTAKES = {
    "model.extra = nn.Parameter(torch.ones(3))": "extra [3] is here, but not in the run",
    "schedule = lambda o: torch.optim.lr_scheduler.CosineAnnealingLR(o, 9)": "a scheduler here",
    "def forward(x): raise torch.cuda.OutOfMemoryError('CUDA out of memory')": "CUDA out of memory",
}
SCRIPT = """
import sys, time, torch, relaywood
from torch import nn
model = forward = nn.Linear(4, 1)
schedule = lambda optimizer: None
{mistake}
optimizer = relaywood.Optimizer(model, torch.optim.AdamW(model.parameters()), sys.argv[1])
scheduler = schedule(optimizer)
for x in optimizer.repeat([torch.ones(4)]):
    forward(x).sum().backward()
    optimizer.step()
    time.sleep(0.005)
optimizer.finish()
"""


def build():
    model = nn.Linear(4, 1)
    return model, torch.optim.AdamW(model.parameters())


def step_until(model, optimizer, done):
    deadline_s = time.monotonic() + 120
    while not done():
        assert time.monotonic() < deadline_s
        model(torch.randn(4)).square().sum().backward()
        optimizer.step()
        time.sleep(0.005)


@pytest.mark.parametrize("mistake", MISTAKES, ids=["parameter", "scheduler", "memory"])
def test_a_mistake_gets_one_error_and_waiting_updates_still_get_verdicts(
    start, tmp_path, command, mistake
):
    (model, ours), *others = start(build, stations=3, planned_s=30)
    step_until(model, ours, lambda: ours.status().accepted)
    for _, other in others:
        other.close()
    step_until(model, ours, lambda: ours.status().waiting >= 3)
    ours.close()
    accepted = {receipt.update for receipt in ours.receipts() if receipt.state == "accepted"}

    def run(index, mistake=""):
        script = [
            sys.executable,
            "-c",
            SCRIPT.format(mistake=mistake),
            tmp_path / f"station-{index}",
        ]
        process = stack.enter_context(subprocess.Popen(script, stderr=subprocess.PIPE, text=True))
        stack.callback(process.kill)
        return process

    with ExitStack() as stack:
        processes, mistaken = [run(1), run(2)], run(0, mistake)
        said = mistaken.communicate(timeout=120)[1]
        assert mistaken.returncode == 1 and MISTAKES[mistake] in said
        assert said.count("Traceback") == 1, said
        for process in [*processes, run(0)]:
            said = process.communicate(timeout=120)[1]
            assert process.returncode == 0, said
    history = subprocess.check_output([command, "history", tmp_path / "station-1"], text=True)
    applied = "".join(line for line in history.splitlines() if '"applied"' in line)
    assert len(accepted) >= 3 and all(f'"{update}"' in applied for update in accepted)


def test_an_older_wheel_is_told_so_and_touches_nothing(start, tmp_path):
    def files():
        paths = (tmp_path / "station-0/state").rglob("*")
        return {path: path.read_bytes() for path in paths if path.is_file()}

    [(model, ours)] = start(build)
    step_until(model, ours, lambda: ours.status().accepted)
    ours.close()
    before = files()
    script = [sys.executable, "-c", SCRIPT.format(mistake=""), tmp_path / "station-0"]
    older = os.environ | {"RELAYWOOD_SPEAK_UP_TO": "7"}
    ended = subprocess.run(
        script, env=older, capture_output=True, text=True, timeout=120, check=False
    )
    assert ended.returncode == 1 and ended.stderr.count("Traceback") == 1, ended.stderr
    assert "speaks only up to 7: install a newer one" in ended.stderr
    assert files() == before
