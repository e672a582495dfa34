"""A small transformer learns real text on real stations, as well as under synchronous AdamW."""

import argparse
import difflib
import pydoc_data.topics
import time
import typing
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch
from torch import nn

WIDTH, CONTEXT, BATCH = 64, 32, 8
#: The best for synchronous AdamW, of a doubling grid.
RATE = 0.005
PLANNED_S, TICK_S = 30, 0.025
#: How many ticks a step takes at each station.
TICKS = (6, 3, 2, 1)

PROSE = "".join(pydoc_data.topics.topics.values()).encode()
CODE = [Path(module.__file__).read_bytes() for module in (argparse, difflib, typing)]
#: The slowest station has Python's manual, and the others have its source code.
SHARDS = [
    torch.tensor(list(b" ".join(text.split()))).unfold(0, CONTEXT + 1, CONTEXT)
    for text in (PROSE, *CODE)
]
#: Every tenth row is held out.
TEST = [rows[::10][:200] for rows in SHARDS]
TRAIN = [rows[torch.arange(len(rows)) % 10 > 0] for rows in SHARDS]


class Transformer(nn.Module):
    def __init__(self) -> None:
        super().__init__()
        self.tokens, self.positions = nn.Embedding(256, WIDTH), nn.Embedding(CONTEXT, WIDTH)
        for embedding in (self.tokens, self.positions):
            nn.init.normal_(embedding.weight, std=0.02)
        self.blocks = nn.ModuleList(
            nn.TransformerEncoderLayer(WIDTH, 4, 4 * WIDTH, 0.0, batch_first=True, norm_first=True)
            for _ in range(2)
        )
        self.head = nn.Sequential(nn.LayerNorm(WIDTH), nn.Linear(WIDTH, 256))

    def forward(self, text):
        x = self.tokens(text) + self.positions.weight
        for block in self.blocks:
            x = block(x, nn.Transformer.generate_square_subsequent_mask(CONTEXT), is_causal=True)
        return self.head(x)


def build():
    torch.manual_seed(0)
    model = Transformer()
    return model, torch.optim.AdamW(model.parameters(), lr=RATE, weight_decay=0.1)


def loss(model, rows):
    return nn.functional.cross_entropy(model(rows[:, :-1]).flatten(0, 1), rows[:, 1:].flatten())


def training_loss(model, station, minibatches=1):
    return loss(model, TRAIN[station][torch.randint(len(TRAIN[station]), (minibatches * BATCH,))])


@torch.no_grad()
def held_out_loss(model):
    return sum(loss(model, rows).item() for rows in TEST) / len(TEST)


def synchronous_adamw(steps):
    """Each step waits for the slowest station, while the others accumulate."""
    model, optimizer = build()
    for step in range(steps):
        progress = (step + 0.5) / steps
        optimizer.param_groups[0]["lr"] = RATE * min(progress / 0.1, (1 - progress) / 0.9)
        optimizer.zero_grad()
        for station, ticks in enumerate(TICKS):
            (training_loss(model, station, max(TICKS) // ticks) / len(TICKS)).backward()
        nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
    return model


def test_a_transformer_learns_as_well_as_under_synchronous_adamw(start):
    stations = start(build, stations=len(TICKS), planned_s=PLANNED_S)
    # Ticks are counted, so that a busy machine costs both sides the same steps.
    tick = 0
    while any(optimizer.running for _, optimizer in stations):
        next_s = time.monotonic() + TICK_S
        for station, (model, optimizer) in enumerate(stations):
            if tick % TICKS[station] == 0:
                (value := training_loss(model, station)).backward()
                optimizer.step(loss=value)
        tick += 1
        time.sleep(max(0, next_s - time.monotonic()))
    with ThreadPoolExecutor(len(stations)) as pool:
        list(pool.map(lambda station: station[1].finish(timeout_s=120), stations))

    ours = held_out_loss(stations[0][0])
    adamw = held_out_loss(synchronous_adamw(tick // max(TICKS)))
    # 0.04 nats is about a point of accuracy.
    assert ours < adamw + 0.04
