"""What the settings of a PyTorch parameter group mean to a run. docs/your-settings.md lists them."""

from __future__ import annotations

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import torch
from torch import nn

#: One optimizer, or several that share out a model's parameters, as Muon and AdamW do.
Optimizers = torch.optim.Optimizer | Sequence[torch.optim.Optimizer]
#: The root mean square of Adam's step against its rate, to which Muon's can be matched.
ADAM_LENGTH = 0.2


@dataclass(frozen=True)
class Trained:
    """A parameter that the run trains."""

    #: Its keys in the `state_dict`. A tied parameter has several.
    names: list[str]
    parameter: nn.Parameter
    #: SGD's rate with a momentum of 0.9, or else Adam's, that moves it as far as its own does.
    rate: float
    #: The weight decay that acts on the weights at that rate, as in AdamW.
    decay: float
    #: The weight decay that acts through the gradient, as in SGD and Adam.
    penalty: float
    #: Whether it takes Adam's own step, value by value, though it may be a matrix.
    by_value: bool
    #: Whether it is a matrix of Muon's.
    muon: bool = False


def translate(
    names: list[str], parameter: nn.Parameter, kind: type, group: dict[str, Any], is_table: bool
) -> Trained:
    """A parameter of a `group` in an optimizer of this `kind`."""
    rate, decay = float(group["lr"]), float(group["weight_decay"])
    if kind is torch.optim.SGD:
        reach = (1 - group["dampening"]) / (1 - group["momentum"]) if group["momentum"] else 1
        return Trained(names, parameter, rate * reach / 10, 0.0, decay, by_value=False)
    by_value = not group.get("precondition", kind.__name__ == "Muon" or not is_table)
    if kind.__name__ == "Muon":
        # Muon's decay goes by `lr` itself, and not by the rate that it adjusts to the shape.
        times = _muon_length(parameter.shape, group["adjust_lr_fn"]) / ADAM_LENGTH
        return Trained(names, parameter, rate * times, decay / times, 0.0, by_value, muon=True)
    if kind is torch.optim.AdamW or group.get("decoupled_weight_decay"):
        return Trained(names, parameter, rate, decay, 0.0, by_value)
    return Trained(names, parameter, rate, 0.0, decay, by_value)


def _muon_length(shape: torch.Size, adjustment: str | None) -> float:
    """The root mean square of Muon's step against its rate."""
    rows, columns = shape
    if adjustment == "match_rms_adamw":
        return ADAM_LENGTH
    ratio = rows / columns if adjustment == "spectral_unclamped" else max(1, rows / columns)
    return math.sqrt(ratio / max(rows, columns))
