"""Trains an example with PyTorch's DistributedDataParallel, for Relaywood to be compared with.

It has the same shards, model and optimizer, a cosine schedule, and no faults. It tries three rates,
and prints the best score last.

    python examples/ddp.py digits --stations 16 --steps 600
"""

import argparse
import importlib
import itertools
import tempfile
from types import ModuleType

import torch
import torch.distributed as dist
import torch.multiprocessing
from torch.nn.parallel import DistributedDataParallel
from torch.utils.data import DataLoader


def train(example: ModuleType, steps: int, factor: float) -> torch.nn.Module:
    torch.manual_seed(dist.get_rank())
    data = example.shard(dist.get_rank(), dist.get_world_size())
    loader = DataLoader(data, example.BATCH, shuffle=True, drop_last=True)
    model, optimizer = example.build()
    optimizer.param_groups[0]["lr"] *= factor
    schedule = torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, steps)
    parallel = DistributedDataParallel(model)
    for x, y in itertools.islice(itertools.chain.from_iterable(itertools.repeat(loader)), steps):
        optimizer.zero_grad()
        example.loss_fn(parallel(x), y).backward()
        optimizer.step()
        schedule.step()
    return model


def worker(rank: int, args: argparse.Namespace, store: str) -> None:
    torch.set_num_threads(1)
    dist.init_process_group("gloo", f"file://{store}", rank=rank, world_size=args.stations)
    example, best = importlib.import_module(args.example), 0.0
    for factor in args.factors:
        model = train(example, args.steps, factor)
        if rank == 0:
            score = example.score(model)
            best = max(best, score)
            print(f"lr x {factor:g}: {score:.2f}", flush=True)
    if rank == 0:
        print(f"{best:.2f}")
    dist.destroy_process_group()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("example", choices=["crop_yield", "digits"])
    parser.add_argument("--stations", type=int, default=16)
    parser.add_argument("--steps", type=int, required=True)
    parser.add_argument("--factors", type=float, nargs="+", default=[1 / 3, 1, 3])
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        arguments = (args, f"{folder}/store")
        torch.multiprocessing.start_processes(worker, arguments, args.stations, start_method="fork")
