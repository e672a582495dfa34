"""Who starts a step at each tick, and when and at what weight its gradient lands."""

import numpy as np
from numpy.typing import NDArray

from .settings import TICKS, Job, Run

STALENESS_BOUND = 4 * TICKS
BACKLOG = -1  # the landing tick of a gradient that waits for a partition to heal


def starts(job: Job) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
    """The stations that start a step at each tick, and the ticks that those steps take.

    Speeds fall with the station's index. The same number start at every tick, those most
    overdue, so that a tick's work always has the same shape.
    """
    period = np.geomspace(1, job.spread, job.stations)
    slots = round((1 / period).sum())
    period *= (1 / period).sum() / slots
    due = np.random.default_rng(job.seed).random(job.stations) * period
    ticks = job.steps * TICKS
    who = np.zeros((ticks + 2 * TICKS, slots), np.int64)
    for tick in range(len(who)):
        who[tick] = np.argsort(due)[:slots]
        due[who[tick]] += period[who[tick]]
    took = np.zeros_like(who)
    following = np.full(job.stations, len(who))
    for tick in reversed(range(len(who))):
        took[tick] = following[who[tick]] - tick
        following[who[tick]] = tick
    return who[:ticks], took[:ticks]


def partition(job: Job, run: Run) -> tuple[int, int]:
    """The ticks at which the partition begins and heals."""
    ticks = job.steps * TICKS
    return int(run.away_from * ticks), int((run.away_from + 0.2) * ticks)


def plan(job: Job, run: Run) -> dict[str, NDArray[np.float64]]:
    """Everything about a run that does not depend on its weights, with a row for each tick."""
    who, took = starts(job)
    ticks = len(who)
    tick = np.arange(ticks)[:, None] + 0 * who
    length = TICKS if run.sync else run.round_ticks
    latency = 0 if run.sync else run.latency_ticks
    ends = tick if run.sync else tick + took - 1
    lands = ends // length * length + length - 1 + latency

    # Each station's gradients in a round are averaged, and stand for the time that they took.
    _, update = np.unique(lands * job.stations + who, return_inverse=True)
    update = update.reshape(who.shape)
    share = np.exp(run.newest * (ends % length) / length)
    share /= np.bincount(update.ravel(), share.ravel())[update]
    covers = length if run.sync else np.bincount(update.ravel(), took.ravel())[update]
    weight = share * covers / length / job.stations

    # Stations are cut off in pairs, starting with the second pair of every four.
    cut, healed = partition(job, run)
    order = np.argsort(np.argsort((np.arange(job.stations) // 2 + 3) % 4, kind="stable"))
    away = (order[who] < run.away * job.stations) & (tick >= cut) & (tick < healed)
    age = np.maximum(healed - cut, STALENESS_BOUND)
    landed = np.bincount(lands.ravel(), (weight * ~away).ravel(), ticks)[:ticks] * length
    present = np.convolve(landed, np.ones(2 * TICKS) / (2 * TICKS))[:ticks].clip(0, 1)
    weight *= np.where(away, run.backlog * (STALENESS_BOUND / age) ** 2, 1)

    now = np.arange(ticks)
    sealed = (now - latency >= 0) & ((now - latency + 1) % length == 0)
    time = (now + 1) / TICKS
    left = (job.steps - time + length / TICKS) / job.steps
    rate = run.rate * np.minimum(1, time / run.warmup) * present**run.participation
    rate *= run.floor + (1 - run.floor) * np.minimum(1, left / run.decay)
    rate /= (1 + time / run.root) ** run.root_power if run.root else 1
    delay = (lands - tick) // length * length / TICKS
    return {
        "weight": weight,
        "lands": np.where(away, BACKLOG, lands),
        "ahead": run.look * delay + run.look_extra,
        "elapsed": sealed * length / TICKS,
        "rate": rate,
        "time": time,
    }
