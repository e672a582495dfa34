"""What Relaywood needs to know about a model and the optimizer that its user chose for it."""

from __future__ import annotations

import hashlib
import json
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
from torch import Tensor, nn

from ._files import Location, write_safely
from ._groups import Optimizers, Trained, translate
from ._habits import check_founding
from ._schedule import Schedule
from ._session import Array


class Model:
    """A module, with its tensors sorted into trained ones, frozen ones and buffers."""

    def __init__(self, module: nn.Module, optimizer: Optimizers) -> None:
        self.module = module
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
        schedule = self.schedule and self.schedule.describe()
        return json.dumps({"tensors": tensors, "notes": notes, "rate": rates, "schedule": schedule})

    def save(self, path: Location) -> None:
        """Writes the whole `state_dict`, marked so that a run can be founded from it."""
        save_tensors(self.module.state_dict(), path, {"relaywood": self.describe()})

    def add_weight_decay(self, gradients: list[Tensor | None]) -> None:
        """Adds SGD's or Adam's L2 penalty to the gradients. AdamW's is part of the sealed step."""
        for index, (trained, gradient) in enumerate(zip(self.trained, gradients, strict=True)):
            if gradient is not None and trained.penalty:
                weights = trained.parameter.detach().cpu()
                gradients[index] = _plain(gradient).add_(weights, alpha=trained.penalty)

    def buffers(self) -> dict[str, Tensor]:
        """The entries of the `state_dict` that are not parameters."""
        entries = self.module.state_dict(keep_vars=True).items()
        return {name: entry for name, entry in entries if not isinstance(entry, nn.Parameter)}

    def restore_buffers(self, path: Path) -> None:
        """Takes up the buffers as they were when this station last saved them."""
        saved = safetensors.torch.load_file(path)
        for name, buffer in self.module.named_buffers():
            if name in saved and saved[name].shape == buffer.shape:
                buffer.copy_(saved[name])


def average_buffers(model: nn.Module, files: Iterable[Location]) -> None:
    """Gives `model` the mean of several stations' buffers, such as BatchNorm's statistics.

    A file is a station's `buffers.safetensors`, or a model that it exported. Buffers that are not
    floating-point, such as counters, are left as they are.
    """
    entries = model.state_dict(keep_vars=True)
    buffers = model.named_buffers()
    ours = {name: b for name, b in buffers if name in entries and b.is_floating_point()}
    totals = {name: torch.zeros(b.shape, dtype=torch.float64) for name, b in ours.items()}
    if not (files := list(files)):
        raise ValueError("there are no files of buffers to average")
    for path in files:
        with safetensors.safe_open(path, "pt") as file:
            for name, total in totals.items():
                total += file.get_tensor(name)
    for name, buffer in ours.items():
        buffer.copy_(totals[name] / len(files))


class Weights:
    """The trained parameters as flat arrays that the station can write.

    An f32 or bf16 parameter in main memory is written where it lies. Any other goes through a copy.
    """

    def __init__(self, model: Model) -> None:
        self._parameters = [trained.parameter for trained in model.trained]
        self._copies: dict[int, Tensor] = {}

    def arrays(self) -> list[Array]:
        """One array for each parameter. Follow writes to them with `flush`."""
        return [as_array(self._copies.get(i, p)) for i, p in self._staged()]

    def flush(self) -> None:
        """Carries what was written to the copies over to their parameters."""
        for index, copy in self._copies.items():
            self._parameters[index].detach().copy_(copy)

    def _staged(self) -> list[tuple[int, nn.Parameter]]:
        # Checked each time, since `model.to(...)` replaces a parameter's storage.
        for index, parameter in enumerate(self._parameters):
            if index not in self._copies and not _is_plain(parameter):
                self._copies[index] = _plain(parameter)
        return list(enumerate(self._parameters))


def as_array(tensor: Tensor) -> Array:
    """A flat view of the tensor if it is plain, and otherwise of a copy. bf16 comes as its bits."""
    flat = _plain(tensor).view(-1)
    return (
        flat.numpy() if flat.dtype == torch.float32 else flat.view(torch.int16).numpy().view("u2")
    )


def save_tensors(tensors: dict[str, Any], path: Location, notes: dict[str, str] | None) -> None:
    seen: set[int] = set()
    unshared = {}
    for name, tensor in tensors.items():
        if isinstance(tensor, Tensor):
            tensor = tensor.detach().cpu().contiguous()
            storage = tensor.untyped_storage().data_ptr()
            unshared[name] = tensor.clone() if storage in seen else tensor
            seen.add(storage)
    write_safely(path, lambda draft: safetensors.torch.save_file(unshared, draft, notes))


def _is_plain(tensor: Tensor) -> bool:
    known = tensor.dtype in (torch.float32, torch.bfloat16)
    return known and tensor.is_cpu and not tensor.is_sparse and tensor.is_contiguous()


def _plain(tensor: Tensor) -> Tensor:
    if _is_plain(tensor):
        return tensor.detach()
    return tensor.detach().to_dense().to("cpu", torch.float32).contiguous()


def _checksum(tensor: Tensor) -> str:
    # At bf16's precision, so that a station may keep its frozen weights in either type.
    rounded = tensor.detach().to("cpu", torch.bfloat16).contiguous()
    return hashlib.sha256(as_array(rounded).data).hexdigest()[:12]
