"""Train one PyTorch model on many uneven, unreliable machines, with no central server.

    optimizer = relaywood.Optimizer(model, torch.optim.AdamW(model.parameters()), "station/")
    for x, y in optimizer.repeat(loader):
        optimizer.zero_grad()
        loss = loss_fn(model(x), y)
        loss.backward()
        optimizer.step(loss=loss)
    optimizer.finish()

`docs/python.md` is the guide.
"""

from ._founding import found_locally, save
from ._model import average_buffers
from ._native import Error, MismatchError, UnsupportedError
from ._news import Receipt, Status, UpdateId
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
    "average_buffers",
    "found_locally",
    "plan_scheduler",
    "save",
]
