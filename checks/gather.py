"""Boils one machine's evidence down to a file. It judges nothing."""

from __future__ import annotations

import gzip
import json
import re
import subprocess
import tempfile
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import task, trainer
from .machine import Machine
from .plan import Station

HEAD = re.compile(r'\{"station":\d+,"at_us":(\d+),"event":"(\w+)",?')
ROUND = re.compile(r'"round":(\d+)')


class Gatherer:
    """Reads the stations' evidence. What many of them say alike is kept once."""

    def __init__(self, machine: Machine) -> None:
        self.machine = machine
        #: The text of each different `applied` line, with a name for it.
        self.seals: dict[str, str] = {}
        #: The lines that `relaywood ledger --verdict refused` gave, by id.
        self.listed: dict[str, dict] = {}

    def write(self, path: Path) -> None:
        with ThreadPoolExecutor(4) as pool:
            stations = list(pool.map(self._station, self.machine.stations))
        ledger = self._ledger(self.machine.stations[0], [], stations[0])
        seals = {name: text for text, name in self.seals.items()}
        parts = {"stations": stations, "seals": seals, "listed": self.listed, "ledger": ledger}
        path.write_bytes(gzip.compress(json.dumps(parts).encode(), compresslevel=3))

    def _station(self, station: Station) -> dict:
        story = defaultdict(list, number=station.number)
        for life in sorted(self.machine.evidence(station).glob("life-*")):
            self._mirror(life, story)
            story["lives"].append(
                {
                    "notes": _json_lines(life / "notes"),
                    "diary": _json_lines(life / "diary"),
                    "log": (life / "log").read_text(errors="replace")[-600:],
                }
            )
        story["junk"] = _json_lines(self.machine.evidence(station) / "junk")
        self._survivor(station, story)
        self._export(station, story)
        if (model := self.machine.folder(station) / "model.safetensors").exists():
            weights = task.load(model)
            story["model"] = trainer.digest(weights)
            story["accuracy"] = task.Task(self.machine.plan).accuracy(weights)
        return story

    def _mirror(self, life: Path, story: dict) -> None:
        """What the station wrote in one life, whether or not that reached its disk."""
        for at_s, event, text in self._history(sorted(life.glob("*.rec")), story):
            if event == "applied":
                name = self.seals.setdefault(text, f"{story['number']}:{len(story['metadata'])}")
                story["metadata"].append([at_s, event, name])
                continue
            fields = json.loads(text)
            if event in ("start", "restored"):
                story["metadata"].append([at_s, event, fields.get("round")])
            elif event in ("accepted", "recovered"):
                story[event].append(_update(at_s, fields) + [len(story["lives"])])
                if event == "accepted":
                    work = [fields["fragment"], round(fields["weight"], 3), fields["backlog"]]
                    story["work"].append([at_s, *work])
            elif event == "offered":
                story[event].append([fields["round"], *_manifest(fields), fields["checksum"]])
            elif event == "settled":
                story[event].append([at_s, *(fields[k] for k in ("id", "round", "verdict", "age"))])
            elif event == "stepped":
                story[event].append(fields["moved"])
            else:
                story[event].append([at_s, fields])

    def _survivor(self, station: Station, story: dict) -> None:
        """What is on the station's own disk at the end, and what its owner can ask of that."""
        files = sorted((self.machine.folder(station) / "record").glob("*.rec"))
        mirrored = {update[0] for update in story["accepted"] + story["recovered"]}
        kept = set()
        for at_s, event, text in self._history(files, story):
            if event == "applied":
                story["kept_rounds"].append(int(ROUND.search(text)[1]))
            elif event in ("accepted", "recovered"):
                update = _update(at_s, json.loads(text))
                kept.add(update[0])
                if update[0] not in mirrored:
                    story["recovered"].append([*update, None])
                    story["uncopied"] += [update[:2]] * (event == "accepted")
        story["unrecorded"] = sorted(mirrored - kept)
        lines = self._ledger(station, ["--verdict", "refused"], story)
        refusals = {line["id"]: line for line in lines}
        story["refusals_listed"] = list(Counter(line["round"] for line in lines).items())
        story["own_refusals_listed"] = sorted(mirrored & refusals.keys())
        self.listed.update(refusals)

    def _export(self, station: Station, story: dict) -> None:
        with tempfile.TemporaryDirectory() as scratch:
            file = Path(scratch, "model.safetensors")
            self._ask(["export", self.machine.folder(station), file], story)
            if file.exists():
                story["exported"] = trainer.digest(task.load(file))

    def _history(self, files: list[Path], story: dict) -> Iterator[tuple[float, str, str]]:
        with tempfile.TemporaryDirectory() as scratch:
            record = Path(scratch, "record")
            record.mkdir()
            for file in files:
                (record / file.name).symlink_to(file.resolve())
            for line in self._ask(["history", scratch], story):
                head = HEAD.match(line)
                yield int(head[1]) / 1e6, head[2], "{" + line[head.end() :]

    def _ledger(self, station: Station, options: list[str], story: dict) -> list[dict]:
        command = ["ledger", self.machine.folder(station), "--json", *options]
        return [json.loads(line) for line in self._ask(command, story)]

    def _ask(self, command: list, story: dict) -> list[str]:
        program = self.machine.relaywood
        answer = subprocess.run([program, *command], capture_output=True, text=True, check=False)
        if answer.returncode:
            story["errors"].append(f"`{command[0]}` failed: {answer.stderr.strip()}")
        return answer.stdout.splitlines()


def _update(at_s: float, fields: dict) -> list:
    return [
        fields["id"],
        at_s,
        *(fields[key] for key in ["base", "quant_step", "checksum", "backlog"]),
    ]


def _manifest(fields: dict) -> list[list[str]]:
    """The ids at full weight, and the others."""
    stale = fields["down_weighted"] + fields["refused"]
    return [fields["full"], [entry["id"] for entry in stale]]


def _json_lines(path: Path) -> list:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []
