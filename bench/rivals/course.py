"""What every contender gets: the same machines, links, data, first weights and faults."""

import random
from dataclasses import dataclass

from bench.suite.workloads import WORKLOADS

WORKLOAD = WORKLOADS["gpt"]
STATIONS = 8
#: As in the suite, that is about 240 of the slowest steps.
DURATION_S = 240
#: The range of steps a second. Speeds are sorted, so slow stations share their data's skew.
SPEEDS = (1, 4)
#: Each station's link, each way. Station 0 has the fastest, so it is Relaywood's first leader.
LINKS_MBIT = [500, 20, 200, 50, 100, 20, 50, 200]
REGIONS = [0, 1, 1, 2, 2, 3, 3, 0]
#: Inside a region, and between two.
ROUND_TRIPS_S = (0.01, 0.08)
#: One more host has torchft's lighthouse, or hivemind's first peer. It never fails.
SERVER, SERVER_MBIT, SERVER_REGION = STATIONS, 500, 0
#: The station whose model is scored. No fault touches it.
OBSERVER = 4


@dataclass(frozen=True)
class Fault:
    kind: str
    stations: tuple[int, ...]
    #: These are shares of the run.
    start: float
    end: float


#: The suite's timetable.
FAULTS = [
    Fault("kill", (3,), 0.15, 0.25),
    Fault("kill", (0,), 0.3, 0.4),
    Fault("partition", (5, 6), 0.5, 0.6),
    Fault("kill", (1, 7), 0.7, 0.8),
]


def address(host: int) -> str:
    return f"10.77.0.{host + 1}"


def speeds(seed: int) -> list[float]:
    draw, (least, most) = random.Random(seed), SPEEDS
    return sorted(least * (most / least) ** draw.random() for _ in range(STATIONS))
