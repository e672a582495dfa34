"""A running lab, for the tests that look at it with operators' own tools."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent
RELAYWOOD = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")) / "debug/relaywood"
PATIENCE_S = 90

# The partition outlasts `refuse_after`, so station 15's backlog is refused when it heals.
SCENARIO = """
name = "watched"
duration_s = 600
speedup = 10
model.hidden = [16]
stations = { count = 16, regions = 4 }
limits = { staleness_bound = 20, refuse_after = 40 }
protocol.round_ms = 100
fault = [{ at_s = 4, for_s = 8, kind = "partition", target = [15] }]
"""


def find_tool(*names: str) -> str:
    """The first of these programs that is installed. Without one, the test is skipped."""
    found = next(filter(None, map(shutil.which, names)), None)
    if not found:
        pytest.skip(f"{names[0]} is not installed; on Debian, `apt install chromium prometheus`")
    return found


def wait_for(what: str, poll):
    deadline = time.monotonic() + PATIENCE_S
    while not (found := poll()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.2)
    return found


class Lab:
    def __init__(self, folder: Path):
        (folder / "scenario.toml").write_text(SCENARIO)
        self.out = folder / "out"
        command = [RELAYWOOD, "lab", "run", folder / "scenario.toml", "--out", self.out]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)

    def await_page(self) -> None:
        self.url = re.search(r"http://\S+", self.process.stdout.readline())[0]
        wait_for("the monitor", lambda: self.ask("status", self.url).returncode == 0)

    def ask(self, *arguments) -> subprocess.CompletedProcess:
        return subprocess.run([RELAYWOOD, *arguments], capture_output=True, text=True, check=False)

    def overview(self) -> dict:
        return json.loads(self.ask("status", self.out, "--json").stdout)

    def kill(self, station: int) -> None:
        """Kills one of the lab's own children."""
        for children in Path(f"/proc/{self.process.pid}/task").glob("*/children"):
            for pid in children.read_text().split():
                if Path(f"/proc/{pid}/cmdline").read_text().endswith(f"\0{station}\0"):
                    return os.kill(int(pid), signal.SIGKILL)
        raise AssertionError(f"station {station} has no process")


@pytest.fixture
def lab(tmp_path):
    running = Lab(tmp_path)
    try:
        running.await_page()
        yield running
    finally:
        running.process.send_signal(signal.SIGINT)
        running.process.communicate()
