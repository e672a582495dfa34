"""The operator's rollback, and a new run from an old one, as a PyTorch script sees them."""

import subprocess
import time

import safetensors.torch
import torch
from torch import nn

import relaywood


def build():
    model = nn.Sequential(nn.Linear(4, 8), nn.BatchNorm1d(8), nn.Linear(8, 1))
    model[0].bias.requires_grad_(False).zero_()
    return model, torch.optim.AdamW([p for p in model.parameters() if p.requires_grad], lr=0.03)


def train(model, optimizer, sign, done):
    """Learns to add up the inputs, or with the other sign to do the opposite."""
    deadline_s = time.monotonic() + 120
    while not done():
        assert time.monotonic() < deadline_s
        x = torch.randn(64, 4)
        (model(x)[:, 0] - sign * x.sum(1)).square().mean().backward()
        optimizer.step()
        time.sleep(0.005)


def slope(model, optimizer):
    """It is 1 for a sealed model that adds up its inputs."""
    x = torch.cat([torch.eye(4), -torch.eye(4)])
    with optimizer.validation():
        return (model(x)[:, 0] * x.sum(1)).mean().item()


def test_a_script_goes_on_through_a_rollback_and_joins_the_next_run(start, command, tmp_path):
    def run(line):
        subprocess.run([command, *line.split()], cwd=tmp_path, check=True)

    [(model, optimizer)] = start(build)
    train(model, optimizer, 1, lambda: slope(model, optimizer) > 0.8)
    with optimizer.validation():
        safetensors.torch.save_file(model.state_dict(), tmp_path / "good")
    good = safetensors.torch.load_file(tmp_path / "good")
    train(model, optimizer, -1, lambda: slope(model, optimizer) < -0.8)

    run("rate operator 0.0001")
    operator = subprocess.Popen([command, "roll-back", "operator", "good"], cwd=tmp_path)
    train(model, optimizer, -1, lambda: operator.poll() is not None)
    assert operator.returncode == 0
    assert any((r.state, r.age) == ("refused", 0) for r in optimizer.receipts())
    with optimizer.validation():
        for name, weights in model.named_parameters():
            torch.testing.assert_close(weights, good[name], atol=0.01, rtol=0)

    run("enrol next --name next --address 127.2.0.1:27420")
    run("found again next/card.toml --from station-0 --weights good --duration 1h")
    run("join next again/invitation")
    model, own = build()
    with relaywood.Optimizer(model, own, tmp_path / "next") as optimizer:
        assert all(torch.equal(weights, good[name]) for name, weights in model.named_parameters())
        train(model, optimizer, -1, lambda: slope(model, optimizer) < 0)
