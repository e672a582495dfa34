"""The checks that do not depend on how fast the machines are."""

from __future__ import annotations

import signal
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate

from .plan import BAD_DISK
from .run import Finding, Run, Update, manifest

RECEIPTS = {"applied": "full", "down-weighted": "down_weighted", "refused": "refused"}
#: A fault takes effect within this long of the time that is given for it.
ONSET_S = 1.0
#: What one event makes a station say is all written within this long.
SAME_MOMENT_S = 0.05


def exactly_once(run: Run) -> Finding:
    """Every accepted update has one verdict, and nothing else has any."""
    found = Finding()
    counts = Counter(name for seal in run.seals.values() for name, _ in manifest(seal))
    doubled = [name for name, count in counts.items() if count > 1]
    unsealed = run.updates.keys() - counts.keys()
    lost = [name for name in unsealed if not _went_with_disk(run, run.updates[name])]
    found.breaches += [f"{name} has {counts[name]} verdicts" for name in doubled]
    found.breaches += [f"{name} was accepted, and lost: {run.updates[name]}" for name in lost]
    found.breaches += [f"{name} was never accepted" for name in counts.keys() - run.updates.keys()]
    found.require(bool(counts), "nothing was sealed")
    for story in run.stories:
        names = [update[0] for update in story["accepted"]]
        found.require(len(set(names)) == len(names), f"station {story['number']} reused an id")
    found.figures = {
        "accepted": len(run.updates),
        **Counter(verdict.kind for verdict in run.verdicts.values()),
        "lost": len(lost),
        "duplicated": len(doubled),
        "went_with_a_destroyed_disk": len(unsealed) - len(lost),
    }
    return found


def _went_with_disk(run: Run, update: Update) -> bool:
    """An update may go with its machine, unless it had been passed over by many rounds.

    How many seconds it may have waited is for the check of delivery to say.
    """
    for fault in run.disk_losses(update.station) if update.at_s else []:
        metadata = run.stories[update.station]["metadata"]
        passed = sum(
            e == "applied" and update.at_s < at_s < fault.begin_s for at_s, e, _ in metadata
        )
        if update.at_s < fault.begin_s + ONSET_S and passed <= run.plan.refuse_after:
            return True
    return False


def same_everywhere(run: Run) -> Finding:
    """All stations carry out the same seals, in order, each on the state of the one before."""
    found, last, jumps = Finding(), max(run.seals, default=0), 0
    is_abandoned = [run.is_abandoned(line) for line in run.lines]
    # A round may be told again only if the council or its disks were lost, and in a later term.
    may_abandon = any(fault.old_disks or fault.takes_council for fault in run.faults)
    found.require(may_abandon or not any(is_abandoned), "seals were abandoned, with no old disks")
    for (number, _), count in Counter((s["round"], s["term"]) for s in run.lines).items():
        found.require(count == 1, f"round {number} is told in {count} ways")
    found.require(list(run.seals) == list(range(1, last + 1)), "nobody recorded some rounds")
    for story in run.stories:
        who, head, is_astray = f"station {story['number']}", 0, False
        for _, event, value in story["metadata"]:
            if event == "applied":
                before, head = head, run.lines[value]["round"]
                found.require(head == before + 1, f"{who} applied round {head} after {before}")
                found.require(is_abandoned[value] or not is_astray, f"{who} kept an abandoned seal")
                is_astray = is_abandoned[value]
            else:
                jumps += event == "restored"
                head, is_astray = value or 0, False
        found.require(head >= _closing_round(run), f"{who} ended at round {head} of {last}")
    found.figures = {"rounds": last, "restores": jumps, "abandoned_seals": sum(is_abandoned)}
    return found


def _closing_round(run: Run) -> int:
    closing = (
        number
        for number, seal in reversed(run.seals.items())
        if any("Close" in amendment for amendment in seal["amendments"])
    )
    return next(closing, max(run.seals, default=0))


def receipts(run: Run) -> Finding:
    """What each client was told is what the seals say, and it was told of everything."""
    found, told = Finding(), Counter()
    for story in run.stories:
        for name, state, _, _ in run.diary(story, "receipt"):
            told[state] += 1
            found.require(name in run.updates, f"a trainer was told of {name}, unlike its record")
        for _, name, number, kind, age in _verdicts_told(story):
            truth = run.verdicts.get(name)
            agrees = truth and (kind is None or truth == (number, kind, age))
            found.require(agrees, f"the origin of {name} was told {number, kind, age}, not {truth}")
        for index, life in enumerate(story["lives"]):
            claimed = max((note[3] for note in life["notes"] if note[1] == "metrics"), default=0)
            named = {u[0] for u in story["accepted"] if u[-1] == index}
            named |= {u[0] for u in story["recovered"] if u[-1] in (index + 1, None)}
            found.require(claimed <= len(named), f"station {story['number']} counted {claimed}")
        if run.plan.stations[story["number"]].client != "builtin" and story["lives"]:
            heard = [(e[2], e[3] == "accepted") for e in story["lives"][-1]["diary"] if len(e) > 4]
            due = {u[0] for u in story["accepted"] if u[-1] == len(story["lives"]) - 1}
            counts = Counter(heard)
            for name in due:
                is_told = counts[name, True] == counts[name, False] == 1
                found.require(is_told, f"a trainer did not get one of each receipt for {name}")
    found.figures = {"python_receipts": dict(told)}
    return found


def _verdicts_told(story: dict) -> list[list]:
    """The station's `settled` lines, and its trainer's receipts in the same form."""
    news = (e for life in story["lives"] for e in life["diary"] if e[1] == "receipt")
    return story["settled"] + [
        [at_s, name, number, RECEIPTS.get(state), age]
        for at_s, _, name, state, number, age in news
        if state != "accepted"
    ]


def receipts_are_final(run: Run) -> Finding:
    """No verdict is told before its station has heard that the seal is stable, and no stable seal
    is abandoned. That the verdict is the one which the run kept is for `receipts` to say."""
    found, waits_s = Finding(), []
    for seal in filter(run.is_abandoned, run.lines):
        stable = max(line["stable"] for line in run.lines if line["term"] <= seal["term"])
        found.require(seal["round"] > stable, f"round {seal['round']} was stable, and abandoned")
    rounds = list(run.seals)
    stable = list(accumulate((seal["stable"] for seal in run.seals.values()), max))
    first_had_s = run.arrivals.min(axis=0)
    for story, arrivals in zip(run.stories, run.arrivals, strict=True):
        uncopied, astray = _uncopied_spans(run, story), run.abandoned_at(story)
        for at_s, name, *_ in _verdicts_told(story):
            if verdict := run.verdicts.get(name):
                # The power may go before the station's last seals are copied, so others' stand in.
                heard_s = first_had_s if any(a < at_s < b for a, b in uncopied) else arrivals
                at = bisect_left(stable, verdict.round)
                is_stable = at < len(rounds) and heard_s[rounds[at]] <= at_s + SAME_MOMENT_S
                # A seal that was abandoned may still have been right to call an earlier one stable.
                is_stable = is_stable or any(
                    seal["stable"] >= verdict.round and had_s <= at_s + SAME_MOMENT_S
                    for had_s, seal in astray
                )
                found.require(is_stable, f"{name} had its receipt before its seal was stable")
                waits_s.append(round(at_s - arrivals[verdict.round], 2))
    waits_s.sort()
    found.figures = {"told": len(waits_s), "median_wait_s": waits_s and waits_s[len(waits_s) // 2]}
    return found


def _uncopied_spans(run: Run, story: dict) -> list[tuple[float, float]]:
    """At each power cut, the moment between the station's last copied line and its end."""
    copied_s = [line[0] for line in story["metadata"] + story["settled"]]
    copied_s += [update[1] for update in story["accepted"]]
    spans = []
    for fault in run.faults_on(story["number"], {"power", "replace"}):
        first_s, last_s = fault.begin_s - ONSET_S, fault.begin_s + ONSET_S
        spans.append((max([first_s, *(at_s for at_s in copied_s if at_s < last_s)]), last_s))
    return spans


def sums(run: Run) -> Finding:
    """A seal divides by n a sum whose checksum is that of what its origins say they accepted."""
    found, offers, unwitnessed = Finding(), defaultdict(dict), 0
    for story in run.stories:
        for number, full, stale, checksum in story["offered"]:
            offers[number][frozenset(full + stale)] = checksum, not stale
    for number, seal in run.seals.items():
        found.require(seal["stations"] == len(run.stories), f"round {number} has another n")
        by_origin, total = defaultdict(set), 0
        for name, _ in manifest(seal):
            by_origin[name.partition("/")[0]].add(name)
        for names in by_origin.values():
            updates = [run.updates[name] for name in names if name in run.updates]
            if (offer := offers[number].get(frozenset(names))) is None:
                is_excused = updates and _just_before_power_cut(run, updates[0])
                found.require(is_excused, f"round {number} has {names}, which nobody offered so")
                unwitnessed += 1
                break
            total += offer[0]
            steps = [u.quant_step / seal["round_params"]["scale"]["quant_step"] for u in updates]
            if offer[1] and all(round(step, 6) in range(1, 9) for step in steps):
                scaled = zip(steps, updates, strict=True)
                accepted = sum(round(step) * update.checksum for step, update in scaled) % 2**32
                found.require(accepted == offer[0], f"{names} changed after acceptance")
        else:
            found.require(total % 2**32 == seal["checksum"], f"round {number} has a wrong sum")
    found.figures = {"rounds_checked": len(run.seals) - unwitnessed, "unwitnessed": unwitnessed}
    return found


def _just_before_power_cut(run: Run, update: Update) -> bool:
    cuts = run.faults_on(update.station, {"power"})
    return any(update.at_s is None or abs(f.begin_s - update.at_s) < 3 for f in cuts)


def staleness(run: Run) -> Finding:
    """Every verdict follows from the base and backlog at acceptance, and the operator's limits."""
    found, plan = Finding(), run.plan
    oldest = Counter()
    for name, verdict in run.verdicts.items():
        if update := run.updates.get(name):
            sweeps = (verdict.round - update.base) // run.fragments
            age = max(sweeps, update.backlog)
            due = "down_weighted" if age <= plan.refuse_after else "refused", age
            due = ("full", None) if age <= plan.staleness_bound else due
            if verdict[1:] != due or sweeps < 0:
                found.breaches.append(f"{name} was {age} sweeps old, and got {verdict}")
            oldest[verdict.kind] = max(oldest[verdict.kind], age)
    found.figures = {"oldest_in_sweeps": dict(oldest)}
    return found


def backlogs(run: Run) -> Finding:
    """A backlog that sets an update's age is no more work than its origin had time for.

    That work began after the last update that the origin logged before it had the update's base.
    Two steps and a second are allowed for work that was under way then.
    """
    found, plan, deciding = Finding(), run.plan, 0
    sweep_s = run.fragments * min(seal["period_us"] for seal in run.seals.values()) / 1e6
    for story, station, arrivals in zip(run.stories, plan.stations, run.arrivals, strict=True):
        logged_s = [story["metadata"][0][0], *sorted(update[1] for update in story["accepted"])]
        astray_s = {seal["round"]: had_s for had_s, seal in reversed(run.abandoned_at(story))}
        for name, at_s, base, *_ in story["accepted"]:
            backlog, verdict = run.updates[name].backlog, run.verdicts.get(name)
            if verdict and backlog > (verdict.round - base) // run.fragments:
                # Only until the station has the kept seal can the base be an abandoned one.
                had_s = arrivals[base] if arrivals[base] <= at_s else astray_s.get(base, at_s)
                since_s = logged_s[max(0, bisect_left(logged_s, min(had_s, at_s)) - 1)]
                most = (at_s - since_s + 2 / station.steps_per_s + 1) / sweep_s
                breach = f"{name} claims a backlog of {backlog}, and had time for {most:.0f}"
                found.require(backlog <= most, breach)
                deciding += 1
    found.figures = {"ages_set_by_a_backlog": deciding}
    return found


def backlogs_in_full(run: Run) -> Finding:
    """An update's backlog leaves out none of the work logged since its station's last seal.

    Work from the first second may have been flushed before that seal came, or longer on a bad disk.
    """
    found, longest = Finding(), 0
    for story in run.stories:
        heard_s, logged = sorted(line[0] for line in story["metadata"]), defaultdict(Counter)
        bad_disks = run.faults_on(story["number"], BAD_DISK)
        for at_s, fragment, weight, backlog in story["work"]:
            since_s = heard_s[max(0, bisect_left(heard_s, at_s) - 1)]
            if at_s > since_s + 1 and not any(f.begin_s < since_s < f.end_s for f in bad_disks):
                due = logged[since_s][fragment]
                breach = f"station {story['number']} owns to {backlog} of {due:.1f} sweeps"
                found.require(backlog + 1 >= due * 0.999, breach)
                logged[since_s][fragment] += weight
                longest = max(longest, backlog)
    found.figures = {"longest": longest}
    return found


def refusals_visible(run: Run) -> Finding:
    """`relaywood ledger --verdict refused` shows each refusal, with its reason, at its origin and
    at every station whose record has the round."""
    found = Finding()
    refused = {name: v for name, v in run.verdicts.items() if v.kind == "refused"}
    for listed in run.listed:
        for name, line in listed.items():
            is_right = refused.get(name) == (line["round"], line["verdict"], line["age"])
            found.require(is_right and line["reason"], f"the ledger misreports {line}")
    at_origins = {name for story in run.stories for name in story["own_refusals_listed"]}
    for name in refused.keys() - at_origins:
        is_gone = name in run.updates and run.faults_on(run.updates[name].station, {"replace"})
        is_shown = is_gone and any(name in listed for listed in run.listed)
        found.require(is_shown, f"the refusal of {name} is not shown at its origin")
    for story in run.stories:
        # It may show other rounds too, since refusals have a second copy.
        shown, kept = Counter(dict(story["refusals_listed"])), {*story["kept_rounds"]}
        for number in (run.seals.keys() & kept) | shown.keys():
            due = len(run.seals[number]["refused"]) if number in run.seals else 0
            is_right = shown[number] == due or (shown[number] < due and number not in kept)
            breach = f"station {story['number']} shows {shown[number]} of {due} in round {number}"
            found.require(is_right, breach)
    found.figures = {"refused": len(refused), "shown_at_origin": len(at_origins)}
    return found


def metadata_kept(run: Run) -> Finding:
    """The ledger's accounts match the seals, and no station's own record omits an update."""
    found, kinds, sealed = Finding(), defaultdict(Counter), defaultdict(set)
    for name, verdict in run.verdicts.items():
        origin, incarnation, sequence = name.split("/")
        kinds[int(origin)][verdict.kind] += 1
        sealed[int(origin)].add((incarnation, int(sequence)))
    for machine, ledger in enumerate(run.ledgers):
        found.require(len(ledger) == len(run.stories), f"machine {machine} lacks some accounts")
    for account in (account for ledger in run.ledgers for account in ledger):
        is_right = Counter(account["updates"]) == kinds[account["station"]]
        found.require(is_right, f"the ledger miscounts {account['name']}")
    for account in run.ledgers[0]:
        shown = set()
        for life in account["incarnations"]:
            gaps = {k for first, last in life["gaps"] for k in range(first, last + 1)}
            shown |= {(life["incarnation"], k) for k in {*range(life["last_sequence"] + 1)} - gaps}
        found.require(shown == sealed[account["station"]], f"{account['name']} has other gaps")
    for story in run.stories:
        wiped_s = max((f.end_s for f in run.faults_on(story["number"], {"replace"})), default=0)
        for name in story["unrecorded"]:
            is_wiped = wiped_s and (run.updates[name].at_s or 0) < wiped_s
            is_excused = is_wiped or _was_unsynced(run, story, name)
            found.require(is_excused, f"{name} is missing from its origin's own record")
    return found


def _was_unsynced(run: Run, story: dict, name: str) -> bool:
    """Whether an update's line came after the record's last sync, when a power cut took the outbox
    too. The record is synced before each compaction, and a cut takes only the end of a file."""
    lines = [u for u in story["accepted"] + story["recovered"] if u[0] == name]
    _, at_s, *_, life = max(lines, key=lambda update: update[1])
    later = {u[0] for u in story["accepted"] if u[-1] == life and u[1] > at_s}
    notes = story["lives"][life]["notes"]
    synced_s = max((note[0] - note[2] for note in notes if note[1] == "compacted"), default=0)
    faults = (fault for fault in run.faults if story["number"] in fault.old_disks)
    is_cut = any(at_s < fault.begin_s + ONSET_S for fault in faults)
    return is_cut and at_s > synced_s - ONSET_S and later <= set(story["unrecorded"])


def norm_bound(run: Run) -> Finding:
    """No round moves the sealed weights by over half of the bound, by a station's measure. A
    trainer's reads with k rounds between them may differ by k bounds, or by one if k is 0."""
    found, bound = Finding(), run.plan.norm_bound * (1 + 1e-5)
    steps = [moved for story in run.stories for moved in story["stepped"]]
    reads = [(story["number"], *read) for story in run.stories for read in _reads(run, story)]
    found.breaches += [f"a step moved {m}" for m in steps if m is None or not m <= bound / 2]
    for station, rounds, moved in reads:
        is_within = moved <= bound * max(1, abs(rounds))
        found.require(is_within, f"station {station}'s trainer saw {moved} in {rounds} rounds")
    found.figures = {
        "bound": run.plan.norm_bound,
        "largest_step": max(filter(None, steps), default=0),
        "reads": len(reads),
        "largest_read_within_a_round": max((m for _, k, m in reads if k <= 1), default=0),
        "largest_read": max((moved for _, _, moved in reads), default=0),
        "wild_gradients": sum(1 for story in run.stories for _ in run.diary(story, "wild")),
    }
    return found


def _reads(run: Run, story: dict) -> Iterator[tuple[int, float]]:
    """For each of a trainer's reads, the rounds since the one before, and the distance.

    `status().round` is that of the stalest fragment. Others may catch up before it, so with several
    the count runs from that round to the newest seal that the station has.
    """
    for entry in (e for life in story["lives"] for e in life["diary"] if e[1] == "read"):
        at_s, _, rounds, moved, since = entry
        if run.fragments > 1:
            newest = bisect_right(run.arrivals[story["number"]], at_s) - 1
            rounds = max(rounds, newest - since)
        yield rounds, moved


def stream(run: Run) -> Finding:
    """The run is on the stream that its operator chose. On the coarse one, a fragment's optimiser
    is fresh only at its first step, and is restarted only at a new leader's first step with it."""
    found, is_coarse = Finding(), run.plan.stream == "coarse"
    last_term, restarts = {}, Counter()
    for number, seal in run.seals.items():
        coarse, fragment, term = seal.get("coarse"), seal["fragment"], seal["term"]
        if seal["step"]:
            found.require(bool(coarse) == is_coarse, f"round {number} is on the other stream")
        if seal["step"] and coarse:
            allowed = ["kept", "restarted"] if last_term.get(fragment) != term else ["kept"]
            allowed += [] if fragment in last_term else ["fresh"]
            breach = f"round {number}'s optimiser is {coarse['start']}"
            found.require(coarse["start"] in allowed, breach)
            last_term[fragment] = term
            restarts.update([term] * (coarse["start"] == "restarted"))
    found.figures = {"fragments": run.fragments, "optimisers_restarted_by_term": restarts}
    return found


def identical_models(run: Run) -> Finding:
    """The run closes by itself, and every client ends with the same bits."""
    found, models = Finding(), Counter()
    for story in run.stories:
        finals = {story["model"] or None, *(note[0] for note in run.diary(story, "final"))} - {None}
        found.require(bool(finals), f"station {story['number']} has no final model")
        found.require(story["exported"] in [*finals], f"station {story['number']} exports another")
        models.update(finals)
    found.require(len(models) == 1, f"the models differ: {list(models.values())}")
    found.figures = {"stations": models.total(), "different_models": len(models)}
    return found


def offices(run: Run) -> Finding:
    """A partly trusted station never leads, votes, or is anybody's parent."""
    found, partly = Finding(), [station for station in run.plan.stations if not station.trusted]
    first_id = len(run.plan.stations) - len(partly)
    for station in partly:
        story = run.stories[station.number]
        samples = (n for life in story["lives"] for n in life["notes"] if n[1] == "metrics")
        is_seated = story["leading"] or any(sample[4] or sample[5] for sample in samples)
        found.require(not is_seated, f"station {station.number} is partly trusted, and had a seat")
    parents = [fields["parent"] for story in run.stories for _, fields in story["parent"]]
    for parent in set(parents) - {None}:
        found.require(parent < first_id, f"id {parent} is partly trusted, and was a parent")
    found.figures = {
        "partly_trusted": len(partly),
        "changes_of_parent": len(parents),
        "leaders": sum(fields["leading"] for s in run.stories for _, fields in s["leading"]),
    }
    return found


def no_crashes(run: Run) -> Finding:
    """Only faults end a process before the close, no command fails, and nobody honest is accused."""
    found = Finding()
    for story in run.stories:
        who = f"station {story['number']}"
        for life in story["lives"]:
            ends = [note for note in life["notes"] if note[1] == "exit"]
            exits = [note[2] for note in ends]
            is_right = exits == [0] if life is story["lives"][-1] else exits in ([], [-9])
            for fault in run.faults_on(story["number"], {"upgrade"}):
                is_asked = ends and fault.begin_s <= ends[0][0] <= fault.end_s
                is_right |= bool(is_asked) and exits in ([0], [128 + signal.SIGTERM])
            found.require(is_right, f"{who} exited with {exits}: {life['log'][-200:]}")
        found.breaches += [f"{who}: {error}" for error in story["errors"]]
    for number, accused in run.amendments("Quarantine"):
        found.require(run.plan.ids[accused].pushes, f"round {number} quarantines id {accused}")
    found.figures = {
        "starts": sum(len(story["lives"]) for story in run.stories),
        "rejections": Counter(f["reason"] for s in run.stories for _, f in s["rejected"]),
        "stations_with_disk_trouble": sum(bool(story["trouble"]) for story in run.stories),
    }
    return found


CHECKS = [
    exactly_once,
    same_everywhere,
    receipts,
    receipts_are_final,
    sums,
    staleness,
    backlogs,
    backlogs_in_full,
    refusals_visible,
    metadata_kept,
    norm_bound,
    stream,
    identical_models,
    offices,
    no_crashes,
]
