"""A module's buffers: what is in its `state_dict`, and is not a parameter."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from pathlib import Path

import safetensors.torch
import torch
from torch import Tensor, nn
from torch.nn.modules.batchnorm import _NormBase

from ._files import Location
from ._session import log
from ._tensors import save_tensors

#: A buffer with more values than this is a table, and not a statistic.
LONGEST_STATISTIC = 8192


class Buffers:
    """They are looked up afresh each time, since a forward pass or `to(...)` may replace them."""

    def __init__(self, module: nn.Module) -> None:
        self._module = module
        entries = module.state_dict(keep_vars=True)
        buffers = module.named_buffers(remove_duplicate=False)
        self._names = sorted(name for name, _ in buffers if name in entries)
        #: Those of which the final model gets the mean over the stations.
        self.statistics = {name: b.shape for name, b in self.all() if self._is_statistic(name, b)}

    def _is_statistic(self, name: str, buffer: Tensor) -> bool:
        is_vector = sum(side > 1 for side in buffer.shape) <= 1
        is_float = buffer.dtype in (torch.float32, torch.bfloat16, torch.float16)
        is_short = 0 < buffer.numel() <= LONGEST_STATISTIC
        return self._is_of_norm(name) or (
            is_vector and is_float and is_short and not buffer.isinf().any()
        )

    def _is_of_norm(self, name: str) -> bool:
        return isinstance(self._module.get_submodule(name.rpartition(".")[0]), _NormBase)

    def all(self) -> list[tuple[str, Tensor]]:
        found = dict(self._module.named_buffers(remove_duplicate=False)) if self._names else {}
        return [(name, found[name].detach()) for name in self._names if name in found]

    def _statistics(self) -> list[Tensor]:
        return [b for name, b in self.all() if b.shape == self.statistics.get(name)]

    def flat(self) -> Tensor:
        """The statistics, end to end."""
        parts = [buffer.reshape(-1).float() for buffer in self._statistics()]
        return torch.cat([part.to(parts[0].device) for part in parts] or [torch.empty(0)]).cpu()

    def set_flat(self, values: Tensor | Sequence[float]) -> bool:
        """Reverses `flat`, if it is given as many values."""
        buffers = self._statistics()
        if fits := len(values) == sum(sizes := [buffer.numel() for buffer in buffers]):
            parts = torch.as_tensor(values, dtype=torch.float32).split_with_sizes(sizes)
            for buffer, part in zip(buffers, parts, strict=True):
                buffer.copy_(part.view(buffer.shape))
        return fits

    def save(self, path: Path) -> None:
        if buffers := dict(self.all()):
            save_tensors(buffers, path, None)

    def load(self, path: Path, *, is_founders: bool = False) -> None:
        """Takes up those in a file, if it is there."""
        moved, ours = self.moved(path), dict(self.all())
        for name, saved in moved.items():
            ours[name].copy_(saved)
        if is_founders and (names := ", ".join(n for n in moved if not self._is_of_norm(n))):
            log.warning("these buffers now hold the founder's values, as under DDP: %s", names)

    def moved(self, path: Path) -> dict[str, Tensor]:
        """What a file holds for each buffer that has other values now."""
        if not self._names or not path.exists():
            return {}
        with safetensors.safe_open(path, "pt") as file:
            names = set(file.keys())
            both = [(n, b, file.get_tensor(n).to(b)) for n, b in self.all() if n in names]
        return {n: saved for n, b, saved in both if b.shape == saved.shape and not b.equal(saved)}


def average_buffers(model: nn.Module, files: Iterable[Location]) -> None:
    """Gives `model` the mean of several stations' buffers. A run that closes does so by itself.

    A file is a station's `buffers.safetensors`, or a model that it exported. Buffers that are not
    floating-point, such as counters, are left as they are.
    """
    ours = {name: b for name, b in Buffers(model).all() if b.is_floating_point()}
    totals = {name: torch.zeros(b.shape, dtype=torch.float64) for name, b in ours.items()}
    if not (files := list(files)):
        raise ValueError("there are no files of buffers to average")
    for path in files:
        with safetensors.safe_open(path, "pt") as file:
            for name, total in totals.items():
                total += file.get_tensor(name)
    for name, buffer in ours.items():
        buffer.copy_(totals[name] / len(files))
