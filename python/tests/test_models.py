"""Whatever a model is made of, the stations end with the same one, and it has learnt."""

import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import safetensors.torch
import torch
from torch import nn

import relaywood


class Speller(nn.Module):
    """A transformer with a tied head, a frozen layer, an unused parameter, and BatchNorm."""

    def __init__(self) -> None:
        super().__init__()
        self.embed = nn.Embedding(20, 32)
        nn.init.normal_(self.embed.weight, std=0.2)
        self.frozen = nn.Linear(32, 32, bias=False).requires_grad_(False)
        nn.init.eye_(self.frozen.weight)
        self.block = nn.TransformerEncoderLayer(32, 2, 64, dropout=0.0, batch_first=True)
        self.norm = nn.BatchNorm1d(32)
        self.head = nn.Linear(32, 20, bias=False)
        self.head.weight = self.embed.weight
        self.unused = nn.Parameter(torch.tensor(0.0))

    def forward(self, letters):
        return self.head(self.norm(self.block(self.frozen(self.embed(letters))).flatten(0, 1)))


def speller():
    model = Speller()
    return model, torch.optim.AdamW(model.parameters(), lr=3e-3)


def spelling_loss(model):
    letters = torch.randint(20, (8, 4))
    return nn.functional.cross_entropy(model(letters), (letters.flatten() * 7 + 3) % 20)


def train_together(stations, loss):
    """Steps every station until the run is over, and finishes it."""
    while any(optimizer.running for _, optimizer in stations):
        for index, (model, optimizer) in enumerate(stations):
            optimizer.zero_grad()
            loss(model, index).backward()
            optimizer.step()
        time.sleep(0.005)
    with ThreadPoolExecutor(len(stations)) as pool:
        list(pool.map(lambda station: station[1].finish(timeout_s=120), stations))


def same_parameters(a, b):
    return all(torch.equal(p, q) for p, q in zip(a.parameters(), b.parameters(), strict=True))


def test_stations_start_from_the_founders_weights_whatever_their_own(start, tmp_path):
    (first, _), (second, _) = start(speller, stations=2)
    founder = Speller()
    assert not same_parameters(first, founder)
    founder.load_state_dict(safetensors.torch.load_file(tmp_path / "station-0/start.safetensors"))
    assert same_parameters(first, founder) and same_parameters(second, founder)


def test_a_transformer_learns_and_its_export_loads(start, tmp_path, command):
    stations = start(speller, stations=3, planned_s=15)
    train_together(stations, lambda model, _: spelling_loss(model))
    model = stations[0][0]
    assert all(same_parameters(model, other) for other, _ in stations)
    assert model.head.weight is model.embed.weight
    assert torch.equal(model.frozen.weight, torch.eye(32))
    assert model.unused.item() == 0
    assert spelling_loss(model.eval()) < 0.5, "chance is 3.0"

    path = tmp_path / "model.safetensors"
    subprocess.run([command, "export", tmp_path / "station-0", path], check=True)
    exported = Speller()
    exported.load_state_dict(safetensors.torch.load_file(path))
    torch.testing.assert_close(exported.state_dict(), model.state_dict(), rtol=0, atol=0)
    assert exported.norm.num_batches_tracked > 0


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float64])
def test_other_types_and_layouts_learn_from_skewed_data(start, dtype):
    def build():
        model = nn.ModuleList([nn.Embedding(2, 8, sparse=True), nn.Conv2d(8, 8, 2, bias=False)])
        model.to(dtype, memory_format=torch.channels_last)
        return model, torch.optim.SGD(model.parameters(), lr=0.02, momentum=0.9)

    def loss(model, index):
        """Each station knows of only one of the two rows."""
        image = model[0](torch.tensor([index]))[..., None, None].expand(1, 8, 2, 2)
        return (model[1](image).float() - (2 * index - 1)).square().mean()

    stations = start(build, stations=2, planned_s=10)
    train_together(stations, loss)
    (model, _), (other, _) = stations
    assert same_parameters(model, other)
    assert {parameter.dtype for parameter in model.parameters()} == {dtype}
    assert loss(model, 0) < 0.05 and loss(model, 1) < 0.05


def test_a_large_model_is_moved_in_every_fragment(start):
    def build():
        model = nn.Linear(2048, 4100)
        return model, torch.optim.SGD(model.parameters(), lr=0.1)

    [(model, optimizer)] = start(build)
    before, deadline_s = model.weight.detach().clone(), time.monotonic() + 120
    while not ((model.weight - before).sum(dim=1) < 0).all():
        assert time.monotonic() < deadline_s
        model.weight.grad = torch.rand_like(before)
        optimizer.step()
    # A read of a large model skips what has not been sealed again, but not after a validation.
    with optimizer.validation():
        model.weight.fill_(torch.nan)
    while model.weight.isnan().any():
        assert time.monotonic() < deadline_s
        optimizer._station._read()


@pytest.mark.parametrize("kind", [torch.optim.SGD, torch.optim.AdamW])
def test_weight_decay_reaches_only_the_groups_that_ask_for_it(start, kind):
    def build():
        model = nn.ParameterList([torch.ones(4), torch.ones(4)])
        groups = [{"params": [model[0]]}, {"params": [model[1]], "weight_decay": 0.0}]
        return model, kind(groups, lr=0.01, weight_decay=0.5)

    def loss(model, _):
        """Only the first entry of each has a gradient."""
        return sum((vector[0] - 2).square() for vector in model)

    stations = start(build, planned_s=3)
    train_together(stations, loss)
    decayed, spared = stations[0][0]
    assert decayed[1] < 0.99 and spared[1] == 1


def test_a_station_does_not_inherit_the_flushing_of_denormals(monkeypatch, tmp_path):
    def is_flushing():
        return sys.float_info.min / 2 == 0

    model, seen = nn.Linear(2, 2), []
    monkeypatch.setattr("relaywood._optimizer.Station", lambda *_: seen.append(is_flushing()))
    can_flush = torch.set_flush_denormal(True)
    try:
        relaywood.Optimizer(model, torch.optim.SGD(model.parameters(), lr=0.1), tmp_path)
        assert seen == [False] and is_flushing() == can_flush
    finally:
        torch.set_flush_denormal(False)


def test_each_group_moves_at_its_own_rate(start):
    def build():
        model = nn.ParameterList([torch.zeros(4), torch.zeros(4)])
        groups = [{"params": [model[0]]}, {"params": [model[1]], "lr": 1e-3}]
        return model, torch.optim.AdamW(groups, lr=1e-2, weight_decay=0.0)

    stations = start(build, planned_s=3)
    train_together(stations, lambda model, _: -sum(vector.sum() for vector in model))
    quick, slow = stations[0][0]
    assert (quick / slow).tolist() == pytest.approx([10] * 4, rel=0.01)


def test_a_rate_given_at_the_founding_leaves_the_optimizer_and_its_decay(tmp_path, command):
    def build():
        model = nn.ParameterList([torch.ones(4)])
        return model, torch.optim.AdamW(model.parameters(), lr=1e-6, weight_decay=0.5)

    [folder] = relaywood.found_locally(*build(), tmp_path, stations=1, planned_s=600)
    shutil.rmtree(folder / "state")
    for path in folder.glob("*"):
        if path.name not in ("key", "card.toml", "station.toml"):
            path.rename(tmp_path / path.name)
    found = ["found", "again", folder / "card.toml", "--weights", "start.safetensors"]
    subprocess.run([command, *found, "--duration=3s", "--rate=0.01"], cwd=tmp_path, check=True)
    subprocess.run([command, "join", folder, "again/invitation"], cwd=tmp_path, check=True)
    model, inner = build()
    with relaywood.Optimizer(model, inner, folder) as optimizer:
        train_together([(model, optimizer)], lambda model, _: (model[0][0] - 2).square())
    assert model[0][1] < 0.999, "only AdamW's decay moves a value that has no gradient"


def test_every_difference_from_the_run_is_named(tmp_path):
    [folder] = relaywood.found_locally(*speller(), tmp_path, stations=1, planned_s=600)
    model = Speller()
    model.head.weight = nn.Parameter(torch.zeros(20, 32))
    model.norm = nn.BatchNorm1d(16)
    nn.init.zeros_(model.frozen.weight)
    with pytest.raises(relaywood.MismatchError) as caught:
        relaywood.Optimizer(model, torch.optim.AdamW(model.parameters(), lr=1e-3), folder)
    for difference in [
        'embed.weight is tied to ["head.weight"] in the run, but to [] here',
        "head.weight [20, 32] is here, but not in the run",
        "norm.bias is [32] in the run, but [16] here",
        "lr is 0.003 in the run, but 0.001 here",
        "the checksum of frozen frozen.weight is",
    ]:
        assert difference in str(caught.value)
    assert "block" not in str(caught.value)


def test_an_optimizer_that_relaywood_cannot_stand_in_for_is_refused(tmp_path):
    model = nn.Linear(2, 2)
    with pytest.raises(TypeError, match="not LBFGS"):
        relaywood.Optimizer(model, torch.optim.LBFGS(model.parameters()), tmp_path)
    with pytest.raises(ValueError, match="that the model does not"):
        relaywood.Optimizer(model, torch.optim.SGD(nn.Linear(2, 2).parameters()), tmp_path)
