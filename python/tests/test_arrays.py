"""Stations whose trainers have only arrays."""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import safetensors.numpy
import torch

import relaywood
from relaywood import arrays

FIRST = {"weight": np.zeros((1, 4)), "bias": np.zeros(1)}
ADAMW = arrays.AdamW(lr=0.05, weight_decay=0.01)


def loss_and_gradients(weights, feature):
    """Only one feature varies, so a station alone learns only its own weight."""
    x = np.zeros((32, 4))
    x[:, feature] = np.random.normal(size=32)
    errors = x @ weights["weight"].T + weights["bias"] - (x @ [[1], [-1], [0], [0]] + 0.5)
    return (errors**2).mean(), {"weight": 2 * errors.T @ x / 32, "bias": 2 * errors.mean(axis=0)}


@pytest.mark.parametrize("optimizer", [ADAMW, arrays.SGD(lr=0.05)])
def test_a_station_of_arrays_and_one_of_pytorch_learn_from_each_other(tmp_path, optimizer):
    ours, theirs = arrays.found_locally(FIRST, optimizer, tmp_path, stations=2, planned_steps=800)

    def with_arrays():
        with arrays.Station(FIRST, optimizer, ours) as station:
            while station.running:
                loss, gradients = loss_and_gradients(station.weights, 0)
                station.step(gradients, loss=loss)
                time.sleep(0.01)
            station.finish(timeout_s=120)
            with station.validation() as report:
                assert report(0.0)
        return station.weights

    def with_pytorch():
        model = torch.nn.Linear(4, 1)
        inner = getattr(torch.optim, type(optimizer).__name__)
        settings = {key: value for key, value in vars(optimizer).items() if value != ()}
        with relaywood.Optimizer(model, inner(model.parameters(), **settings), theirs) as station:
            while station.running:
                weights = {name: tensor.numpy() for name, tensor in model.state_dict().items()}
                loss, gradients = loss_and_gradients(weights, 1)
                for name, parameter in model.named_parameters():
                    parameter.grad = parameter.new_tensor(gradients[name])
                station.step(loss=loss)
                time.sleep(0.01)
            station.finish(timeout_s=120)
        return model.weight.detach().numpy()

    with ThreadPoolExecutor(2) as pool:
        weights, other = pool.map(lambda train: train(), (with_arrays, with_pytorch))
    assert np.array_equal(weights["weight"], other)
    assert [*weights["weight"][0], *weights["bias"]] == pytest.approx([1, -1, 0, 0, 0.5], abs=0.2)
    assert np.array_equal(safetensors.numpy.load_file(ours / "best.safetensors")["weight"], other)


def test_an_edit_or_a_gradient_of_another_shape_is_refused(tmp_path):
    [folder] = arrays.found_locally(FIRST, ADAMW, tmp_path, stations=1, planned_s=600)
    with arrays.Station(FIRST, ADAMW, folder) as station:
        with pytest.raises(ValueError, match="read-only"):
            station.weights["bias"][0] = 1
        with pytest.raises(ValueError, match=r"'weight', \(4, 1\)"):
            station.step(FIRST | {"weight": np.zeros((4, 1))})
        assert station.status().steps == 0


def test_only_the_names_that_need_torch_ask_for_it():
    script = "import sys; sys.modules['torch'] = None; import relaywood; relaywood.arrays.Station"
    subprocess.run([sys.executable, "-c", script], check=True)
    asked = [sys.executable, "-c", f"{script}; relaywood.Optimizer"]
    said = subprocess.run(asked, capture_output=True, text=True, check=False).stderr
    assert "pip install 'relaywood[torch]'" in said
