"""What `step()` costs a transformer of 400M parameters on a GPU, at a quarter of a second a step.

The run has three stations on this machine. One trains on the GPU under autocast, and two only relay and
vote. The same loop is timed with no optimizer, and with PyTorch's fused AdamW. It takes about three
minutes, 30 GB of memory and 25 GB of disk.

    python bench/gpu_step.py [--compile]
"""

import argparse
import multiprocessing
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import torch
from torch import nn

import relaywood

WIDTH, CONTEXT = 1024, 512


def build(layers: int, device: str) -> tuple[nn.Module, torch.optim.Optimizer]:
    with torch.device(device):
        options = {"dropout": 0.0, "batch_first": True, "norm_first": True}
        blocks = [
            nn.TransformerEncoderLayer(WIDTH, 16, 4 * WIDTH, **options) for _ in range(layers)
        ]
    model = nn.Sequential(*blocks)
    return model, torch.optim.AdamW(model.parameters(), lr=1e-4, fused=device == "cuda")


def stand_by(folder: Path, layers: int) -> None:
    with relaywood.Optimizer(*build(layers, "cpu"), folder):
        time.sleep(3600)


def measure(model: nn.Module, batch: int, step: Callable, seconds: float) -> tuple[list, list]:
    """The milliseconds of each whole turn of the loop, and of `step` with the GPU's work for it."""
    x = torch.randn(batch, CONTEXT, WIDTH, device="cuda")
    turns, steps, stream = [], [], torch.cuda.current_stream()
    while sum(turns) < 1e3 * seconds or len(turns) < 4:
        began_s = time.perf_counter()
        model.zero_grad()
        with torch.autocast("cuda", torch.bfloat16):
            loss = (model(x.normal_()) - x.roll(1, dims=2)).square().mean()
        loss.backward()
        stream.synchronize()
        entered_s = time.perf_counter()
        step(loss)
        stream.synchronize()
        steps.append(1e3 * (time.perf_counter() - entered_s))
        turns.append(1e3 * (time.perf_counter() - began_s))
    print(f"  (loss {loss.item():.3f})")
    return turns[2:], steps[2:]


def show(name: str, turns: list[float], steps: list[float]) -> None:
    print(
        f"{name}: {len(turns)} turns of {statistics.mean(turns):.1f} ms. step() took"
        f" {statistics.mean(steps):.1f} ms ({sum(steps) / sum(turns):.1%}), with a median of"
        f" {statistics.median(steps):.1f} and at most {max(steps):.1f}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layers", type=int, default=32)
    parser.add_argument("--seconds", type=float, default=45)
    parser.add_argument("--step-ms", type=float, nargs="+", default=[250])
    parser.add_argument("--compile", action="store_true")
    given = parser.parse_args()

    model, inner = build(given.layers, "cuda")
    print(f"{sum(p.numel() for p in model.parameters()):,} on {torch.cuda.get_device_name()}")
    if given.compile:
        for block in model:
            block.compile(dynamic=True)
    ms_a_row = statistics.median(measure(model, 64, lambda _: None, 1)[0]) / 64
    batches = [round(step_ms / ms_a_row) for step_ms in given.step_ms]
    for batch in batches:
        show(f"batch {batch}, no optimizer", *measure(model, batch, lambda _: None, 3))
    with tempfile.TemporaryDirectory() as scratch:
        ours, *folders = relaywood.found_locally(model, inner, scratch, stations=3, planned_s=3600)
        spawn = multiprocessing.get_context("spawn").Process
        others = [spawn(target=stand_by, args=(f, given.layers), daemon=True) for f in folders]
        for other in others:
            other.start()
        with relaywood.Optimizer(model, inner, ours) as optimizer:

            def step(loss: torch.Tensor) -> None:
                optimizer.step(loss=loss)
                assert optimizer.running

            for batch in batches:
                show(f"batch {batch}, Relaywood", *measure(model, batch, step, given.seconds))
                applied = sum(receipt.state == "applied" for receipt in optimizer.receipts())
                print(f"  {applied} updates applied; {optimizer.status()}", flush=True)
        for other in others:
            other.kill()
            other.join()
    show("fused AdamW", *measure(model, batches[0], lambda _: inner.step(), 3))


if __name__ == "__main__":
    main()
