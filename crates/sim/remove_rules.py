#!/usr/bin/env python3
"""Removes each safety rule of rules.toml in turn, and says which checker notices.

The patches go to copies of the workspace under target/, so the product has no switch for any of
them. The copies keep their builds from one run to the next, and caught_by.json says what caught
each removal last time, which is tried first. The exit status is 1 if a removal goes unnoticed.
"""

import argparse
import json
import os
import re
import shutil
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

SIM = Path(__file__).resolve().parent
ROOT = SIM.parents[1]
WORK = ROOT / "target/remove-rules"
CAUGHT_BY = SIM / "caught_by.json"
PROTO = Path("crates/proto/src")
FIRST_SEEDS = 200
UNIT_TESTS = "lib"
# A seed with many fragments costs about this many ordinary ones.
MANY_FRAGMENTS_COST = 20
# Rebuilding takes longer than most searches.
BUILD = {"CARGO_PROFILE_RELEASE_INCREMENTAL": "true", "CARGO_PROFILE_RELEASE_DEBUG": "false"}

#: Something that may object: ["test", file, name] or ["seeds", first, count, family].
Probe = list[str]


def patched(rule: dict) -> dict[Path, str]:
    """The new text of each file that a rule's removal changes."""
    files: dict[Path, str] = {}
    for name, old, new in rule["patches"]:
        path = Path(os.path.normpath(PROTO / name))
        text = files.get(path) or (ROOT / path).read_text()
        if text.count(old) != 1:
            sys.exit(
                f"{rule['name']}: {name} has {old!r} {text.count(old)} times; update rules.toml"
            )
        files[path] = text.replace(old, new)
    return files


def read_sources() -> dict[Path, bytes]:
    paths = [ROOT / "Cargo.toml", ROOT / "Cargo.lock", *(ROOT / "crates").rglob("*")]
    return {path.relative_to(ROOT): path.read_bytes() for path in paths if path.is_file()}


class Copy:
    """A copy of the workspace, with its own build."""

    def __init__(self, name: str, sources: dict[Path, bytes], threads: int) -> None:
        self.folder, self.sources, self.threads = WORK / name, sources, threads

    def build(self, patches: dict[Path, str]) -> None:
        """Only files that differ are written, so that little is compiled again."""
        files = self.sources | {path: text.encode() for path, text in patches.items()}
        for path in (self.folder / "crates").rglob("*"):
            if path.is_file() and path.relative_to(self.folder) not in files:
                path.unlink()
        for relative, contents in files.items():
            path = self.folder / relative
            if not path.exists() or path.read_bytes() != contents:
                path.parent.mkdir(parents=True, exist_ok=True)
                path.write_bytes(contents)
        build = self.cargo("build")
        if build.returncode:
            sys.exit(build.stderr)

    def cargo(self, command: str, *arguments: str) -> subprocess.CompletedProcess[str]:
        line = ["cargo", command, "-q", "--release", "-p", "relaywood-sim", *arguments]
        env = os.environ | BUILD | {"CARGO_TARGET_DIR": str(self.folder / "target")}
        return subprocess.run(line, cwd=self.folder, env=env, capture_output=True, text=True)

    def failed_tests(self, file: str, name: str) -> Iterator[tuple[Probe, str]]:
        only = [name, "--exact"] if name else []
        target = ["-p", "relaywood-proto", "--lib" if file == UNIT_TESTS else f"--test={file}"]
        test = self.cargo("test", *target, "--", f"--test-threads={self.threads}", *only)
        failed = re.findall(r"thread '([\w:]+)'.* panicked at .*\n(.*)", test.stdout)
        if test.returncode and not failed:
            sys.exit(test.stderr)
        for one, message in sorted(failed):
            yield ["test", file, one], f"{one}: {message:.200}"

    def failed_seeds(self, first: str, count: str, family: str) -> Iterator[tuple[Probe, str]]:
        start, end = int(first), int(first) + int(count)
        while start < end:
            line = [self.folder / "target/release/relaywood-sim", "run", str(end - start)]
            line += [f"--from={start}", f"--threads={self.threads}", "--max-failures=1"]
            run = subprocess.run([*line, *family.split()], capture_output=True, text=True)
            if not (failed := re.match(r"seed (\d+): .*", run.stdout)):
                return
            yield ["seeds", failed[1], "1", family], f"{family} {failed[0]:.200}".strip()
            start = int(failed[1]) + 1

    def objections(self, probe: Probe) -> Iterator[tuple[Probe, str]]:
        """Each thing that objects, as a probe of its own, with what it says."""
        kind, *details = probe
        return self.failed_tests(*details) if kind == "test" else self.failed_seeds(*details)


def probes(last_time: Probe | None, seeds: int) -> list[Probe]:
    """Where to look, cheapest first. A seed's course changes with the protocol, so one may miss."""
    tests = [*sorted(ROOT.glob("crates/proto/tests/*.rs")), *sorted(SIM.glob("tests/*.rs"))]
    files = [UNIT_TESTS, *(path.stem for path in tests if path.stem != "seeds")]
    is_gone = last_time and last_time[0] == "test" and last_time[1] not in files
    return [
        *([last_time] if last_time and not is_gone else []),
        ["seeds", "0", str(FIRST_SEEDS), ""],
        ["seeds", "0", str(FIRST_SEEDS), "--ending"],
        *(["test", file, ""] for file in files),
        ["seeds", "0", str(seeds // MANY_FRAGMENTS_COST), "--many-fragments"],
        ["seeds", "0", str(seeds), "--upheaval"],
        ["seeds", str(FIRST_SEEDS), str(seeds), ""],
    ]


def save(caught_by: dict[str, Probe]) -> None:
    lines = [f"{json.dumps(name)}: {json.dumps(caught_by[name])}" for name in sorted(caught_by)]
    CAUGHT_BY.write_text("{\n" + ",\n".join(lines) + "\n}\n")


def remove_all(rules: list[dict], seeds: int, jobs: int, threads: int) -> bool:
    """Whether every removal is caught by something that passes while the rule is in place."""
    sources, patches = read_sources(), {rule["name"]: patched(rule) for rule in rules}
    caught_by = json.loads(CAUGHT_BY.read_text()) if CAUGHT_BY.exists() else {}
    intact = Copy("intact", sources, threads)
    intact.build({})
    idle: SimpleQueue[Copy] = SimpleQueue()
    for job in range(jobs):
        copy = Copy(str(job), sources, threads)
        if not copy.folder.exists():
            shutil.copytree(intact.folder, copy.folder)
        idle.put(copy)

    def remove(name: str) -> str:
        copy = idle.get()
        try:
            copy.build(patches[name])
            for probe in probes(caught_by.get(name), seeds):
                for catcher, objection in copy.objections(probe):
                    if not any(intact.objections(catcher)):
                        caught_by[name] = catcher
                        return objection
            return ""
        finally:
            idle.put(copy)

    all_caught = True
    with ThreadPoolExecutor(jobs) as pool:
        for name, objection in zip(patches, pool.map(remove, patches), strict=True):
            all_caught &= bool(objection)
            print(f"| {name} | {objection or 'NOTHING'} |", flush=True)
            save(caught_by.copy())
    return all_caught


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*", help="only rules whose names hold one of these")
    parser.add_argument("--seeds", type=int, default=10_000, help="the most to try, of each family")
    parser.add_argument("--threads", type=int, default=os.cpu_count(), help="in all")
    parser.add_argument("--jobs", type=int, help="rules at a time (one for every four threads)")
    parser.add_argument("--check", action="store_true", help="only see that the patches apply")
    options = parser.parse_args()
    rules = tomllib.loads((SIM / "rules.toml").read_text())["rule"]
    rules = [rule for rule in rules if any(word in rule["name"] for word in options.words or [""])]
    for rule in rules:
        patched(rule)
    if not options.check:
        jobs = max(1, min(options.jobs or options.threads // 4, len(rules)))
        all_caught = remove_all(rules, options.seeds, jobs, max(1, options.threads // jobs))
        sys.exit(0 if all_caught else 1)


if __name__ == "__main__":
    main()
