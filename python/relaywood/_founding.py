"""Writing a model to a file, and founding a run from one."""

from __future__ import annotations

from pathlib import Path
from typing import Literal

from torch import nn

from . import _local
from ._files import Location
from ._groups import Optimizers
from ._model import Model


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
    planned_s: float | None = None,
    planned_steps: int | None = None,
    stream: Literal["full", "coarse"] | None = None,
) -> list[Path]:
    """Founds a run whose stations are all on this machine, and returns their folders.

    It trains for `planned_s` seconds, or until its slow stations have taken `planned_steps` steps,
    whichever comes first.

    `stream` says what travels outward: whole sums, or changes of half a bit a parameter. By default
    that follows from the model's size.
    """
    plan = _local.Plan(stations, planned_s, planned_steps, stream)
    return plan.found(Model(model, optimizer).save, Path(folder))
