"""What a run is, whether real stations make it or a rival does, and how it ended."""

from dataclasses import dataclass

from .workloads import WORKLOADS, Workload

#: The slowest station's speed, in steps a second.
PACES = {"field": 0.4, "quick": 2.0}
#: The greatest speed that a station can draw, over the least.
SPREAD = 13
#: A run lasts this many of the slowest station's steps.
STEPS = 240
#: How many points a learning curve has.
POINTS = 40
#: How many points of score under its mark a run may end.
MARGIN = 1.0

Settings = dict[str, float]


@dataclass(frozen=True)
class Run:
    workload_name: str
    optimizer: str
    pace: str
    seed: int
    #: These multiply the tuned rate, and the time.
    rate: float = 1
    time: float = 1

    @property
    def workload(self) -> Workload:
        return WORKLOADS[self.workload_name]

    @property
    def variant(self) -> str:
        return f"seed{self.seed}-rate{self.rate:.2g}-time{self.time:.2g}"

    @property
    def name(self) -> str:
        return f"{self.workload_name}-{self.optimizer}-{self.pace}-{self.variant}"

    @property
    def duration_s(self) -> float:
        return self.time * STEPS / PACES[self.pace]


@dataclass(frozen=True)
class Draw:
    """What the lab draws for a seed."""

    #: Each station's speed, from the slowest on, over the least that can be drawn.
    speeds: list[float]
    slowest_mbit: float


def time_to_stay(curve: list[tuple[float, float]], mark: float) -> float | None:
    """When a learning curve reached the mark for good, if it did."""
    reached = None
    for at_s, score in reversed(curve):
        if not score >= mark:
            break
        reached = at_s
    return reached
