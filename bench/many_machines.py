"""A transformer of 400M parameters on separate machines, with sums as wide as 640 stations make them.

The gradients are noise, and a step's computing is a sleep. Everything else is real. It needs no
PyTorch. You supply the machines, their links and clocks that agree to within a second.

    cargo build --release --example synthetic
    python bench/many_machines.py plan ash:7000=500 elm:7000=20 ... --away 1 --wiped 2 > plan.json
    python bench/many_machines.py run plan.json RANK FOLDER > RANK.jsonl     # on each machine
    python bench/many_machines.py report plan.json 0.jsonl 1.jsonl ...
"""

import argparse
import bisect
import json
import math
import shutil
import signal
import subprocess
import sys
import time
from itertools import pairwise
from pathlib import Path

#: The variance of a whole sum, in quantisation steps, of 640 stations on links of 20 to 500 Mbit.
#: It takes 5.7 bits.
SUM_VARIANCE = 150
#: That step against an update. The slowest links round to twice it.
QUANT_STEP = 4
#: A machine with at least this link stands for a whole branch. The others stand for themselves.
BRANCH_MBIT = 200
#: A station that is at most this far behind the newest seal is current.
CURRENT_S = 5
TEN_DAYS_S = 864_000


def plan(arguments: argparse.Namespace) -> None:
    """Each machine's gradients are as loud as the rounded updates of the stations it stands for."""
    places = [place.split("=") for place in arguments.machines]
    branches = sum(float(mbit) >= BRANCH_MBIT for _, mbit in places)
    if branches <= len(places) / 4:  # the quantisation step follows the upper quartile
        sys.exit(f"over a quarter of the machines must have {BRANCH_MBIT} Mbit or more")
    each = SUM_VARIANCE / arguments.stations
    in_branch = (arguments.stations - len(places) + branches) / branches
    # Rounding adds 1/6 to a wide update's variance.
    loud, faint = math.sqrt(in_branch * each - 1 / 6), 1 / QUANT_STEP
    slowest = min(float(mbit) for _, mbit in places)

    def loudness(mbit: float) -> float:
        return loud if mbit >= BRANCH_MBIT else faint if mbit >= 1.6 * slowest else faint / 2

    machines = [
        {
            "address": address,
            "link_mbit": float(mbit),
            "steps_per_s": 4 if rank in arguments.fast else 0.3,
            "loudness": 1e-4 * loudness(float(mbit)),
        }
        for rank, (address, mbit) in enumerate(places)
    ]
    faults = [(rank, arguments.away_s, False) for rank in arguments.away]
    for rank, for_s, wipe in faults + [(rank, 10, True) for rank in arguments.wiped]:
        machines[rank]["fault"] = {"at_s": arguments.fault_at_s, "for_s": for_s, "wipe": wipe}
    chosen = {name: json.loads(value) for name, value in (s.split("=") for s in arguments.set)}
    settings = {"quant_step": 1 / loud} | chosen
    sizes = {"layers": arguments.layers, "planned_s": arguments.seconds}
    print(json.dumps(sizes | {"settings": settings, "machines": machines}))


def run(arguments: argparse.Namespace) -> None:
    """Runs one machine's station, and its fault if it has one, until it is told to stop."""
    machine = json.loads(arguments.plan.read_text())["machines"][arguments.rank]
    command = [arguments.station, arguments.plan, str(arguments.rank), arguments.folder]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    station = subprocess.Popen(command)
    try:
        if fault := machine.get("fault"):
            time.sleep(fault["at_s"])
            station.kill()
            station.wait()
            print(json.dumps({"killed_s": time.time()}), flush=True)
            if fault["wipe"]:
                shutil.rmtree(arguments.folder / "state")
            time.sleep(fault["for_s"])
            print(json.dumps({"restarted_s": time.time()}), flush=True)
            station = subprocess.Popen(command)
        sys.exit(station.wait())
    finally:
        station.kill()


class Log:
    """What one machine printed."""

    def __init__(self, path: Path, machine: dict) -> None:
        lines = [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]
        self.machine = machine
        self.marks = {name: at for line in lines if len(line) == 1 for name, at in line.items()}
        self.lines = [
            line | line["status"] | line["status"]["node"] for line in lines if len(line) > 1
        ]

    def between(self, start_s: float, end_s: float) -> list[dict]:
        return [line for line in self.lines if start_s <= line["at_s"] <= end_s]


class Report:
    def __init__(self, logs: list[Log]) -> None:
        self.logs = logs
        self.lines = sorted((line for log in logs for line in log.lines), key=lambda x: x["at_s"])
        self.parameters, self.fragments = self.lines[0]["parameters"], self.lines[0]["fragments"]
        #: When each round was first seen anywhere.
        self.sealed_s: list[float] = []
        for line in self.lines:
            self.sealed_s += [line["at_s"]] * (line["round"] + 1 - len(self.sealed_s))

    def sweeps(self, start_s: float, end_s: float) -> float:
        rounds = [bisect.bisect(self.sealed_s, at_s) for at_s in (start_s, end_s)]
        return (rounds[1] - rounds[0]) / self.fragments

    def lag_s(self, line: dict) -> float:
        """For how long there has been a seal that this station's model lacks."""
        later = self.sealed_s[line["model_round"] + 1 :][:1]
        return max(0.0, line["at_s"] - later[0]) if later else 0.0

    def table(self, title: str, start_s: float, end_s: float) -> None:
        """What each machine that had no fault in this time did."""
        if (sweeps := self.sweeps(start_s, end_s)) <= 0:
            return
        print(f"\n{title}: {sweeps:.1f} sweeps of {(end_s - start_s) / sweeps:.1f} s")
        print(
            "rank   role children Mbit steps/s  cores B/param  peak bits_in bits_out"
            " TB/10d accepted lag_s"
        )
        for rank, log in enumerate(self.logs):
            lines = log.between(start_s, end_s)
            if len(lines) < 2 or log.marks.get("killed_s", math.inf) < end_s:
                continue
            first, last = lines[0], lines[-1]
            grown = {
                k: v - first[k]
                for k, v in last.items()
                if type(v) in (int, float) and first[k] is not None
            }
            values = self.sweeps(first["at_s"], last["at_s"]) * self.parameters or math.nan
            memory = sorted(line["memory"] / self.parameters for line in lines)
            roles = {"leader": last["leading"], "member": last["member"], "relay": last["children"]}
            print(
                f"{rank:4} {next(filter(roles.get, roles), 'leaf'):>6} {last['children']:8}"
                f" {log.machine['link_mbit']:4.0f} {grown['steps'] / grown['at_s']:7.2f}"
                f" {grown['cpu_s'] / grown['at_s']:6.2f}"
                f" {memory[len(memory) // 2]:7.1f} {memory[-1]:5.1f}"
                f" {8 * grown['received_bytes'] / values:7.2f} {8 * grown['sent_bytes'] / values:8.2f}"
                f" {grown['written'] / grown['at_s'] * TEN_DAYS_S / 1e12:6.1f}"
                f" {grown['accepted'] / max(grown['round'], 1):8.2f}"
                f" {max(map(self.lag_s, lines)):5.0f}"
            )

    def returned(self, rank: int) -> None:
        log = self.logs[rank]
        fault, start_s = log.machine["fault"], log.marks["restarted_s"]
        what = "wiped" if fault["wipe"] else f"away for {fault['for_s']:.0f} s"
        what = f"rank {rank}, on {log.machine['link_mbit']:.0f} Mbit, {what}:"
        lines = log.between(start_s, math.inf)
        current = [line for line in lines if line["whole"] and self.lag_s(line) <= CURRENT_S]
        if not current:
            print(what, f"NOT current {self.lines[-1]['at_s'] - start_s:.0f} s after its start")
            return
        taken_s, megabytes = current[0]["at_s"] - start_s, current[0]["received_bytes"] / 1e6
        peak = max(line["memory"] for line in lines if not line["closed"]) / self.parameters
        print(
            what,
            f"current {taken_s:.0f} s after its start, having received {megabytes:.0f} MB,",
            f"with a peak of {peak:.1f} bytes a parameter.",
            "The run was over by then." if current[0]["over"] else "",
        )


def report(arguments: argparse.Namespace) -> None:
    """Its exit status is 1 unless the run closed with the same model on every machine."""
    machines = json.loads(arguments.plan.read_text())["machines"]
    logs = [Log(path, machine) for path, machine in zip(arguments.logs, machines, strict=True)]
    whole = Report(logs)
    print(f"{whole.parameters:,} parameters in {whole.fragments} fragments, {len(logs)} machines")
    end_s = next((line for line in whole.lines if line["over"]), whole.lines[-1])["at_s"]
    killed_s = min(log.marks.get("killed_s", end_s) for log in logs)
    start_s = whole.sealed_s[1] + arguments.warm_up_s
    whole.table("before any fault", start_s, killed_s)
    whole.table("from the faults on", killed_s, end_s)
    starts = [at_s for at_s in whole.sealed_s[1 :: whole.fragments] if at_s < end_s]
    print(
        "\neach sweep, in seconds:",
        *(round(b - a) for a, b in pairwise(starts)),
    )
    for rank, log in enumerate(logs):
        if "restarted_s" in log.marks:
            whole.returned(rank)
    models = [log.lines[-1]["model"] for log in logs]
    print(
        f"{sum(map(bool, models))} machines have a final model, of {len(set(filter(None, models)))} kind(s)"
    )
    sys.exit(not all(models) or len(set(models)) > 1)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(required=True)

    def command(function):
        added = commands.add_parser(function.__name__, help=function.__doc__)
        added.set_defaults(function=function)
        return added.add_argument

    add = command(plan)
    add("machines", nargs="+", metavar="HOST:PORT=MBIT")
    add("--layers", type=int, default=32, help="each has 12.6M parameters")
    add("--stations", type=int, default=640, help="how many the machines stand for")
    add("--seconds", type=float, default=1500, help="the run's training time")
    add("--fast", type=int, nargs="+", default=[], help="ranks that take 4 steps/s, and not 0.3")
    add("--away", type=int, nargs="+", default=[], help="ranks that are killed for a while")
    add("--wiped", type=int, nargs="+", default=[], help="ranks that lose their disks")
    add("--fault-at-s", type=float, default=300)
    add("--away-s", type=float, default=600)
    add("--set", nargs="+", default=[], metavar="NAME=JSON", help="change one of the settings")
    add = command(run)
    add("plan", type=Path)
    add("rank", type=int)
    add("folder", type=Path, help="a new folder on a real disk")
    add("--station", default="target/release/examples/synthetic")
    add = command(report)
    add("plan", type=Path)
    add("logs", type=Path, nargs="+", help="what each machine printed, in order of rank")
    add("--warm-up-s", type=float, default=100)
    arguments = parser.parse_args()
    arguments.function(arguments)


if __name__ == "__main__":
    main()
