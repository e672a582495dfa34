"""One contender's run of the course: the hosts' processes, the faults, and what came of it."""

import copy
import itertools
import math
import os
import signal
import time
import traceback
from collections.abc import Callable
from multiprocessing import RawArray, RawValue
from pathlib import Path

import torch

from bench.suite.runs import POINTS
from bench.suite.workloads import losses

from . import course
from .contenders import Contender
from .course import OBSERVER, STATIONS, WORKLOAD, Fault
from .network import Network

#: So much of the time in `step()` passes for the optimizer's arithmetic, which a speed includes.
ARITHMETIC_S = 0.1
#: How long the stations may take to start, and the observer to finish.
PATIENCE_S = 60


class Heat:
    def __init__(self, contender: Contender, faults: list[Fault]) -> None:
        self.contender, self.faults, self.folder = contender, faults, contender.folder
        self.network, self.processes = Network(), {}
        self.ready, self.steps = RawArray("b", STATIONS), RawArray("q", STATIONS)
        self.began = RawValue("d", math.inf)
        self.crashes = 0

    def now_s(self) -> float:
        return time.monotonic() - self.began.value

    def train(self, station: int) -> None:
        """A station's process. It notes when its model has had a shared step."""
        contender, model = self.contender, WORKLOAD.model(self.contender.seed)
        shards = torch.arange(len(WORKLOAD.data().train.sizes)).chunk(STATIONS)[station]
        generator = torch.Generator().manual_seed(
            hash((contender.seed, station, self.steps[station]))
        )
        step_s = 1 / course.speeds(contender.seed)[station]
        contender.join(station, model)
        self.ready[station] = True
        while self.now_s() < 0:
            time.sleep(0.01)
        version, due_s, save_s = 0, 0.0, 0.0
        while self.now_s() < contender.duration_s:
            due_s = max(due_s, self.now_s() - ARITHMETIC_S) + step_s
            x, y = WORKLOAD.data().train.draw(shards, WORKLOAD.batch // len(shards), generator)
            loss = losses(model(x.flatten(0, 1)), y.flatten(0, 1)).mean()
            loss.backward()
            time.sleep(max(due_s - self.now_s(), 0))
            contender.step(loss, self.now_s() / contender.duration_s)
            self.steps[station] += 1
            if version != (version := contender.version()):
                with open(self.folder / f"versions-{station}", "a") as versions:
                    print(self.now_s(), version, file=versions)
                if station == OBSERVER and self.now_s() >= save_s:
                    save_s += contender.duration_s / POINTS
                    with contender.shared_weights():
                        self.save(model)
        contender.finish()
        if station == OBSERVER:
            self.save(model)
        else:
            signal.pause()  # the observer may still need this station

    def save(self, model: torch.nn.Module) -> None:
        torch.save(copy.deepcopy(model.state_dict()), self.folder / f"{self.now_s():.2f}.pt")

    def spawn(self, host: int | str, work: Callable[[], None]) -> None:
        if pid := os.fork():
            self.processes[host] = pid
            return
        try:
            os.setsid()
            log = os.open(self.folder / f"{host}.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
            os.dup2(log, 1), os.dup2(log, 2)
            if isinstance(host, int):
                self.network.enter(host)
            work()
        except BaseException:  # noqa: BLE001 (a child must never return into its parent's code)
            traceback.print_exc()
            os._exit(1)
        os._exit(0)

    def start(self, station: int) -> None:
        self.spawn(station, lambda: self.train(station))

    def kill(self, host: int | str) -> None:
        os.killpg(pid := self.processes.pop(host), signal.SIGKILL)
        os.waitpid(pid, 0)

    def wait(self, is_over: Callable[[], bool]) -> None:
        """Meanwhile a station that crashes is started again, as `torchrun` or systemd would."""
        while not is_over():
            time.sleep(0.02)
            for station in self.processes.keys() & range(STATIONS):
                if self.exit_status(station):
                    self.crashes += 1
                    self.kill(station)
                    self.start(station)

    def exit_status(self, station: int) -> int | None:
        ended = os.waitid(os.P_PID, self.processes[station], os.WEXITED | os.WNOHANG | os.WNOWAIT)
        return ended and ended.si_status

    def run(self) -> dict:
        duration_s, deadline = self.contender.duration_s, time.monotonic() + PATIENCE_S
        self.contender.prepare()
        WORKLOAD.data()
        try:
            self.spawn("router", self.network.route)
            self.spawn(course.SERVER, self.contender.serve)
            for station in range(STATIONS):
                self.start(station)
            self.wait(lambda: all(self.ready) or time.monotonic() > deadline)
            if not all(self.ready):
                raise RuntimeError(f"the stations did not start: see the logs in {self.folder}")
            self.began.value, idle = time.monotonic(), _idle_s()
            for fault in self.faults:
                self.suffer(fault)
            self.wait(lambda: self.now_s() > duration_s)
            idle, sent = (_idle_s() - idle) / duration_s, sum(self.network.sent)
            self.wait(
                lambda: self.exit_status(OBSERVER) == 0 or self.now_s() > duration_s + PATIENCE_S
            )
        finally:
            for host in list(self.processes):
                self.kill(host)
        allowed = duration_s * sum(course.speeds(self.contender.seed))
        return self.scores() | {
            "sent_mb": round(sent / 1e6),
            "faults": [self.recovery(fault) for fault in self.faults],
            "pace": round(sum(self.steps) / allowed, 2),
            "shared_steps": self.versions(OBSERVER)[-1][1],
            "crashes": self.crashes,
            "idle": round(idle, 2),
        }

    def suffer(self, fault: Fault) -> None:
        self.wait(lambda: self.now_s() > fault.start * self.contender.duration_s)
        for station in fault.stations:
            if fault.kind == "kill":
                self.kill(station)
            else:
                self.network.sides[station] = 1
        self.wait(lambda: self.now_s() > fault.end * self.contender.duration_s)
        for station in fault.stations:
            if fault.kind == "kill":
                self.start(station)
            else:
                self.network.sides[station] = 0

    def versions(self, station: int) -> list[tuple[float, int]]:
        path = self.folder / f"versions-{station}"
        lines = map(str.split, path.read_text().splitlines() if path.exists() else [])
        return [(0.0, 0), *((float(at_s), int(version)) for at_s, version in lines)]

    def recovery(self, fault: Fault) -> dict[str, float | None]:
        """The observer's longest wait for a shared step in the fault, and how long after it each
        of its victims had a shared step that is newer than the observer's was then."""
        duration_s, seen = self.contender.duration_s, self.versions(OBSERVER)
        start_s, end_s = fault.start * duration_s, fault.end * duration_s
        times = itertools.pairwise([*(at_s for at_s, _ in seen), duration_s])
        stall_s = max(later - at_s for at_s, later in times if later > start_s and at_s < end_s)
        newest = max(version for at_s, version in seen if at_s <= end_s)
        back_s = max(
            min((t for t, v in self.versions(one) if t > end_s and v > newest), default=math.inf)
            for one in fault.stations
        )
        rejoin_s = round(back_s - end_s, 1) if back_s < math.inf else None
        return {"stall_s": round(stall_s, 1), "rejoin_s": rejoin_s}

    def scores(self) -> dict:
        """The final model is the last that was saved, or the one before if that validates better:
        DiLoCo may end between two outer steps, with one station's own weights."""
        model, data = WORKLOAD.model(self.contender.seed), WORKLOAD.data()

        def load(path: Path) -> torch.nn.Module:
            model.load_state_dict(torch.load(path))
            return model

        saved = sorted(self.folder.glob("*.pt"), key=lambda path: float(path.stem))
        validation, final = max((WORKLOAD.score(load(p), data.validation), p) for p in saved[-2:])
        saved = saved[: saved.index(final) + 1]
        curve = [[float(p.stem), round(WORKLOAD.curve_score(load(p)), 2)] for p in saved]
        score = WORKLOAD.score(load(final), data.test)
        return {"validation": round(validation, 2), "score": round(score, 2), "curve": curve}


def _idle_s() -> float:
    """The mean time for which this process's cores have been idle."""
    rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
    ticks = [int(rows[f"cpu{core}"][4]) for core in os.sched_getaffinity(0)]
    return sum(ticks) / len(ticks) / os.sysconf("SC_CLK_TCK")
