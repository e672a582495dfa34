"""Validation sees the sealed weights, keeps the best of them, and says when the run overfits."""

import json
import subprocess
import time
import urllib.request

import pytest
import safetensors.torch
import torch
from torch import nn

import relaywood


def build():
    model = nn.Sequential(nn.Linear(4, 4), nn.Dropout(), nn.Linear(4, 1))
    return model, torch.optim.AdamW(model.parameters(), lr=0.01)


def step_until(stations, done, loss=lambda: None):
    deadline_s = time.monotonic() + 120
    while not done():
        assert time.monotonic() < deadline_s
        for model, optimizer in stations:
            x = torch.randn(16, 4)
            (model(x) - x[:, :1]).square().mean().backward()
            optimizer.step(loss=loss())
        time.sleep(0.005)


def flat(model):
    return nn.utils.parameters_to_vector(model.parameters())


def test_stations_at_one_round_validate_the_same_weights_and_then_train_on(start):
    stations, seen, forecasts = start(build, stations=2), ({}, {}), []
    stations[0][0][2].eval()

    def have_met():
        for (model, optimizer), weights in zip(stations, seen, strict=True):
            with optimizer.validation():
                assert not model[1].training and not torch.is_grad_enabled()
                sealed = weights[optimizer.status().round] = flat(model)
            forecasts.append(not torch.equal(sealed, flat(model)))
        return sum(round > 20 for round in seen[0].keys() & seen[1].keys()) >= 5

    step_until(stations, have_met)
    assert all(torch.equal(seen[0][k], seen[1][k]) for k in seen[0].keys() & seen[1].keys())
    assert any(forecasts)
    assert [layer.training for layer in stations[0][0]] == [True, True, False]


def test_the_best_weights_are_kept_through_a_restart(start, tmp_path):
    [(model, optimizer)] = start(build)
    kept = tmp_path / "station-0/best.safetensors"

    def validate(model, optimizer, loss):
        goal = optimizer.status().round + 5
        step_until([(model, optimizer)], lambda: optimizer.status().round > goal)
        with optimizer.validation() as report:
            return report(torch.tensor(loss)), flat(model)

    results = [validate(model, optimizer, loss) for loss in (3.0, 1.0, 2.0)]
    optimizer.close()
    model, inner = build()
    with relaywood.Optimizer(model, inner, kept.parent) as optimizer:
        results.append(validate(model, optimizer, 1.5))
    assert [is_best for is_best, _ in results] == [True, True, False, False]
    model.load_state_dict(safetensors.torch.load_file(kept))
    assert torch.equal(flat(model), results[1][1])


def test_a_step_inside_the_block_or_a_report_outside_it_is_refused(start):
    [(_, optimizer)] = start(build)
    with optimizer.validation() as report, pytest.raises(relaywood.Error, match="inside a valid"):
        optimizer.step()
    with pytest.raises(relaywood.Error, match="inside the block"):
        report(1.0)


def test_every_station_shows_the_curve_and_says_when_it_rises(start, command, tmp_path, caplog):
    (_, ours), (_, other) = stations = start(build, stations=2)
    began_s = time.monotonic()

    def has_said():
        with ours.validation() as report:
            report(time.monotonic() - began_s + 1)
        return "overfitting" in caplog.text and other.status().trouble

    step_until(stations, has_said, loss=lambda: 100 - (time.monotonic() - began_s) / 2)
    with urllib.request.urlopen(f"{other.status().page}/overview.json") as answer:
        assert len(json.load(answer)["validation_curve"]) > 3
    shown = subprocess.check_output([command, "status", tmp_path / "station-1"], text=True)
    assert all("validation loss has risen" in said for said in (shown, other.status().trouble))
