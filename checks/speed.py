"""The checks that need machines with time to spare: delivery, repair, pace and accuracy."""

from __future__ import annotations

from dataclasses import replace
from itertools import pairwise

import numpy as np

from .plan import AWAY, BAD_DISK, KINDS, STOPPED, Fault
from .run import Finding, Run
from .safety import ONSET_S

LEAST_PACE = 0.95
#: The limits on delivery are for rounds of this length. A station makes one update a round at most.
ROUND_S = 0.1
LEAST_SEALED = 0.8
#: A station that is cut off logs about once a second, until 256 updates wait. Both have a margin.
CUT_OFF_WAIT_S, SHORT_BACKLOG = 2.0, 200
#: A station says that it is unwell when nothing has become stable for this long.
UNSTABLE_S = 30.0
#: When most of the council is lost, the others seal again within this long.
TAKEOVER_S = 15.0
#: One machine's upgrade is too quick to count steps in, so the count runs until the next one's.
UPGRADE_S = 4.0


def _recovered_s(run: Run, fault: Fault) -> float:
    """After a spell away, the docs allow as long again for catching up, and one repair."""
    return fault.end_s + fault.length_s + run.plan.repair_s


def _takeovers(run: Run) -> list[Fault]:
    return [fault for fault in run.faults if fault.takes_council]


def _resumed_s(run: Run, fault: Fault) -> float:
    """When a new council had sealed, or else when it should have."""
    terms = {number: seal["term"] for number, seal in run.seals.items()}
    had_s = run.arrivals.min(axis=0)
    old = max((term for n, term in terms.items() if had_s[n] < fault.begin_s), default=0)
    return min([fault.begin_s + TAKEOVER_S, *(had_s[n] for n in terms if terms[n] > old)])


def _spread(seconds: np.ndarray) -> dict:
    if not len(seconds):
        return {"count": 0}
    ranks = np.percentile(seconds, [50, 99, 100], method="inverted_cdf")
    return {"count": len(seconds)} | dict(zip(["p50", "p99", "max"], ranks.round(3), strict=True))


def delivery(run: Run) -> Finding:
    """Every verdict reaches every station in time. Being away postpones that, and no more.

    The figures leave out origins and stations that were away or catching up.
    """
    found, plan, arrivals = Finding(), run.plan, run.arrivals
    names = [name for name, u in run.updates.items() if u.at_s and name in run.verdicts]
    # A quarantine holds back the offender's own updates, and nobody else's.
    names = [name for name in names if not plan.stations[run.updates[name].station].pushes]
    accepted = np.array([run.updates[name].at_s for name in names])
    origins = np.array([run.machine_of(run.updates[name].station) for name in names])
    rounds = np.array([run.verdicts[name].round for name in names])
    edges = np.sort([at_s for f in run.faults for at_s in (f.begin_s, f.end_s)])
    away = [f for f in run.faults if f.kind in AWAY]
    # Until the takeover there is no quorum, which is as if everyone were away.
    everyone = list(range(plan.machines))
    away += [replace(f, machines=everyone, end_s=_resumed_s(run, f)) for f in _takeovers(run)]
    away.sort(key=lambda f: f.begin_s)
    # Stations start in any order, and one that has not started yet is not live.
    all_up_s = max(story["metadata"][0][0] for story in run.stories if story["metadata"])
    took, overdue, last = (np.full(len(names), -np.inf) for _ in range(3))
    for machine in range(plan.machines):
        arrived = arrivals[[station.number for station in plan.on(machine)]].max(axis=0)[rounds]
        start = np.maximum(accepted, all_up_s)
        for fault in away:
            is_struck = np.isin(origins, fault.machines) | (machine in fault.machines)
            is_struck &= arrived > fault.begin_s
            is_struck &= fault.begin_s < start + _limit_s(run, edges, start, fault.begin_s)
            start[is_struck] = np.maximum(start[is_struck], _recovered_s(run, fault))
        overdue = np.maximum(overdue, arrived - start - _limit_s(run, edges, start, arrived))
        took = np.maximum(took, np.where(start == accepted, arrived - accepted, -np.inf))
        last = np.maximum(last, arrived)
    late = np.flatnonzero(overdue > 0)
    for at in late[np.argsort(-overdue[late])]:
        when = accepted[at] - accepted.min()
        found.breaches.append(f"{names[at]}, of t={when:.1f} s, was {overdue[at]:.1f} s overdue")

    counted, in_faults, by_fault = np.isfinite(took), np.zeros(len(names), bool), {}
    for fault in run.faults:
        near = counted & (accepted > fault.begin_s - 1) & (accepted < fault.begin_s + 3)
        in_faults |= near
        during = (accepted > fault.begin_s - 1) & (accepted < fault.end_s)
        by_fault[fault.name] = {
            "others_s": _spread(took[counted & during]),
            "all_merged_after_end_s": round(last[during].max(initial=fault.end_s) - fault.end_s, 1),
        }
    found.figures = {
        "all_s": _spread(took[counted]),
        "as_faults_begin_s": _spread(took[in_faults]),
        "by_fault": by_fault,
    }
    return found


def losses_are_recent(run: Run) -> Finding:
    """Only an update that was too new to have been due may go with a destroyed disk."""
    found, window_s = Finding(), run.plan.delivery_s + run.plan.repair_s
    for name in run.updates.keys() - run.verdicts.keys():
        update = run.updates[name]
        faults = run.disk_losses(update.station) if update.at_s else []
        is_recent = any(-ONSET_S < fault.begin_s - update.at_s < window_s for fault in faults)
        found.require(is_recent, f"{name} was overdue, and was never sealed")
    return found


def _limit_s(run: Run, edges: np.ndarray, start: np.ndarray, end) -> np.ndarray:
    plan = run.plan
    repairs = np.searchsorted(edges, end) - np.searchsorted(edges, start - plan.repair_s)
    return plan.delivery_s + plan.repair_s * np.maximum(repairs, 0)


def repair(run: Run) -> Finding:
    """No station goes long without a seal, unless it is away or catching up."""
    found, arrivals = Finding(), run.arrivals
    longest_s = 0.0
    for station, times in enumerate(arrivals[:, 1:]):
        begins, ends = times[:-1], times[1:]
        is_present = np.isfinite(ends)
        for fault in run.faults_on(station, AWAY):
            is_present &= (ends < fault.begin_s) | (begins > _recovered_s(run, fault))
        due_s = begins + run.plan.repair_s
        for fault in _takeovers(run):
            due_s = np.maximum(
                due_s, (fault.begin_s + TAKEOVER_S) * (begins > fault.begin_s - ONSET_S)
            )
        silences_s = ends[is_present] - begins[is_present]
        if silence_s := silences_s[(ends > due_s)[is_present]].max(initial=0):
            found.breaches.append(f"{station}: no seal for {silence_s:.1f} s")
        longest_s = max(longest_s, silences_s.max(initial=0))
    found.figures["longest_silence_s"] = round(longest_s, 3)
    for fault in _until_blackouts(run):
        silences = []
        for station in _spared(run, fault, AWAY):
            times = arrivals[station]
            is_during = (times[1:] > fault.begin_s) & (times[:-1] < fault.end_s)
            silences.append((times[1:][is_during] - times[:-1][is_during]).max(initial=0))
        found.figures[fault.name] = {"silence_s": _spread(np.array(silences))} | _hit(run, fault)
    return found


def _blackouts(run: Run) -> list[Fault]:
    """The faults that stopped every machine that still ran."""
    stops = [fault for fault in run.faults if fault.kind in STOPPED]

    def down(at_s: float) -> set[int]:
        return {m for f in stops if f.begin_s <= at_s < f.end_s for m in f.machines}

    return [fault for fault in stops if len(down(fault.begin_s)) == run.plan.machines]


def _until_blackouts(run: Run) -> list[Fault]:
    """The faults, each cut short at the next blackout, which would leave it no bystanders."""
    ends_s = [blackout.begin_s - ONSET_S for blackout in _blackouts(run)]
    return [
        replace(fault, end_s=min([fault.end_s, *(s for s in ends_s if s > fault.begin_s)]))
        for fault in run.faults
    ]


def _spared(run: Run, during: Fault, kinds: set[str]) -> list[int]:
    """The stations that no fault of these kinds held, or left to catch up, while `during` did."""
    overlapping = [
        f
        for f in run.faults
        if f.kind in kinds and f.begin_s < during.end_s and _recovered_s(run, f) > during.begin_s
    ]
    struck = {machine for fault in overlapping for machine in fault.machines}
    return [station.number for station in run.plan.stations if station.machine not in struck]


def _metrics(story: dict, begin_s: float, end_s: float) -> list[list[list]]:
    """A station's samples between two times, life by life."""
    lives = (
        [note for note in life["notes"] if note[1] == "metrics" and begin_s <= note[0] <= end_s]
        for life in story["lives"]
    )
    return [samples for samples in lives if samples]


def _hit(run: Run, fault: Fault) -> dict:
    """The offices that a fault's targets held as it began."""
    stories = (s for s in run.stories if run.machine_of(s["number"]) in fault.machines)
    seen = [_metrics(story, fault.begin_s - 3, fault.begin_s) for story in stories]
    last = [lives[-1][-1] for lives in seen if lives]
    return {
        "stations": len(seen),
        "leader": any(sample[4] for sample in last),
        "voters": sum(sample[5] for sample in last),
    }


def pace(run: Run) -> Finding:
    """Bystanders keep their pace in every fault, and so do its targets if they still run."""
    found = Finding()
    for fault in _until_blackouts(run):
        if fault.kind == "upgrade":
            fault = replace(fault, end_s=max(fault.end_s, fault.begin_s + UPGRADE_S))
        shares, running = {}, _spared(run, fault, STOPPED)
        end_s = min(fault.end_s, run.training_end_s)
        for group, is_target in (("bystanders", False), ("targets", True)):
            members = [s for s in running if (run.machine_of(s) in fault.machines) == is_target]
            steps = due = 0
            for station in members:
                for samples in _metrics(run.stories[station], fault.begin_s, end_s):
                    steps += samples[-1][2] - samples[0][2]
                    due += (samples[-1][0] - samples[0][0]) * run.plan.stations[station].steps_per_s
            if members:
                shares[group] = share = round(steps / due if due else 0, 3)
                found.require(
                    share >= LEAST_PACE, f"{fault.name}: {group} kept {share} of the pace"
                )
        found.figures[fault.name] = shares
    return found


def sealed_pace(run: Run) -> Finding:
    """Bystanders' updates keep being sealed as often as their speeds allow.

    A trainer never waits, so its steps cannot show that. Each fault gets one repair first.
    """
    found, first_had_s = Finding(), run.arrivals.min(axis=0)
    sealed = [
        (run.updates[name].station, first_had_s[verdict.round])
        for name, verdict in run.verdicts.items()
        if name in run.updates and verdict.kind != "refused"
    ]
    origins, times = np.array(sealed).T
    for fault in _until_blackouts(run):
        others = (run.plan.stations[s] for s in _spared(run, fault, AWAY | BAD_DISK))
        others = [station for station in others if not (station.wild or station.pushes)]
        spared = [station.number for station in others]
        begin_s = _resumed_s(run, fault) if fault.takes_council else fault.begin_s
        begin_s, end_s = begin_s + run.plan.repair_s, min(fault.end_s, run.training_end_s)
        allowed_per_s = sum(min(s.steps_per_s * run.fragments, 1 / ROUND_S) for s in others)
        if spared and end_s - begin_s > 10 * ROUND_S:
            count = (np.isin(origins, spared) & (begin_s <= times) & (times < end_s)).sum()
            share = float(count / allowed_per_s / (end_s - begin_s))
            found.figures[fault.name] = round(share, 2)
            breach = f"{fault.name}: bystanders had {share:.2f} of their updates sealed"
            found.require(share >= LEAST_SEALED, breach)
    return found


def acceptance(run: Run) -> Finding:
    """Every station's steps keep becoming updates, even while it is cut off.

    Without this, a station could keep every other promise by accepting nothing.
    """
    found, plan, longest_s = Finding(), run.plan, 0.0
    accepted = [sorted(update[1] for update in story["accepted"]) for story in run.stories]
    begin_s = max(story["metadata"][0][0] for story in run.stories if story["metadata"])
    # A station that is cut off has not heard that training is over, and works on.
    end_s = min(max(times[-1] for times in accepted if times), run.training_end_s)
    # A wild trainer's steps are rightly left out.
    for station in (station for station in plan.stations if not station.wild):
        who, times = f"station {station.number}", accepted[station.number]
        faults = run.faults_on(station.number, AWAY | BAD_DISK)
        for before, after in pairwise([begin_s, *(t for t in times if begin_s < t < end_s), end_s]):
            if any(f.begin_s < after and before < _recovered_s(run, f) for f in faults):
                continue
            wait_s = after - before - 1 / station.steps_per_s
            longest_s = max(longest_s, wait_s)
            if wait_s > plan.delivery_s + plan.repair_s:
                found.breaches.append(f"{who} accepted nothing for {after - before:.1f} s")
        for fault in run.faults_on(station.number, AWAY - STOPPED):
            went_on = any(fault.begin_s + ONSET_S < at_s < fault.end_s for at_s in times)
            found.require(went_on, f"{who} accepted nothing during {fault.name}")
    found.figures = {"longest_wait_s": round(longest_s, 3)}
    return found


def keeps_logging(run: Run) -> Finding:
    """A station that is cut off logs its work promptly, while its backlog is short."""
    found, longest_s = Finding(), 0.0
    for station in (station for station in run.plan.stations if not station.wild):
        accepted = sorted(update[1] for update in run.stories[station.number]["accepted"])
        stops = run.faults_on(station.number, STOPPED | BAD_DISK)
        for cut in run.faults_on(station.number, AWAY - STOPPED):
            # After a restart it accepts nothing until it has heard from the leader.
            end_s = min([cut.end_s, *(f.begin_s for f in stops if f.end_s > cut.begin_s)])
            times = [cut.begin_s, *(t for t in accepted if cut.begin_s < t < end_s), end_s]
            wait_s = np.diff(times[:SHORT_BACKLOG]).max() - 1 / station.steps_per_s
            longest_s = max(longest_s, wait_s)
            breach = f"station {station.number} put off logging by {wait_s:.1f} s in {cut.name}"
            found.require(wait_s <= CUT_OFF_WAIT_S, breach)
    found.figures = {"longest_wait_s": round(longest_s, 3)}
    return found


def health(run: Run) -> Finding:
    """A station says that it is unwell while it is cut off or its disk refuses writes, and that it
    is well again afterwards."""
    found, alarms = Finding(), 0
    for story in run.stories:
        who = f"station {story['number']}"
        spells = [
            (f.begin_s + run.plan.repair_s, f) for f in run.faults_on(story["number"], {"cut"})
        ]
        for fault in run.faults_on(story["number"], {"full-disk"}):
            refusals = [at_s for at_s, _ in story["trouble"] if at_s > fault.begin_s]
            spells += [(min(refusals) + ONSET_S, fault)] if refusals else []
        for begin_s, fault in spells:
            said = [n[6] for life in _metrics(story, begin_s, fault.end_s - ONSET_S) for n in life]
            found.require(not any(said), f"{who} said that it was well during {fault.name}")
            alarms += len(said)
        since_s = max((f.end_s for f in run.faults_on(story["number"], KINDS)), default=0)
        said = [sample[6] for life in _metrics(story, since_s, np.inf) for sample in life]
        found.require(any(said), f"{who} never said that it was well again")
    found.figures = {"samples_in_trouble": alarms}
    return found


def stability(run: Run) -> Finding:
    """While seals come, some become stable, so that receipts are given.

    Machines that stay away may hold that up until they have ceased to count.
    """
    found, first_had_s = Finding(), run.arrivals.min(axis=0)
    firsts = {seal["stable"]: number for number, seal in reversed(run.seals.items())}
    marks_s = sorted(first_had_s[[*firsts.values(), max(run.seals)]])
    waits_s = np.diff(marks_s)
    for at_s, wait_s in zip(marks_s, waits_s, strict=False):
        breach = f"nothing became stable for {wait_s:.1f} s from t={at_s - marks_s[0]:.1f} s"
        found.require(wait_s <= UNSTABLE_S, breach)
    found.figures = {
        "longest_wait_s": round(waits_s.max(initial=0), 1),
        "most_absent": max((len(absent) for _, absent in run.amendments("Absent")), default=0),
    }
    return found


def restarts(run: Run) -> Finding:
    """When every machine that is left has been stopped, sealing resumes once they are back, whoever
    else stays dead. `repair` cannot see that, since it excuses them all while they catch up."""
    found, first_had_s = Finding(), run.arrivals.min(axis=0)
    for fault in _blackouts(run):
        wait_s = first_had_s[first_had_s > fault.end_s].min(initial=np.inf) - fault.end_s
        found.figures[fault.name] = round(wait_s, 1)
        # As long again as they were away, one repair for the stop, and one for the start.
        limit_s = fault.length_s + 2 * run.plan.repair_s
        found.require(wait_s <= limit_s, f"no seal for {wait_s:.1f} s after {fault.name}")
    return found


def pushers(run: Run) -> Finding:
    """A partly trusted station that keeps pushing the model one way is quarantined."""
    found, first_had_s = Finding(), run.arrivals.min(axis=0)
    for number, station in enumerate(run.plan.ids):
        if station.pushes:
            rounds = [at for at, accused in run.amendments("Quarantine") if accused == number]
            found.require(bool(rounds), f"station {station.number} pushed, and was let be")
            found.figures[station.name] = [round(first_had_s[at] - first_had_s[1]) for at in rounds]
    return found


def faults_bit(run: Run) -> Finding:
    """A check of the test itself: each fault left its mark, and hit the leader if it was meant to.

    A slow disk leaves no sure mark.
    """
    found, arrivals, first_had_s = Finding(), run.arrivals, run.arrivals.min(axis=0)
    everyone = list(range(run.plan.machines))
    for fault in run.faults:
        is_during = (fault.begin_s < first_had_s) & (first_had_s < fault.end_s)
        found.require(not fault.aimed or _hit(run, fault)["leader"], f"{fault.name} missed its aim")
        if fault.takes_council:
            struck, seats = _hit(run, fault), _hit(run, replace(fault, machines=everyone))
            is_most = 2 * struck["voters"] > seats["voters"]
            found.require(is_most, f"{fault.name} left most of the council")
        for machine in fault.machines:
            numbers = [station.number for station in run.plan.on(machine)]
            stories, times = [run.stories[number] for number in numbers], arrivals[numbers]
            middle_s = fault.begin_s + fault.length_s / 2
            marks = {
                "slow-disk": True,
                "full-disk": any(story["trouble"] for story in stories),
                "upgrade": all(len(story["lives"]) > 1 for story in stories),
                "skew": all(story["skewed"] for story in stories),
                "slow-link": (times - first_had_s)[:, is_during].max(initial=0) > ONSET_S,
            }
            was_deaf = not (abs(times - middle_s) < fault.length_s / 8).any()
            found.require(
                marks.get(fault.kind, was_deaf), f"{fault.name} left no mark on {machine}"
            )
    kinds = {verdict.kind for verdict in run.verdicts.values()}
    if any(fault.kind == "cut" for fault in run.faults):
        found.require(len(kinds) == 3, f"the cuts led to no verdicts but {sorted(kinds)}")
    found.figures = {"junk_sent": sum(len(story["junk"]) for story in run.stories)}
    found.require(found.figures["junk_sent"] > 0, "no junk was sent")
    return found


def accuracy(run: Run) -> Finding:
    """Every final model is within a point of the synchronous baseline."""
    scores = [story["accuracy"] for story in run.stories if story["model"]]
    worst, baseline = min(scores, default=0), run.baseline["accuracy"]
    found = Finding({"accuracy": round(worst, 2), "baseline": round(baseline, 2)})
    found.require(worst >= baseline - 1, f"{worst:.2f}% is over a point under {baseline:.2f}%")
    return found


CHECKS = [
    delivery,
    losses_are_recent,
    repair,
    pace,
    sealed_pace,
    acceptance,
    keeps_logging,
    health,
    stability,
    restarts,
    pushers,
    faults_bit,
    accuracy,
]
