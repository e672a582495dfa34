"""Runs a training script as the stations of `relaywood lab run`.

The lab starts one host, which imports torch and then forks a copy of the script for each
connection. The lab's own processes hold the stations, so that its faults and attacks apply
unchanged. A copy is either a station's trainer, which only takes gradients, or the one scorer.

Every message is a little-endian u32 that gives its length, and then that many bytes:

- From the lab, first: JSON with `rank`, `stations`, `seed` and, for the scorer, `start`.
- To a trainer: the weights as f32. It answers with its loss, its number of rows and its gradient.
- The scorer writes the model to `start`, and sends an empty message. It then answers weights with
  their score, NaN if the script has no `score` function.

Trainers leave their buffers beside the host's socket, and the scorer takes the mean of the latest.
They leave the statistics among those as a flat list too, for the lab's final models.
"""

from __future__ import annotations

import json
import math
import os
import random
import runpy
import select
import signal
import socket
import struct
import sys
import time
from contextlib import AbstractContextManager, nullcontext
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

import numpy as np
import torch
from torch import Tensor

from ._buffers import average_buffers
from ._files import write_safely
from ._model import Model
from ._native import Error, MismatchError
from ._news import Receipt, Status
from ._session import Report

#: How often a trainer saves its buffers.
SAVE_S = 1.0


@dataclass
class Connection:
    """This copy's connection to the lab."""

    channel: socket.socket
    #: Where trainers leave their buffers.
    folder: Path
    #: Where to write the model, if this copy is the scorer.
    start: str | None = None

    @property
    def founders(self) -> Path:
        """The buffers that the scorer's model began with."""
        return self.folder / "founders"

    def send(self, message: bytes) -> None:
        try:
            self.channel.sendall(struct.pack("<I", len(message)) + message)
        except ConnectionError:
            _die()

    def receive(self) -> bytearray:
        return self._read(struct.unpack("<I", self._read(4))[0])

    def _read(self, size: int) -> bytearray:
        message = bytearray(size)
        unread = memoryview(message)
        while unread:
            try:
                unread = unread[self.channel.recv_into(unread) or _die() :]
            except ConnectionError:
                _die()
        return message

    def receive_weights(self, model: Model) -> None:
        weights = torch.frombuffer(self.receive(), dtype=torch.float32)
        parameters = [parameter.detach() for parameter in model.parameters]
        parts = weights.split_with_sizes([parameter.numel() for parameter in parameters])
        for parameter, part in zip(parameters, parts, strict=True):
            parameter.copy_(part.view(parameter.shape))


#: Set in the copies that the host forks.
connection: Connection | None = None


def _die() -> NoReturn:
    """The station was killed, or the run is over."""
    sys.stdout.flush()
    os._exit(0)


class Station:
    """Stands for a station that lives in one of the lab's processes."""

    run = "the lab's"

    def __init__(self, lab: Connection, model: Model) -> None:
        self._lab = lab
        self._model = model
        self._rows = 0
        self._buffers = lab.folder / f"{os.environ['RANK']}.buffers"
        self._saved_s = time.monotonic()
        if lab.start is not None:
            return
        is_first = not self._buffers.exists()
        model.buffers.load(lab.founders if is_first else self._buffers, is_founders=is_first)
        lab.send(model.describe().encode())
        lab.receive_weights(model)

    def begin(self) -> None:
        """The script has made its scheduler, if it has one. The scorer never returns to it."""
        description, founded = self._model.describe(), self._lab.folder / "description"
        if self._lab.start is not None:
            founded.write_text(description)
            self._model.buffers.save(self._lab.founders)
            _score(self._lab, self._model, self._lab.start)
        if description != founded.read_text():
            raise MismatchError("this station's optimizer or scheduler is not the same as rank 0's")

    def rewrite_weights(self) -> None:
        """The lab sends all of them after each step."""

    def progress(self) -> float:
        """The lab does not tell its trainers, so a scheduler shows its first rate throughout."""
        return 0.0

    def step(self, gradients: list[Tensor | None], loss: float) -> None:
        self._model.add_weight_decay(gradients)
        parts = [torch.tensor([loss, self._rows])]
        for trained, gradient in zip(self._model.trained, gradients, strict=True):
            dense = torch.zeros_like(trained.parameter) if gradient is None else gradient.to_dense()
            parts.append(dense.detach().to("cpu", torch.float32).flatten())
        self._lab.send(torch.cat(parts).numpy().tobytes())
        self._lab.receive_weights(self._model)
        if time.monotonic() > self._saved_s + SAVE_S:
            self._saved_s = time.monotonic()
            self._save_buffers()

    def _save_buffers(self) -> None:
        buffers = self._model.buffers
        if not (statistics := buffers.flat()).isfinite().all():
            return buffers.load(self._buffers if self._buffers.exists() else self._lab.founders)
        buffers.save(self._buffers)
        if buffers.statistics:
            write_safely(self._buffers.with_suffix(".statistics"), statistics.numpy().tofile)

    def validation(self, save: object) -> AbstractContextManager[Report]:
        """The lab scores the sealed weights itself, and its trainers have only the forecast."""
        return nullcontext(lambda _: False)

    def set_rows(self, rows: int) -> None:
        self._rows = rows

    def log(self, _: object) -> None:
        """The lab has a report of its own."""

    log_to = log

    def is_running(self) -> bool:
        return True

    def status(self) -> Status:
        raise Error("in the lab, a station's status is shown by `relaywood status`")

    def receipts(self) -> list[Receipt]:
        raise Error("in the lab, a station's receipts are printed by `relaywood lab history`")

    def finish(self, timeout_s: float) -> None:
        self.close()

    def leave(self) -> None:
        self.close()

    def close(self) -> None:
        self._lab.send(b"")
        _die()


def _score(lab: Connection, model: Model, start: str) -> NoReturn:
    model.save(start)
    lab.send(b"")
    score = getattr(sys.modules["__main__"], "score", lambda _: math.nan)
    model.module.eval()
    while True:
        lab.receive_weights(model)
        if files := sorted(lab.folder.glob("*.buffers")):
            average_buffers(model.module, files)
        with torch.no_grad():
            lab.send(struct.pack("<f", float(score(model.module))))


def _run_copy(channel: socket.socket, folder: Path, command: list[str]) -> None:
    global connection
    connection = Connection(channel, folder)
    briefing = json.loads(connection.receive())
    connection.start = briefing["start"]
    os.environ.update(RANK=str(briefing["rank"]), WORLD_SIZE=str(briefing["stations"]))
    # Every fork starts with the host's generators, and would draw the same minibatches.
    random.seed(briefing["seed"])
    np.random.seed(briefing["seed"] % 2**32)
    torch.manual_seed(briefing["seed"])
    sys.argv = command
    sys.path[0] = os.path.dirname(os.path.abspath(command[0]))
    runpy.run_path(command[0], run_name="__main__")
    connection.send(b"")


def host(address: str, command: list[str]) -> None:
    """Forks a copy of the script for each connection, until the lab closes standard input."""
    # Building the first optimizer imports a good deal more of torch. Do that once, for all.
    torch.optim.SGD([torch.zeros(1, requires_grad=True)])
    listener = socket.socket(socket.AF_UNIX)
    listener.bind(address)
    listener.listen(1024)
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    while listener in select.select([listener, sys.stdin], [], [])[0]:
        channel, _ = listener.accept()
        if os.fork() == 0:
            listener.close()
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            return _run_copy(channel, Path(address).parent, command)
        channel.close()
