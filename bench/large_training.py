"""Two Python stations train a GPT of 11M parameters, which is enough to count as a large model.

It learns to spell Python's standard library. Afterwards AdamW trains the same model alone, with the
gradients that the two took between them, and each prints its loss on held-out text.

    python bench/large_training.py [--seconds 150]
"""

import argparse
import multiprocessing
import os
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import torch
from torch import nn

import relaywood

STATIONS, BATCH, CONTEXT, WIDTH, LAYERS, RATE = 2, 4, 64, 384, 6, 1e-3
SOURCES = sorted(Path(os.__file__).parent.glob("*.py"))


class Gpt(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.bytes, self.places = nn.Embedding(256, WIDTH), nn.Embedding(CONTEXT, WIDTH)
        self.layers = nn.ModuleList(
            nn.TransformerEncoderLayer(WIDTH, 6, 4 * WIDTH, 0.0, batch_first=True, norm_first=True)
            for _ in range(LAYERS)
        )
        self.head = nn.Sequential(nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 256))

    def forward(self, text: torch.Tensor, rows: int = BATCH) -> torch.Tensor:
        """The loss on some random passages of `text`."""
        passages = text[torch.randint(len(text) - CONTEXT, (rows, 1)) + torch.arange(CONTEXT + 1)]
        hidden = self.bytes(passages[:, :-1]) + self.places.weight
        for layer in self.layers:
            hidden = layer(hidden, nn.Transformer.generate_square_subsequent_mask(CONTEXT))
        return nn.functional.cross_entropy(self.head(hidden).transpose(1, 2), passages[:, 1:])


def read(paths: list[Path]) -> torch.Tensor:
    return torch.tensor(list(b"".join(path.read_bytes() for path in paths)))


def share(index: int) -> torch.Tensor:
    """A station's text. The share after the last station's is held out."""
    return read(SOURCES[index :: STATIONS + 1])


def build() -> tuple[Gpt, torch.optim.Optimizer]:
    torch.set_num_threads(1)
    torch.manual_seed(0)
    model = Gpt()
    return model, torch.optim.AdamW(model.parameters(), lr=RATE)


@torch.no_grad()
def held_out_loss(model: Gpt) -> float:
    torch.manual_seed(0)
    return model(share(STATIONS), 128).item()


def station(index: int, folder: Path) -> tuple[int, float]:
    """Returns its steps, and the final model's loss."""
    (model, optimizer), text, steps = build(), share(index), 0
    torch.manual_seed(1 + index)
    with relaywood.Optimizer(model, optimizer, folder) as optimizer:
        while optimizer.running:
            (loss := model(text)).backward()
            optimizer.step(loss=loss)
            steps += 1
        optimizer.finish()
    return steps, held_out_loss(model)


def alone(steps: int) -> float:
    """With a warm-up of a tenth of the run, and then a linear decay."""
    (model, optimizer), texts = build(), [share(index) for index in range(STATIONS)]
    for step in range(steps):
        done = (step + 0.5) / steps
        optimizer.param_groups[0]["lr"] = RATE * min(done / 0.1, (1 - done) / 0.9)
        optimizer.zero_grad()
        (sum(map(model, texts)) / STATIONS).backward()
        optimizer.step()
    return held_out_loss(model)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=150)
    planned_s = parser.parse_args().seconds
    with tempfile.TemporaryDirectory(prefix="large-training-") as root:
        folders = relaywood.found_locally(*build(), root, stations=STATIONS, planned_s=planned_s)
        with ProcessPoolExecutor(STATIONS, multiprocessing.get_context("spawn")) as pool:
            steps, losses = zip(*pool.map(station, range(STATIONS), folders), strict=True)
    print(f"Relaywood: {losses[0]:.3f}, after {steps} steps", flush=True)
    print(f"AdamW:     {alone(sum(steps) // STATIONS):.3f}")
