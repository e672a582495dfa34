"""A script's own figures on their way to the live page, and the run's on theirs to TensorBoard."""

from __future__ import annotations

import json
import time
import warnings
from collections.abc import Mapping
from typing import Any, Protocol, SupportsFloat

from . import _native

#: How often the station is asked for the leader's new summaries.
WRITE_S = 0.25


class Writer(Protocol):
    """A `SummaryWriter`, of PyTorch or of tensorboardX."""

    def add_scalar(self, tag: str, value: float, step: int, /) -> Any: ...
    def flush(self) -> Any: ...


class Metrics:
    def __init__(self, station: _native.Station) -> None:
        self._station = station
        self._names: set[str] = set()
        self.writers: list[Writer] = []
        self._asked_s, self._written_ms = 0.0, 0

    def log(self, figures: Mapping[str, SupportsFloat]) -> None:
        for name, value in figures.items():
            has_room = name in self._names or len(self._names) < _native.MAX_SCALARS
            if has_room and len(name.encode()) <= _native.MAX_SCALAR_NAME:
                self._names.add(name)
                self._station.log(name, float(value))
            else:
                warnings.warn(
                    f"{name} is not logged: a run shows {_native.MAX_SCALARS} names, of up to"
                    f" {_native.MAX_SCALAR_NAME} bytes each",
                    stacklevel=4,
                )

    def write(self, *, is_last: bool = False) -> None:
        """Gives the writers the run's figures since the last call."""
        if not self.writers or (time.monotonic() < self._asked_s + WRITE_S and not is_last):
            return
        self._asked_s = time.monotonic()
        for summary in json.loads(self._station.summaries(self._written_ms)):
            self._written_ms = summary["elapsed_ms"]
            figures = summary["scalars"] | {
                "loss": summary["loss"] or None,
                "validation_loss": summary["validation_loss"],
                "steps_per_s": summary["steps_per_s"],
                "stations_well": summary["conditions"][0],
                "staleness": summary["staleness"][0],
                "delivery_ms": summary["delivery_ms"][0],
            }
            for writer in self.writers:
                for name, value in figures.items():
                    if value is not None:
                        writer.add_scalar(f"run/{name}", value, self._written_ms // 1000)
        if is_last:
            for writer in self.writers:
                writer.flush()
