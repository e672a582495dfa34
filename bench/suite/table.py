"""The goals, and the table that shows which of them each run met."""

import math
from dataclasses import replace

from .lab import Outcome
from .runs import MARGIN, Run, time_to_stay
from .tuning import Results

HEADINGS = (
    *("workload", "given", "seed", "Relaywood", "synchronous", "gap"),
    *("within a point, s", "synchronous, s", "pace kept", "goals"),
)


def usual(run: Run) -> Run:
    """The same run at the tuned rate, and for the whole time."""
    return replace(run, rate=1, time=1)


def marks(run: Run, outcomes: dict[Run, Outcome], results: Results) -> dict[str, float]:
    """Each goal that applies to the run, and the score that meets it. NaN lacks another run."""

    def rival(other: Run) -> float:
        return (results.test(other) or {}).get("score", math.nan)

    if run.rate == 1:
        found = {"within a point": rival(usual(run)) - MARGIN}
    else:
        ours = outcomes[usual(run)].score if usual(run) in outcomes else math.nan
        found = {"cost of the rate": ours - (rival(usual(run)) - rival(run)) - MARGIN}
    if run.workload.fine_tune:
        found["its start"] = outcomes[run].start
    if run == usual(run) and results.test(diloco := replace(run, optimizer="diloco")):
        found["DiLoCo"] = rival(diloco)
    return found


def _verdict(goal: str, room: float) -> str:
    if math.isnan(room):
        return f"{goal}: UNKNOWN"
    return f"{goal}: {'pass' if room >= 0 else 'MISS'} {room:+.1f}"


def _figures(run: Run, outcome: Outcome, results: Results) -> list[str]:
    """A run with less time is shown beside the rival that had all of it."""
    if not (rival := results.test(replace(run, time=1))):
        return [f"{outcome.score:.1f}", "", "", "", ""]
    reached_s = time_to_stay(outcome.curve, rival["mark"])
    scores = f"{outcome.score:.1f} {rival['score']:.1f} {outcome.score - rival['score']:+.1f}"
    ours = "never" if reached_s is None else f"{reached_s:.0f}"
    return [*scores.split(), ours, str(rival["reached_s"])]


def render(outcomes: dict[Run, Outcome], results: Results) -> tuple[str, bool]:
    """The table in Markdown, and whether every goal was met and every audit held."""
    rows, passed = [HEADINGS, ["---"] * len(HEADINGS)], True
    for run, outcome in outcomes.items():
        room = {goal: outcome.score - mark for goal, mark in marks(run, outcomes, results).items()}
        passed &= all(points >= 0 for points in room.values()) and not outcome.broken
        verdicts = [_verdict(goal, points) for goal, points in room.items()]
        verdicts += [f"audit: {check} BROKEN" for check in outcome.broken]
        factors = {"rate": run.rate, "time": run.time}
        given = [run.optimizer, *(f"{k} x{by:.2g}" for k, by in factors.items() if by != 1)]
        names = [run.workload_name, ", ".join(given), str(run.seed)]
        figures = _figures(run, outcome, results)
        rows.append([*names, *figures, f"{outcome.kept_pace:.0%}", "; ".join(verdicts)])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows), passed
