"""What a check consists of: its machines, stations and limits, and the faults that befell them."""

from __future__ import annotations

import json
import math
import random
import tomllib
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

#: Faults in which a machine's stations do not run.
STOPPED = {"kill", "power", "pause", "replace", "upgrade"}
#: Faults under which the docs let a station's updates, and their arrival at it, be delayed.
AWAY = STOPPED | {"cut", "one-way", "slow-link"}
#: Faults that may put off an update's acceptance, but not its delivery.
BAD_DISK = {"slow-disk", "full-disk"}
KINDS = AWAY | BAD_DISK | {"skew"}
PASSES = tomllib.loads(Path(__file__).with_name("passes.toml").read_text())


@dataclass(frozen=True)
class Station:
    """One station, and the client that trains on it."""

    number: int
    machine: int
    site: int
    #: None for a station that only dials out.
    address: str | None
    link_mbit: float
    steps_per_s: float
    trusted: bool
    #: "builtin" for `relaywood run`, or a class of `trainer.py`: "torch" or "arrays".
    client: str
    #: Whether its trainer submits absurd gradients for part of the run.
    wild: bool
    #: Whether its trainer submits one made-up vector, over and over.
    pushes: bool = False

    @property
    def name(self) -> str:
        return f"s{self.number:04}"


@dataclass(frozen=True)
class Plan:
    """All that is fixed before a run."""

    seed: int
    duration_s: float
    machines: int
    stations: list[Station]
    norm_bound: float
    staleness_bound: int
    refuse_after: int
    #: The limit on delivery in calm, and what each start or end of a fault adds to it.
    delivery_s: float
    repair_s: float
    #: "full" or "coarse".
    stream: str
    #: The network's inputs, hidden layers and classes.
    widths: list[int]

    @property
    def ids(self) -> list[Station]:
        """The stations in the order of their ids: the fully trusted come first."""
        return sorted(self.stations, key=lambda station: not station.trusted)

    def on(self, machine: int) -> list[Station]:
        return [station for station in self.stations if station.machine == machine]

    def save(self, path: Path) -> None:
        path.write_text(json.dumps(asdict(self)))

    @staticmethod
    def load(path: Path) -> Plan:
        fields = json.loads(path.read_text())
        return Plan(**fields | {"stations": [Station(**each) for each in fields["stations"]]})


@dataclass(frozen=True)
class Fault:
    """Something that was done to whole machines, between two Unix times."""

    name: str
    kind: str
    machines: list[int]
    begin_s: float
    end_s: float
    #: For "skew": how far the clocks were set forward. It must be far longer than the run.
    skew_s: float = 0.0
    #: Whether it was meant to hit the leader.
    aimed: bool = False
    #: The stations, by number, that came back from it with an old or empty `state` folder.
    old_disks: list[int] = field(default_factory=list)
    #: Whether it was meant to take most of the council, so that the others must found a new one.
    takes_council: bool = False

    def __post_init__(self) -> None:
        if self.kind not in KINDS:
            raise ValueError(f"{self.kind} is not one of {sorted(KINDS)}")

    @property
    def length_s(self) -> float:
        return self.end_s - self.begin_s


def load_faults(path: Path) -> list[Fault]:
    return [Fault(**each) for each in json.loads(path.read_text())]


def draw_plan(
    workload: str, schedule: str, places: list[tuple[str, int, int]], python: str, seed: int
) -> Plan:
    """The plan for one of the passes in `passes.toml`."""
    settings, faults = dict(PASSES["workloads"][workload]), PASSES["schedules"][schedule]
    count, speeds = settings.pop("per_machine"), settings.pop("steps_per_s")
    stations = draw_stations(places, count, speeds, settings.pop("link_mbit"), python, seed)
    leaves = [s for s in stations if not (s.trusted or s.wild) and s.machine > 0]
    for leaf in leaves[: faults.get("pushers", 0)]:
        stations[leaf.number] = replace(leaf, client=python, pushes=True)
    return Plan(seed, faults["duration_s"], len(places), stations, **settings)


def draw_stations(
    places: list[tuple[str, int, int]],
    per_machine: int,
    speeds: tuple[float, float],
    links: tuple[float, float],
    python: str,
    seed: int,
) -> list[Station]:
    """Stations for machines given as (host, first port, site).

    Speeds are sorted, so that they follow the data's skew. A fifth of the stations are partly
    trusted, half of those only dial out, and a fifth train from Python.
    """
    rng = random.Random(seed)

    def draw(low: float, high: float) -> float:
        return round(math.exp(rng.uniform(math.log(low), math.log(high))), 2)

    count = len(places) * per_machine
    paces = sorted(draw(*speeds) for _ in range(count))
    pythons = range(count - 1, -1, -5)
    stations = []
    for number in range(count):
        machine, seat = divmod(number, per_machine)
        host, port, site = places[machine]
        trusted = rng.random() >= 0.2
        listens = trusted or rng.random() < 0.5
        station = Station(
            number=number,
            machine=machine,
            site=site,
            address=f"{host}:{port + seat}" if listens else None,
            link_mbit=draw(*links),
            steps_per_s=paces[number],
            trusted=trusted,
            client=python if number in pythons else "builtin",
            wild=number in pythons[1::40],
        )
        stations.append(station)
    return stations
