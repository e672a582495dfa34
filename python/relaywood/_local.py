"""Runs whose stations are all on this machine."""

from __future__ import annotations

import errno
import random
import socket
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

from . import _native

LOOPBACK_MBIT = 1000.0
#: Below the range that the kernel hands out, so that no connection takes an absent station's port.
PORTS = range(20_000, 32_000)


@dataclass(frozen=True)
class Plan:
    """What the founder of such a run decides."""

    stations: int
    planned_s: float | None
    planned_steps: int | None
    stream: str | None = None

    def found(self, save: Callable[[Path], None], folder: Path) -> list[Path]:
        """Founds it on the first weights that `save` writes, and returns its stations' folders."""
        lengths = [each for each in (self.planned_s, self.planned_steps) if each is not None]
        if not lengths or min(lengths) <= 0:
            raise ValueError("give planned_s or planned_steps, above zero")
        places = [(address, LOOPBACK_MBIT) for address in _local_addresses(self.stations)]
        with tempfile.TemporaryDirectory() as scratch:
            save(start := Path(scratch) / "start.safetensors")
            return _native.found_locally(
                folder, start, places, self.planned_s, None, self.stream, self.planned_steps
            )


def _local_addresses(count: int) -> list[str]:
    """Addresses that no other run will take, even while nothing listens on them.

    A port cannot be reserved for a process that starts later. So each run draws one of loopback's
    sixteen million hosts for itself, on systems that have them all.
    """
    # Two scripts that set the same seed must still draw differently.
    dice = random.SystemRandom()
    host = "127.{}.{}.{}".format(*(dice.randrange(1, 255) for _ in range(3)))
    if _bind_error(host, 0) == errno.EADDRNOTAVAIL:
        host = "127.0.0.1"
    free = (port for port in dice.sample(PORTS, len(PORTS)) if not _bind_error(host, port))
    addresses = [f"{host}:{port}" for port in islice(free, count)]
    if len(addresses) < count:
        raise OSError(f"only {len(addresses)} ports are free on {host}")
    return addresses


def _bind_error(host: str, port: int) -> int | None:
    with socket.socket() as probe:
        try:
            probe.bind((host, port))
        except OSError as error:
            return error.errno
    return None
