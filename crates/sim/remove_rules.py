#!/usr/bin/env python3
"""Removes each safety rule of rules.toml in turn, and says which checker notices.

The patches go to a temporary copy of the workspace, so the product has no switch for any of them.
The exit status is 1 if a removal goes unnoticed.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

SIM = Path(__file__).resolve().parent
ROOT = SIM.parents[1]
FIRST_SEEDS = 200
# Rebuilding takes longer than most searches.
BUILD = {"CARGO_PROFILE_RELEASE_INCREMENTAL": "true", "CARGO_PROFILE_RELEASE_DEBUG": "false"}


def patched(rule: dict, proto: Path) -> dict[Path, str]:
    """The new text of each file that a rule's removal changes."""
    files: dict[Path, str] = {}
    for name, old, new in rule["patches"]:
        text = files.get(proto / name) or (proto / name).read_text()
        if text.count(old) != 1:
            sys.exit(f"{rule['name']}: {name} has {old!r} {text.count(old)} times; update rules.toml")
        files[proto / name] = text.replace(old, new)
    return files


def search(copy: Path, seeds: int, threads: int) -> str:
    """The first objection: from a few seeds, from the directed tests, or from many seeds."""

    def cargo(command: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        line = ["cargo", command, "-q", "--release", "-p", "relaywood-sim", *arguments]
        return subprocess.run(line, cwd=copy, env=os.environ | BUILD, capture_output=True, text=True)

    def sweep(count: int, *options: str) -> str:
        limits = [f"--threads={threads}", "--max-failures=1"]
        run = cargo("run", "--", "run", str(count), *limits, *options)
        return " ".join([*options, run.stdout.splitlines()[0]]) if run.returncode else ""

    def directed() -> str:
        names = ["council", "rules", "repair", "close", "misreport"]
        test = cargo("test", "--no-fail-fast", *(f"--test={name}" for name in names))
        failed = re.findall(r"thread '(\w+)'.* panicked at .*\n(.*)", test.stdout)
        if test.returncode and not failed:
            sys.exit(test.stderr)
        return "; ".join(f"{name}: {message}" for name, message in sorted(failed))

    build = cargo("build")
    if build.returncode:
        sys.exit(build.stderr)
    first = sweep(FIRST_SEEDS) or sweep(FIRST_SEEDS, "--ending")
    return first or directed() or sweep(seeds, "--upheaval") or sweep(seeds)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*", help="only rules whose names hold one of these")
    parser.add_argument("--seeds", type=int, default=10_000)
    parser.add_argument("--threads", type=int, default=os.cpu_count())
    parser.add_argument("--check", action="store_true", help="only see that the patches apply")
    options = parser.parse_args()
    rules = tomllib.loads((SIM / "rules.toml").read_text())["rule"]
    rules = [rule for rule in rules if any(word in rule["name"] for word in options.words or [""])]
    for rule in rules:
        patched(rule, ROOT / "crates/proto/src")
    if options.check:
        return

    unnoticed = 0
    with tempfile.TemporaryDirectory() as folder:
        copy = Path(folder)
        shutil.copytree(ROOT / "crates", copy / "crates")
        for name in ["Cargo.toml", "Cargo.lock"]:
            shutil.copy(ROOT / name, copy)
        for rule in rules:
            files = patched(rule, copy / "crates/proto/src")
            originals = {path: path.read_text() for path in files}
            for path, text in files.items():
                path.write_text(text)
            objection = search(copy, options.seeds, options.threads)
            unnoticed += not objection
            print(f"| {rule['name']} | {objection or 'NOTHING'} |", flush=True)
            for path, text in originals.items():
                path.write_text(text)
    sys.exit(1 if unnoticed else 0)


if __name__ == "__main__":
    main()
