#!/usr/bin/env python3
"""Rebuild a lab run's final model from the stations' records, with none of Relaywood's code.

    relaywood lab run SCENARIO --out DIR --with-vectors
    relaywood lab history DIR | python3 scripts/rebuild_model.py DIR

It takes each update's values from its origin's record, and each round's verdicts from the seals.
If every update counted exactly once, at its proper weight, the result is every station's model,
bit for bit. It needs only numpy.
"""

import json
import sys
from pathlib import Path

import numpy as np
from rounded_weights import Rounded, follow
from sealed_step import Strip, take_step

f32, u64 = np.float32, np.uint64


def read_model(path):
    """A safetensors file of `layers.K.weight` and `layers.K.bias`, as one flat vector, and the
    length of the row that each value lies in."""
    data = path.read_bytes()
    body = 8 + int.from_bytes(data[:8], "little")
    header = json.loads(data[8:body])
    layers = range(sum(name.endswith(".bias") for name in header))
    names = [f"layers.{k}.{part}" for k in layers for part in ("weight", "bias")]
    spans = [header[name]["data_offsets"] for name in names]
    tensors = [np.frombuffer(data[body + a : body + b], "<f4") for a, b in spans]
    columns = [[*header[name]["shape"], 1][1] for name in names]
    return np.concatenate(tensors), np.repeat(columns, list(map(len, tensors)))


def rescale(values, factor, update_id):
    """Multiplies, and rounds by SplitMix64's numbers, seeded with the update's id."""
    _, incarnation, sequence = update_id.split("/")
    seed = u64(int(incarnation, 16) << 32 | int(sequence))
    z = seed + np.arange(1, len(values) + 1, dtype=u64) * u64(0x9E3779B97F4A7C15)
    z = (z ^ z >> u64(30)) * u64(0xBF58476D1CE4E5B9)
    z = (z ^ z >> u64(27)) * u64(0x94D049BB133111EB)
    fraction = ((z ^ z >> u64(31)) >> u64(11)) / 2.0**53
    return np.floor(values * factor + fraction).astype(np.int64)


def read_history(lines):
    updates, seals = {}, {}
    for event in map(json.loads, lines):
        if event["event"] in ("accepted", "recovered"):
            if "values" not in event:
                sys.exit("the records hold no values; run the lab with --with-vectors")
            updates[event["id"]] = event | {"values": np.array(event["values"], np.int32)}
        elif event["event"] == "applied":
            seals.setdefault(event["round"], event)
    return updates, [seals[number] for number in range(1, len(seals) + 1)]


def sum_of(seal, updates, fragments, length):
    """The round's sum, by the staleness rule. It uses up the updates, so none can count twice."""
    total, round_params = np.zeros(length, np.int64), seal["round_params"]
    for name in seal["full"] + [stale["id"] for stale in seal["down_weighted"] + seal["refused"]]:
        update = updates.pop(name, None) or sys.exit(f"{name} was sealed twice, or never accepted")
        age = max((seal["round"] - update["base"]) // fragments, update["backlog"])
        if age <= round_params["refuse_after"]:
            ratio = min(1.0, round_params["staleness_bound"] / max(age, 1))
            factor = ratio * ratio * (update["quant_step"] / round_params["scale"]["quant_step"])
            total += update["values"] if factor == 1 else rescale(update["values"], factor, name)
    return total


class Fragment:
    """The optimiser's strips, and on the coarse stream the rounded weights that follow them."""

    def __init__(self, weights, is_sparing):
        self.is_sparing = is_sparing
        self.strips = [Strip(one, is_sparing) for one in weights]
        self.rounded, self.boosts = [Rounded(one) for one in weights], [f32(1)] * len(weights)

    def take(self, seal, total, norm_bound):
        coarse = seal.get("coarse")
        if coarse and coarse["start"] == "restarted":
            self.strips = [Strip(one.weights, self.is_sparing) for one in self.rounded]
            for strip, boost in zip(self.strips, self.boosts, strict=True):
                strip.boost = boost
        befores = [strip.iterate for strip in self.strips]
        if seal["step"]:
            unit = f32(seal["round_params"]["scale"]["quant_step"]) / f32(seal["stations"])
            take_step(self.strips, seal["step"], total.astype(f32) * unit)
        afters = [strip.iterate for strip in self.strips]
        if coarse and (moved := follow(self.rounded, befores, afters, norm_bound)):
            self.rounded, self.boosts = moved, [strip.boost for strip in self.strips]


def rebuild(folder, updates, seals):
    report = json.loads((folder / "report.json").read_text())
    layout, norm_bound = report["layout"], report["norm_bound"] or np.inf
    weights, columns = read_model(folder / "initial.safetensors")
    lengths = [sum(b - a for a, b in spans) for spans in layout]
    sparing = [len(layout) > 8 or length >= 900_000 for length in lengths]
    fragments = [
        Fragment([weights[a:b].reshape(-1, columns[a]).copy() for a, b in spans], is_sparing)
        for spans, is_sparing in zip(layout, sparing, strict=True)
    ]
    for seal in seals:
        total = sum_of(seal, updates, len(layout), lengths[seal["fragment"]])
        fragments[seal["fragment"]].take(seal, total, norm_bound)
    for spans, fragment in zip(layout, fragments, strict=True):
        strips = fragment.rounded if "coarse" in seals[0] else fragment.strips
        for (a, b), strip in zip(spans, strips, strict=True):
            weights[a:b] = strip.weights.ravel()
    return weights


def main(folder):
    updates, seals = read_history(sys.stdin)
    accepted = len(updates)
    weights = rebuild(folder, updates, seals)
    models = sorted((folder / "models").iterdir())
    same = sum(np.array_equal(read_model(path)[0], weights) for path in models)
    print(f"{accepted - len(updates)} of {accepted} accepted updates are in {len(seals)} rounds")
    print(f"{same} of {len(models)} stations hold the model that they add up to")
    return 0 if models and same == len(models) else 1


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1])) if len(sys.argv) == 2 else __doc__)
