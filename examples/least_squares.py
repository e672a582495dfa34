"""A linear regression in plain NumPy. Each station sees only some of the features vary.

relaywood launch --stations 3 --duration 10s examples/least_squares.py
"""

import os
import time

import numpy as np

from relaywood import arrays

FEATURES, BATCH = 12, 32
TRUTH = np.linspace(-1, 1, FEATURES)

rank, stations = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
varies = np.arange(FEATURES) % stations == rank
dice = np.random.default_rng(rank)

station = arrays.Station({"slopes": np.zeros(FEATURES)}, arrays.AdamW(lr=0.05))
while station.running:
    x = dice.normal(size=(BATCH, FEATURES)) * varies
    errors = x @ station.weights["slopes"] - (x @ TRUTH + dice.normal(scale=0.1, size=BATCH))
    time.sleep(0.02)  # In place of a real model's work.
    station.step({"slopes": 2 * errors @ x / BATCH}, loss=np.mean(errors**2))
station.finish()
print(f"the worst slope is off by {abs(station.weights['slopes'] - TRUTH).max():.3f}")
