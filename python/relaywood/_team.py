"""Several processes under DDP as one station.

DDP has given them all the same gradient, so the first of them is the station, and it sends the others
whatever the run writes to its model.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from datetime import timedelta
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor

from ._metrics import Writer
from ._model import Model
from ._native import Error
from ._news import Receipt, Status
from ._session import Parts, Report
from ._station import Station
from ._tensors import Weights, part_of

#: Joining and finishing wait for other stations, for far longer than a group's own timeout allows.
PATIENCE = timedelta(days=365)
#: Small tensors are sent together, up to this many values.
BATCH = 1 << 22


class _Noted(Weights):
    """Also remembers which parts have been written. None means all."""

    written: Parts | None = None

    def flush(self, written: Parts | None) -> None:
        super().flush(written)
        self.written = None if self.written is None or written is None else self.written + written


class Team:
    """Every process makes each call that `_together` serves, and gets the same outcome."""

    def __init__(self, folder: Callable[[], Path], model: Model, group: dist.ProcessGroup) -> None:
        ranks = dist.get_process_group_ranks(group)
        self._model, self._group, self._first = model, group, ranks[0]
        self._news: Any = dist.new_group(ranks, PATIENCE, "gloo", use_local_synchronization=True)
        self._weights = _Noted(model.parameters)
        self._station: Station | None = None

        def join() -> None:
            self._station = Station(folder(), model, self._weights)

        self._together(join)
        self._broadcast([buffer for _, buffer in model.buffers.all()])

    def _together(self, act: Callable[[], object]) -> None:
        news: list[Any] = [None]
        if dist.get_rank() == self._first:
            try:
                act()
                station, written, self._weights.written = self._own(), self._weights.written, []
                news = [(station.run, station.is_running(), station.progress(), written)]
            except Exception as error:
                with suppress(RuntimeError):
                    dist.broadcast_object_list([error], self._first, self._news)
                raise
        dist.broadcast_object_list(news, self._first, self._news)
        if isinstance(news[0], Exception):
            raise news[0]
        self.run, self._is_running, self._progress, written = news[0]
        parameters = self._model.parameters
        if written is None:
            self._broadcast([parameter.detach() for parameter in parameters])
        else:
            self._broadcast([part_of(parameters[index], *span) for index, *span in written])

    def _broadcast(self, tensors: Sequence[Tensor]) -> None:
        for batch in _batches(tensors):
            flat = torch.cat([tensor.reshape(-1) for tensor in batch])
            dist.broadcast(flat, self._first, self._group if flat.is_cuda else self._news)
            if not self._station:
                parts = flat.split_with_sizes([tensor.numel() for tensor in batch])
                for tensor, part in zip(batch, parts, strict=True):
                    tensor.copy_(part.view(tensor.shape))

    def _own(self) -> Station:
        if not self._station:
            raise Error(f"of a station's processes, only rank {self._first} can tell you this")
        return self._station

    def begin(self) -> None:
        self._together(lambda: self._own().begin())

    def rewrite_weights(self) -> None:
        self._together(lambda: self._own().rewrite_weights())

    def step(self, gradients: list[Tensor | None], loss: float) -> None:
        self._together(lambda: self._own().step(gradients, loss))

    def finish(self, timeout_s: float) -> None:
        self._together(lambda: self._own().finish(timeout_s))
        self._broadcast([buffer for _, buffer in self._model.buffers.all()])

    def is_running(self) -> bool:
        """As of the last step, so that every process leaves its loop after the same one."""
        return bool(self._is_running)

    def progress(self) -> float:
        return float(self._progress)

    def validation(
        self, save: Callable[[Path, dict[str, str]], None]
    ) -> AbstractContextManager[Report]:
        return self._station.validation(save) if self._station else nullcontext(lambda _: False)

    def status(self) -> Status:
        return self._own().status()

    def receipts(self) -> list[Receipt]:
        return self._own().receipts()

    def set_rows(self, rows: int) -> None:
        if self._station:
            self._station.set_rows(rows)

    def log(self, figures: Mapping[str, float]) -> None:
        if self._station:
            self._station.log(figures)

    def log_to(self, writer: Writer) -> None:
        if self._station:
            self._station.log_to(writer)

    def leave(self) -> None:
        self._is_running = False
        if self._station:
            self._station.leave()

    def close(self) -> None:
        self._is_running = False
        if self._station:
            self._station.close()


def _batches(tensors: Sequence[Tensor]) -> Iterator[list[Tensor]]:
    batch: list[Tensor] = []
    size = 0
    for tensor in tensors:
        is_like = batch and (tensor.dtype, tensor.device) == (batch[0].dtype, batch[0].device)
        if batch and not (is_like and size + tensor.numel() <= BATCH):
            yield batch
            batch, size = [], 0
        batch.append(tensor)
        size += tensor.numel()
    if batch:
        yield batch
