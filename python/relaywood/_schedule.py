"""A `torch.optim.lr_scheduler`, turned into a function of the run's progress.

Stations step at different speeds, so none of them can count the scheduler's steps. A copy of it is
played from start to end once, and the run stretches the result over its planned length.
"""

from __future__ import annotations

import copy
import gc
import warnings
import weakref
from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Any, TypeVar

import numpy as np
import numpy.typing as npt
import torch
from torch.optim import lr_scheduler as schedulers
from torch.optim.lr_scheduler import LRScheduler

from ._native import UnsupportedError

if TYPE_CHECKING:
    from ._habits import Watch

Group = dict[str, Any]
Curve = npt.NDArray[np.float64]
Scheduler = TypeVar("Scheduler", bound=LRScheduler)

#: As `Schedule::MOST_POINTS` in `crates/optim`.
MOST_POINTS = 1000
MOST_STEPS = 10_000_000
#: The table is within this share of the scheduler's rate, or of a hundredth of its peak.
TOLERANCE = 0.01
#: Two groups' rates, each over its peak, may differ by this much.
GROUP_TOLERANCE = 0.02

_planned: weakref.WeakKeyDictionary[LRScheduler, int] = weakref.WeakKeyDictionary()


def plan_scheduler(scheduler: Scheduler, *, steps: int) -> Scheduler:
    """Says how many calls of `scheduler.step()` the whole run stands for, and returns the scheduler.

    A scheduler that has an end, such as `OneCycleLR` or `CosineAnnealingLR`, does not need this.
    """
    if not 1 <= steps <= MOST_STEPS:
        raise ValueError(f"a scheduler must have from 1 to {MOST_STEPS:,} steps, not {steps}")
    _planned[scheduler] = steps
    return scheduler


def _reach(group: Group) -> float:
    """How many times its rate SGD's momentum carries a gradient in the end."""
    is_sgd = "dampening" in group and group["momentum"]
    return float((1 - group["dampening"]) / (1 - group["momentum"])) if is_sgd else 1.0


class Schedule:
    """What the schedulers of some optimizers would do to their rates."""

    def __init__(self, found: list[LRScheduler], groups: list[Group]) -> None:
        self._schedulers = found
        curves: dict[int, Curve] = {}
        for scheduler in found:
            played = _play(scheduler, _steps_of(scheduler))
            for group, curve in zip(scheduler.optimizer.param_groups, played, strict=True):
                if curves.setdefault(id(group), curve) is not curve:
                    raise UnsupportedError(
                        "two schedulers set the same rate, and when each is stepped cannot be"
                        " known: combine them in a SequentialLR or a ChainedScheduler"
                    )
        each = [curves.get(id(group), np.full(2, float(group["lr"]))) for group in groups]
        self._peaks = {id(g): float(curve.max()) for g, curve in zip(groups, each, strict=True)}
        shapes = [curve / curve.max() for curve in each if curve.max() > 0]
        if not shapes or not all(np.isfinite(curve).all() for curve in each):
            raise UnsupportedError("the scheduler's rate must be finite, and at some time above 0")
        #: The corners of the rate over its peak: their progress, and their shares.
        self.done, self.shares = _corners(shapes[0])
        if any(abs(self.share(_progress(s)) - s).max() > GROUP_TOLERANCE for s in shapes):
            raise UnsupportedError(
                "the parameter groups' rates follow curves of different shapes, and a run has one:"
                " schedule every group alike, with any floor in proportion to the group's own rate"
            )
        self._probes = [(f, n, f(n)) for each in found for f, n in _lambdas(each)]

    @staticmethod
    def find(
        optimizers: Sequence[torch.optim.Optimizer], groups: list[Group], known: Schedule | None
    ) -> Schedule | None:
        """The schedule of whichever schedulers these optimizers have. That may be the `known` one."""
        found = _schedulers_of(optimizers)
        if known and set(found) == set(known._schedulers):
            return known
        if any(isinstance(each, schedulers.ReduceLROnPlateau) for each in found):
            raise UnsupportedError(
                "ReduceLROnPlateau depends on what one station measures, and not on the run's"
                " progress: remove it, and the run lowers the rate to zero by itself"
            )
        if not found and any("initial_lr" in group for group in groups):
            raise UnsupportedError(
                "the optimizer has a scheduler that Relaywood cannot find: use a subclass of"
                " torch.optim.lr_scheduler.LRScheduler, such as LambdaLR, and keep it in a variable"
            )
        return Schedule(found, groups) if found else None

    def peak(self, group: Group) -> float:
        """The group's highest rate."""
        return self._peaks[id(group)]

    def share(self, done: Any) -> Any:
        return np.interp(done, self.done, self.shares)

    def describe(self) -> dict[str, Any]:
        name = " and ".join(sorted({type(scheduler).__name__ for scheduler in self._schedulers}))
        return {"name": name, "points": np.stack([self.done, self.shares], axis=1).tolist()}

    def take_over(self, progress: Callable[[], float], watch: Watch) -> None:
        """From now on a scheduler's `step()` only shows the rate that the run has come to. Left to
        itself it would run off its end on a quick station, and log a rate that nobody uses."""

        def step(scheduler: LRScheduler, *_: Any, **__: Any) -> None:
            if any(function(at) != value for function, at, value in self._probes):
                raise UnsupportedError(
                    "a LambdaLR's function depends on something besides the step that it is given,"
                    " and the run cannot follow that: make it a function of the step alone"
                )
            watch.check_settings()
            share, groups = float(self.share(progress())), scheduler.optimizer.param_groups
            for group in groups:
                group["lr"] = share * self.peak(group)
            scheduler._last_lr = [group["lr"] for group in groups]
            watch.remember_settings()

        for scheduler in self._schedulers:
            # An attribute would do, but would end up in the scheduler's `state_dict`.
            kind = type(scheduler)
            scheduler.__class__ = type(kind.__name__, (kind,), {"step": step})


def _schedulers_of(optimizers: Sequence[torch.optim.Optimizer]) -> list[LRScheduler]:
    """An optimizer does not know its schedulers, but the garbage collector knows who refers to it."""
    referrers = gc.get_referrers(*optimizers)
    if attributes := [each for each in referrers if type(each) is dict and "optimizer" in each]:
        referrers += gc.get_referrers(*attributes)
    kinds = (LRScheduler, schedulers.ReduceLROnPlateau)
    found = {each for each in referrers if issubclass(type(each), kinds)}
    found = {each for each in found if each.optimizer in optimizers}
    inner = {part for scheduler in found for part in _parts(scheduler)}
    return list(found - inner)


def _parts(scheduler: LRScheduler) -> list[LRScheduler]:
    """The schedulers that this one is made of."""
    lists = (v if isinstance(v, list | tuple) else [v] for v in vars(scheduler).values())
    return [each for values in lists for each in values if isinstance(each, LRScheduler)]


def _lambdas(scheduler: LRScheduler) -> list[tuple[Callable[[int], float], int]]:
    ours = [(function, 1) for function in getattr(scheduler, "lr_lambdas", [])]
    return ours + [pair for part in _parts(scheduler) for pair in _lambdas(part)]


def _steps_of(scheduler: LRScheduler) -> int:
    name = type(scheduler).__name__
    if getattr(scheduler, "last_epoch", 0) > 0:
        raise UnsupportedError(
            f"the {name} has been stepped already, or has had a state loaded: make it afresh."
            " A station that resumes takes its place in the schedule from the run"
        )
    if steps := _planned.get(scheduler) or _end_of(scheduler):
        return min(steps, MOST_STEPS)
    raise UnsupportedError(
        f"this {name} has no end, so it cannot be stretched over the run: say how many of its steps"
        " the run stands for, with relaywood.plan_scheduler(scheduler, steps=...)"
    )


def _end_of(scheduler: LRScheduler) -> int | None:
    """The step at which the scheduler has finished lowering the rate, if it says."""
    match scheduler:
        case schedulers.OneCycleLR():
            return int(scheduler.total_steps)
        case schedulers.CosineAnnealingLR():
            return int(scheduler.T_max)
        case schedulers.PolynomialLR():
            return int(scheduler.total_iters)
        case schedulers.LinearLR() if scheduler.end_factor < scheduler.start_factor:
            return int(scheduler.total_iters)
        case schedulers.SequentialLR():
            last = _end_of(scheduler._schedulers[-1])
            return last and last + max(scheduler._milestones, default=0)
        case schedulers.ChainedScheduler():
            return max(filter(None, map(_end_of, scheduler._schedulers)), default=None)
        case schedulers.LambdaLR():
            return _first_zero(scheduler.lr_lambdas[0])
    return None


def _first_zero(function: Callable[[int], float]) -> int | None:
    """Where a function comes down to zero. Hugging Face's say so among their keywords."""
    if total := getattr(function, "keywords", {}).get("num_training_steps"):
        return int(total)
    before = 0.0
    for step in range(MOST_STEPS // 10):
        try:
            now = float(function(step))
        except (ArithmeticError, LookupError, ValueError):
            return None
        # An exponential decay reaches zero too, by underflow, but from much less than this.
        if now <= 0 and before > 1e-15:
            return step
        before = now
    return None


def _play(scheduler: LRScheduler, steps: int) -> list[Curve]:
    """Each group's rate at every step. SGD's is converted to its present momentum."""
    groups = scheduler.optimizer.param_groups
    stand_in = copy.copy(scheduler.optimizer)
    stand_in.param_groups = [
        {key: [] if key == "params" else copy.deepcopy(value) for key, value in group.items()}
        for group in groups
    ]
    double, rates = _double(scheduler, stand_in), np.empty((len(groups), steps + 1))
    with warnings.catch_warnings(action="ignore"):
        for step in range(steps + 1):
            rates[:, step] = [float(g["lr"]) * _reach(g) for g in stand_in.param_groups]
            try:
                if step < steps:
                    double.step()
            except Exception as error:
                raise UnsupportedError(
                    f"{type(scheduler).__name__}.step() failed at step {step + 1} of {steps}"
                    f" ({error}): a run can follow only what depends on the count of steps alone"
                ) from error
    return [np.maximum(curve, 0) / _reach(g) for curve, g in zip(rates, groups, strict=True)]


def _double(value: Any, optimizer: torch.optim.Optimizer) -> Any:
    """A copy of a scheduler that acts on another optimizer. A deep copy could take in the model."""
    if type(value) in (list, tuple):
        return type(value)(_double(each, optimizer) for each in value)
    if not isinstance(value, LRScheduler):
        return value
    double = copy.copy(value)
    vars(double).update({key: _double(each, optimizer) for key, each in vars(value).items()})
    double.optimizer = optimizer
    return double


def _progress(curve: Curve) -> Curve:
    return np.linspace(0, 1, len(curve))


def _corners(shares: Curve) -> tuple[Curve, Curve]:
    """A few points whose straight lines follow the curve, as by Douglas and Peucker."""
    kept, spans = {0, len(shares) - 1}, [(0, len(shares) - 1)]
    while spans:
        first, last = spans.pop()
        part = shares[first : last + 1]
        errors = abs(np.linspace(part[0], part[-1], len(part)) - part) / (part + 0.01)
        if errors.max() > TOLERANCE:
            kept.add(worst := first + int(errors.argmax()))
            spans += [(first, worst), (worst, last)]
        if len(kept) > MOST_POINTS:
            raise UnsupportedError(
                f"the scheduler's curve needs more than {MOST_POINTS} points: give it fewer cycles"
            )
    places = sorted(kept)
    return _progress(shares)[places], shares[places]
