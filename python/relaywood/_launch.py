"""A script's side of `relaywood launch`.

The command first runs the script once to found the run, with `RELAYWOOD_FOUND` set to the plan. It
then runs a copy for each station, with `RELAYWOOD_LAUNCHER` set to its own process id.
"""

from __future__ import annotations

import json
import os
import signal
import sys
import threading
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext, suppress
from pathlib import Path
from typing import NoReturn

from ._files import Location
from ._local import Plan
from ._native import Error
from ._session import Report


class Founder:
    """Stands for the station in the copy that founds the run. That ends at the first use of it."""

    run = "not founded yet"

    def __init__(self, save: Callable[[Path], None], folder: str, plan: Plan) -> None:
        self._save, self._folder, self._plan = save, Path(folder), plan

    def begin(self, *_: object) -> NoReturn:
        self._plan.found(self._save, self._folder)
        sys.exit(0)

    step = status = receipts = set_rows = is_running = progress = finish = begin
    rewrite_weights = begin

    def validation(self, save: object) -> AbstractContextManager[Report]:
        """A script may validate before it has made its scheduler."""
        return nullcontext(lambda _: False)

    def close(self, *_: object) -> None:
        pass

    leave = log = log_to = close


def founder(save: Callable[[Path], None]) -> Founder | None:
    """None, unless this process is meant to found a run on the weights that `save` writes."""
    if not (text := os.environ.get("RELAYWOOD_FOUND")):
        return None
    fields = json.loads(text)
    return Founder(save, fields.pop("folder"), Plan(**fields))


def is_launched() -> bool:
    return "RELAYWOOD_LAUNCHER" in os.environ or "RELAYWOOD_FOUND" in os.environ


def station_folder(given: Location | None) -> Path:
    """Launched copies share one script, so the folder that it names cannot be theirs."""
    if launcher := os.environ.get("RELAYWOOD_LAUNCHER"):
        threading.Thread(target=_end_with, args=[int(launcher)], daemon=True).start()
        given = None
    if not (folder := given or os.environ.get("RELAYWOOD_STATION")):
        raise Error(
            "name this station's folder, as `folder=` or in $RELAYWOOD_STATION. To try several"
            " stations on this machine, start the script with `relaywood launch`"
        )
    return Path(folder)


def _end_with(launcher: int) -> None:
    """A launcher that is killed outright cannot stop its stations, which would block a resume."""
    parent = os.getppid()
    # The signal still reaches one that nobody has waited for, but its children have a new parent.
    with suppress(ProcessLookupError):
        while os.getppid() == parent:
            os.kill(launcher, 0)
            time.sleep(0.5)
    os.kill(os.getpid(), signal.SIGTERM)
