"""The results as a table, with one figure for each seed in every cell."""

from bench.suite.runs import MARGIN, time_to_stay

from .course import DURATION_S

HEAD = """\
| | within a point of the better rival, s | final accuracy, % | sent, MB | longest stall, s | slowest return, s |
| --- | --- | --- | --- | --- | --- |
"""


def _cells(result: dict, mark: float) -> list[str]:
    reached_s, faults = time_to_stay(result["curve"], mark), result["faults"]
    returns = [fault["rejoin_s"] for fault in faults]
    return [
        "never" if reached_s is None else f"{reached_s:.0f}",
        f"{result['score']:.1f}",
        f"{result['sent_mb']}",
        f"{max(fault['stall_s'] for fault in faults):.1f}" if faults else "-",
        "never" if None in returns else f"{max(returns):.1f}" if faults else "-",
    ]


def table(results: list[dict]) -> str:
    """Each seed's mark is a point under the end of the better rival's curve, in the usual time."""
    rows: dict[str, list[list[str]]] = {}
    for result in sorted(results, key=lambda result: result["seed"]):
        same = [r for r in results if (r["seed"], r["calm"]) == (result["seed"], result["calm"])]
        rivals = [
            r for r in same if r["contender"] != "relaywood" and r["duration_s"] == DURATION_S
        ]
        mark = max(rival["curve"][-1][1] for rival in rivals) - MARGIN
        name = f"{result['contender']}, {result['settings']['optimizer']}"
        name += f", {result['duration_s']:.0f} s" + ", no faults" * result["calm"]
        name += f", `{found}`" if (found := result["settings"].get("found")) else ""
        rows.setdefault(name, []).append(_cells(result, mark))
    cells = ([name, *map(", ".join, zip(*rows[name], strict=True))] for name in sorted(rows))
    return HEAD + "\n".join(f"| {' | '.join(row)} |" for row in cells)
