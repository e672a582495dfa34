"""The user's optimisers. A rival steps these very objects, and a station hands them to Relaywood."""

import torch
from torch import Tensor, nn
from torch.nn.utils import parametrize

OPTIMIZERS = ("adamw", "sgd", "muon")
MOMENTUM, BETAS = 0.9, (0.9, 0.95)


class _Filters(nn.Module):
    """Keeps a convolution's filters as the rows of a matrix, since PyTorch's Muon takes no other."""

    def __init__(self, shape: torch.Size) -> None:
        super().__init__()
        self.shape = shape

    def forward(self, matrix: Tensor) -> Tensor:
        return matrix.view(self.shape)

    def right_inverse(self, filters: Tensor) -> Tensor:
        return filters.flatten(1)


def _groups(parameters: list[nn.Parameter], weight_decay: float) -> list[dict]:
    """As is usual, weights decay, and biases and norms do not."""
    return [
        {"params": [p for p in parameters if p.ndim > 1], "weight_decay": weight_decay},
        {"params": [p for p in parameters if p.ndim <= 1], "weight_decay": 0.0},
    ]


def build(
    name: str, model: nn.Module, lr: float, weight_decay: float
) -> list[torch.optim.Optimizer]:
    """One of `OPTIMIZERS`. Muon takes the hidden matrices, and an AdamW beside it the rest."""
    if name == "sgd":
        groups = _groups(list(model.parameters()), weight_decay)
        return [torch.optim.SGD(groups, lr, MOMENTUM, nesterov=True)]
    if name == "adamw":
        return [torch.optim.AdamW(_groups(list(model.parameters()), weight_decay), lr, BETAS)]
    for layer in list(model.blocks.modules()):
        if isinstance(layer, nn.Conv1d | nn.Conv2d):
            parametrize.register_parametrization(layer, "weight", _Filters(layer.weight.shape))
    hidden = [p for p in model.blocks.parameters() if p.ndim == 2]
    others = [p for p in model.parameters() if p not in set(hidden)]
    return [
        torch.optim.Muon(hidden, lr, weight_decay, MOMENTUM, adjust_lr_fn="match_rms_adamw"),
        torch.optim.AdamW(_groups(others, weight_decay), lr, BETAS),
    ]
