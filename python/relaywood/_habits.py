"""Habits of PyTorch scripts that a run cannot honour. Each would give a wrong model unnoticed, so
each raises an error that names it and the way round it."""

from __future__ import annotations

import math
from typing import TYPE_CHECKING, Any

import torch
from torch import Tensor, nn

from ._native import UnsupportedError

if TYPE_CHECKING:
    from ._model import Model

#: The optimizers that a run stands in for. A subclass may have a step of its own, so it is not one.
#: Muon came with PyTorch 2.9.
KINDS = tuple(
    vars(torch.optim)[name]
    for name in ("SGD", "Adam", "AdamW", "Muon")
    if name in vars(torch.optim)
)
#: The settings of a parameter group that a run is founded with.
SETTINGS = ("lr", "weight_decay", "momentum", "dampening", "maximize")
#: How many of each tensor's values are watched for edits in a step.
WINDOW = 4096

LATE_SCHEDULER = (
    "a scheduler was made after training had begun: make it before the loop, and before the run is"
    " founded. A SequentialLR can change from one scheduler to another"
)
NEW_GROUP = (
    "add_param_group cannot add to a run that has been founded: give the optimizer every parameter"
    " from the start. One that gets no gradient is left alone until it does"
)
EDITED_WEIGHTS = (
    "{} was changed outside step(), and the run would throw that away. For a constraint or pruning,"
    " use torch.nn.utils.parametrize or a mask in forward(). Load pretrained weights before founding"
    " the run. A station resumes by itself, so load nothing to resume, or the optimizer's state too."
    " Never step the inner optimizer"
)


def check_founding(module: nn.Module, optimizers: list[torch.optim.Optimizer]) -> None:
    """Refuses what can be seen before the first step."""
    for optimizer in optimizers:
        _check_optimizer(optimizer)
    if len({type(optimizer) is torch.optim.SGD for optimizer in optimizers}) > 1:
        raise UnsupportedError("SGD cannot share a model with Adam or Muon: use one or the other")
    held = [p for each in optimizers for group in each.param_groups for p in group["params"]]
    if len(set(held)) < len(held):
        raise ValueError("the optimizers hold a parameter twice: give each parameter to just one")
    for name, layer in module.named_modules():
        if isinstance(layer, nn.Embedding | nn.EmbeddingBag) and layer.max_norm is not None:
            raise UnsupportedError(
                f"max_norm makes {name} edit its own weights, and the run would throw that away:"
                " drop it, and apply torch.renorm to the layer's output"
            )


def _check_optimizer(optimizer: torch.optim.Optimizer) -> None:
    if type(optimizer) not in KINDS:
        *some, last = (kind.__name__ for kind in KINDS)
        kind = type(optimizer).__name__
        raise TypeError(f"Relaywood stands in for {', '.join(some)} or {last}, not {kind}")
    if any(group.get("maximize") for group in optimizer.param_groups):
        raise ValueError("Relaywood only minimises: negate the loss, and drop `maximize`")
    if optimizer._optimizer_step_pre_hooks or optimizer._optimizer_step_post_hooks:
        raise UnsupportedError(
            "the inner optimizer is never stepped, so its step hooks would never run: register them"
            " on the relaywood.Optimizer"
        )


class Watch:
    """Notices when a script changes, between two steps, what only the run may change."""

    def __init__(self, model: Model) -> None:
        self._model = model
        groups = self._groups = model.groups
        self.remember_settings()
        self._sizes = [len(group["params"]) for group in groups]
        given = {parameter for group in groups for parameter in group["params"]}
        self._frozen = {name: tensor for name, tensor in model.frozen.items() if tensor in given}
        self._turn = 0
        #: Flat views of the parameters. Making hundreds at each step would take milliseconds.
        self._flats: dict[int, Tensor | None] = {}
        self._weights, self._lengths = torch.empty(0), [0]

    def remember_settings(self) -> None:
        self._settings = [_settings(group) for group in self._model.groups]

    def remember_weights(self) -> None:
        """Call it whenever the run has written the weights."""
        self._turn += 1
        windows = self._windows()
        self._weights, self._lengths = torch.cat(windows), [window.numel() for window in windows]

    def check_groups(self) -> None:
        groups = self._model.groups
        if [len(group["params"]) for group in groups] != self._sizes:
            raise UnsupportedError(NEW_GROUP)
        if any(now is not first for now, first in zip(groups, self._groups, strict=True)):
            raise UnsupportedError(
                "load_state_dict was called on the inner optimizer, which the run does not use:"
                " call it on the relaywood.Optimizer"
            )

    def check_settings(self) -> None:
        self.check_groups()
        for group, founded in zip(self._groups, self._settings, strict=True):
            if "initial_lr" in group and not self._model.schedule:
                raise UnsupportedError(LATE_SCHEDULER)
            for key, value in _settings(group).items():
                if value != founded[key]:
                    raise UnsupportedError(
                        f"{key} was changed from {founded[key]} to {value}, but a run keeps the"
                        " settings that it was founded with: set it before founding. For the rate,"
                        " use a scheduler such as LambdaLR"
                    )

    def check(self) -> None:
        self.check_settings()
        for name, parameter in self._frozen.items():
            if parameter.requires_grad:
                raise UnsupportedError(
                    f"{name} was unfrozen, but is not in the run, since it was frozen at the"
                    " founding: found and wrap with it trainable, and freeze it after the wrap"
                )
        # On a GPU, one comparison is far quicker than one for each tensor.
        together = torch.cat(windows := self._windows())
        if together.equal(self._weights.to(together)):
            return
        befores = self._weights.split_with_sizes(self._lengths)
        for trained, before, now in zip(self._model.trained, befores, windows, strict=True):
            if not _is_same(before.to(now), now):
                raise UnsupportedError(EDITED_WEIGHTS.format(trained.names[0]))

    def _windows(self) -> list[Tensor]:
        """Some values of each parameter, and others the next time. An edit through `.data` leaves
        no other trace, and a large model is too large to compare at every step."""
        windows, device = [], self._model.parameters[0].device
        for index, parameter in enumerate(self._model.parameters):
            window = self._flats.get(index)
            if window is None or window.data_ptr() != parameter.data_ptr():
                window = parameter.detach().reshape(-1)
                self._flats[index] = window if parameter.is_contiguous() else None
            if (size := window.numel()) > WINDOW:
                start = self._turn % math.ceil(size / WINDOW) * WINDOW
                window = window[start : start + WINDOW]
            windows.append(window if window.device == device else window.to(device))
        return windows


def _settings(group: dict[str, Any]) -> dict[str, float]:
    return {key: float(group.get(key, 0)) for key in SETTINGS}


def _is_same(before: Tensor, now: Tensor) -> bool:
    """Weights that were moved and put back, as by SAM, may be off by a rounding."""
    if torch.equal(before, now):
        return True
    slack = 64 * torch.finfo(now.dtype).eps if now.dtype.itemsize > 2 else 0.02
    return bool((now - before).abs().max() <= slack * before.abs().max().clamp(min=0.01))
