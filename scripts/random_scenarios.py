"""Draws scenarios that nobody designed, runs each in the lab, and prints a line about it.

    python3 scripts/random_scenarios.py /tmp/random 1 40 --jobs 4

A seed fixes its scenario. The folder of a run that fails is kept, with the scenario in it.
"""

import argparse
import json
import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

KINDS = ["kill", "pause", "partition", "wipe", "rollback", "slow-link", "late-join", "hostile"]
ATTACKS = ["scale", "nan", "flip", "replay", "forge", "garbage", "drop"]


def draw_scenario(seed, counts):
    rng = random.Random(seed)

    def sometimes(**choices):
        return {key: rng.choice(values) for key, values in choices.items() if rng.random() < 0.3}

    count = rng.choice(counts)
    stations = {"count": count} | sometimes(
        regions=[1, 2, 4, 16],
        steps_per_s=[[1, 1], [0.1, 10], [1, 4]],
        speed_follows_region=[True],
        link_mbit=[[1, 10], [5, 1000], [1000, 1000]],
        rtt_ms=[[0, 0], [1, 2], [20, 200], [100, 300]],
        partly_trusted=[share for share in (0.2, 0.3, 0.5, 0.9) if share * count < count - 1]
        or [0],
    )
    duration_s = rng.choice([30, 45, 60, 90])
    staleness_bound = rng.choice([4, 10, 30])
    scenario = {"seed": seed, "duration_s": duration_s, "speedup": rng.choice([2, 5, 5, 10, 20])}
    return scenario | {
        "stations": stations,
        "tree": sometimes(min_diameter=[int(count * (1 - stations.get("partly_trusted", 0)) / 3)]),
        "data": sometimes(alpha=[0.01, 0.3, 10], path=["data"]),
        "model": sometimes(hidden=[[], [16], [128], [32, 32, 32], [256, 128]], batch=[4, 16, 128]),
        "limits": sometimes(norm_bound=[0.5, 2, 50])
        | (
            {"staleness_bound": staleness_bound, "refuse_after": 3 * staleness_bound}
            if rng.random() < 0.2
            else {}
        ),
        "churn": sometimes(percent_per_hour=[20, 200, 1000], down_s=[[0, 1], [2, 8]]),
        "fault": [draw_fault(rng, stations, duration_s) for _ in range(rng.randint(1, 5))],
    }


def draw_fault(rng, stations, duration_s):
    count, kind = stations["count"], rng.choice([*KINDS, "hostile"])
    few = rng.randint(1, max(1, count // 4))
    targets = [rng.sample(range(count), few), f"random:{few}", "leader", "leader", "mid-tree"]
    targets += [f"path:{min(3, count)}", f"subtree:{rng.choice([0.1, 0.25, 0.5])}"]
    targets += [f"region:{rng.randrange(stations.get('regions', 8))}"]
    if partly_trusted := int(count * stations.get("partly_trusted", 0)):
        targets += [f"partly-trusted:{min(few, partly_trusted)}"] * (8 if kind == "hostile" else 1)
    # Nothing is promised once every disk is gone, or every station lies.
    targets += ["all"] if kind in ("kill", "pause", "slow-link") else []
    at_s = rng.choice([0, duration_s - 1, *(rng.randrange(duration_s * 2 // 3) for _ in range(8))])
    fault = {"at_s": at_s, "kind": kind, "target": rng.choice(targets)}
    if kind != "late-join" and (fault["target"] == "all" or rng.random() < 0.85):
        fault["for_s"] = rng.choice([0.5, 2, 5, 5, 10, duration_s // 4])
    extras = {
        "rollback": {"age_s": rng.choice([1, 5, 30])},
        "slow-link": {"mbit": rng.choice([0.1, 0.5, 2])},
        "hostile": {"attack": rng.choice(ATTACKS)},
    }
    return fault | extras.get(kind, {})


def write_data(folder, seed, count):
    """Gaussian clusters, in any units, shared out unequally and a few classes to a station."""
    rng = np.random.default_rng(seed)
    features, classes = rng.choice([4, 20, 100]), rng.choice([2, 5, 10, 40])
    centres = rng.normal(size=(classes, 3, features)) * 3 / features**0.5
    units = rng.choice([1, 1, 0.1, 10]) * np.exp(rng.choice([0, 1]) * rng.normal(size=features))
    offset, fewest_rows = rng.choice([0, 0, 2]), rng.choice([1, 200])
    labels = [rng.choice(classes, max(2, 2 * classes // count)) for _ in range(count)]
    sizes = np.exp(rng.uniform(np.log(fewest_rows), np.log(2000), count)).astype(int)
    files = {f"station-{at:04}": rng.choice(labels[at], sizes[at]) for at in range(count)}
    files["test"] = np.append(rng.choice(np.concatenate(labels), 5000), classes - 1)
    folder.mkdir(exist_ok=True)
    for name, y in files.items():
        x = centres[y, rng.integers(3, size=len(y))] + 0.7 * rng.normal(size=(len(y), features))
        x = ((x + offset) * units).astype(np.float32)
        save_file({"x": x, "y": y.astype(np.int64)}, folder / f"{name}.safetensors")


def as_toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {as_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(as_toml, value)) + "]"
    return json.dumps(value)


def run(seed, options):
    folder, scenario = options.out / str(seed), draw_scenario(seed, options.stations)
    folder.mkdir(parents=True, exist_ok=True)
    lines = (f"{key} = {as_toml(value)}\n" for key, value in scenario.items() if value != {})
    (folder / "scenario.toml").write_text("".join(lines))
    if "path" in scenario["data"]:
        write_data(folder / "data", seed, scenario["stations"]["count"])
    command = [options.relaywood, "lab", "run", folder / "scenario.toml", "--out", folder]
    lab = subprocess.run(command, check=False, capture_output=True, text=True)
    if lab.returncode not in (0, 1):
        print(f"{seed}: not run: {lab.stderr.strip()}", flush=True)
        return False
    report = json.loads((folder / "report.json").read_text())
    broken = [check["name"] for check in report["checks"] if check["held"] is False]
    print(
        f"{seed}: {report['stations']} stations, {report['accuracy']:.1f}% against "
        f"{report['baseline_accuracy']:.1f}%, p99 in faults "
        f"{report['delivery_in_faults_ms']['p99']:.0f} ms, repair "
        f"{report['repair_ms']['max']:.0f} ms, broken: {', '.join(broken) or 'nothing'}",
        flush=True,
    )
    if not broken and not options.keep:
        shutil.rmtree(folder)
    return not broken


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("out", type=Path)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("last_seed", type=int)
    parser.add_argument("--jobs", type=int, default=1, help="labs to run at once")
    parser.add_argument("--stations", type=int, nargs="+", default=[8, 16, 24, 32, 48, 64, 128])
    parser.add_argument("--keep", action="store_true", help="keep the runs that pass, too")
    parser.add_argument("--relaywood", default="target/release/relaywood")
    options = parser.parse_args()
    seeds = range(options.first_seed, options.last_seed + 1)
    with ThreadPoolExecutor(options.jobs) as pool:
        passed = sum(pool.map(lambda seed: run(seed, options), seeds))
    print(f"{passed} of {len(seeds)} passed")
    raise SystemExit(passed < len(seeds))


if __name__ == "__main__":
    main()
