"""A finished run, put together from every machine's evidence."""

from __future__ import annotations

import gzip
import json
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from .plan import Fault, Plan


class Update(NamedTuple):
    """An update, in its origin's words."""

    station: int
    #: When it was accepted. None if the power went before its origin could say.
    at_s: float | None
    base: int
    quant_step: float
    checksum: int
    backlog: int = 0


class Verdict(NamedTuple):
    """What a seal did with an update."""

    round: int
    kind: str
    age: int | None


@dataclass
class Finding:
    """The outcome of one check."""

    figures: dict = field(default_factory=dict)
    breaches: list[str] = field(default_factory=list)

    def require(self, holds: bool, breach: str) -> None:
        if not holds:
            self.breaches.append(breach)


@dataclass
class Run:
    """The evidence, with skewed clocks put right. `gather.py` shows what a story holds."""

    plan: Plan
    faults: list[Fault]
    baseline: dict
    #: One story for each station, in order.
    stories: list[dict] = field(default_factory=list)
    #: Every different `applied` line. A story's `metadata` refer to them by place.
    lines: list[dict] = field(default_factory=list)
    #: For each machine, the refusals and the accounts that `relaywood ledger` showed there.
    listed: list[dict] = field(default_factory=list)
    ledgers: list[list[dict]] = field(default_factory=list)

    @staticmethod
    def load(plan: Plan, faults: list[Fault], baseline: dict, files: list[Path]) -> Run:
        run, places = Run(plan, faults, baseline), {}
        for file in files:
            parts = json.loads(gzip.decompress(file.read_bytes()))
            place = {name: places.setdefault(t, len(places)) for name, t in parts["seals"].items()}
            for story in parts["stations"]:
                for line in story.get("metadata", []):
                    line[2] = place[line[2]] if line[1] == "applied" else line[2]
                run.stories.append(defaultdict(list, story))
            run.listed.append(parts["listed"])
            run.ledgers.append(parts["ledger"])
        run.lines = [json.loads(text) for text in places]
        run.stories.sort(key=lambda story: story["number"])
        if [story["number"] for story in run.stories] != list(range(len(plan.stations))):
            raise ValueError("the evidence must cover every station once")
        for fault in faults:
            run._unskew(fault)
        return run

    def _unskew(self, fault: Fault) -> None:
        for story in self.stories if fault.skew_s else []:
            if self.machine_of(story["number"]) not in fault.machines:
                continue
            notes = [note for life in story["lives"] for note in life["notes"] + life["diary"]]
            keys = ("metadata", "leading", "parent", "settled", "work")
            timed = [(story[key], 0) for key in keys]
            for lines, at in [*timed, (notes, 0), (story["accepted"], 1)]:
                for line in lines:
                    if abs(line[at] - fault.skew_s - fault.begin_s) < abs(fault.skew_s) / 2:
                        line[at] -= fault.skew_s
                        story["skewed"] = True

    def machine_of(self, station: int) -> int:
        return self.plan.stations[station].machine

    def faults_on(self, station: int, kinds: set[str]) -> list[Fault]:
        machine = self.machine_of(station)
        return [f for f in self.faults if f.kind in kinds and machine in f.machines]

    def disk_losses(self, station: int) -> list[Fault]:
        """The faults that took away the station's log of its own updates."""
        rollbacks = [fault for fault in self.faults if station in fault.old_disks]
        return self.faults_on(station, {"replace"}) + rollbacks

    @cached_property
    def updates(self) -> dict[str, Update]:
        updates = {}
        for story in self.stories:
            # A line that the witness had no time to copy may be on the station's own disk.
            uncopied = dict(story["uncopied"])
            for name, _, *rest, _ in story["recovered"]:
                updates[name] = Update(story["number"], uncopied.get(name), *rest)
            for name, *rest, _ in story["accepted"]:
                updates[name] = Update(story["number"], *rest)
        return updates

    @cached_property
    def seals(self) -> dict[int, dict]:
        """The seals that the run kept, by round."""
        kept = (line for line in self.lines if not self.is_abandoned(line))
        return {line["round"]: line for line in sorted(kept, key=lambda s: s["round"])}

    @cached_property
    def fragments(self) -> int:
        return 1 + max((seal["fragment"] for seal in self.seals.values()), default=0)

    def amendments(self, kind: str) -> Iterator[tuple[int, Any]]:
        """The round and the contents of each amendment of one kind."""
        for number, seal in self.seals.items():
            found = (each for each in seal["amendments"] if isinstance(each, dict))
            yield from ((number, each[kind]) for each in found if kind in each)

    @cached_property
    def _first_round_of_term(self) -> dict[int, int]:
        latest_first = sorted(self.lines, key=lambda line: -line["round"])
        return {line["term"]: line["round"] for line in latest_first}

    def is_abandoned(self, seal: dict) -> bool:
        """Whether a later term sealed this round, or an earlier one."""
        firsts = self._first_round_of_term.items()
        return any(term > seal["term"] and first <= seal["round"] for term, first in firsts)

    @cached_property
    def _abandoned_places(self) -> set[int]:
        return {place for place, line in enumerate(self.lines) if self.is_abandoned(line)}

    def abandoned_at(self, story: dict) -> list[tuple[float, dict]]:
        """The abandoned seals that a station applied, and when."""
        applied = ((at_s, place) for at_s, event, place in story["metadata"] if event == "applied")
        return [
            (at_s, self.lines[place]) for at_s, place in applied if place in self._abandoned_places
        ]

    @cached_property
    def arrivals(self) -> np.ndarray:
        """For each station and round, when the station first had that round or a later one."""
        times = np.full((len(self.stories), max(self.seals) + 1), np.inf)
        rounds = [None if self.is_abandoned(line) else line["round"] for line in self.lines]
        for row, story in zip(times, self.stories, strict=True):
            for at_s, event, value in story["metadata"]:
                number = rounds[value] if event == "applied" else value
                if number is not None and number < len(row):
                    row[number] = min(row[number], at_s)
        return np.minimum.accumulate(times[:, ::-1], axis=1)[:, ::-1]

    @cached_property
    def training_end_s(self) -> float:
        """When the seals said that the time was up, but no sooner than the plan allows."""
        first_had_s, duration_s = self.arrivals.min(axis=0), self.plan.duration_s
        over = [n for n, seal in self.seals.items() if seal["elapsed_ms"] >= 1000 * duration_s]
        return max(first_had_s[over].min(initial=np.inf), first_had_s[1] + duration_s)

    @cached_property
    def verdicts(self) -> dict[str, Verdict]:
        return dict(pair for seal in self.seals.values() for pair in manifest(seal))

    def diary(self, story: dict, kind: str) -> Iterator[list]:
        """What a Python trainer noted of one kind, over all its lives."""
        return (e[2:] for life in story["lives"] for e in life["diary"] if e[1] == kind)


def manifest(seal: dict) -> Iterator[tuple[str, Verdict]]:
    full = Verdict(seal["round"], "full", None)
    yield from ((name, full) for name in seal["full"])
    for kind in ("down_weighted", "refused"):
        yield from ((e["id"], Verdict(seal["round"], kind, e["age"])) for e in seal[kind])
