"""One station of a run, as the lab starts it. Its arguments are the workload, seed and settings."""

import json
import os
import sys
import threading

import torch

import relaywood
from bench.suite import optimizers
from bench.suite.workloads import losses
from bench.thin_links.rivals import THIN

workload, seed, tuned = THIN[sys.argv[1]], int(sys.argv[2]), json.loads(sys.argv[3])
x, y = workload.data().train.piece(int(os.environ["RANK"]))
model = workload.model(seed)
optimizer = relaywood.Optimizer(model, *optimizers.build("adamw", model, **tuned))
# A real station has cores besides its trainer's. Here the trainers would crowd the stations out.
os.setpriority(os.PRIO_PROCESS, threading.get_native_id(), 19)
while optimizer.running:
    rows = torch.randint(len(x), (workload.batch,))
    optimizer.zero_grad()
    loss = losses(model(x[rows]), y[rows]).mean()
    loss.backward()
    optimizer.step(loss=loss)
optimizer.finish()
