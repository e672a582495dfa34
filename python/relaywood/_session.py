"""A station inside the training process, from joining its run to leaving it. It needs no torch."""

from __future__ import annotations

import json
import logging
import math
import os
import threading
import time
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Protocol, SupportsFloat

import numpy.typing as npt
from safetensors import SafetensorError, safe_open

from . import _exit, _native
from ._metrics import Metrics, Writer
from ._news import Receipt, Status, UpdateId

POLL_S = 0.02
#: How often a station that is waiting says why.
EXPLAIN_S = 10.0
#: After the run, a station stays this long, and up to `LINGER_S[1]` for children that are behind.
LINGER_S = (3.0, 3600.0)
#: The longest that a script which never calls `finish` stays for the close.
STAY_S = 60.0
#: So many gradients in a row that are not finite are no accident.
MOST_LEFT_OUT = 100
#: How often in a step the weights are read ahead of it.
READS_AHEAD = 4

NO_LEADER = (
    "there is no path to a leader. Most of the council must be up, so start again any stations that"
    " have left, and have each call finish()"
)

log = logging.getLogger("relaywood")


Array = npt.NDArray[Any]
#: Makes a flat array for each tensor, or gives its length if it has no gradient.
Gradients = Callable[[], Sequence[Array | int]]
#: Stretches of the flat arrays: for each, the array's index, a start and an end.
Parts = list[tuple[int, int, int]]
#: Takes a validation loss, and says whether it is the station's best so far.
Report = Callable[[SupportsFloat], bool]


class Weights(Protocol):
    """Where the run's weights go."""

    def arrays(self) -> list[Array]:
        """A flat array for each trained tensor."""

    def flush(self, written: Parts | None) -> None:
        """Is called after each write to those. None means that all may have changed."""


class Session:
    """Moves weights and gradients between a trainer and the native station."""

    def __init__(self, folder: Path, description: str, weights: Weights) -> None:
        self._folder, self._weights = folder, weights
        self._native = _native.Station(folder, description, weights.arrays())
        #: The digest that names the run.
        self.run = self._native.run()
        self._pid = os.getpid()
        self._closed = False
        # A large gradient is added up on another thread, while the next one is being computed.
        self._helper = ThreadPoolExecutor(1, "relaywood") if self._native.is_large() else None
        self._submitting: Future[list[_native.Reading] | None] | None = None
        self._is_submitted, self._is_awaited = threading.Event(), threading.Event()
        self._exchanged_s = time.monotonic()
        self._reading: _native.Reading | None = None
        #: The round of the trainer's weights. The node's own can be ahead of it.
        self._round = 0
        self._metrics = Metrics(self._native)
        self._left_out = 0
        self._progress = 0.0
        self._overfitting: str | None = None
        _exit.register(self)
        try:
            self._join()
        except BaseException:
            self.close()
            raise

    def _join(self) -> None:
        self._wait("the run's model", lambda: self._read() or self._read_final())
        self._weights.flush(None)

    def check(self, description: str) -> None:
        """Compares it with the run's in full. The start allows for a scheduler that is yet to come."""
        self._native.check(description)

    def progress(self) -> float:
        """As of the last time that the node was not busy."""
        if not self._closed:
            self._progress = self._native.try_progress() or self._progress
        return self._progress

    def reading(self) -> _native.Reading:
        if self._reading is None:
            raise _native.Error("the run had closed before this station started")
        return self._reading

    def submit(self, gradients: Gradients, loss: float) -> None:
        reading = self.reading()
        if self._helper and not self._closed:
            self._await_submission()
            self._read()
            self._submitting = self._helper.submit(self._submit, reading, gradients, loss)
        else:
            self._submit(reading, gradients, loss)
            self._read()
        self._metrics.write()

    def exchange(
        self, at: _native.Reading, send: Callable[[], tuple[Gradients, float, int]]
    ) -> None:
        """`submit`, for a large model whose arrays are only copies of the trainer's weights. The
        helper can then do the reading too, ahead of the next step."""
        assert self._helper
        self._await_submission()
        arrays, now_s = self._weights.arrays(), time.monotonic()
        gradients, loss, steps = send()
        pause_s, self._exchanged_s = (now_s - self._exchanged_s) / steps / READS_AHEAD, now_s

        def work() -> list[_native.Reading]:
            try:
                self._submit(at, gradients, loss, steps)
                readings = [self._native.read(arrays)]
            finally:
                self._is_submitted.set()
            while len(readings) < READS_AHEAD and not self._is_awaited.wait(min(pause_s, 1.0)):
                readings.append(self._native.read(arrays))
            return [reading for reading in readings if reading]

        self._is_submitted.clear()
        self._is_awaited.clear()
        self._submitting = self._helper.submit(work)
        self._metrics.write()

    def is_submitting(self) -> bool:
        """Whether `exchange` would have to wait."""
        return bool(self._submitting) and not self._is_submitted.is_set()

    def _submit(
        self, at: _native.Reading, gradients: Gradients, loss: float, steps: int = 1
    ) -> None:
        self.note_finite(self._native.submit(at, gradients(), loss, steps))

    def note_finite(self, is_finite: bool) -> None:
        self._left_out = 0 if is_finite else self._left_out + 1
        if self._left_out >= MOST_LEFT_OUT:
            raise _native.Error(
                f"{self._left_out} gradients in a row held a NaN or an infinity, so the run learns"
                " nothing from this station: look for missing values in its data, or for an overflow"
            )
        if self._left_out:
            warnings.warn("a gradient held a NaN or an infinity, and was left out", stacklevel=7)

    def rewrite_weights(self) -> None:
        """Writes all of them. A read of a large model writes only what has changed."""
        if not self._read_final():
            self._read_sealed()
            self._read()

    def _read_sealed(self) -> None:
        self._await_submission()
        self._wait("the sealed weights", lambda: self._read_whole(self._native.read_sealed))

    @contextmanager
    def validation(self, save: Callable[[Path, dict[str, str]], None]) -> Iterator[Report]:
        """Puts the sealed weights in place. `save` writes them to a file, with some notes."""
        is_open = True

        def report(loss: SupportsFloat) -> bool:
            if not is_open:
                raise _native.Error("report the loss inside the block, while its weights are here")
            return self._report(float(loss), save)

        # A station that has closed, or that started after its run did, has nothing newer to read.
        if is_live := not self._closed and self._reading is not None:
            self._read_sealed()
        try:
            yield report
        finally:
            is_open = False
            if is_live and not self._closed:
                self._read()

    def _report(self, loss: float, save: Callable[[Path, dict[str, str]], None]) -> bool:
        if not math.isfinite(loss):
            raise ValueError(f"the validation loss is {loss}")
        overfitting = None if self._closed else self._native.report_validation(loss)
        if overfitting and not self._overfitting:
            log.warning("%s", overfitting)
        self._overfitting = overfitting
        path = self._folder / "best.safetensors"
        try:
            if is_best := loss < _loss_in(path):
                save(path, {"validation_loss": repr(loss), "round": str(self._round)})
        except (OSError, SafetensorError) as error:
            log.warning("cannot keep the best weights in %s: %s", path, error)
            return False
        return is_best

    def _await_submission(self) -> None:
        submitting, self._submitting = self._submitting, None
        if submitting:
            self._is_awaited.set()
            for reading in submitting.result() or []:
                self._take(reading)

    def _take(self, reading: _native.Reading) -> None:
        self._reading, self._round = reading, reading.round
        self._weights.flush(reading.written)

    def _read(self) -> bool:
        if reading := self._native.read(self._weights.arrays()):
            self._take(reading)
        return reading is not None

    def _read_final(self) -> bool:
        return self._read_whole(self._native.read_final)

    def _read_whole(self, read: Callable[[list[Array]], int | None]) -> bool:
        if (round := read(self._weights.arrays())) is not None:
            self._round = round
            self._weights.flush(None)
        return round is not None

    def _wait(self, what: str, done: Callable[[], bool], timeout_s: float = math.inf) -> None:
        """Polls from Python, so that signals are handled meanwhile."""
        start_s = explained_s = time.monotonic()
        while not done():
            now_s = time.monotonic()
            if now_s > start_s + timeout_s:
                raise TimeoutError(f"gave up waiting for {what}: {self.status()}")
            if now_s > explained_s + EXPLAIN_S:
                explained_s, status = now_s, self.status()
                trouble = status.trouble or (None if status.connected else NO_LEADER)
                level = logging.WARNING if trouble else logging.INFO
                log.log(level, "waiting for %s%s", what, f": {trouble}" if trouble else "")
            time.sleep(POLL_S)

    def set_rows(self, rows: int) -> None:
        self._native.set_rows(rows)

    def log(self, figures: Mapping[str, SupportsFloat]) -> None:
        if not self._closed:
            self._metrics.log(figures)

    def log_to(self, writer: Writer) -> None:
        self._metrics.writers.append(writer)

    def is_running(self) -> bool:
        return not self._closed and not self._native.is_over()

    def status(self) -> Status:
        return Status(round=self._round, **json.loads(self._native.status()))

    def receipts(self) -> list[Receipt]:
        return [Receipt(UpdateId(*entry[0]), *entry[1:]) for entry in self._native.receipts()]

    def finish(self, timeout_s: float) -> None:
        self._await_submission()
        if self.is_running() and (done := self.progress()) < 0.9:
            log.warning(
                "finish() was called %.0f%% through the run, so this station's data has no part in"
                " the rest, which it now waits for. Train for as long as `running` is true",
                100 * done,
            )
        deadline_s = time.monotonic() + timeout_s
        self._wait("the run to close", self._read_final, timeout_s)
        self._linger(min(deadline_s, time.monotonic() + LINGER_S[1]))
        self.close()

    def leave(self) -> None:
        """Closes, but not just before the run does: that takes most of the council."""
        try:
            if os.getpid() == self._pid and not self._closed and self.status().progress >= 1:
                deadline_s = time.monotonic() + STAY_S
                self._wait("the run to close", lambda: self.status().closed, STAY_S)
                self._linger(deadline_s)
        except (TimeoutError, _native.Error) as error:
            log.warning("leaving before the run has closed: %s", error)
        finally:
            self.close()

    def _linger(self, deadline_s: float) -> None:
        time.sleep(LINGER_S[0])
        while self.status().children and time.monotonic() < deadline_s:
            time.sleep(POLL_S)

    def close(self) -> None:
        # A forked child, such as a DataLoader's worker, has none of the station's threads.
        if self._closed or os.getpid() != self._pid:
            return
        self._closed = True
        _exit.unregister(self)
        if self._helper:
            self._is_awaited.set()
            self._helper.shutdown()
        with suppress(_native.Error, OSError):
            self._metrics.write(is_last=True)
        self._native.stop()
        self._after_close()

    def _after_close(self) -> None:
        pass


def _loss_in(path: Path) -> float:
    if not path.exists():
        return math.inf
    with safe_open(path, "np") as file:
        return float((file.metadata() or {}).get("validation_loss", math.inf))
