"""Averages 10M f32 values among 8 workers with Relaywood, torch's gloo and hivemind.

A time runs from telling all the workers to start until the last has the mean. The first averaging
is not counted. An error is the L2 distance from the true mean, over that mean's length.

    cargo build --release --example average
    python bench/average.py --hivemind PYTHON_THAT_HAS_HIVEMIND [--shaped]
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

import hosts

WORKERS, VALUES = 8, 10_000_000
SHAPED_MBIT = np.geomspace(100, 20, WORKERS).round().tolist()
LOOPBACK_MBIT = 10_000.0
#: Relaywood's default quantisation step, and two finer ones, against the root mean square of a worker's values.
QUANT_STEPS = {"1": 1.0, "1/8": 1 / 8, "1/64": 1 / 64}
RELAYWOOD = Path(__file__).parents[1] / "target/release/examples/average"


def gloo(folder: Path, rank: int, place: str, values) -> Callable:
    import torch.distributed as dist

    os.environ["GLOO_SOCKET_IFNAME"] = "lo" if place.startswith("127.") else "eth0"
    dist.init_process_group("gloo", f"file://{folder}/store", rank=rank, world_size=WORKERS)

    def average():
        total = values.clone()
        dist.all_reduce(total)
        return total.div_(WORKERS)

    return average


def hivemind(folder: Path, rank: int, place: str, values) -> Callable:
    import hivemind

    (address, mbit), first = place.split("="), folder / "first-peer"
    while rank and not first.exists():
        time.sleep(0.1)
    dht = hivemind.DHT(
        initial_peers=[first.read_text()] if rank else None,
        host_maddrs=[f"/ip4/{address.split(':')[0]}/tcp/0"],
        nat_port_map=False,
        start=True,
    )
    if rank == 0:
        (folder / "draft").write_text(str(dht.get_visible_maddrs()[0]))
        (folder / "draft").replace(first)
    sizes = {"target_group_size": WORKERS, "min_group_size": WORKERS}
    averager = hivemind.DecentralizedAverager(
        [values.clone()], dht, prefix="bench", bandwidth=float(mbit), start=True, **sizes
    )

    def average():
        with averager.get_tensors() as (tensor,):
            tensor.copy_(values)
        averager.step(timeout=600)
        return tensor

    return average


def work(library: str, folder: str, rank: str, *places: str) -> None:
    """A worker for one of the peers. It talks as crates/station/examples/average.rs does."""
    import torch

    torch.set_num_threads(1)
    path = Path(folder) / rank
    values = torch.from_numpy(np.fromfile(path.with_suffix(".f32"), np.float32))
    connect = {"gloo": gloo, "hivemind": hivemind}[library]
    average = connect(Path(folder), int(rank), places[int(rank)], values)
    print("ready", flush=True)
    for _ in sys.stdin:
        mean = average()
        print("averaged", flush=True)
        sys.stdin.readline()
        mean.numpy().tofile(path.with_suffix(".mean"))
        print("written", flush=True)


def expect(workers: list[subprocess.Popen], word: str) -> None:
    for worker in workers:
        if worker.stdout.readline().strip() != word:
            sys.exit(f"a worker failed before it said '{word}'")


def ask(workers: list[subprocess.Popen], word: str) -> None:
    for worker in workers:
        worker.stdin.write("\n")
    expect(workers, word)


def measure(name: str, command: Callable[[str, str], list], args: argparse.Namespace) -> None:
    if not name.startswith(args.only):
        return
    values = np.random.default_rng(0).standard_normal((WORKERS, VALUES), np.float32)
    truth, times_s, errors = values.mean(0, np.float64), [], []
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True, "bufsize": 1}
    with tempfile.TemporaryDirectory() as folder:
        workers = []
        for rank, row in enumerate(values):
            row.tofile(f"{folder}/{rank}.f32")
            line = [*(hosts.on(rank) if args.shaped else []), *command(folder, str(rank))]
            workers.append(subprocess.Popen(line, start_new_session=True, **pipes))
        expect(workers, "ready")
        for _ in range(1 + args.repeats):
            time.sleep(1)
            start_s = time.monotonic()
            ask(workers, "averaged")
            times_s.append(time.monotonic() - start_s)
            ask(workers, "written")
            means = (np.fromfile(path, np.float32) for path in Path(folder).glob("*.mean"))
            errors.append(max(np.linalg.norm(mean - truth) for mean in means))
        for worker in workers:
            os.killpg(worker.pid, 9)
            worker.wait()
    times_s, error = times_s[1:], max(errors[1:]) / np.linalg.norm(truth)
    spread = f"{min(times_s):.2f} to {max(times_s):.2f}"
    print(
        f"{name:22} {statistics.median(times_s):7.2f} s  ({spread})  error {error:.1e}", flush=True
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shaped", action="store_true", help="links of 20 to 100 Mbit")
    parser.add_argument("--hivemind", metavar="PYTHON", help="without it, hivemind is left out")
    parser.add_argument("--only", default="", help="run only what has a name that starts so")
    parser.add_argument("--repeats", type=int, default=5)
    args = parser.parse_args()
    hosts.isolate()
    if args.shaped:
        places = [f"{hosts.add(i, mbit)}:7000={mbit}" for i, mbit in enumerate(SHAPED_MBIT)]
    else:
        places = [f"127.0.0.1:{7000 + rank}={LOOPBACK_MBIT}" for rank in range(WORKERS)]
    for name, quant_step in QUANT_STEPS.items():
        ours = [str(quant_step), *places]
        measure(f"relaywood, grid {name}", lambda *at, ours=ours: [RELAYWOOD, *at, *ours], args)
    for library, python in {"gloo": sys.executable, "hivemind": args.hivemind}.items():
        if python:
            theirs = [python, __file__, "work", library]
            measure(library, lambda *at, theirs=theirs: [*theirs, *at, *places], args)


if __name__ == "__main__":
    work(*sys.argv[2:]) if sys.argv[1:2] == ["work"] else main()
