"""Changes each of the optimiser's fitted numbers in turn: python ablate.py STUDY TASKS.

STUDY is the relaywood-study command, and TASKS a folder from `make_tasks.py TASKS 32`. Each number
is tried on the kind of run that it is there for. The output is a table in docs/learning.md.
"""

import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

STUDY, TASKS = sys.argv[1:]
CASES = {
    "race": "race --stations 640 --sgd-rate 0.1 --stop-s 70",
    "raw units": f"brief {TASKS}/raw-units --stations 32",
    "spirals": f"brief {TASKS}/spirals --stations 32",
    "stall": "stall --stations 32 --sgd-rate 0.1",
}
ABLATIONS = [
    ("memory", 10, "race"),
    ("memory_growth", 0, "race"),
    ("damping", 10, "race"),
    ("look_ahead", 0, "race"),
    ("revision", 0, "race"),
    ("sgd_steps", 3, "race"),
    ("sgd_nesterov", 0, "race"),
    ("sgd_rows", 1e9, "race"),
    ("small_loss", 1e-3, "raw units"),
    ("sgd_length", 0.2, "race"),
    ("sgd_half_life", 1e6, "spirals"),
    ("full_participation", 0.01, "stall"),
    ("sweeps_per_delay", 1, "race"),
    ("clip", 0.2, "race"),
]


def outcome(arguments: str) -> str:
    """The mean of the final points over the baseline, and the median time to the pass mark."""
    command = [STUDY, *arguments.split(), "--seeds", "7,8,9"]
    lines = [line.split() for line in subprocess.check_output(command, text=True).splitlines()]
    end = statistics.mean(float(words[words.index("end") + 1]) for words in lines)
    passed = statistics.median(float(words[words.index("passed") + 1]) for words in lines)
    return f"{end:+.1f}, " + (f"{passed:.0f} s" if passed < float("inf") else "never")


usual = {case: outcome(CASES[case]) for case in {case for _, _, case in ABLATIONS}}
runs = [f"{CASES[case]} --set {name}={value}" for name, value, case in ABLATIONS]
with ThreadPoolExecutor(3) as pool:
    for (name, value, case), changed in zip(ABLATIONS, pool.map(outcome, runs), strict=True):
        print(f"| `{name}` | {value:g} | {case} | {usual[case]} | {changed} |", flush=True)
