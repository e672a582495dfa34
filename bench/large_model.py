"""Four Python stations hold a transformer of 400M parameters, one of them behind 20 Mbit.

The gradients are noise, and a step's computing is a sleep. Everything else is real. It measures a
sweep, Relaywood's memory and its share of the trainer's time, and then kills and wipes stations.
At full size it takes about 45 GB of memory, 20 GB of disk and a quarter of an hour. To wipe the leaf
takes three quarters more, and so is a run of its own.

    python bench/large_model.py [--wipe-leaf]
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import asdict
from pathlib import Path

import torch
from torch import nn

import hosts
import relaywood
from relaywood import _native

LINKS_MBIT = [500.0, 500.0, 500.0, 20.0]
LEAF = 3
#: On a grid this fine, four stations' sums are as wide as those of 640 on theirs: 5.4 bits.
QUANT_STEP = 0.18


def build(layers: int) -> tuple[nn.Module, torch.optim.Optimizer]:
    model = nn.Sequential(*(nn.TransformerEncoderLayer(1024, 16, 4096) for _ in range(layers)))
    return model, torch.optim.Adam(model.parameters(), lr=3e-4)


def memory(field: str) -> int:
    return 1024 * int(Path("/proc/self/status").read_text().split(f"{field}:")[1].split()[0])


def train(folder: Path, layers: int) -> None:
    """One station. It prints a line after each step, and reads its pace from a file."""
    torch.set_num_threads(1)
    torch.seed()
    model, optimizer = build(layers)
    gradients = [torch.randn_like(parameter) * 1e-4 for parameter in model.parameters()]
    base, started_s = memory("VmRSS"), time.monotonic()
    optimizer = relaywood.Optimizer(model, optimizer, folder)
    line = {"inside_s": 0.0, "stepping_s": 0.0, "joined_s": time.monotonic() - started_s}
    threading.Thread(target=tell, args=(optimizer, line, base), daemon=True).start()
    while True:
        begun_s = time.monotonic()
        time.sleep(1 / float((folder / "pace").read_text()))
        for parameter, gradient in zip(model.parameters(), gradients, strict=True):
            parameter.grad = gradient
        entered_s = time.monotonic()
        optimizer.step()
        assert optimizer.running
        line["inside_s"] += time.monotonic() - entered_s
        line["stepping_s"] += time.monotonic() - begun_s


def tell(optimizer: relaywood.Optimizer, line: dict, base: int) -> None:
    line.update({state: 0 for state in ("applied", "down-weighted", "refused", "sealed")})
    while True:
        for receipt in optimizer.receipts():
            line[receipt.state] = line.get(receipt.state, 0) + 1
        line.update(asdict(optimizer.status()), at_s=time.monotonic(), cpu_s=time.process_time())
        line.update(memory=memory("VmRSS") - base, peak=memory("VmHWM") - base)
        print(json.dumps(line), flush=True)
        time.sleep(0.5)


class Station:
    """A station's process, and its latest line."""

    def __init__(self, host: int, folder: Path, layers: int) -> None:
        self.folder = folder
        self.command = [*hosts.on(host), sys.executable, __file__, f"--layers={layers}"]
        self.pace(0.3)
        self.start()

    def start(self) -> None:
        self.now: dict = {}
        command = [*self.command, f"--station={self.folder}"]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True)
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self) -> None:
        with open(self.folder / "lines", "ab", buffering=0) as log:
            for line in self.process.stdout:
                log.write(line)
                self.now = json.loads(line)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
        self.reader.join()

    def pace(self, steps_per_s: float) -> None:
        (self.folder / "pace.new").write_text(str(steps_per_s))
        (self.folder / "pace.new").replace(self.folder / "pace")


class Run:
    def __init__(self, folder: Path, layers: int) -> None:
        model, optimizer = build(layers)
        self.parameters = sum(parameter.numel() for parameter in model.parameters())
        self.fragments = -(-self.parameters // 2**20)
        start = folder / "start.safetensors"
        relaywood.save(model, optimizer, start)
        places = [(f"{hosts.add(i, mbit)}:7000", mbit) for i, mbit in enumerate(LINKS_MBIT)]
        # It only dials out, and so is never given a seat on the council.
        places[LEAF] = (None, LINKS_MBIT[LEAF])
        folders = _native.found_locally(folder, start, places, 864_000, QUANT_STEP, None)
        for copy in folder.glob("*/**/start.safetensors"):
            copy.unlink()
            copy.hardlink_to(start)
        self.stations = [Station(host, home, layers) for host, home in enumerate(folders)]
        print(f"{self.parameters:,} parameters in {self.fragments} fragments")

    def wait(self, done) -> None:
        while not done():
            assert all(station.process.poll() is None for station in self.stations)
            time.sleep(0.1)

    def newest(self) -> int:
        return max(station.now.get("round", 0) for station in self.stations)

    def measure(self, title: str, sweeps: float) -> None:
        """Prints what each station did while the leaf followed this many sweeps."""
        before, leaf = [station.now for station in self.stations], self.stations[LEAF]
        self.wait(lambda: leaf.now["round"] >= before[LEAF]["round"] + sweeps * self.fragments)
        print(
            f"\n{title}\n Mbit  sweep_s  bits_in bits_out  B/param  peak  steps/s  inside   cpu  applied"
        )
        for mbit, then, station in zip(LINKS_MBIT, before, self.stations, strict=True):
            now = station.now
            d = {key: now[key] - then[key] for key in now if isinstance(now[key], int | float)}
            swept = d["round"] / self.fragments
            bits = [
                8 * d[key] / swept / self.parameters for key in ("received_bytes", "sent_bytes")
            ]
            print(
                f"{mbit:5.0f} {d['at_s'] / swept:8.1f} {bits[0]:8.2f} {bits[1]:8.2f}"
                f" {now['memory'] / self.parameters:8.1f} {now['peak'] / self.parameters:5.1f}"
                f" {d['steps'] / d['at_s']:8.2f} {d['inside_s'] / max(d['stepping_s'], 1e-9):7.1%}"
                f" {d['cpu_s'] / d['at_s']:5.2f} {d['applied']:4}/{d['round']}"
            )

    def crash(self, host: int, wipe: bool) -> None:
        """Kills a station for ten seconds, and times its return."""
        station = self.stations[host]
        station.kill()
        killed_s, killed_round = time.monotonic(), self.newest()
        if wipe:
            shutil.rmtree(station.folder / "state")
            (station.folder / "start.safetensors").unlink(missing_ok=True)
        time.sleep(10)
        started_s = time.monotonic()
        station.start()
        self.wait(lambda: station.now.get("whole") and station.now["round"] + 3 >= self.newest())
        ended_s = time.monotonic()
        sweep_s = (ended_s - killed_s) * self.fragments / max(1, self.newest() - killed_round)
        print(
            f"\n{'wiped' if wipe else 'killed'} on {LINKS_MBIT[host]:.0f} Mbit: current"
            f" {ended_s - started_s:.0f} s after its start, having received"
            f" {station.now['received_bytes'] / 1e6:.0f} MB. Meanwhile a sweep took {sweep_s:.0f} s"
        )


def main(args: argparse.Namespace, run: Run) -> None:
    run.wait(lambda: all(station.now.get("applied") for station in run.stations))
    if args.wipe_leaf:
        run.measure("warming up", args.sweeps / 10)
        run.crash(LEAF, wipe=True)
        return run.measure("afterwards", args.sweeps / 4)
    run.measure("warming up", args.sweeps)
    run.measure("at 0.3 steps/s", args.sweeps)
    run.stations[LEAF].pace(4)
    run.measure("the leaf at 4 steps/s", args.sweeps / 4)
    run.stations[LEAF].pace(0.3)
    for host, wipe in [(0, False), (LEAF, False), (1, True)]:
        run.crash(host, wipe)
    run.measure("afterwards", args.sweeps / 4)
    for station in run.stations:
        station.kill()
    disk = [sum(f.stat().st_size for f in s.folder.glob("state/**/*")) for s in run.stations]
    print("\nstate on disk, bytes a parameter:", *(f"{size / run.parameters:.1f}" for size in disk))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--layers", type=int, default=32, help="each has 12.6M parameters")
    parser.add_argument("--sweeps", type=float, default=1, help="the length of a measurement")
    parser.add_argument("--wipe-leaf", action="store_true", help="time only the wiped leaf")
    parser.add_argument("--station", type=Path, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.station:
        train(args.station, args.layers)
    hosts.isolate()
    sys.stdout.reconfigure(line_buffering=True)
    with tempfile.TemporaryDirectory(prefix="large-model-") as folder:
        run = Run(Path(folder), args.layers)
        try:
            main(args, run)
        finally:
            for station in run.stations:
                station.kill()
