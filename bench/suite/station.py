"""One station of a run, as the lab starts it. Its arguments are the run and the tuned settings."""

import json
import os
import sys
import time

from torch import nn
from torch.utils.data import BatchSampler, DataLoader, RandomSampler, TensorDataset

import relaywood
from bench.suite import optimizers
from bench.suite.runs import POINTS, Run
from bench.suite.workloads import losses

run, tuned = Run(**json.loads(sys.argv[1])), json.loads(sys.argv[2])
workload = run.workload
due_s = latest = 0.0


def score(model: nn.Module) -> float:
    """For the lab's curve, which asks too often: this is as fresh as a rival's curve is."""
    global due_s, latest
    if (now_s := time.monotonic()) >= due_s:
        due_s = max(due_s + run.duration_s / POINTS, now_s)
        latest = workload.curve_score(model)
    return latest


shard = TensorDataset(*workload.data().train.piece(int(os.environ["RANK"])))
batches = BatchSampler(RandomSampler(shard, replacement=True), workload.batch, drop_last=True)
model = workload.model(run.seed)
own = optimizers.build(run.optimizer, model, tuned["lr"] * run.rate, tuned["weight_decay"])
optimizer = relaywood.Optimizer(model, own[0] if len(own) == 1 else own)
for x, y in optimizer.repeat(DataLoader(shard, batch_size=None, sampler=batches)):
    optimizer.zero_grad()
    loss = losses(model(x), y).mean()
    loss.backward()
    optimizer.step(loss=loss)
optimizer.finish()
