"""Writing files."""

import os
from collections.abc import Callable

Location = str | os.PathLike[str]


def write_safely(path: Location, write: Callable[[str], None]) -> None:
    """Has `write` make a file, so that a crash leaves the old one or the new one."""
    write(draft := f"{os.fspath(path)}.new")
    with open(draft, "rb") as file:
        os.fsync(file.fileno())
    os.replace(draft, path)
