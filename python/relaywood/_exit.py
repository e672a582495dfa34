"""Closing the stations that are still open when the program ends."""

from __future__ import annotations

import atexit
import multiprocessing.util
import signal
import sys
import threading
from contextlib import suppress
from types import FrameType
from typing import NoReturn, Protocol

from ._native import Error


class Open(Protocol):
    def leave(self) -> None: ...
    def close(self) -> None: ...


_open: set[Open] = set()
_terminated = False


def register(station: Open) -> None:
    """Also makes SIGTERM unwind the program as Ctrl-C does, unless the program handles it."""
    _open.add(station)
    # A process that `multiprocessing` starts ends without running `atexit`'s functions.
    multiprocessing.util.Finalize(None, _close_all, exitpriority=0)
    _swap_sigterm(signal.SIG_DFL, _unwind)


def unregister(station: Open) -> None:
    _open.discard(station)
    if not _open:
        _swap_sigterm(_unwind, signal.SIG_DFL)


@atexit.register
def _close_all() -> None:
    is_interrupted = _terminated or hasattr(sys, "last_value") or sys.exception() is not None
    for station in list(_open):
        if is_interrupted:
            # A second error would bury the one that is ending the program.
            with suppress(Error):
                station.close()
        else:
            station.leave()


def _unwind(number: int, _: FrameType | None) -> NoReturn:
    global _terminated
    _terminated = True
    sys.exit(128 + number)


def _swap_sigterm(old: signal._HANDLER, new: signal._HANDLER) -> None:
    is_main = threading.current_thread() is threading.main_thread()
    if is_main and signal.getsignal(signal.SIGTERM) == old:
        signal.signal(signal.SIGTERM, new)
