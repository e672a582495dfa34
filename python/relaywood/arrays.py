"""Relaywood for JAX, NumPy or anything else that can give its gradients as arrays. It needs no torch.

    station = relaywood.arrays.Station(weights, relaywood.arrays.AdamW(lr=3e-3), "station/")
    while station.running:
        loss, gradients = loss_and_gradients(station.weights, next(batches))
        station.step(gradients, loss=loss)
    station.finish()

`docs/arrays.md` is the guide.
"""

from __future__ import annotations

import json
import math
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from types import MappingProxyType, TracebackType
from typing import Literal, Self, SupportsFloat

import numpy as np
import numpy.typing as npt
import safetensors.numpy

from . import _launch, _local
from ._files import Location, write_safely
from ._metrics import Writer
from ._native import Error
from ._news import Receipt, Status
from ._session import Array, Parts, Report, Session

__all__ = ["SGD", "AdamW", "Station", "found_locally", "save"]

#: A model: each tensor under its name. A matrix's first axis is its outputs, as in PyTorch.
Tensors = Mapping[str, npt.ArrayLike]


@dataclass(frozen=True)
class AdamW:
    """The settings that you would give to AdamW."""

    lr: float
    weight_decay: float = 0.0
    #: The tensors that do not decay, such as biases.
    no_decay: Collection[str] = ()
    #: The embedding tables, which are stepped value by value.
    tables: Collection[str] = ()


@dataclass(frozen=True)
class SGD:
    """The settings that you would give to SGD. Put any weight decay in the loss."""

    lr: float
    momentum: float = 0.9


class Station:
    """Makes this process a station of a run. It is `relaywood.Optimizer`, for plain arrays.

    The call returns once `self.weights` holds the run's weights. Those given say only what the
    model is made of, and are never written to.
    """

    def __init__(
        self, weights: Tensors, optimizer: AdamW | SGD, folder: Location | None = None
    ) -> None:
        if founder := _launch.founder(partial(save, weights, optimizer)):
            founder.begin()
        self._own = _Own(weights)
        #: The weights at which to take the next gradient. `step` overwrites these very arrays.
        self.weights: Mapping[str, Array] = self._own.views
        description = _describe(self.weights, optimizer)
        self._session = Session(_launch.station_folder(folder), description, self._own)
        try:
            self._session.check(description)
        except Error:
            self._session.close()
            raise
        self._is_validating = False

    @property
    def running(self) -> bool:
        """False once the run has had its training."""
        return self._session.is_running()

    def step(self, gradients: Tensors, *, loss: SupportsFloat | None = None) -> None:
        """Hands over a gradient for each of the weights, and moves those on. It never waits for
        the network."""
        if self._is_validating:
            raise Error("step() cannot be called inside a validation() block")
        # Copies, since a large model's are still being added up when this returns.
        given = {name: np.array(g, np.float32, order="C") for name, g in gradients.items()}
        shapes = [{name: t.shape for name, t in each.items()} for each in (self.weights, given)]
        if odd := sorted(shapes[0].items() ^ shapes[1].items()):
            raise ValueError(
                f"the gradients and the weights differ in these names or shapes: {odd}"
            )
        flat = [given[name].reshape(-1) for name in self.weights]
        self._session.submit(lambda: flat, math.nan if loss is None else float(loss))

    @contextmanager
    def validation(self) -> Iterator[Report]:
        """A block in which `weights` are the run's sealed ones. It gives a function that reports a
        validation loss, and keeps the best weights as `best.safetensors`."""
        with self._session.validation(partial(_write, self.weights)) as report:
            self._is_validating = True
            try:
                yield report
            finally:
                self._is_validating = False

    def log(self, figures: Mapping[str, SupportsFloat]) -> None:
        """Puts figures of your own on the live page, as means over the stations."""
        self._session.log(figures)

    def log_to(self, writer: Writer) -> None:
        """Has the run's figures written to TensorBoard too, through this `SummaryWriter`."""
        self._session.log_to(writer)

    def receipts(self) -> list[Receipt]:
        """What has become of this station's updates since the last call."""
        return self._session.receipts()

    def status(self) -> Status:
        """How this station is doing."""
        return self._session.status()

    def finish(self, timeout_s: float | None = None) -> None:
        """Waits for the run to end, puts its final weights in `weights`, and closes the station."""
        self._session.finish(math.inf if timeout_s is None else timeout_s)

    def close(self) -> None:
        """Leaves the run. Starting again from the same folder resumes."""
        self._session.leave()

    def __enter__(self) -> Self:
        return self

    def __exit__(
        self,
        kind: type[BaseException] | None,
        error: BaseException | None,
        trace: TracebackType | None,
    ) -> None:
        if kind is None:
            self.close()
        else:
            self._session.close()


def save(weights: Tensors, optimizer: AdamW | SGD, path: Location) -> None:
    """Writes the first weights as safetensors, with all that `relaywood found` needs to know."""
    own = _Own(weights).views
    _write(own, path, {"relaywood": _describe(own, optimizer)})


def found_locally(
    weights: Tensors,
    optimizer: AdamW | SGD,
    folder: Location,
    *,
    stations: int,
    planned_s: float | None = None,
    planned_steps: int | None = None,
    stream: Literal["full", "coarse"] | None = None,
) -> list[Path]:
    """Founds a run whose stations are all on this machine, and returns their folders."""
    plan = _local.Plan(stations, planned_s, planned_steps, stream)
    return plan.found(partial(save, weights, optimizer), Path(folder))


class _Own:
    """The station's copy of the weights. The trainer's views are read-only, since the run would
    throw an edit away."""

    def __init__(self, weights: Tensors) -> None:
        copies = {name: np.array(weights[name], np.float32, order="C") for name in sorted(weights)}
        self._flat: list[Array] = [copy.reshape(-1) for copy in copies.values()]
        self.views = MappingProxyType({name: copy.view() for name, copy in copies.items()})
        for view in self.views.values():
            view.flags.writeable = False

    def arrays(self) -> list[Array]:
        return self._flat

    def flush(self, written: Parts | None) -> None:
        pass


def _write(weights: Mapping[str, Array], path: Location, notes: dict[str, str]) -> None:
    write_safely(path, lambda draft: safetensors.numpy.save_file(dict(weights), draft, notes))


def _describe(weights: Mapping[str, Array], optimizer: AdamW | SGD) -> str:
    """As `Model.describe` does for PyTorch, so that the two can share a run."""
    notes = {"the optimizer": type(optimizer).__name__, "lr": f"{optimizer.lr:g}"}
    if isinstance(optimizer, SGD):
        rate = {"sgd": optimizer.lr * (1 / (1 - optimizer.momentum)) / 10}
        notes["momentum"] = f"{optimizer.momentum:g}"
        optimizer = AdamW(optimizer.lr)
    else:
        rate = {"adam": optimizer.lr}
    if unknown := {*optimizer.no_decay, *optimizer.tables} - weights.keys():
        raise ValueError(f"the optimizer names {sorted(unknown)}, which are not among the weights")
    decays = {name: 0 if name in optimizer.no_decay else optimizer.weight_decay for name in weights}
    notes["weight_decay"] = " and ".join(f"{decay:g}" for decay in sorted({*decays.values()}))
    tensors = [
        {
            "name": name,
            "shape": tensor.shape,
            "group": {"rate_share": 1.0, "weight_decay": decays[name]},
            "by_value": name in optimizer.tables,
        }
        for name, tensor in weights.items()
    ]
    return json.dumps({"tensors": tensors, "notes": notes, "rate": rate})
