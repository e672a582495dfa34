"""What scripts do besides `backward()` and `step()` is honoured, or refused with the way round."""

import multiprocessing
import signal
import time

import pytest
import torch
from torch import nn
from torch.optim.lr_scheduler import CosineAnnealingLR, ExponentialLR

import relaywood


def build():
    model = nn.Sequential(nn.Linear(4, 2000), nn.Tanh(), nn.Linear(2000, 1))
    model[0].bias.requires_grad_(False).zero_()
    return model, torch.optim.AdamW(model.parameters(), lr=1e-3)


def loss_of(model):
    x = torch.randn(16, 4)
    return (model(x) - x[:, :1]).square().mean()


def step(model, optimizer):
    loss_of(model).backward()
    optimizer.step()
    time.sleep(0.005)


def step_inner(model, optimizer):
    loss_of(model).backward()
    optimizer._model.optimizers[0].step()


HABITS = {
    "after training had begun": lambda _, optimizer: ExponentialLR(optimizer, 0.5),
    "lr was changed from 0.001 to 0.5": lambda _, o: o.param_groups[0].update(lr=0.5),
    "weight_decay was changed": lambda _, o: o.param_groups[0].update(weight_decay=0.5),
    "0.bias was unfrozen": lambda model, _: model.requires_grad_(True),
    "add_param_group": lambda _, o: o.add_param_group({"params": nn.Linear(1, 1).parameters()}),
    "2.weight was changed": lambda model, _: model[2].weight.data.clamp_(min=0),
    "0.weight was changed": lambda model, _: model[0].weight.data[-1].fill_(9),
    "load nothing to resume": lambda model, _: model.load_state_dict(build()[0].state_dict()),
    "on the inner optimizer": lambda _, o: o._model.optimizers[0].load_state_dict(o.state_dict()),
    "Never step the inner": step_inner,
}


@pytest.mark.parametrize("words", HABITS)
def test_a_habit_that_cannot_be_honoured_is_named(start, words):
    [(model, optimizer)] = start(build)
    step(model, optimizer)
    with pytest.raises(relaywood.UnsupportedError, match=words):
        for _ in range(2):
            HABITS[words](model, optimizer)
            step(model, optimizer)


def test_a_refused_step_changes_nothing(start):
    [(model, optimizer)] = start(build)
    assert optimizer.running
    optimizer.param_groups[0]["lr"] = 1.0
    with pytest.raises(relaywood.UnsupportedError):
        step(model, optimizer)
    assert optimizer.status().steps == 0 and model[0].weight.grad is not None
    optimizer.param_groups[0]["lr"] = 1e-3
    optimizer.step()
    assert optimizer.status().steps == 1


def test_what_can_be_seen_at_the_founding_is_refused_there(tmp_path):
    def refused(error, words, model, optimizer):
        with pytest.raises(error, match=words):
            relaywood.found_locally(model, optimizer, tmp_path, stations=1, planned_s=1)
        assert not list(tmp_path.iterdir())

    model, optimizer = build()
    optimizer.register_step_post_hook(lambda *_: None)
    refused(relaywood.UnsupportedError, "step hooks", model, optimizer)
    refused(ValueError, "maximize", model, torch.optim.SGD(model.parameters(), maximize=True))
    refused(TypeError, "not Lars", model, type("Lars", (torch.optim.SGD,), {})(model.parameters()))
    table = nn.Embedding(2, 2, max_norm=1)
    refused(relaywood.UnsupportedError, "max_norm", table, torch.optim.SGD(table.parameters()))


def test_weights_may_be_moved_and_put_back_or_cast(start):
    [(model, optimizer)] = start(build)
    nudge = torch.randn_like(model[2].weight) / 100
    model[2].weight.data.add_(nudge).sub_(nudge)
    step(model, optimizer)
    model.bfloat16()
    optimizer.step()


def test_a_parameter_rests_while_it_has_no_gradient_and_then_trains(start):
    def build():
        model = nn.ParameterList([torch.ones(4) for _ in range(3)])
        return model, torch.optim.AdamW(model.parameters(), lr=0.01, weight_decay=0.5)

    [(model, optimizer)] = start(build, planned_s=4)
    _, late, idle = model
    late.requires_grad_(False)
    while optimizer.running:
        if not late.requires_grad and optimizer.status().progress > 0.2:
            assert late.tolist() == [1] * 4
            late.requires_grad_(True)
        (model[0] + late).sum().backward()
        optimizer.step()
        time.sleep(0.005)
    optimizer.finish(timeout_s=120)
    assert idle.tolist() == [1] * 4 and late.max() < 1


def test_each_group_of_sgd_has_its_own_momentum(start):
    def build():
        model = nn.ParameterList([torch.zeros(4), torch.zeros(4)])
        groups = [{"params": [model[0]]}, {"params": [model[1]], "momentum": 0.0}]
        return model, torch.optim.SGD(groups, lr=1e-5, momentum=0.9)

    [(model, optimizer)] = start(build, planned_s=3)
    while optimizer.running:
        sum(model).sum().backward()
        optimizer.step()
        time.sleep(0.005)
    optimizer.finish(timeout_s=120)
    assert (model[0] / model[1]).tolist() == pytest.approx([10] * 4, rel=0.05)


def test_a_grad_scaler_unscales_and_skips(start, monkeypatch):
    [(model, optimizer)] = start(build)
    scaler, handed = torch.amp.GradScaler("cpu", init_scale=1024), []
    monkeypatch.setattr(optimizer._station, "step", lambda *given: handed.append(given))
    for factor in (torch.inf, 3.0):
        optimizer.zero_grad()
        loss = factor * model[2].bias.sum()
        scaler.scale(loss).backward()
        scaler.step(optimizer, loss=loss)
        scaler.update()
    [(gradients, value)] = handed
    assert gradients[1].item() == 3 and value == loss.item() and scaler.get_scale() == 512


@pytest.mark.filterwarnings("ignore:a gradient held")
def test_a_station_whose_gradients_are_never_finite_says_so(start):
    [(model, optimizer)] = start(build)
    with pytest.raises(relaywood.Error, match="100 gradients in a row"):
        for _ in range(100):
            (loss_of(model) * torch.nan).backward()
            optimizer.step()
    step(model, optimizer)


@pytest.mark.parametrize("asks_first", [True, False])
def test_a_scripts_own_way_of_resuming_ends_at_the_runs_newest_weights(tmp_path, asks_first):
    def scheduled():
        model, inner = build()
        return model, inner, CosineAnnealingLR(inner, 100)

    *founder, _scheduler = scheduled()
    [folder] = relaywood.found_locally(*founder, tmp_path, stations=1, planned_s=600)
    model, inner, scheduler = scheduled()
    with relaywood.Optimizer(model, inner, folder) as optimizer:
        step(model, optimizer)
        scheduler.step()
        torch.save([each.state_dict() for each in (optimizer, model, scheduler)], tmp_path / "old")
        while optimizer.status().round < 20:
            step(model, optimizer)

    model, inner, scheduler = scheduled()
    with relaywood.Optimizer(model, inner, folder) as optimizer:
        old = torch.load(tmp_path / "old")
        for each, state in zip((optimizer, model, scheduler), old, strict=True):
            each.load_state_dict(state)
        assert optimizer.running if asks_first else step(model, optimizer) is None
        assert not torch.equal(model[2].weight, old[1]["2.weight"])
        step(model, optimizer)
        assert optimizer.status().steps == 1
        # Once training has begun, that is a wish to go back, which one station cannot have.
        optimizer.load_state_dict(old[0])
        model.load_state_dict(old[1])
        with pytest.raises(relaywood.UnsupportedError, match="changed outside step"):
            step(model, optimizer)


def test_only_a_state_dict_of_this_run_is_taken(start):
    [(model, optimizer)] = start(build)
    optimizer.load_state_dict(optimizer.state_dict())
    with pytest.raises(relaywood.UnsupportedError, match="not of this run"):
        optimizer.load_state_dict(optimizer.state_dict() | {"relaywood": "another"})
    step(model, optimizer)
    optimizer.param_groups[0]["lr"] = 1.0
    with pytest.raises(relaywood.UnsupportedError, match="lr was changed"):
        optimizer.step()
    other, plain = build()
    step(other, plain)
    with pytest.raises(relaywood.UnsupportedError, match="momentum"):
        optimizer.load_state_dict(plain.state_dict())


def test_a_second_founding_is_refused_and_changes_nothing(tmp_path):
    def files():
        return {path: path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()}

    relaywood.found_locally(*build(), tmp_path, stations=2, planned_s=60)
    before = files()
    with pytest.raises(relaywood.Error, match="a run has been founded here"):
        relaywood.found_locally(*build(), tmp_path, stations=3, planned_s=60)
    assert files() == before


def test_sigterm_is_given_back_with_the_last_station(start):
    (_, first), (_, second) = start(build, stations=2)
    folder = first._station._buffers.parent
    first.close()
    # Only the main thread may take a signal, and `start` uses others.
    with relaywood.Optimizer(*build(), folder):
        second.close()
        assert signal.getsignal(signal.SIGTERM) != signal.SIG_DFL
    assert signal.getsignal(signal.SIGTERM) == signal.SIG_DFL


def test_the_round_is_that_of_the_weights_in_the_model(start):
    (model, optimizer), (_, idle) = start(build, stations=2)
    before = idle.status().round
    while optimizer.status().round < before + 10:
        step(model, optimizer)
    assert idle.status().round == before


def train_and_leave(rank, folder):
    torch.set_num_threads(1)
    model, optimizer = build()
    optimizer = relaywood.Optimizer(model, optimizer, folder)
    while optimizer.running:
        step(model, optimizer)
    if rank == 0:
        optimizer.finish(timeout_s=120)
    elif rank == 1:
        optimizer.close()


def test_a_run_closes_though_only_one_station_calls_finish(tmp_path):
    folders = relaywood.found_locally(*build(), tmp_path, stations=3, planned_s=2)
    spawn = multiprocessing.get_context("spawn").Process
    processes = [spawn(target=train_and_leave, args=place) for place in enumerate(folders)]
    for process in processes:
        process.start()
    try:
        for process in processes:
            process.join(timeout=180)
        assert [process.exitcode for process in processes] == [0] * 3
    finally:
        for process in processes:
            process.kill()
