"""What a station tells its training loop."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Literal, NamedTuple


class UpdateId(NamedTuple):
    """The name of an update, as the station's record and the seals give it."""

    origin: int
    incarnation: int
    sequence: int

    def __str__(self) -> str:
        return f"{self.origin}/{self.incarnation:08x}/{self.sequence}"


@dataclass(frozen=True)
class Receipt:
    """News of one of this station's updates: first that it was accepted, then its verdict.

    A verdict is final. It comes once most trusted stations have its round on disk.
    "sealed" stands for a verdict that the station skipped over while it caught up.
    """

    update: UpdateId
    state: Literal["accepted", "applied", "down-weighted", "refused", "sealed"]
    #: The round that gave the verdict.
    round: int | None = None
    #: For an update past the staleness bound, its age in sweeps.
    age: int | None = None


@dataclass(frozen=True)
class Status:
    """How a station is doing. Counts are since it started."""

    #: The newest sealed round that the weights in your model have had. Only `step()` moves it on.
    round: int
    #: The size of the roster.
    stations: int
    #: The run's training time so far, over the time planned.
    progress: float
    #: Whether it has a path to the council's leader.
    connected: bool
    #: Whether all of its model is current.
    whole: bool
    #: Whether the run has closed, so that its model is final.
    closed: bool
    #: The stations that reach the run through this one.
    children: int
    steps: int
    #: Updates logged durably.
    accepted: int
    #: Updates that have no verdict yet.
    waiting: int
    sent_bytes: int
    received_bytes: int
    #: The address of its live page.
    page: str | None
    #: Why it has halted or cannot join, write or keep up, or that the run is diverging or overfitting.
    trouble: str | None
