"""Writing a model to a file, and founding a run from one."""

from __future__ import annotations

import errno
import random
import socket
import tempfile
from itertools import islice
from pathlib import Path
from typing import Literal

from torch import nn

from . import _native
from ._groups import Optimizers
from ._model import Location, Model

LOOPBACK_MBIT = 1000.0
#: Below the range that the kernel hands out, so that no connection takes an absent station's port.
PORTS = range(20_000, 32_000)


def save(model: nn.Module, optimizer: Optimizers, path: Location) -> None:
    """Writes the model as safetensors, with all that `relaywood found` needs to know about it.

    `load_state_dict` takes the file too, tied parameters included.
    """
    Model(model, optimizer).save(path)


def found_locally(
    model: nn.Module,
    optimizer: Optimizers,
    folder: Location,
    *,
    stations: int,
    planned_s: float,
    stream: Literal["full", "coarse"] | None = None,
) -> list[Path]:
    """Founds a run whose stations are all on this machine, and returns their folders.

    `stream` says what travels outward: whole sums, or changes of about a bit a parameter. By default
    that follows from the model's size.
    """
    places = [(address, LOOPBACK_MBIT) for address in _local_addresses(stations)]
    with tempfile.TemporaryDirectory() as scratch:
        start = Path(scratch) / "start.safetensors"
        save(model, optimizer, start)
        return _native.found_locally(Path(folder), start, places, planned_s, None, stream)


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
