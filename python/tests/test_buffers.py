"""Every station ends with the same buffers, and there are no files to collect."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import safetensors.torch
import torch
from torch import nn

import relaywood


def build():
    model = nn.Sequential(nn.BatchNorm1d(1, momentum=0.5), nn.Linear(1, 1))
    model.register_buffer("features", torch.randn(3, 3))
    model.register_buffer("scale", torch.tensor([0.1, 3.0]))
    model.register_buffer("mask", torch.tensor([0.0, -torch.inf]))
    return model, torch.optim.AdamW(model.parameters(), lr=0.01)


def step(model, optimizer, mean):
    (model(torch.tensor([[-1.0], [1.0]]) + mean) - 1).square().mean().backward()
    optimizer.step()
    time.sleep(0.005)


def finish(stations):
    with ThreadPoolExecutor(len(stations)) as pool:
        list(pool.map(lambda station: station[1].finish(timeout_s=120), stations))


@pytest.mark.filterwarnings("ignore:a gradient held")
def test_the_final_model_has_the_mean_of_the_stations_that_trained(start, tmp_path, command):
    """One has a batch with a NaN, one stops early, and one never takes a step."""
    stations = start(build, stations=5, planned_s=10)
    step(*stations[0], torch.nan)
    step(*stations[3], 100.0)
    while stations[0][1].running:
        for station, mean in zip(stations, (10.0, 20.0, 60.0), strict=False):
            step(*station, mean)
    finish(stations)
    final = stations[0][0].state_dict()
    assert final["0.running_mean"].item() == pytest.approx(30, abs=2)
    assert final["0.running_var"].item() == pytest.approx(2, abs=0.01)
    assert torch.equal(final["scale"], build()[0].scale)

    models = [model for model, _ in stations] + [build()[0], build()[0]]
    # An export and a later start have it from the run, and not from the trainer's file.
    (tmp_path / "station-4/buffers.safetensors").unlink()
    subprocess.run([command, "export", tmp_path / "station-4", tmp_path / "model"], check=True)
    models[-2].load_state_dict(safetensors.torch.load_file(tmp_path / "model"))
    inner = torch.optim.AdamW(models[-1].parameters(), lr=0.01)
    relaywood.Optimizer(models[-1], inner, tmp_path / "station-4").close()
    for model in models:
        torch.testing.assert_close(model.state_dict(), final, rtol=0, atol=0)


def test_the_steps_just_before_finish_count(start):
    [(model, optimizer)] = start(build, planned_s=2)
    for mean in (0.0, 0.0, 8.0):
        step(model, optimizer, mean)
    optimizer.finish(timeout_s=120)
    assert model[0].running_mean.item() == 4


def test_a_buffer_that_was_drawn_at_random_is_the_founders(start, caplog):
    (first, _), (second, _) = start(build, stations=2)
    assert torch.equal(first.features, second.features)
    assert "the founder's values, as under DDP: features" in caplog.text


def test_a_table_that_changes_is_said_to_be_the_stations_own(start, caplog):
    stations = start(build, stations=2, planned_s=1)
    stations[0][0].features += 1
    while stations[0][1].running:
        step(*stations[0], 0.0)
    finish(stations)
    assert caplog.text.count("averaged over the run: features\n") == 1


def test_a_buffer_that_is_not_the_runs_is_named(tmp_path):
    [folder] = relaywood.found_locally(*build(), tmp_path, stations=1, planned_s=600)
    model, inner = build()
    model.scale = torch.ones(5)
    with pytest.raises(relaywood.MismatchError, match=r"buffer scale \[5\] is only here"):
        relaywood.Optimizer(model, inner, folder)
