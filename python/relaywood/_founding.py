"""Writing a model to a file, and founding a run from one."""

from __future__ import annotations

import socket
import tempfile
from contextlib import ExitStack
from pathlib import Path

import torch
from torch import nn

from . import _native
from ._model import Location, Model

LOOPBACK_MBIT = 1000.0


def save(model: nn.Module, optimizer: torch.optim.Optimizer, path: Location) -> None:
    """Writes the model as safetensors, with all that `relaywood found` needs to know about it.

    `load_state_dict` takes the file too, tied parameters included.
    """
    Model(model, optimizer).save(path)


def found_locally(
    model: nn.Module,
    optimizer: torch.optim.Optimizer,
    folder: Location,
    *,
    stations: int,
    planned_s: float,
) -> list[Path]:
    """Founds a run whose stations are all on this machine, and returns their folders."""
    with ExitStack() as stack:
        start = Path(stack.enter_context(tempfile.TemporaryDirectory())) / "start.safetensors"
        save(model, optimizer, start)
        ports = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(stations)
        ]
        places = [(f"127.0.0.1:{port.getsockname()[1]}", LOOPBACK_MBIT) for port in ports]
        return _native.found_locally(Path(folder), start, places, planned_s, None)
