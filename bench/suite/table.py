"""The goals, and the table that shows which of them each run met."""

import math
from dataclasses import replace

from .lab import Outcome, Run
from .rivals import RIVALS, SYNCHRONOUS
from .tuning import Results

#: How many points under its mark a run may end.
MARGIN = 1.0
HEADINGS = "workload, seed, Relaywood, SGD, AdamW, Muon, DiLoCo, pace, goals"


def goals(
    run: Run, outcome: Outcome, rivals: dict[str, float], usual: Outcome | None
) -> dict[str, float]:
    """Each goal that applies to the run, and by how many points it was met. NaN lacks a rival.

    `usual` is the same run at the tuned rate and for the whole time, if that was made.
    """
    marks = {}
    if (run.rate, run.time) == (1, 1):
        best = max((rivals[name] for name in SYNCHRONOUS if name in rivals), default=math.nan)
        marks["best synchronous"] = best - MARGIN
        if run.workload.name == "gpt":
            marks["DiLoCo"] = rivals.get("diloco", math.nan)
    elif run.rate == 1:
        marks["AdamW in the whole time"] = rivals.get("adamw", math.nan) - MARGIN
    elif run.time == 1 and usual:
        marks["the tuned rate"] = usual.score - MARGIN
    if run.workload.fine_tune:
        marks["its start"] = outcome.start
    return {goal: outcome.score - mark for goal, mark in marks.items()}


def _verdict(goal: str, room: float) -> str:
    if math.isnan(room):
        return f"{goal}: UNKNOWN"
    return f"{goal}: {'pass' if room >= 0 else 'MISS'} {room:+.1f}"


def render(outcomes: dict[Run, Outcome], results: Results) -> tuple[str, bool]:
    """The table in Markdown, and whether every goal was met and every audit held."""
    rows, passed = [HEADINGS.split(", ")], True
    for run, outcome in outcomes.items():
        scores = [results.get(run.workload.name, name, "test", str(run.seed)) for name in RIVALS]
        rivals = {n: score for n, score in zip(RIVALS, scores, strict=True) if score is not None}
        room = goals(run, outcome, rivals, outcomes.get(replace(run, rate=1, time=1)))
        passed &= all(points >= 0 for points in room.values()) and not outcome.broken
        verdicts = [_verdict(goal, points) for goal, points in room.items()]
        verdicts += [f"audit: {check} BROKEN" for check in outcome.broken]
        factors = {"rate": run.rate, "time": run.time}
        name = [run.workload.name, *(f"{k} x{by:.2g}" for k, by in factors.items() if by != 1)]
        cells = ["" if score is None else f"{score:.1f}" for score in (outcome.score, *scores)]
        pace = f"{outcome.pace:.0%}"
        rows.append([", ".join(name), str(run.seed), *cells, pace, "; ".join(verdicts)])
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    rows.insert(1, ["-" * width for width in widths])
    lines = (" | ".join(map(str.ljust, row, widths)) for row in rows)
    return "\n".join(f"| {line} |" for line in lines), passed
