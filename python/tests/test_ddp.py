"""Several processes under DDP are one station. This file is also their script."""

import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
from torch import nn

import relaywood

TRUTH = torch.tensor([0.4, -0.4, 0.2, -0.2])


def build(kind, lr=0.01):
    """A large model is sent to the other processes in parts."""
    model = nn.ModuleDict({"line": nn.Linear(4, 1, bias=False), "norm": nn.BatchNorm1d(4)})
    model["ballast"] = nn.Linear(2048, 4100 if "large" in kind else 1)
    model.forward = lambda x: model.line(x)[:, 0] + 0 * model.norm(x).sum()
    return model, torch.optim.AdamW(model.parameters(), lr=lr, weight_decay=0.1)


def train(kind, folder, column, lr):
    """Each process knows of only one of the four inputs."""
    torch.set_num_threads(1)
    rank = int(os.environ["RANK"])
    dist.init_process_group("gloo", f"file://{folder}/rendezvous", rank=rank, world_size=2)
    model, optimizer = build(kind, float(lr))
    model.to(device := "cuda" if "cuda" in kind else "cpu")
    predict, noise = model.forward, torch.randn(2048, device=device)
    model.forward = lambda x: predict(x) + 1e-3 * model.ballast(noise).mean()
    ddp = nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view=True)
    optimizer = relaywood.Optimizer(ddp, optimizer, folder)
    marks = []
    while optimizer.running:
        x = torch.zeros(16, 4)
        x[:, int(column) + rank] = torch.randn(16)
        (loss := (ddp(x.to(device)) - (x @ TRUTH).to(device)).square().mean()).backward()
        optimizer.step(loss=loss)
        marks.append([parameter.double().sum().item() for parameter in model.parameters()])
        time.sleep(0.005)
    optimizer.finish()
    torch.save((model.cpu().state_dict(), marks), f"{folder}/{rank}.pt")
    dist.destroy_process_group()


def run(kind, folders, lr=0.01):
    """Gives each process's exit status and what it has said."""
    processes = [
        subprocess.Popen(
            [sys.executable, __file__, kind, folder, str(2 * index), str(lr)],
            env=os.environ | {"RANK": str(rank)},
            stderr=subprocess.PIPE,
            text=True,
        )
        for index, folder in enumerate(folders)
        for rank in range(2)
    ]
    try:
        return [(each.communicate(timeout=240)[1], each.returncode) for each in processes]
    finally:
        for process in processes:
            process.kill()


def results(kind, tmp_path, stations):
    folders = relaywood.found_locally(*build(kind), tmp_path, stations=stations, planned_s=20)
    for said, status in run(kind, folders):
        assert status == 0, said
    saved = [[torch.load(Path(folder, f"{rank}.pt")) for rank in range(2)] for folder in folders]
    for (first, marks), (second, others) in saved:
        assert marks == others and marks[0] != marks[-1], "the weights differed after some step"
        torch.testing.assert_close([first, second], [saved[0][0][0]] * 2, rtol=0, atol=0)
    return saved[0][0][0]


def test_two_stations_of_two_processes_learn_from_all_four(tmp_path):
    learnt = results("small", tmp_path, stations=2)["line.weight"][0]
    assert learnt.tolist() == pytest.approx(TRUTH.tolist(), abs=0.05)


GPU = pytest.mark.skipif(not torch.cuda.is_available(), reason="there is no CUDA GPU")


@pytest.mark.parametrize("kind", ["large", pytest.param("large cuda", marks=GPU)])
def test_the_processes_of_a_large_model_stay_the_same(tmp_path, kind):
    results(kind, tmp_path, stations=1)


def test_every_process_gets_the_stations_error(tmp_path):
    folders = relaywood.found_locally(*build("small"), tmp_path, stations=1, planned_s=20)
    for said, status in run("small", folders, lr=0.5):
        assert status != 0 and "lr is 0.01 in the run, but 0.5 here" in said, said


if __name__ == "__main__":
    train(*sys.argv[1:])
