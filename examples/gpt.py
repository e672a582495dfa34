"""A small GPT learns to write Python, a byte at a time.

    relaywood launch --stations 8 examples/gpt.py

The text is the standard library's source code, so there is nothing to download. Each station has
modules of its own.
"""

import os
import sysconfig
from pathlib import Path

import torch
from torch import Tensor, nn
from torch.utils.data import DataLoader

import relaywood

WIDTH, LAYERS, CONTEXT, BATCH = 64, 2, 64, 16
VALIDATE_EVERY = 50


class GPT(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.tokens, self.positions = nn.Embedding(256, WIDTH), nn.Embedding(CONTEXT, WIDTH)
        for embedding in (self.tokens, self.positions):
            nn.init.normal_(embedding.weight, std=0.02)
        self.blocks = nn.ModuleList(
            nn.TransformerEncoderLayer(WIDTH, 4, 4 * WIDTH, 0.0, batch_first=True, norm_first=True)
            for _ in range(LAYERS)
        )
        self.head = nn.Sequential(nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 256))

    def forward(self, text: Tensor) -> Tensor:
        x = self.tokens(text) + self.positions.weight
        for block in self.blocks:
            x = block(x, nn.Transformer.generate_square_subsequent_mask(CONTEXT), is_causal=True)
        return self.head(x)


def rows_of(modules: list[Path]) -> Tensor:
    text = bytearray(b"".join(module.read_bytes() for module in modules))
    return torch.frombuffer(text, dtype=torch.uint8).long().unfold(0, CONTEXT + 1, CONTEXT)


def loss_of(model: nn.Module, rows: Tensor) -> Tensor:
    return nn.functional.cross_entropy(model(rows[:, :-1]).flatten(0, 1), rows[:, 1:].flatten())


rank, stations = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
modules = sorted(Path(sysconfig.get_path("stdlib")).glob("[a-z]*.py"))
held_out = rows_of(modules[::10])[::50]
ours = [module for module in modules if module not in modules[::10]][rank::stations]
loader = DataLoader(rows_of(ours), BATCH, shuffle=True)

model = GPT()
optimizer = torch.optim.AdamW(model.parameters(), lr=5e-3, weight_decay=0.1)
optimizer = relaywood.Optimizer(model, optimizer)
for step, rows in enumerate(optimizer.repeat(loader), start=1):
    optimizer.zero_grad()
    loss = loss_of(model, rows)
    loss.backward()
    optimizer.step(loss=loss)
    if rank == 0 and step % VALIDATE_EVERY == 0:
        with optimizer.validation() as report:
            report(loss_of(model, held_out))
optimizer.finish()

with optimizer.validation():
    print(f"held-out loss {loss_of(model, held_out):.3f}")
