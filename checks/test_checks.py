"""A small real run keeps the promises, and each check catches a doctored copy of its evidence.

Only the checks of safety judge the real run, since this may be a slow machine. The others are shown
to notice something that they did not notice before the doctoring.
"""

from __future__ import annotations

import copy
import os
from collections.abc import Callable
from dataclasses import fields, replace
from pathlib import Path

import pytest

from . import safety, speed
from .plan import Fault
from .rehearsal import rehearse
from .run import Run

ROOT = Path(__file__).parent.parent
RELAYWOOD = os.environ.get("RELAYWOOD", str(ROOT / "target" / "debug" / "relaywood"))
DOCTORINGS = []


@pytest.fixture(scope="module")
def run(tmp_path_factory: pytest.TempPathFactory) -> Run:
    return rehearse(RELAYWOOD, tmp_path_factory.mktemp("check") / "run", "torch")


def caught_by(check: Callable, words: str) -> Callable:
    def enter(doctor: Callable[[Run], None]) -> None:
        DOCTORINGS.append(pytest.param(doctor, check, words, id=doctor.__name__))

    return enter


def busy_seal(run: Run) -> dict:
    """An early seal with an update of station 0, whose disk is never destroyed."""
    ours = {update[0] for update in run.stories[0]["accepted"]}
    seal = next(line for line in run.lines if ours & set(line["full"]))
    seal["full"].sort(key=ours.__contains__)
    return seal


def trainer_diary(run: Run) -> list[list]:
    return run.stories[-1]["lives"][-1]["diary"]


@caught_by(safety.exactly_once, "lost")
def an_update_is_lost(run):
    busy_seal(run)["full"].pop()


@caught_by(safety.exactly_once, "9/0/0 was accepted, and lost")
def an_update_that_was_passed_over_is_blamed_on_a_destroyed_disk(run):
    story = run.stories[run.plan.on(run.faults[-1].machines[0])[0].number]
    story["metadata"] += [[2, "applied", 0]] * (run.plan.refuse_after + 1)
    story["accepted"].append(["9/0/0", 1, 1, 1.0, 0, 0])


@caught_by(speed.losses_are_recent, "9/0/0 was overdue")
def an_old_update_is_blamed_on_a_destroyed_disk(run):
    station = run.plan.on(run.faults[-1].machines[0])[0].number
    run.stories[station]["accepted"].append(["9/0/0", run.faults[0].begin_s, 1, 1.0, 0, 0])


@caught_by(safety.exactly_once, "2 verdicts")
def an_update_is_sealed_twice(run):
    run.lines[-1]["full"].append(busy_seal(run)["full"][-1])


@caught_by(safety.exactly_once, "never accepted")
def an_update_is_made_up(run):
    busy_seal(run)["full"].append("0/00000000/7")


@caught_by(safety.same_everywhere, "2 ways")
def stations_disagree_about_a_round(run):
    run.lines.append(busy_seal(run) | {"state": "other"})


@caught_by(safety.same_everywhere, "applied round")
def a_station_applies_a_round_twice(run):
    metadata = run.stories[0]["metadata"]
    metadata.append(metadata[-1])


@caught_by(safety.same_everywhere, "applied round")
def a_station_skips_a_round(run):
    del run.stories[0]["metadata"][-2]


@caught_by(safety.same_everywhere, "ended at")
def a_station_stops_short(run):
    del run.stories[0]["metadata"][-100:]


@caught_by(safety.receipts, "was told")
def a_receipt_has_the_wrong_verdict(run):
    seal = busy_seal(run)
    trainer_diary(run).append([0, "receipt", seal["full"][-1], "refused", seal["round"], None])


@caught_by(safety.receipts, "unlike its record")
def a_receipt_is_for_an_update_that_a_power_cut_erased(run):
    trainer_diary(run).append([0, "receipt", "11/00000000/0", "accepted", None, None])


@caught_by(safety.receipts, "one of each")
def a_receipt_never_comes(run):
    story = run.stories[-1]
    story["accepted"].append(["11/00000000/0", 0, 1, 1.0, 0, len(story["lives"]) - 1])
    trainer_diary(run).append([0, "receipt", "11/00000000/0", "accepted", None, None])


@caught_by(safety.receipts, "counted")
def the_metrics_count_more_than_the_record(run):
    run.stories[0]["lives"][0]["notes"].append([0, "metrics", 0, 10**6, 0, 0])


def abandon_from(run: Run, number: int) -> None:
    """Has a later term seal again every round from this one on."""
    later = [line for line in run.lines if line["round"] >= number]
    run.lines += [line | {"term": line["term"] + 1000, "full": []} for line in later]


@caught_by(safety.same_everywhere, "with no old disks")
def a_seal_is_abandoned_for_no_reason(run):
    abandon_from(run, max(line["round"] for line in run.lines))


@caught_by(safety.same_everywhere, "station 0 kept an abandoned seal")
def a_station_builds_on_an_abandoned_seal(run):
    last = run.stories[0]["metadata"][-1]
    abandon_from(run, run.lines[last[2]]["round"] - 1)
    kept = max(range(len(run.lines)), key=lambda at: run.lines[at]["term"])
    last[2] = kept


@caught_by(safety.receipts, "was told")
def a_receipt_is_undone(run):
    abandon_from(run, busy_seal(run)["round"])


@caught_by(safety.receipts_are_final, "was stable, and abandoned")
def a_stable_seal_is_abandoned(run):
    abandon_from(run, max(line["stable"] for line in run.lines))


@caught_by(safety.receipts_are_final, "before its seal was stable")
def a_receipt_comes_with_the_seal(run):
    seal = busy_seal(run)
    lines = run.stories[-1]["metadata"]
    at_s = next(at_s for at_s, event, at in lines if event == "applied" and run.lines[at] is seal)
    trainer_diary(run).append([at_s, "receipt", seal["full"][-1], "applied", seal["round"], None])


@caught_by(safety.receipts_are_final, "before its seal was stable")
def an_early_receipt_is_blamed_on_a_power_cut(run):
    """Others had heard that the seal was stable, and this station went on writing its record."""
    story, seal = run.stories[-1], busy_seal(run)
    at_s = run.stories[0]["metadata"][-1][0] + 1
    for line in story["metadata"]:
        line[0] += 1000
    story["settled"].append([at_s, seal["full"][-1], seal["round"], "full", None])
    run.faults.append(Fault("the cut", "power", [run.machine_of(story["number"])], at_s, at_s + 5))
    # Every other receipt is made as late as the seals, so that only this one is early.
    for line in story["settled"][:-1] + [e for life in story["lives"] for e in life["diary"]]:
        line[0] += 1000


@caught_by(safety.backlogs, "claims a backlog")
def a_backlog_is_made_up(run):
    run.stories[0]["accepted"][20][5] = 10**5


@caught_by(safety.backlogs_in_full, "owns to 3 of 10.0")
def a_backlog_is_understated(run):
    at_s = run.stories[0]["metadata"][-1][0]
    run.stories[0]["work"] += [[at_s + 2, 0, 10.0, 0], [at_s + 3, 0, 10.0, 3]]


@caught_by(safety.sums, "wrong sum")
def a_sum_is_not_what_was_offered(run):
    busy_seal(run)["checksum"] ^= 1


@caught_by(safety.sums, "changed after acceptance")
def an_offer_is_not_what_was_accepted(run):
    for update in run.stories[0]["accepted"]:
        update[4] ^= 1


@caught_by(safety.sums, "another n")
def a_sum_is_divided_by_fewer(run):
    busy_seal(run)["stations"] -= 1


@caught_by(safety.staleness, "sweeps old")
def a_stale_update_gets_full_weight(run):
    run.stories[0]["accepted"][20][2] -= run.plan.staleness_bound + 1


@caught_by(safety.refusals_visible, "not shown")
def a_refusal_is_hidden(run):
    seal = busy_seal(run)
    seal["refused"].append({"id": seal["full"].pop(), "age": 999})


@caught_by(safety.refusals_visible, "station 0 shows")
def a_station_omits_a_refusal(run):
    """It shows as many as it should in all, since it has a second copy of another round's."""
    story = run.stories[0]
    omitted, copied = (line for line in run.lines if line["round"] in (20, 21))
    for seal in (omitted, copied):
        seal["refused"].append({"id": f"9/0/{seal['round']}", "age": 999})
    story["kept_rounds"] = [number for number in story["kept_rounds"] if number != copied["round"]]
    story["refusals_listed"].append([copied["round"], 1])


@caught_by(safety.metadata_kept, "miscounts")
def the_ledger_miscounts(run):
    run.ledgers[1][0]["updates"]["full"] += 1


@caught_by(safety.metadata_kept, "other gaps")
def the_ledger_hides_a_gap(run):
    run.ledgers[0][0]["incarnations"][0]["last_sequence"] += 1


@caught_by(safety.metadata_kept, "own record")
def a_record_forgets_an_update(run):
    run.stories[0]["unrecorded"].append(run.stories[0]["accepted"][0][0])


def lose_lines(run: Run, lost: slice) -> list:
    """Gives station 0 an old disk, and takes some of its first life's updates out of its record."""
    story = run.stories[0]
    first_life = [update for update in story["accepted"] if update[-1] == 0]
    story["recovered"].clear()
    story["unrecorded"] += [update[0] for update in first_life[lost]]
    notes = story["lives"][0]["notes"]
    notes[:] = [note for note in notes if note[1] != "compacted"]
    end_s = first_life[-1][1]
    run.faults.append(Fault("the blackout", "power", [0], end_s, end_s + 5, old_disks=[0]))
    return first_life[lost]


@caught_by(safety.metadata_kept, "own record")
def a_hole_in_the_record_is_blamed_on_an_old_disk(run):
    lose_lines(run, slice(3, 4))


@caught_by(safety.metadata_kept, "own record")
def a_line_that_was_synced_is_blamed_on_an_old_disk(run):
    first, *_ = lose_lines(run, slice(3, None))
    run.stories[0]["lives"][0]["notes"].append([first[1] + 1.2, "compacted", 0.05])


def test_an_old_disk_excuses_the_lines_since_the_last_sync(run: Run) -> None:
    doctored = replace(run, **{f.name: copy.deepcopy(getattr(run, f.name)) for f in fields(run)})
    first, *_ = lose_lines(doctored, slice(3, None))
    doctored.stories[0]["lives"][0]["notes"].append([first[1], "compacted", 0.05])
    assert safety.metadata_kept(doctored).breaches == []


@caught_by(safety.norm_bound, "a step moved")
def a_step_is_too_long(run):
    run.stories[0]["stepped"].append(run.plan.norm_bound / 2 * 1.01)


@caught_by(safety.norm_bound, "trainer saw")
def a_trainer_reads_a_nan(run):
    trainer_diary(run).append([0, "read", 1, float("nan"), 0])


@caught_by(safety.norm_bound, "in 3 rounds")
def a_fragment_catches_up_further_than_the_seals_could_take_it(run):
    busy_seal(run)["fragment"] = 1
    for life in (life for story in run.stories for life in story["lives"]):
        life["diary"] = []
    metadata = run.stories[-1]["metadata"]
    at_s, newest = metadata[-1][0], run.lines[metadata[-1][2]]["round"]
    trainer_diary(run).append([at_s, "read", 0, 3.01 * run.plan.norm_bound, newest - 3])


def make_coarse(run: Run) -> list[dict]:
    """Tells the run as if it had been on the coarse stream, and gives the seals that have a step."""
    run.plan, steps = replace(run.plan, stream="coarse"), [s for s in run.lines if s["step"]]
    for seal in steps:
        seal["coarse"] = {"start": "kept"}
    return sorted(steps, key=lambda seal: seal["round"])


@caught_by(safety.stream, "the other stream")
def the_run_ignores_the_choice_of_stream(run):
    run.plan = replace(run.plan, stream="coarse")


@caught_by(safety.stream, "optimiser is restarted")
def a_leader_drops_the_optimiser_in_office(run):
    first, second, *_ = make_coarse(run)
    second |= {"term": first["term"], "coarse": {"start": "restarted"}}


@caught_by(safety.stream, "optimiser is fresh")
def a_restart_of_the_optimiser_is_hidden(run):
    make_coarse(run)[-1]["coarse"]["start"] = "fresh"


@caught_by(safety.identical_models, "differ")
def a_trainer_ends_with_other_weights(run):
    trainer_diary(run)[-1][2] = "other"


@caught_by(safety.identical_models, "exports another")
def an_export_is_not_the_final_model(run):
    run.stories[0]["exported"] = "other"


@caught_by(safety.offices, "had a seat")
def a_partly_trusted_station_votes(run):
    number = next(station.number for station in run.plan.stations if not station.trusted)
    run.stories[number]["lives"][0]["notes"].append([0, "metrics", 0, 0, 0, 1, 1])


@caught_by(safety.offices, "was a parent")
def a_partly_trusted_station_relays(run):
    run.stories[0]["parent"].append([0, {"parent": len(run.stories) - 1}])


@caught_by(safety.no_crashes, "exited")
def a_station_crashes_before_it_is_killed(run):
    run.stories[0]["lives"][0]["notes"].append([0, "exit", 101])


@caught_by(safety.no_crashes, "exited with [101]")
def a_station_crashes_as_it_is_stopped_for_an_upgrade(run):
    run.faults.append(Fault("the upgrade", "upgrade", [0], 0, 2))
    run.stories[0]["lives"][0]["notes"].append([1, "exit", 101])


@caught_by(safety.no_crashes, "quarantines id 3")
def an_honest_station_is_quarantined(run):
    busy_seal(run)["amendments"].append({"Quarantine": 3})


@caught_by(speed.pushers, "pushed, and was let be")
def a_pusher_goes_free(run):
    run.plan.stations[0] = replace(run.plan.stations[0], pushes=True)


@caught_by(speed.stability, "nothing became stable")
def seals_come_and_none_is_stable(run):
    for seal in run.lines:
        seal["stable"] = 0
    for line in (line for story in run.stories for line in story["metadata"]):
        line[0] += speed.UNSTABLE_S * (line[0] > run.faults[0].begin_s)


@caught_by(speed.restarts, "after the blackout")
def the_survivors_wait_for_the_dead(run):
    run.faults.append(Fault("the deaths", "power", [0, 1], 0, 100))
    run.faults.append(Fault("the blackout", "power", [2, 3], 50, 55))


@caught_by(speed.delivery, "overdue")
def one_station_hears_late(run):
    for line in run.stories[4]["metadata"][1:]:
        line[0] += 300


@caught_by(speed.repair, "no seal")
def a_bystander_hears_nothing_during_a_fault(run):
    del run.faults[1:]
    for line in run.stories[4]["metadata"]:
        line[0] += 60 * (line[0] > run.faults[0].begin_s)


@caught_by(speed.repair, "no seal")
def seals_stop_between_faults(run):
    del run.faults[1:]
    for line in run.stories[4]["metadata"]:
        line[0] += 60 * (line[0] > run.faults[0].end_s + 0.5)


@caught_by(speed.repair, "4: no seal for")
def a_new_council_is_slow_to_take_over(run):
    run.faults[:] = [replace(run.faults[0], takes_council=True)]
    lines = run.stories[4]["metadata"]
    before = [line for line in lines if line[0] < run.faults[0].begin_s]
    for line in lines[len(before) :]:
        line[0] = run.faults[0].begin_s + speed.TAKEOVER_S + 0.1


@caught_by(speed.pace, "bystanders kept 0.949")
def bystanders_slow_down(run):
    # The samples are made up whole, so that it does not matter what pace this machine kept.
    fault = run.faults[0]
    for story, station in zip(run.stories, run.plan.stations, strict=True):
        steps = 0.949 * station.steps_per_s * fault.length_s
        notes = [[fault.begin_s, "metrics", 0], [fault.end_s, "metrics", steps]]
        story["lives"] = [{"notes": notes}]


@caught_by(speed.sealed_pace, "bystanders had 0.00 of their updates sealed")
def trainers_step_on_while_nothing_is_sealed(run):
    fault, run.plan = run.faults[0], replace(run.plan, repair_s=0.5)
    for line in (line for story in run.stories for line in story["metadata"]):
        if fault.begin_s < line[0] < fault.end_s:
            line[0] = fault.end_s


@caught_by(speed.acceptance, "station 0 accepted nothing for")
def a_station_steps_and_accepts_nothing(run):
    run.faults.clear()
    run.stories[0]["accepted"].clear()


@caught_by(speed.acceptance, "accepted nothing during the cut")
def a_station_that_is_cut_off_drops_its_steps(run):
    run.faults.append(Fault("the cut", "cut", [0], 0, 45))


@caught_by(speed.keeps_logging, "station 0 put off logging")
def a_station_that_is_cut_off_logs_too_rarely(run):
    run.faults.append(Fault("the cut", "cut", [0], 0, 45))
    gap_s = 2.1 + 1 / run.plan.stations[0].steps_per_s
    run.stories[0]["accepted"] = [[f"0/0/{k}", k * gap_s, 1, 1.0, 0, 0] for k in range(30)]


@caught_by(speed.health, "well during the cut")
def a_station_that_is_cut_off_says_that_it_is_well(run):
    run.faults.append(Fault("the cut", "cut", [0], 0, 45))
    run.stories[0]["lives"][0]["notes"].append([30, "metrics", 0, 0, 0, 0, 1])


@caught_by(speed.health, "well during the flood")
def a_station_with_a_full_disk_says_that_it_is_well(run):
    run.faults.append(Fault("the flood", "full-disk", [0], 0, 15))
    run.stories[0]["trouble"].append([2, {}])
    run.stories[0]["lives"][0]["notes"].append([9, "metrics", 0, 0, 0, 0, 1])


@caught_by(speed.health, "station 0 never said")
def an_alarm_never_ends(run):
    for life in run.stories[0]["lives"]:
        life["notes"] = [[*note[:6], 0] for note in life["notes"]]


@caught_by(speed.faults_bit, "the cut left no mark")
def a_cut_lets_seals_through(run):
    at_s = next(at_s for at_s, event, _ in run.stories[0]["metadata"] if event == "applied")
    run.faults.append(Fault("the cut", "cut", [0], at_s - 5, at_s + 5))


@caught_by(speed.faults_bit, "the trickle left no mark")
def a_slow_link_delays_nothing(run):
    run.faults.append(Fault("the trickle", "slow-link", [0], 0, 15))


@caught_by(speed.faults_bit, "the flood left no mark")
def a_disk_never_fills(run):
    run.faults.append(Fault("the flood", "full-disk", [0], 0, 15))


@caught_by(speed.faults_bit, "the leap left no mark")
def the_clocks_stay_right(run):
    run.faults.append(Fault("the leap", "skew", [0], 0, 15, skew_s=3600))


@caught_by(speed.faults_bit, "missed its aim")
def a_fault_misses_the_leader(run):
    run.faults.append(Fault("the crawl", "slow-disk", [0], 0, 15, aimed=True))


@caught_by(speed.accuracy, "98.99% is over a point")
def the_baseline_is_better(run):
    run.baseline["accuracy"] = 100
    for story in run.stories:
        story["accuracy"] = 98.99


@pytest.mark.parametrize("check", safety.CHECKS)
def test_a_real_run_keeps_the_promise(run: Run, check: Callable) -> None:
    assert check(run).breaches == []


@pytest.mark.parametrize(("doctor", "check", "words"), DOCTORINGS)
def test_doctored_evidence_is_caught(run: Run, doctor, check, words: str) -> None:
    # Field by field, so that nothing worked out from the true evidence is carried over.
    doctored = replace(run, **{f.name: copy.deepcopy(getattr(run, f.name)) for f in fields(run)})
    doctor(doctored)
    fresh = set(check(doctored).breaches) - set(check(run).breaches)
    assert any(words in breach for breach in fresh), fresh
