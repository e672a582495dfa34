"""One station of a workload, as the lab runs it: `station.py WORKLOAD SEED RATE WEIGHT_DECAY`."""

import os
import sys

import torch
from torch import nn
from torch.utils.data import BatchSampler, DataLoader, RandomSampler, TensorDataset

import relaywood
from bench.suite.workloads import WORKLOADS, groups, losses

name, seed, rate, weight_decay = sys.argv[1:]
workload = WORKLOADS[name]


def score(model: nn.Module) -> float:
    """A rough score for the lab's curve, on a sample of the validation set."""
    x, y = workload.data().validation
    stride = max(1, y.numel() // 2000)
    return workload.score(model, (x[::stride], y[::stride]), calibration=1)


shard = TensorDataset(*workload.data().shard(int(os.environ["RANK"])))
batches = BatchSampler(RandomSampler(shard, replacement=True), workload.batch, drop_last=True)
model = workload.model(int(seed))
optimizer = torch.optim.AdamW(groups(list(model.parameters()), float(weight_decay)), float(rate))
optimizer = relaywood.Optimizer(model, optimizer)
for x, y in optimizer.repeat(DataLoader(shard, batch_size=None, sampler=batches)):
    optimizer.zero_grad()
    loss = losses(model(x), y).mean()
    loss.backward()
    optimizer.step(loss=loss)
optimizer.finish()
