"""Models on a GPU. A large model's way of handing over its gradients is also tried on the CPU."""

import threading
import time

import pytest
import torch
from torch import nn

needs_gpu = pytest.mark.skipif(not torch.cuda.is_available(), reason="there is no CUDA GPU")
on_both = pytest.mark.parametrize("device", ["cpu", pytest.param("cuda", marks=needs_gpu)])


@pytest.fixture
def large(start, device, monkeypatch):
    """A station with over 8M parameters. In f64, the CPU's go through copies as a GPU's do."""
    monkeypatch.setattr("relaywood._gpu.DEVICES", (device,))

    def build():
        model = nn.ModuleList([nn.Linear(2048, 4100), nn.Conv2d(8, 8, 2)])
        dtype = torch.float64 if device == "cpu" else torch.float32
        model.to(device, dtype, memory_format=torch.channels_last)
        return model, torch.optim.SGD(model.parameters(), lr=0.1)

    return start(build)[0]


@on_both
def test_every_part_of_a_large_model_follows_the_run(large):
    model, optimizer = large
    weights = [layer.weight for layer in model]
    befores = [weight.detach().clone() for weight in weights]
    gradients = [torch.randn_like(weight) for weight in weights]

    def has_moved(weight, before, gradient):
        return (((weight - before) * gradient).flatten(1).sum(dim=1) < 0).all()

    deadline_s = time.monotonic() + 120
    while not all(map(has_moved, weights, befores, gradients)):
        assert time.monotonic() < deadline_s
        for weight, gradient in zip(weights, gradients, strict=True):
            weight.grad = gradient.clone()
        optimizer.step(loss=1.0)
    station = optimizer._station
    station._await_submission()
    for parameter, array in zip(station._model.parameters, station._weights.arrays(), strict=True):
        assert torch.equal(parameter.flatten().float().cpu(), torch.from_numpy(array))


@on_both
def test_steps_are_added_up_while_the_station_is_busy_and_a_nan_spoils_only_its_own(large):
    model, optimizer = large
    station, is_free, handed = optimizer._station, threading.Event(), []
    submit = station._submit

    def slow_submit(at, gradients, loss, steps):
        is_free.wait()
        bias = torch.from_numpy(gradients()[0].view("i2")).view(torch.bfloat16)
        handed.append((bias.unique().tolist(), loss, steps))
        submit(at, gradients, loss, steps)

    def step(value):
        model[0].bias.grad = torch.full_like(model[0].bias, value)
        optimizer.step(loss=value)

    station._submit = slow_submit
    try:
        step(1.0), step(2.0), step(4.0)
        with pytest.warns(UserWarning, match="NaN"):
            step(torch.nan)
    finally:
        is_free.set()
    station._is_submitted.wait()
    step(9.0)
    station._await_submission()
    assert handed == [([1.0], 1.0, 1), ([5.0], 5.0, 3)] and optimizer.status().steps == 4


@needs_gpu
@pytest.mark.parametrize("width", [32, 3000], ids=["small", "large"])
@pytest.mark.parametrize("habit", ["f32", "bf16 weights", "autocast", "GradScaler", "compile"])
def test_a_model_on_a_gpu_learns(start, habit, width):
    dtype = torch.bfloat16 if habit == "bf16 weights" else torch.float32

    def build():
        middle = [nn.BatchNorm1d(width), nn.ReLU(), nn.Linear(width, width), nn.ReLU()]
        model = nn.Sequential(nn.Linear(8, width), *middle, nn.Linear(width, 4)).to("cuda", dtype)
        optimizer = torch.optim.AdamW(model.parameters(), lr=0.2 / width)
        return torch.compile(model) if habit == "compile" else model, optimizer

    def loss_of(model):
        x = torch.randn(256, 8, device="cuda", dtype=dtype)
        low = {"autocast": torch.bfloat16, "GradScaler": torch.float16}.get(habit)
        with torch.autocast("cuda", low, enabled=bool(low)):
            return nn.functional.cross_entropy(model(x), x[:, :4].argmax(dim=1))

    [(model, optimizer)] = start(build, planned_s=20)
    scaler = torch.amp.GradScaler(enabled=habit == "GradScaler")
    while optimizer.running:
        scaler.scale(loss := loss_of(model)).backward()
        scaler.step(optimizer, loss=loss)
        scaler.update()
        time.sleep(0.005)
    optimizer.finish(timeout_s=120)
    with optimizer.validation():
        assert loss_of(model) < 0.4, "chance is 1.39"


@needs_gpu
@pytest.mark.parametrize("device", ["cuda"])
def test_a_full_gpu_costs_one_step_and_says_how_much_is_needed(large):
    model, optimizer = large
    model[0].bias.grad = torch.ones_like(model[0].bias)
    torch.cuda.empty_cache()
    total = torch.cuda.get_device_properties(0).total_memory
    torch.cuda.set_per_process_memory_fraction((torch.cuda.memory_reserved() + 4e6) / total)
    try:
        with pytest.raises(torch.cuda.OutOfMemoryError, match="Relaywood needs 0.02 GB"):
            optimizer.step()
    finally:
        torch.cuda.set_per_process_memory_fraction(1.0)
    deadline_s = time.monotonic() + 120
    while not any(receipt.state == "applied" for receipt in optimizer.receipts()):
        assert time.monotonic() < deadline_s
        model[0].bias.grad = torch.ones_like(model[0].bias)
        optimizer.step()
