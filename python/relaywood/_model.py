"""What Relaywood needs to know about a model and the optimizer that its user chose for it."""

from __future__ import annotations

import hashlib
import json
from collections.abc import Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch.nn.parallel import DistributedDataParallel

from ._buffers import Buffers
from ._files import Location
from ._groups import Optimizers, Trained, translate
from ._habits import check_founding
from ._schedule import Schedule
from ._tensors import as_array, save_tensors


class Model:
    """A module, with its tensors sorted into trained ones, frozen ones and buffers."""

    def __init__(self, module: nn.Module, optimizer: Optimizers) -> None:
        module, self.ddp = _unwrap(module)
        self.module, self.buffers = module, Buffers(module)
        self.optimizers = list(optimizer) if isinstance(optimizer, Sequence) else [optimizer]
        check_founding(module, self.optimizers)

        groups = {
            parameter: (type(each), group)
            for each in self.optimizers
            for group in each.param_groups
            for parameter in group["params"]
        }
        tables = {
            m.weight for m in module.modules() if isinstance(m, nn.Embedding | nn.EmbeddingBag)
        }
        names: dict[nn.Parameter, list[str]] = {}
        for name, parameter in module.named_parameters(remove_duplicate=False):
            names.setdefault(parameter, []).append(name)
        if strays := [p for p in groups if p not in names]:
            raise ValueError(f"the optimizer holds {len(strays)} tensor(s) that the model does not")

        self._sources: list[tuple[list[str], nn.Parameter, type, dict[str, Any], bool]] = []
        self.frozen: dict[str, Tensor] = {}
        for parameter, keys in sorted(names.items(), key=lambda item: sorted(item[1])):
            if not (parameter.requires_grad and parameter in groups):
                self.frozen[min(keys)] = parameter
            elif parameter.is_floating_point():
                kind, group = groups[parameter]
                self._sources.append((sorted(keys), parameter, kind, group, parameter in tables))
            else:
                raise TypeError(f"{keys[0]} is {parameter.dtype}; Relaywood trains real numbers")
        if not self._sources:
            raise ValueError("the model has no parameter to train")
        self.parameters = [parameter for _, parameter, *_ in self._sources]
        self.schedule: Schedule | None = None
        self.read_rates()

    def read_rates(self, *wrappers: torch.optim.Optimizer) -> None:
        """Reads the groups' settings, and any scheduler of the optimizers or of their wrappers."""
        self.schedule = Schedule.find([*self.optimizers, *wrappers], self.groups, self.schedule)
        self.trained: list[Trained] = [
            translate(names, parameter, kind, self._at_peak(group), is_table)
            for names, parameter, kind, group, is_table in self._sources
        ]

    def _at_peak(self, group: dict[str, Any]) -> dict[str, Any]:
        return group | {"lr": self.schedule.peak(group)} if self.schedule else group

    @property
    def groups(self) -> list[dict[str, Any]]:
        """Every optimizer's parameter groups."""
        return [group for optimizer in self.optimizers for group in optimizer.param_groups]

    def describe(self) -> str:
        """All that must be the same at every station, as a run's settings hold it."""
        kinds = sorted({type(optimizer).__name__ for optimizer in self.optimizers})
        notes = {"the optimizer": " and ".join(kinds)}
        for key in ("lr", "weight_decay", "momentum"):
            groups = map(self._at_peak, self.groups)
            if values := sorted({float(group[key]) for group in groups if key in group}):
                notes[key] = " and ".join(f"{value:g}" for value in values)
        rate = max(trained.rate for trained in self.trained)
        rates = {"sgd" if "SGD" in kinds else "adam": rate}
        for name, tensor in self.frozen.items():
            notes[f"the checksum of frozen {name}"] = _checksum(tensor)
        tensors = [
            {
                "name": t.names[0],
                "shape": list(t.parameter.shape),
                "aliases": t.names[1:],
                "group": {
                    "rate_share": t.rate / rate if rate else 1.0,
                    "weight_decay": t.decay,
                    "muon": t.muon,
                },
                "by_value": t.by_value,
            }
            for t in self.trained
        ]
        buffers = [{"name": n, "shape": list(s)} for n, s in self.buffers.statistics.items()]
        schedule = self.schedule and self.schedule.describe()
        parts = {"tensors": tensors, "buffers": buffers, "notes": notes}
        return json.dumps(parts | {"rate": rates, "schedule": schedule})

    def save(self, path: Location) -> None:
        """Writes the whole `state_dict`, marked so that a run can be founded from it."""
        save_tensors(self.module.state_dict(), path, {"relaywood": self.describe()})

    def take_gradients(self) -> list[Tensor | None]:
        """Leaves every `.grad` None, since another thread may go on reading them."""
        gradients = [parameter.grad for parameter in self.parameters]
        for parameter in self.parameters:
            parameter.grad = None
        return gradients

    def is_lent(self, gradient: Tensor) -> bool:
        """Whether the next backward pass may overwrite it: it is in a bucket of DDP's, or the script's."""
        return gradient._is_view() or bool(self.ddp and self.ddp.gradient_as_bucket_view)

    def add_weight_decay(self, gradients: list[Tensor | None]) -> None:
        """Adds SGD's or Adam's L2 penalty to the gradients. AdamW's is part of the sealed step."""
        for index, (trained, gradient) in enumerate(zip(self.trained, gradients, strict=True)):
            if gradient is not None and trained.penalty:
                weights = trained.parameter.detach()
                gradients[index] = gradient.detach().to_dense().add_(weights, alpha=trained.penalty)


def _unwrap(module: nn.Module) -> tuple[nn.Module, DistributedDataParallel | None]:
    """Takes off `torch.compile` and DDP, which would put prefixes on the names at some stations."""
    ddp = None
    while True:
        ddp = module if isinstance(module, DistributedDataParallel) else ddp
        is_parallel = isinstance(module, DistributedDataParallel | nn.DataParallel)
        if (inner := module._modules.get("module" if is_parallel else "_orig_mod")) is None:
            return module, ddp
        module = inner


def _checksum(tensor: Tensor) -> str:
    # At bf16's precision, so that a station may keep its frozen weights in either type.
    rounded = tensor.detach().to("cpu", torch.bfloat16).contiguous()
    return hashlib.sha256(as_array(rounded).data).hexdigest()[:12]
