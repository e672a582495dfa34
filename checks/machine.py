"""Deploys one machine's stations by the documented commands, runs them, and bears witness.

`disk` holds the stations' folders, and faults may do anything to it. `safe` holds the evidence, and
must be out of their reach.
"""

from __future__ import annotations

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

from relaywood import arrays

from . import task
from .plan import Plan, Station

MIRROR_S = 0.05
SCRAPE_S = 0.5
GAUGES = ["trainer_steps_total", "updates_accepted_total", "leading", "council_voting", "healthy"]


@dataclass(frozen=True)
class Machine:
    """One machine's part in a plan."""

    plan_file: Path
    plan: Plan
    number: int
    relaywood: str
    disk: Path
    safe: Path

    @property
    def stations(self) -> list[Station]:
        return self.plan.on(self.number)

    def folder(self, station: Station) -> Path:
        return self.disk / station.name

    def evidence(self, station: Station) -> Path:
        path = self.safe / station.name
        path.mkdir(parents=True, exist_ok=True)
        return path

    def enrol(self, cards: Path) -> None:
        """Makes each station's folder and data. A folder that has a key keeps it."""
        cards.mkdir(parents=True, exist_ok=True)
        data = task.Task(self.plan)
        for station in self.stations:
            folder = self.folder(station)
            command = [self.relaywood, "enrol", folder, "--name", station.name]
            command += ["--region", str(station.site), "--link-mbit", str(station.link_mbit)]
            command += ["--address", station.address] if station.address else []
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
            shutil.copy(folder / "card.toml", cards / f"{station.name}.toml")
            task.save(data.shard(station.number), folder / "data.safetensors")
            with (folder / "data.safetensors").open("rb") as file:
                os.fsync(file.fileno())

    def run(self, invitation: Path) -> None:
        """Starts every station, and watches until all have exited. None is ever started again.

        SIGTERM is passed on to them.
        """
        witnesses = [Witness(self, s, invitation) for s in self.stations if s.client == "torch"]
        # Importing torch can take long, and the run's clock should not start without these.
        while any(witness.is_awaited() for witness in witnesses):
            time.sleep(MIRROR_S)
        witnesses += [Witness(self, s, invitation) for s in self.stations if s.client != "torch"]
        signal.signal(signal.SIGTERM, lambda *_: [w.process.terminate() for w in witnesses])
        for witness in witnesses:
            threading.Thread(target=witness.scrape, daemon=True).start()
        threading.Thread(target=self._send_junk, daemon=True).start()
        while witnesses := [witness for witness in witnesses if witness.watch()]:
            time.sleep(MIRROR_S)

    def kill(self, group: int) -> None:
        """Kills the process group of `run`, and then mirrors what its stations wrote last."""
        os.killpg(group, signal.SIGKILL)
        time.sleep(MIRROR_S)
        self.mirror_rest()

    def mirror_rest(self) -> None:
        """Completes the mirrors of stations that were killed together with their witness."""
        for station in self.stations:
            for copy in max(self.evidence(station).glob("life-*")).glob("*.rec"):
                shutil.copy(self.folder(station) / "record" / copy.name, copy)

    def _send_junk(self) -> None:
        """Plays a stranger at this machine's doors, once a second."""
        listeners = [station for station in self.stations if station.address]
        while listeners:
            time.sleep(1)
            station = random.choice(listeners)
            host, port = station.address.rsplit(":", 1)
            junk = random.choice([b"", b"\x16\x03\x01\x02\x00\x01"]) + random.randbytes(5000)
            try:
                with socket.create_connection((host, int(port)), timeout=1) as door:
                    door.sendall(junk)
            except OSError:
                continue
            with (self.evidence(station) / "junk").open("a") as sent:
                print(time.time(), file=sent)


class Witness:
    """Starts one station, and copies what it says to the safe place as it says it."""

    def __init__(self, machine: Machine, station: Station, invitation: Path) -> None:
        self.folder, evidence = machine.folder(station), machine.evidence(station)
        self.mirror = evidence / f"life-{len(list(evidence.glob('life-*'))):02}"
        self.mirror.mkdir()
        self.older = set(self._records())
        self.copied: dict[Path, int] = {}
        #: The outbox's inode, and when it was last seen to have it.
        self.outbox: tuple[int, float] | None = None
        self.notes = (self.mirror / "notes").open("a", buffering=1)
        (self.folder / "state" / "monitor").unlink(missing_ok=True)
        if station.client == "builtin":
            command = [machine.relaywood, "run", self.folder, "--invitation", invitation]
            command += ["--data", self.folder / "data.safetensors"]
            command += ["--steps-per-s", str(station.steps_per_s)]
        else:
            join = [machine.relaywood, "join", self.folder, invitation]
            subprocess.run(join, check=True, stdout=subprocess.DEVNULL)
            command = [sys.executable, "-m", "checks", "train", machine.plan_file]
            command += [str(station.number), self.folder, self.mirror / "diary"]
        log = (self.mirror / "log").open("w")
        threads = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
        self.process = subprocess.Popen(command, stdout=log, stderr=log, env=os.environ | threads)

    def _records(self) -> list[Path]:
        return list((self.folder / "record").glob("*.rec"))

    def _note(self, *fields) -> None:
        self.notes.write(json.dumps([time.time(), *fields]) + "\n")

    def is_awaited(self) -> bool:
        """Whether this is the station's first life, and it has yet to come up."""
        return self.mirror.name == "life-00" and not self._records() and self.process.poll() is None

    def watch(self) -> bool:
        """Copies the record's new bytes. False once the station has exited."""
        status = self.process.poll()
        for path in set(self._records()) - self.older:
            copied = self.copied.get(path, 0)
            if path.stat().st_size > copied:
                with path.open("rb") as source, (self.mirror / path.name).open("ab") as copy:
                    source.seek(copied)
                    self.copied[path] = copied + copy.write(source.read())
        self._watch_outbox()
        if status is not None:
            self._note("exit", status)
        return status is None

    def _watch_outbox(self) -> None:
        """Notes each compaction, with how long ago it had yet to happen. The docs say that the
        record is synced first."""
        looked_s = time.monotonic()
        try:
            inode = (self.folder / "state" / "outbox").stat().st_ino
        except OSError:
            return
        if self.outbox and self.outbox[0] != inode:
            self._note("compacted", time.monotonic() - self.outbox[1])
        self.outbox = inode, looked_s

    def scrape(self) -> None:
        """Notes the station's metrics, as its owner's monitoring would."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while self.process.poll() is None:
            time.sleep(SCRAPE_S)
            try:
                url, *_ = (self.folder / "state" / "monitor").read_text().split()
                lines = opener.open(f"{url}/metrics", timeout=5).read().decode().splitlines()
            except (OSError, ValueError):
                continue
            values = dict(line.rsplit(" ", 1) for line in lines if line.startswith("relaywood_"))
            if values:
                self._note("metrics", *(int(float(values[f"relaywood_{g}"])) for g in GAUGES))


def found(plan: Plan, relaywood: str, cards: Path, operator: Path) -> None:
    """The operator's part. Ids are given in the order of the cards, the fully trusted first."""
    start = cards / "start.safetensors"
    arrays.save(task.first_weights(plan), arrays.SGD(task.RATE), start)
    command = [relaywood, "found", operator]
    command += [cards / f"{s.name}.toml" for s in plan.stations if s.trusted]
    if partly := [cards / f"{s.name}.toml" for s in plan.stations if not s.trusted]:
        command += ["--partly-trusted", *partly]
    command += ["--weights", start, "--duration", f"{plan.duration_s:.0f}s"]
    command += ["--stream", plan.stream]
    command += ["--norm-bound", str(plan.norm_bound), "--refuse-after", str(plan.refuse_after)]
    subprocess.run([*command, "--staleness-bound", str(plan.staleness_bound)], check=True)
