"""A station inside the training process, from joining its run to leaving it."""

from __future__ import annotations

import atexit
import ctypes
import json
import logging
import math
import os
import signal
import sys
import threading
import time
import warnings
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from safetensors import SafetensorError
from torch import Tensor

from . import _native
from ._model import Model, Weights, as_array, save_tensors
from ._news import Receipt, Status, UpdateId

POLL_S = 0.02
#: How often a station that is waiting says why.
EXPLAIN_S = 10.0
#: How often buffers are saved, besides at the start and the end.
SAVE_S = 60.0
#: How often a station with a large model hands freed memory back to the system.
TRIM_S = 5.0
#: After the run, a station stays this long, and up to `LINGER_S[1]` for children that are behind.
LINGER_S = (3.0, 3600.0)

log = logging.getLogger("relaywood")


class Station:
    """Moves weights and gradients between a model and the native station."""

    def __init__(self, folder: Path, model: Model) -> None:
        self._model = model
        self._weights = Weights(model)
        self._native = _native.Station(folder, model.describe(), self._weights.arrays())
        self._buffers = folder / "buffers.safetensors"
        self._pid = os.getpid()
        self._closed = False
        # A large gradient is added up on another thread, while the next one is being computed.
        self._helper = ThreadPoolExecutor(1, "relaywood") if self._native.is_large() else None
        self._trimmed_s = time.monotonic()
        self._submitting: Future[None] | None = None
        self._reading: _native.Reading | None = None
        atexit.register(self.close)
        _exit_on_sigterm()
        try:
            if self._buffers.exists():
                model.restore_buffers(self._buffers)
            self._save_buffers()
            self._wait("the run's model", lambda: self._read() or self._read_final())
            has_peers = self.status().stations > 1
            if has_peers and any(n.endswith("running_mean") for n in model.buffers()):
                log.warning(
                    "BatchNorm's statistics follow this station's data alone. For the final model,"
                    " give every station's %s to relaywood.average_buffers",
                    self._buffers.name,
                )
        except BaseException:
            self.close()
            raise

    def step(self, gradients: list[Tensor | None], loss: float) -> None:
        reading = self._reading
        if reading is None:
            raise _native.Error("the run had closed before this station started")
        if self._helper and not self._closed:
            self._await_submission()
            self._read()
            self._submitting = self._helper.submit(self._submit, reading, gradients, loss)
            if time.monotonic() > self._trimmed_s + TRIM_S:
                self._trimmed_s = time.monotonic()
                self._helper.submit(_trim_memory)
        else:
            self._submit(reading, gradients, loss)
            self._read()
        if time.monotonic() > self._saved_s + SAVE_S:
            self._save_buffers()

    def _submit(
        self, reading: _native.Reading, gradients: list[Tensor | None], loss: float
    ) -> None:
        self._model.add_weight_decay(gradients)
        arrays = [
            trained.parameter.numel() if gradient is None else as_array(gradient)
            for trained, gradient in zip(self._model.trained, gradients, strict=True)
        ]
        if not self._native.submit(reading, arrays, loss):
            warnings.warn("a gradient held a NaN or an infinity, and was left out", stacklevel=5)

    def _await_submission(self) -> None:
        submitting, self._submitting = self._submitting, None
        if submitting:
            submitting.result()

    def _read(self) -> bool:
        self._reading = self._native.read(self._weights.arrays())
        self._weights.flush()
        return self._reading is not None

    def _read_final(self) -> bool:
        if is_final := self._native.read_final(self._weights.arrays()):
            self._weights.flush()
        return is_final

    def _save_buffers(self) -> None:
        """For the next start, and for `relaywood export`."""
        self._saved_s = time.monotonic()
        try:
            if buffers := self._model.buffers():
                save_tensors(buffers, self._buffers, None)
        except (OSError, SafetensorError) as error:
            log.warning("cannot save the buffers in %s: %s", self._buffers, error)

    def _wait(self, what: str, done: Callable[[], bool], timeout_s: float = math.inf) -> None:
        """Polls from Python, so that signals are handled meanwhile."""
        start_s = explained_s = time.monotonic()
        while not done():
            now_s = time.monotonic()
            if now_s > start_s + timeout_s:
                raise TimeoutError(f"gave up waiting for {what}: {self.status()}")
            if now_s > explained_s + EXPLAIN_S:
                explained_s, trouble = now_s, self.status().trouble
                level = logging.WARNING if trouble else logging.INFO
                log.log(level, "waiting for %s%s", what, f": {trouble}" if trouble else "")
            time.sleep(POLL_S)

    def set_rows(self, rows: int) -> None:
        self._native.set_rows(rows)

    def is_running(self) -> bool:
        return not self._closed and not self._native.is_over()

    def status(self) -> Status:
        return Status(**json.loads(self._native.status()))

    def receipts(self) -> list[Receipt]:
        return [Receipt(UpdateId(*entry[0]), *entry[1:]) for entry in self._native.receipts()]

    def finish(self, timeout_s: float) -> None:
        self._await_submission()
        deadline_s = time.monotonic() + timeout_s
        self._wait("the run to close", self._read_final, timeout_s)
        deadline_s = min(deadline_s, time.monotonic() + LINGER_S[1])
        time.sleep(LINGER_S[0])
        while self.status().children and time.monotonic() < deadline_s:
            time.sleep(POLL_S)
        self.close()

    def close(self) -> None:
        # A forked child, such as a DataLoader's worker, has none of the station's threads.
        if self._closed or os.getpid() != self._pid:
            return
        self._closed = True
        atexit.unregister(self.close)
        if self._helper:
            self._helper.shutdown()
        self._native.stop()
        self._save_buffers()


def _trim_memory() -> None:
    """Each seal replaces a fragment, and glibc would keep the holes: over two bytes a parameter."""
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim(0)


def _exit_on_sigterm() -> None:
    """Makes SIGTERM unwind the program as Ctrl-C does, unless the program handles it itself."""
    is_main = threading.current_thread() is threading.main_thread()
    if is_main and signal.getsignal(signal.SIGTERM) == signal.SIG_DFL:
        signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
