"""Writes the study's other tasks as data folders: python make_tasks.py FOLDER [STATIONS] [SEED].

Each differs from the built-in task in one way that could upset an optimiser's defaults.
"""

import sys
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file
from sklearn.datasets import load_digits

REGIONS = 8
CLASSES = 10
TEST_ROWS = 6400
STATIONS = int(sys.argv[2]) if len(sys.argv) > 2 else 64
rng = np.random.default_rng(int(sys.argv[3]) if len(sys.argv) > 3 else 1)


def region(station):
    return station * REGIONS // STATIONS


def skewed_labels():
    shares = rng.dirichlet([0.05] * CLASSES, REGIONS) * 0.98 + 0.02 / CLASSES
    return lambda station, rows: rng.choice(CLASSES, rows, p=shares[region(station)])


def one_label(station, rows):
    return np.full(rows, station * CLASSES // STATIONS)


def clusters(labels, features=32, per_class=4, spread=2.0):
    """Each class is a few Gaussian clusters."""
    centres = rng.normal(size=(CLASSES, per_class, features))

    def draw(station, rows):
        y = labels(station, rows)
        x = centres[y, rng.integers(per_class, size=rows)]
        return (x + spread * rng.normal(size=x.shape)) / np.hypot(1, spread), y

    return draw


def teacher(features=16):
    """A random network labels inputs whose mean and scale depend on the region."""
    first, second = rng.normal(size=(features, 32)) / features**0.5, rng.normal(size=(32, CLASSES))
    shifts = rng.normal(size=(REGIONS, features))
    scales = rng.uniform(0.5, 1.5, (REGIONS, features))

    def draw(station, rows):
        x = rng.normal(size=(rows, features)) * scales[region(station)] + shifts[region(station)]
        return x, (np.tanh(x @ first) @ second).argmax(1)

    return draw


def mapped(draw, change):
    return lambda station, rows: change(*draw(station, rows))


def drawn(draw, rows=lambda: 512):
    tests = [draw(station, TEST_ROWS // STATIONS) for station in range(STATIONS)]
    test = tuple(np.concatenate(part) for part in zip(*tests, strict=True))
    return [draw(station, rows()) for station in range(STATIONS)], test


def raw_units():
    """Features in their own units: offset, and with scales a hundred times apart."""
    scales, offsets = 10 ** rng.uniform(-0.5, 1.5, 32), rng.normal(size=32)
    return mapped(clusters(skewed_labels(), spread=1.5), lambda x, y: ((x + offsets) * scales, y))


def wide():
    """Like pixels: 400 correlated features, none negative."""
    mixing = rng.normal(size=(16, 400)) / 4
    return mapped(
        clusters(skewed_labels(), features=16, spread=1.2),
        lambda x, y: (np.maximum(x @ mixing + 0.5 * rng.normal(size=(len(x), 400)), 0), y),
    )


def spirals(station, rows):
    """Hard to fit and hard to overfit: it needs large weights. A region holds mostly one arm."""
    y = np.where(rng.random(rows) < 0.9, region(station) % 4, rng.integers(4, size=rows))
    radius = rng.uniform(0.1, 1, rows)
    angle = 7 * radius + y * np.pi / 2 + 0.45 * rng.normal(size=rows)
    return 2 * radius[:, None] * np.stack([np.cos(angle), np.sin(angle)], 1), y


def parity(station, rows):
    """No feature says anything alone, so too much weight decay leaves a model at chance."""
    x = rng.normal(size=(rows, 12)) + 0.5 * np.eye(12)[region(station)]
    return x, 2 * (x[:, :3].prod(1) > 0) + (x[:, 3:5].prod(1) > 0)


def mislabelled(x, y):
    return x, np.where(rng.random(len(y)) < 0.2, rng.integers(CLASSES, size=len(y)), y)


def digits():
    """Real handwriting, sorted by label so that a station sees one or two digits."""
    x, y = load_digits(return_X_y=True)
    test, train = np.split(rng.permutation(len(y)), [500])
    shards = np.array_split(train[np.argsort(y[train])], STATIONS)
    return [(x[rows] / 16, y[rows]) for rows in shards], (x[test] / 16, y[test])


def main():
    tasks = {
        "labels": drawn(clusters(skewed_labels())),
        "shift": drawn(teacher()),
        "one-class": drawn(clusters(one_label, features=20, per_class=8, spread=1.0)),
        "unequal": drawn(
            clusters(skewed_labels(), spread=1.5), lambda: int(2 ** rng.uniform(3, 12))
        ),
        "raw-units": drawn(raw_units()),
        "wide": drawn(wide()),
        "noisy": drawn(mapped(clusters(skewed_labels(), spread=1.5), mislabelled), lambda: 128),
        "spirals": drawn(spirals, lambda: 128),
        "digits": digits(),
        "parity": drawn(parity, lambda: 128),
    }
    for name, (shards, test) in tasks.items():
        folder = Path(sys.argv[1]) / name
        folder.mkdir(parents=True, exist_ok=True)
        files = {f"station-{station:04}": shard for station, shard in enumerate(shards)}
        for stem, (x, y) in (files | {"test": test}).items():
            tensors = {"x": x.astype(np.float32), "y": y.astype(np.int64)}
            save_file(tensors, folder / f"{stem}.safetensors")


if __name__ == "__main__":
    main()
