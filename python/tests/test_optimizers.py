"""The user's optimizers mean to a run what they meant to PyTorch."""

import json

import pytest
import safetensors
import torch
from test_models import train_together
from torch import nn

import relaywood


def described(model, optimizer, tmp_path):
    """The run's rate, and each tensor's settings by name."""
    relaywood.save(model, optimizer, tmp_path / "start")
    with safetensors.safe_open(tmp_path / "start", "pt") as file:
        run = json.loads(file.metadata()["relaywood"])
    return run["rate"], {tensor["name"]: tensor for tensor in run["tensors"]}


@pytest.mark.parametrize("adjustment", [None, "match_rms_adamw"])
@pytest.mark.parametrize("shape", [(32, 128), (128, 32)])
def test_muons_length_and_decay_become_those_of_a_step_of_pytorchs(tmp_path, adjustment, shape):
    model = nn.ParameterList([torch.zeros(shape), torch.ones(shape)])
    muon = torch.optim.Muon(model.parameters(), 0.02, weight_decay=0.5, adjust_lr_fn=adjustment)
    rate, tensors = described(model, muon, tmp_path)
    model[0].grad, model[1].grad = torch.randn(shape), torch.zeros(shape)
    muon.step()
    length, decay = model[0].detach().square().mean().sqrt(), 1 - model[1][0, 0].item()
    # Five steps of Newton-Schulz leave the singular values between 0.7 and 1.2.
    assert 0.2 * rate["adam"] == pytest.approx(length.item(), rel=0.3)
    assert rate["adam"] * tensors["1"]["group"]["weight_decay"] == pytest.approx(decay, rel=1e-3)


def test_tables_go_value_by_value_and_a_group_can_choose(tmp_path):
    model = nn.Sequential(nn.Embedding(9, 4), nn.Linear(4, 4), nn.Linear(4, 4), nn.Embedding(9, 4))
    groups = [
        {"params": model[:2].parameters()},
        {"params": model[2].parameters(), "precondition": False},
        {"params": model[3].parameters(), "precondition": True},
    ]
    _, tensors = described(model, torch.optim.AdamW(groups), tmp_path)
    assert [tensors[f"{at}.weight"]["by_value"] for at in range(4)] == [True, False, True, False]


def test_optimizers_that_cannot_share_a_model_are_refused(tmp_path):
    model = nn.Linear(4, 4)
    muon = torch.optim.Muon([model.weight])
    with pytest.raises(relaywood.UnsupportedError, match="SGD cannot share"):
        described(model, [muon, torch.optim.SGD([model.bias])], tmp_path)
    with pytest.raises(ValueError, match="a parameter twice"):
        described(model, [muon, torch.optim.AdamW(model.parameters())], tmp_path)


def test_muon_beside_adamw_trains_a_model_with_a_table(start):
    def build():
        model = nn.Sequential(nn.Embedding(200, 8), nn.Linear(8, 16, bias=False), nn.Linear(16, 1))
        rest = [*model[0].parameters(), *model[2].parameters()]
        return model, [torch.optim.Muon(model[1].parameters(), 0.02), torch.optim.AdamW(rest, 0.1)]

    def loss(model, station):
        """Each station has half of the rows."""
        rows = torch.randint(100, (32,)) + 100 * station
        return nn.functional.mse_loss(model(rows), wanted[rows])

    wanted = torch.randn(200, 1)
    stations = start(build, stations=2, planned_s=8)
    train_together(stations, loss)
    assert nn.functional.mse_loss(stations[0][0](torch.arange(200)), wanted) < 0.1
