"""Read runs as lines of JSON, train them, and print each with its scores.

Every run in the journal is a line of runs.jsonl, so this repeats one experiment:

    grep '"name": "link-bound"' bench/designs/runs.jsonl | python -m bench.designs
"""

import itertools
import json
import sys

import torch

from .settings import Job, Run
from .train import train


def main() -> None:
    torch.set_flush_denormal(True)
    for job, group in itertools.groupby(map(json.loads, sys.stdin), lambda line: line["job"]):
        lines = list(group)
        scores = train(Job(**job), [Run(**line["run"]) for line in lines])
        for line, score in zip(lines, scores, strict=True):
            print(json.dumps(line | score), flush=True)


if __name__ == "__main__":
    main()
