"""A scheduler is followed as a function of the run's progress, or refused."""

import io
import json
import math
import time
from functools import partial

import numpy as np
import pytest
import torch
from torch import nn
from torch.optim import lr_scheduler as lr

import relaywood
from relaywood._model import Model

STEPS = 200


def build():
    model = nn.ParameterList([torch.zeros(4), torch.zeros(4)])
    groups = [{"params": [model[0]]}, {"params": [model[1]], "lr": 0.005}]
    return model, torch.optim.AdamW(groups, lr=0.01, weight_decay=0.0)


def warm_cosine(optimizer):
    parts = [lr.LinearLR(optimizer, 0.01, total_iters=20), lr.CosineAnnealingLR(optimizer, 180)]
    return lr.SequentialLR(optimizer, parts, [20])


def floored(step, *, num_training_steps):
    return 0.55 + 0.45 * math.cos(math.pi * step / num_training_steps)


def planned(make):
    return lambda optimizer: relaywood.plan_scheduler(make(optimizer), steps=STEPS)


SCHEDULERS = {
    "one cycle": lambda o: lr.OneCycleLR(o, [0.1, 0.05], total_steps=STEPS),
    "cosine": lambda o: lr.CosineAnnealingLR(o, STEPS),
    "warm cosine": warm_cosine,
    "linear": lambda o: lr.LambdaLR(o, lambda step: min(step / 10, (STEPS - step) / 190)),
    "floored": lambda o: lr.LambdaLR(o, partial(floored, num_training_steps=STEPS)),
    "chained": lambda o: lr.ChainedScheduler([lr.ConstantLR(o), lr.PolynomialLR(o, STEPS)]),
    "steps": planned(lambda o: lr.StepLR(o, 60)),
    "restarts": planned(lambda o: lr.CosineAnnealingWarmRestarts(o, 30)),
}


@pytest.mark.parametrize("name", SCHEDULERS)
def test_the_table_is_what_the_scheduler_would_have_done(name):
    model, optimizer = build()
    scheduler = SCHEDULERS[name](optimizer)
    described = json.loads(Model(model, optimizer).describe())
    done, shares = np.array(described["schedule"]["points"]).T
    peak = described["rate"]["adam"]
    assert [t["group"]["rate_share"] for t in described["tensors"]] == pytest.approx([1, 0.5])
    for step in range(STEPS):
        ours = peak * np.interp(step / STEPS, done, shares)
        assert ours == pytest.approx(optimizer.param_groups[0]["lr"], rel=0.02, abs=peak / 5000)
        optimizer.step()
        scheduler.step()


def early_only(optimizer):
    """No rate at all in the second half, where the run's own schedule would have some."""
    return relaywood.plan_scheduler(lr.MultiStepLR(optimizer, [50], gamma=0), steps=100)


@pytest.mark.parametrize("when", ["before the wrap", "after the wrap"])
def test_a_run_follows_the_scheduler_however_often_it_is_stepped(tmp_path, when):
    model, inner = build()
    scheduler = early_only(inner)
    [folder] = relaywood.found_locally(model, inner, tmp_path, stations=1, planned_s=6)
    if when == "after the wrap":
        model, inner = build()
    with relaywood.Optimizer(model, inner, folder) as optimizer:
        if when == "after the wrap":
            scheduler = early_only(optimizer)
        seen = []
        while optimizer.running:
            # The second half pulls the other way, in vain.
            progress = optimizer.status().progress
            (sum(model).sum() * (-1 if progress < 0.55 else 100)).backward()
            optimizer.step()
            for _ in range(10):
                scheduler.step()
            seen.append((progress, scheduler.get_last_lr()[0], model[0][0].item()))
            time.sleep(0.005)
        optimizer.finish(timeout_s=120)
    assert {rate for _, rate, _ in seen[:1]} == {0.01} and seen[-1][1] == 0
    assert any(rate == 0.01 for progress, rate, _ in seen if progress > 0.1)
    halfway = next(weight for progress, _, weight in seen if progress > 0.6)
    assert halfway > 0 and seen[-1][2] == pytest.approx(halfway, rel=0.01)
    torch.save(scheduler.state_dict(), file := io.BytesIO())
    scheduler.load_state_dict(torch.load(io.BytesIO(file.getvalue()), weights_only=False))


def stepped(optimizer):
    scheduler = lr.CosineAnnealingLR(optimizer, 10)
    optimizer.step()
    scheduler.step()
    return scheduler


REFUSED = {
    "ReduceLROnPlateau depends": lr.ReduceLROnPlateau,
    "has no end.*plan_scheduler": lambda o: lr.ExponentialLR(o, 0.9),
    "LambdaLR has no end": lambda o: lr.LambdaLR(o, lambda step: 0.5**step),
    "two schedulers": lambda o: (lr.PolynomialLR(o), lr.CosineAnnealingLR(o, 10)),
    "different shapes": lambda o: lr.CosineAnnealingLR(o, 10, eta_min=0.004),
    "stepped already": stepped,
    "cannot find": lambda o: o.param_groups[0].update(initial_lr=0.01),
}


@pytest.mark.parametrize("words", REFUSED)
def test_what_is_not_a_function_of_progress_is_refused(tmp_path, words):
    model, optimizer = build()
    _kept = REFUSED[words](optimizer)
    with pytest.raises(relaywood.UnsupportedError, match=words):
        relaywood.save(model, optimizer, tmp_path / "start.safetensors")


@pytest.mark.parametrize(
    ("in_run", "here", "words"),
    [
        ("cosine", "linear", "the scheduler differs: 0% through"),
        ("cosine", None, "the run has a scheduler, CosineAnnealingLR"),
        (None, "cosine", "make it before the run is founded"),
    ],
)
def test_a_scheduler_that_is_not_the_runs_is_refused(tmp_path, in_run, here, words):
    model, inner = build()
    _founders = in_run and SCHEDULERS[in_run](inner)
    [folder] = relaywood.found_locally(model, inner, tmp_path, stations=1, planned_s=600)
    with relaywood.Optimizer(*build(), folder) as optimizer:
        _ours = here and SCHEDULERS[here](optimizer)
        for _ in range(2):
            with pytest.raises(relaywood.MismatchError, match=words):
                optimizer.step()
        assert optimizer.status().steps == 0


def test_a_rate_that_a_script_steers_behind_the_schedulers_back_is_refused(start):
    knob, kept = [1.0], []

    def scheduled():
        model, inner = build()
        kept.append(lr.LambdaLR(inner, lambda step: knob[0] * (1 - step / STEPS)))
        return model, inner

    [(_, optimizer)] = start(scheduled)
    optimizer.step()
    kept[-1].step()
    knob[0] = 0.1
    with pytest.raises(relaywood.UnsupportedError, match="function of the step alone"):
        kept[-1].step()
    knob[0], optimizer.param_groups[0]["lr"] = 1.0, 0.5
    with pytest.raises(relaywood.UnsupportedError, match="lr was changed"):
        kept[-1].step()
