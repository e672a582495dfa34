"""The whole check in small, on one machine: process groups stand for machines."""

from __future__ import annotations

import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack, suppress
from dataclasses import asdict, replace
from pathlib import Path

from . import machine, task
from .gather import Gatherer
from .plan import Fault, Plan, draw_stations
from .run import Run

MACHINES = 4
PER_MACHINE = 3
DURATION_S = 30
#: When, for how long, what, and to which machines.
SCHEDULE = [(6, 2, "kill", [0]), (10, 3, "pause", [1]), (15, 1, "kill", [0, 1, 2, 3])]
SCHEDULE += [(21, 1, "replace", [2])]
PATIENCE_S = 180


def rehearse(relaywood: str, out: Path, python: str) -> Run:
    """Deploys, strikes and gathers. `out` must not exist yet."""
    out.mkdir(parents=True)
    plan = _plan(python)
    plan.save(out / "plan.json")
    machines = [
        machine.Machine(out / "plan.json", plan, k, relaywood, out / f"disk-{k}", out / "safe")
        for k in range(MACHINES)
    ]
    for each in machines:
        each.enrol(out / "cards")
    machine.found(plan, relaywood, out / "cards", out / "operator")
    faults = _strike(machines, out / "operator" / "invitation")
    (out / "faults.json").write_text(json.dumps([asdict(fault) for fault in faults]))
    files = [out / f"evidence-{k}.json.gz" for k in range(MACHINES)]
    for each, file in zip(machines, files, strict=True):
        Gatherer(each).write(file)
    return Run.load(plan, faults, task.baseline(plan), files)


def _plan(python: str) -> Plan:
    places = [("127.0.0.1", 0, site) for site in range(MACHINES)]
    stations = draw_stations(places, PER_MACHINE, (10, 40), (20, 500), python, seed=1)
    with ExitStack() as stack:
        for at, station in enumerate(stations):
            port = stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
            stations[at] = replace(station, address=station.address and f"127.0.0.1:{port}")
    return Plan(1, DURATION_S, MACHINES, stations, 3.0, 32, 96, 4.4, 5.9, "full", [24, 64, 64, 12])


def _strike(machines: list[machine.Machine], invitation: Path) -> list[Fault]:
    def start(each: machine.Machine) -> subprocess.Popen:
        command = [sys.executable, "-m", "checks", "run", each.plan_file, str(each.number)]
        command += [each.disk, each.safe, invitation, "--relaywood", each.relaywood]
        return subprocess.Popen(command, start_new_session=True)

    groups, faults = [start(each) for each in machines], []
    try:
        start_s = _await_training(machines[0])
        for at_s, for_s, kind, targets in SCHEDULE:
            time.sleep(max(0, start_s + at_s - time.time()))
            begin_s = time.time()
            for k in targets:
                if kind == "pause":
                    os.killpg(groups[k].pid, signal.SIGSTOP)
                else:
                    machines[k].kill(groups[k].pid)
                    groups[k].wait()
            time.sleep(for_s)
            for k in targets:
                for station in machines[k].stations if kind == "replace" else []:
                    shutil.rmtree(machines[k].folder(station) / "state")
                    shutil.rmtree(machines[k].folder(station) / "record")
                if kind == "pause":
                    os.killpg(groups[k].pid, signal.SIGCONT)
                else:
                    groups[k] = start(machines[k])
            faults.append(Fault(f"{kind} at {at_s} s", kind, targets, begin_s, time.time()))
        # A run that does not close is for the checks to report.
        with suppress(subprocess.TimeoutExpired):
            for group in groups:
                group.wait(start_s + PATIENCE_S - time.time())
    finally:
        for group in (group for group in groups if group.poll() is None):
            os.killpg(group.pid, signal.SIGKILL)
    return faults


def _await_training(each: machine.Machine) -> float:
    """Waits until every Python trainer has taken a step, since importing torch can take long."""
    trainers = [station for station in each.plan.stations if station.client != "builtin"]
    diaries = [each.evidence(station) / "life-00" / "diary" for station in trainers]
    deadline_s = time.time() + PATIENCE_S
    while not all(diary.exists() for diary in diaries):
        if time.time() > deadline_s:
            raise TimeoutError(f"the trainers did not start: see their logs in {each.safe}")
        time.sleep(0.1)
    return time.time()
