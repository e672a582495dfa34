"""Train one PyTorch model on many uneven, unreliable machines, with no central server.

    optimizer = relaywood.Optimizer(model, torch.optim.AdamW(model.parameters()), "station/")
    for x, y in optimizer.repeat(loader):
        optimizer.zero_grad()
        loss = loss_fn(model(x), y)
        loss.backward()
        optimizer.step(loss=loss)
    optimizer.finish()

`docs/python.md` is the guide. `relaywood.arrays` does the same for JAX and NumPy, without torch.
"""

import importlib
from typing import TYPE_CHECKING

from . import arrays
from ._native import Error, MismatchError, UnsupportedError
from ._news import Receipt, Status, UpdateId

if TYPE_CHECKING:
    from ._buffers import average_buffers
    from ._founding import found_locally, save
    from ._optimizer import Optimizer
    from ._schedule import plan_scheduler

__all__ = [
    "Error",
    "MismatchError",
    "Optimizer",
    "Receipt",
    "Status",
    "UnsupportedError",
    "UpdateId",
    "arrays",
    "average_buffers",
    "found_locally",
    "plan_scheduler",
    "save",
]

#: The names that need torch, and their modules. Those are imported at their first use.
_WITH_TORCH = {
    "Optimizer": "_optimizer",
    "average_buffers": "_buffers",
    "found_locally": "_founding",
    "plan_scheduler": "_schedule",
    "save": "_founding",
}


def __getattr__(name: str) -> object:
    if name not in _WITH_TORCH:
        raise AttributeError(f"module 'relaywood' has no attribute '{name}'")
    try:
        return getattr(importlib.import_module(f".{_WITH_TORCH[name]}", __name__), name)
    except ModuleNotFoundError as error:
        if error.name != "torch":
            raise
        remedy = "pip install 'relaywood[torch]', or use relaywood.arrays"
        raise ImportError(f"relaywood.{name} needs PyTorch: {remedy}") from error
