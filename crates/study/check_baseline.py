"""Redoes the synchronous baseline in plain PyTorch, on the data of a finished lab run.

python check_baseline.py RUN_FOLDER STEPS RATE...

Compare the best accuracy with `baseline_accuracy` in the run's report.json. The minibatches are
drawn differently, so expect a few tenths of a point between them.
"""

import math
import sys
from pathlib import Path

import torch
from safetensors.torch import load_file

BATCH = 32


def network(path):
    first = load_file(path)
    layers = []
    for k in range(len(first) // 2):
        weight, bias = first[f"layers.{k}.weight"], first[f"layers.{k}.bias"]
        linear = torch.nn.Linear(weight.shape[1], weight.shape[0])
        linear.load_state_dict({"weight": weight, "bias": bias})
        layers += [linear, torch.nn.ReLU()]
    return torch.nn.Sequential(*layers[:-1])


def train(model, shards, steps, rate):
    optimiser = torch.optim.SGD(model.parameters(), rate, momentum=0.9, nesterov=True)
    for step in range(steps):
        warm = min(1, (step + 1) / (0.05 * steps))
        optimiser.param_groups[0]["lr"] = rate * warm * (1 + math.cos(math.pi * step / steps)) / 2
        picks = [(shard, torch.randint(len(shard["y"]), (BATCH,))) for shard in shards]
        x, y = (torch.cat([shard[name][rows] for shard, rows in picks]) for name in "xy")
        optimiser.zero_grad()
        torch.nn.functional.cross_entropy(model(x), y).backward()
        optimiser.step()


def main():
    folder, steps = Path(sys.argv[1]), int(sys.argv[2])
    shards = [load_file(path) for path in sorted(folder.glob("data/station-*.safetensors"))]
    test = load_file(folder / "data/test.safetensors")
    for rate in map(float, sys.argv[3:]):
        torch.manual_seed(1)
        model = network(folder / "initial.safetensors")
        train(model, shards, steps, rate)
        accuracy = (model(test["x"]).argmax(1) == test["y"]).float().mean()
        print(f"rate {rate}: {100 * accuracy:.2f}%")


if __name__ == "__main__":
    main()
