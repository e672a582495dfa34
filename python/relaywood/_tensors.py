"""PyTorch's tensors as the flat arrays and the files that a station works with."""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import safetensors.torch
import torch
from torch import Tensor

from ._files import Location, write_safely
from ._session import Array, Parts


class Weights:
    """The trained parameters as flat arrays that the station can write.

    An f32 or bf16 parameter in main memory is written where it lies. Any other goes through a copy.
    """

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self.parameters = parameters
        self._copies: dict[int, Tensor] = {}
        self._arrays: dict[int, Array] = {}

    def arrays(self) -> list[Array]:
        """One array for each parameter. Follow writes to them with `flush`."""
        # Checked each time, since `model.to(...)` replaces a parameter's storage.
        for index, parameter in enumerate(self.parameters):
            if index not in self._copies and not _is_plain(parameter):
                dtype = torch.bfloat16 if parameter.dtype == torch.bfloat16 else torch.float32
                copy = torch.empty(parameter.shape, dtype=dtype, pin_memory=parameter.is_cuda)
                self._copies[index] = copy.copy_(parameter.detach())
                self._arrays[index] = as_array(copy)
        places = enumerate(self.parameters)
        return [self._arrays[i] if i in self._arrays else as_array(p) for i, p in places]

    def flush(self, written: Parts | None) -> None:
        """Carries what was written to the copies over to their parameters. Parts do not wait for a GPU."""
        whole = ((index, 0, copy.numel()) for index, copy in self._copies.items())
        for index, start, end in whole if written is None else written:
            if (copy := self._copies.get(index)) is not None:
                target = part_of(self.parameters[index], start, end)
                source = copy.view(-1)[start:end] if target.shape != copy.shape else copy
                target.copy_(source, non_blocking=written is not None)


def part_of(tensor: Tensor, start: int, end: int) -> Tensor:
    """A view of these values of the flattened tensor, or of all if they do not lie together."""
    return tensor.detach().view(-1)[start:end] if tensor.is_contiguous() else tensor.detach()


def as_array(tensor: Tensor) -> Array:
    """A flat view of the tensor if it is plain, and otherwise of a copy. bf16 comes as its bits."""
    flat = plain(tensor).view(-1)
    return (
        flat.numpy() if flat.dtype == torch.float32 else flat.view(torch.int16).numpy().view("u2")
    )


def plain(tensor: Tensor) -> Tensor:
    if _is_plain(tensor):
        return tensor.detach()
    return tensor.detach().to_dense().to("cpu", torch.float32).contiguous()


def _is_plain(tensor: Tensor) -> bool:
    known = tensor.dtype in (torch.float32, torch.bfloat16)
    return known and tensor.is_cpu and not tensor.is_sparse and tensor.is_contiguous()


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
