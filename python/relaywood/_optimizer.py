"""The stand-in for a `torch.optim` optimizer."""

from __future__ import annotations

import math
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping, Sized
from contextlib import contextmanager
from pathlib import Path
from types import TracebackType
from typing import Any, Self, SupportsFloat, TypeVar

import torch
from torch import Tensor, nn
from torch.distributed import ProcessGroup

from . import _lab, _launch
from ._files import Location
from ._groups import Optimizers
from ._habits import NEW_GROUP, Watch
from ._metrics import Writer
from ._model import Model
from ._native import Error, UnsupportedError
from ._news import Receipt, Status
from ._session import Report
from ._station import Station
from ._team import Team
from ._tensors import save_tensors

Batch = TypeVar("Batch")


class Optimizer(torch.optim.Optimizer):
    """Makes this process a station of a run, and trains `model` together with the others.

    `optimizer` is the SGD, Adam, AdamW or Muon that would have trained the model alone, or a list
    such as `[muon, adamw]`. It is never stepped: it says which parameters to train, at what rate and
    with what weight decay. Its scheduler, made before or after this call, is stretched over the run.

    `folder` is the station's folder, by default `$RELAYWOOD_STATION`. The call returns once the
    model holds the run's weights, and logs what it is waiting for until then. It raises
    `MismatchError` if the model or the optimizer is not the run's.

    The processes that share a `DistributedDataParallel` model are one station. If DDP is put round
    the model only later, as trainers do, give its `process_group`.
    """

    def __init__(
        self,
        model: nn.Module,
        optimizer: Optimizers,
        folder: Location | None = None,
        *,
        process_group: ProcessGroup | None = None,
    ) -> None:
        self._model = Model(model, optimizer)
        # The optimizers' defaults are in their groups already. One's would leak into another's.
        first, *others = self._model.optimizers
        super().__init__(self._model.groups, {} if others else first.defaults)
        self._watch = Watch(self._model)
        self._has_begun = self._is_resuming = self._is_validating = False
        self._logged_loss: float | None = None
        self._station: Station | Team | _lab.Station | _launch.Founder
        if process_group is None and self._model.ddp:
            process_group = self._model.ddp.process_group
        group = process_group if process_group and process_group.size() > 1 else None
        if group and (_lab.connection or _launch.is_launched()):
            raise UnsupportedError(
                "each copy of this script is a station of its own, so DDP cannot join them: start"
                " a station of several processes with torchrun, and give it its folder"
            )
        with _keeping_denormals():
            if _lab.connection:
                self._station = _lab.Station(_lab.connection, self._model)
            elif founder := _launch.founder(self._save_for_founding):
                self._station = founder
            elif group:
                self._station = Team(lambda: _launch.station_folder(folder), self._model, group)
            else:
                self._station = Station(_launch.station_folder(folder), self._model)
        self._watch.remember_weights()

    def step(
        self, closure: Callable[[], Any] | None = None, *, loss: Tensor | float | None = None
    ) -> Any:
        """Hands over the gradients, and moves the model to where the next ones should be taken.

        It never waits for the network. Afterwards every `.grad` is None. A step whose gradients are
        not all finite is left out, with a warning. The `loss` goes on the live page, corrects a slow
        station's gradient for its delay, and lets the run notice that it is diverging.

        It raises `UnsupportedError`, and changes nothing, if the script has changed what only the
        run may change, such as the weights or the rate.
        """
        if self._is_validating:
            raise Error("step() cannot be called inside a validation() block")
        if closure is not None:
            with torch.enable_grad():
                loss = closure()
        if self._is_resuming and not self._has_begun:
            # These gradients were taken at the checkpoint's weights.
            self._begin()
            self.zero_grad()
            return loss
        self._begin()
        self._watch.check()
        value = self._logged_loss if loss is None else _number(loss)
        gradients, self._logged_loss = self._model.take_gradients(), None
        try:
            self._station.step(gradients, math.nan if value is None else value)
        finally:
            self._watch.remember_weights()
        return loss

    def add_param_group(self, param_group: dict[str, Any]) -> None:
        """Is refused, since a run's parameters are fixed when it is founded."""
        if hasattr(self, "_watch"):
            raise UnsupportedError(NEW_GROUP)
        super().add_param_group(param_group)

    def state_dict(self) -> dict[str, Any]:
        """The groups' settings, and the name of the run. The optimiser's state is the run's, and
        each station keeps it in its folder."""
        return super().state_dict() | {"relaywood": self._station.run}

    def load_state_dict(self, state_dict: dict[str, Any]) -> None:
        """Takes a checkpoint of this run as a wish to resume, which a station does by itself. So
        weights that are loaded with it, before training begins, give way to the run's newer ones.
        Any other checkpoint is refused."""
        if state_dict["state"]:
            raise UnsupportedError(
                "load_state_dict cannot give a run another optimizer's momentum: leave the call out."
                " A new run builds up its own, and a station resumes from its folder by itself"
            )
        if state_dict.get("relaywood") != self._station.run:
            raise UnsupportedError(
                "this checkpoint is not of this run: to start from its weights, load those into the"
                " model before founding, and leave the optimizer's state out"
            )
        self._is_resuming = True

    @property
    def running(self) -> bool:
        """False once the run's planned time is up, or its operator has finished it."""
        self._begin()
        return self._station.is_running()

    def repeat(self, loader: Iterable[Batch]) -> Iterator[Batch]:
        """Goes through `loader` again and again, for as long as the run lasts."""
        self._begin()
        if isinstance(dataset := getattr(loader, "dataset", None), Sized):
            self._station.set_rows(len(dataset))
        while self.running:
            empty = True
            for batch in loader:
                if not self.running:
                    return
                empty = False
                yield batch
            if empty:
                raise ValueError("the loader is empty, or can be gone through only once")

    @contextmanager
    def validation(self) -> Iterator[Report]:
        """A block in which the model holds the run's sealed weights, in `eval()` mode and without
        gradients. Between steps it otherwise holds a forecast of them.

            with optimizer.validation() as report:
                report(loss_fn(model(x), y))

        A reported loss goes on the live page. If it is this station's lowest so far, the model is
        kept as `best.safetensors` in the station's folder, and `report` returns True.
        """
        module = self._model.module
        modes = {layer: layer.training for layer in module.modules()}

        def save(path: Path, notes: dict[str, str]) -> None:
            save_tensors(module.state_dict(), path, notes)

        if self._is_validating:
            raise Error("this is inside a validation() block already")
        if self._has_begun and self.running:
            self._watch.check()
        try:
            with self._station.validation(save) as report, torch.no_grad():
                self._is_validating = True
                module.eval()
                yield report
        finally:
            self._is_validating = False
            for layer, mode in modes.items():
                layer.training = mode
            self._watch.remember_weights()

    def log(self, figures: Mapping[str, Tensor | SupportsFloat]) -> None:
        """Puts figures of your own on the live page, as means over the stations.

        One called "loss" stands for the `loss` of the next `step()`, for a trainer that gives none.
        """
        numbers = {name: _number(value) for name, value in figures.items()}
        self._logged_loss = numbers.pop("loss", self._logged_loss)
        self._station.log(numbers)

    def log_to(self, writer: Writer) -> None:
        """Has the run's figures written to TensorBoard too, through this `SummaryWriter`."""
        self._station.log_to(writer)

    def receipts(self) -> list[Receipt]:
        """What has become of this station's updates since the last call."""
        return self._station.receipts()

    def status(self) -> Status:
        """How this station is doing."""
        return self._station.status()

    def finish(self, timeout_s: float | None = None) -> None:
        """Waits for the run to end, puts its final weights in the model, and closes the station.

        Until then the station goes on relaying for the others. After `timeout_s` it raises
        `TimeoutError`, and stays open.
        """
        self._begin()
        self._station.finish(math.inf if timeout_s is None else timeout_s)
        self._watch.remember_weights()

    def close(self) -> None:
        """Leaves the run. Starting again from the same folder resumes, and loses nothing that was
        accepted. This also happens at exit, on Ctrl-C and on SIGTERM.

        Once training is over, it first stays up to a minute, since the others need it to close.
        """
        self._station.leave()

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
            self._station.close()

    def _save_for_founding(self, path: Path) -> None:
        self._model.read_rates(self)
        self._model.save(path)

    def _begin(self) -> None:
        """A script may make its scheduler after the wrap, so the rates are settled only here."""
        if self._has_begun:
            return
        self._watch.check_groups()
        self._model.read_rates(self)
        self._station.begin()
        if self._is_resuming:
            self._station.rewrite_weights()
            self._watch.remember_weights()
        self._has_begun = True
        if schedule := self._model.schedule:
            self._watch.remember_settings()
            schedule.take_over(self._station.progress, self._watch)


def _number(value: Tensor | SupportsFloat) -> float:
    return float(value.item() if isinstance(value, Tensor) else value)


@contextmanager
def _keeping_denormals() -> Iterator[None]:
    """Suspends `torch.set_flush_denormal`. A station's threads would inherit it, and their steps
    would no longer give the same bits as everyone else's."""
    was_flushing = sys.float_info.min / 2 == 0
    torch.set_flush_denormal(False)
    try:
        yield
    finally:
        torch.set_flush_denormal(was_flushing)
