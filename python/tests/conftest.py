"""Runs whose stations are real, on loopback and on disk."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
import torch

import relaywood

ROOT = Path(__file__).parents[2]
#: Under `pytest -n auto`, each worker and the processes that it starts have so many cores to themselves.
WORKER_CORES = 4

torch.set_num_threads(1)


def pytest_xdist_auto_num_workers():
    return max(1, len(os.sched_getaffinity(0)) // WORKER_CORES)


def pytest_configure(config):
    if worker := getattr(config, "workerinput", None):
        cores, count = sorted(os.sched_getaffinity(0)), worker["workercount"]
        share = len(cores) // count
        os.sched_setaffinity(
            0, cores[int(worker["workerid"][2:]) % count * share :][:share] or cores
        )


@pytest.fixture(scope="session")
def command():
    """The `relaywood` command."""
    subprocess.run(["cargo", "build", "-q", "--bin", "relaywood"], cwd=ROOT, check=True)
    return ROOT / "target/debug/relaywood"


@pytest.fixture
def start(tmp_path):
    """Founds a run from `build()`, and starts each of its stations with a model of its own."""
    with ExitStack() as stack:

        def start(build, stations=1, planned_s=600.0):
            folders = relaywood.found_locally(
                *build(), tmp_path, stations=stations, planned_s=planned_s
            )
            built = [build() for _ in folders]
            # None of them has the model until a majority is up.
            with ThreadPoolExecutor(stations) as pool:
                joined = pool.map(lambda b, folder: relaywood.Optimizer(*b, folder), built, folders)
            return [(b[0], stack.enter_context(o)) for b, o in zip(built, joined, strict=True)]

        yield start
