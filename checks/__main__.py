"""The check's commands. `docs/promises.md` shows the order in which they are given."""

from __future__ import annotations

import argparse
import json
import sys
from pathlib import Path

from . import machine, rehearsal, safety, speed, task, trainer
from .gather import Gatherer
from .plan import PASSES, Plan, draw_plan, load_faults
from .run import Run

SHOWN_BREACHES = 5


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="python -m checks", description=__doc__)
    commands = top.add_subparsers(dest="command", required=True)

    def command(name: str, about: str, *places: str) -> argparse.ArgumentParser:
        each = commands.add_parser(name, help=about, description=about)
        for place in places:
            each.add_argument(place, type=int if place in ("machine", "station") else Path)
        each.add_argument("--relaywood", default="relaywood", help="the program to check")
        return each

    plan = command("plan", "fix the stations and the limits", "plan")
    plan.add_argument("workload", choices=PASSES["workloads"])
    plan.add_argument("schedule", choices=PASSES["schedules"])
    plan.add_argument("machines", nargs="+", metavar="HOST:PORT:SITE", help="PORT is the first")
    plan.add_argument("--seed", type=int, default=1)
    here = ("plan", "machine", "disk", "safe")
    command("enrol", "make a machine's stations, and their cards", *here, "cards")
    command("found", "found the run from all the cards", "plan", "cards", "operator")
    command(
        "run", "run and watch a machine's stations; the same again resumes", *here, "invitation"
    )
    command("mirror", "after a SIGKILL of `run`, copy what the records got last", *here)
    command("gather", "write a machine's evidence to one file", *here, "evidence")
    command("baseline", "train the synchronous baseline", "plan", "baseline")
    judge = command("judge", "hold the evidence against the promises", "plan", "faults", "baseline")
    judge.add_argument("evidence", type=Path, nargs="+")
    small = command("rehearse", "do it all with 12 stations on this machine", "out")
    for each in (plan, small):
        each.add_argument("--python", choices=["torch", "arrays"], default="torch")
    command("train", "one Python trainer; `run` starts these", "plan", "station", "folder", "diary")
    return top


def make_plan(a: argparse.Namespace) -> Plan:
    places = [text.rsplit(":", 2) for text in a.machines]
    places = [(host, int(port), int(site)) for host, port, site in places]
    return draw_plan(a.workload, a.schedule, places, a.python, a.seed)


def judge(run: Run) -> int:
    """Prints a JSON line for each check. The status is 1 if any promise was broken."""
    is_broken = False
    for check in safety.CHECKS + speed.CHECKS:
        found = check(run)
        is_broken |= bool(found.breaches)
        line = {"check": check.__name__, "breaches": len(found.breaches), **found.figures}
        line |= {"such_as": found.breaches[:SHOWN_BREACHES]} if found.breaches else {}
        print(json.dumps(line), flush=True)
    return int(is_broken)


def main() -> int | None:
    a = parser().parse_args()
    if a.command == "plan":
        return make_plan(a).save(a.plan)
    if a.command == "rehearse":
        return judge(rehearsal.rehearse(a.relaywood, a.out.resolve(), a.python))
    plan = Plan.load(a.plan)
    if "machine" in a:
        here = machine.Machine(a.plan, plan, a.machine, a.relaywood, a.disk, a.safe)
    match a.command:
        case "enrol":
            here.enrol(a.cards)
        case "found":
            machine.found(plan, a.relaywood, a.cards, a.operator)
        case "run":
            here.run(a.invitation)
        case "mirror":
            here.mirror_rest()
        case "train":
            trainer.train(plan, plan.stations[a.station], a.folder, a.diary)
        case "gather":
            Gatherer(here).write(a.evidence)
        case "baseline":
            a.baseline.write_text(json.dumps(task.baseline(plan)))
        case "judge":
            baseline = json.loads(a.baseline.read_text())
            return judge(Run.load(plan, load_faults(a.faults), baseline, a.evidence))


if __name__ == "__main__":
    sys.exit(main())
