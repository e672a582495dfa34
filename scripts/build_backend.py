"""Builds the package as maturin does, with the `relaywood` command inside it.

pip calls this, as `pyproject.toml` says. Maturin can build an extension or a program but not both, so
the program is built first, and left where maturin looks for other files to ship.
"""

import json
import os
import shutil
import subprocess
from pathlib import Path

import maturin
from maturin import get_requires_for_build_editable, get_requires_for_build_wheel

__all__ = [
    "build_editable",
    "build_wheel",
    "get_requires_for_build_editable",
    "get_requires_for_build_wheel",
    "prepare_metadata_for_build_editable",
    "prepare_metadata_for_build_wheel",
]

#: Under `tool.maturin.data`. pip puts these files on the path.
SCRIPTS = Path("target/wheel-data/scripts")


def _build_command() -> None:
    shutil.rmtree(SCRIPTS, ignore_errors=True)
    SCRIPTS.mkdir(parents=True)
    if os.environ.get("RELAYWOOD_NO_COMMAND"):
        return
    build = ["cargo", "build", "--release", "--locked", "--bin", "relaywood"]
    lines = subprocess.check_output([*build, "--message-format=json-render-diagnostics"])
    [program] = filter(None, (json.loads(line).get("executable") for line in lines.splitlines()))
    copy = shutil.copy(program, SCRIPTS)
    # Function names stay, for backtraces. The rest of the debugging data is most of the file.
    subprocess.run(["strip", "-S", copy], check=True)


def prepare_metadata_for_build_wheel(metadata_directory, config_settings=None):
    SCRIPTS.mkdir(parents=True, exist_ok=True)
    return maturin.prepare_metadata_for_build_wheel(metadata_directory, config_settings)


prepare_metadata_for_build_editable = prepare_metadata_for_build_wheel


def build_wheel(wheel_directory, config_settings=None, metadata_directory=None):
    _build_command()
    return maturin.build_wheel(wheel_directory, config_settings, metadata_directory)


def build_editable(wheel_directory, config_settings=None, metadata_directory=None):
    _build_command()
    return maturin.build_editable(wheel_directory, config_settings, metadata_directory)
