"""Each workload: its data, its model, its stations' pace, and how a model is scored."""

import copy
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import safetensors.torch
import torch
from torch import Tensor, nn
from torch.nn import functional as F

from . import data
from .data import STATIONS, Data, Rows
from .models import GPT, MLP, ResNet

#: The fastest station that can be drawn, over the slowest.
SPREAD = 13
#: What the fine-tunes start from: the `gpt` workload's model, trained by synchronous Muon.
PRETRAINED = Path(__file__).with_name("pretrained.safetensors")


@dataclass(frozen=True)
class Workload:
    name: str
    data_name: str
    architecture: Callable[[], nn.Module]
    batch: int
    #: Each station draws its speed between this and `SPREAD` times this.
    slowest_steps_per_s: float
    duration_s: float
    regions: int = data.REGIONS
    fine_tune: bool = False
    #: The workload whose tuned AdamW gives Relaywood its rate and weight decay, if not this one.
    rate_from: str | None = None
    #: Whether DiLoCo is among its rivals. It costs the most to tune.
    diloco: bool = False
    #: Whether it is held out for reporting. Relaywood's optimiser may be fitted to the others only.
    reported: bool = True

    def data(self, device: str = "cpu") -> Data:
        return data.load(self.data_name, device)

    def model(self, seed: int) -> nn.Module:
        """The model that Relaywood and every rival start from."""
        with torch.random.fork_rng(devices=[]):
            torch.manual_seed(seed)
            model = self.architecture()
        if self.fine_tune:
            model.load_state_dict(safetensors.torch.load_file(PRETRAINED))
        return model

    @torch.no_grad()
    def score(self, model: nn.Module, rows: Rows, calibration: int = 8) -> float:
        """Accuracy in percent, or R² in points.

        BatchNorm's statistics are not trained, so they are first taken afresh, in the same way for
        every method: as the mean over `calibration` minibatches from each station.
        """
        x, y = rows
        model = copy.deepcopy(model)
        if norms := [m for m in model.modules() if isinstance(m, nn.BatchNorm2d)]:
            for norm in norms:
                norm.reset_running_stats()
                norm.momentum = None
            stations = torch.arange(STATIONS).repeat(calibration)
            generator = torch.Generator().manual_seed(0)
            for images in self.data(x.device.type).draw(stations, self.batch, generator)[0]:
                model.train()(images)
        outputs = (model.eval()(part) for part in x.split(256))
        if y.is_floating_point():
            error = F.mse_loss(torch.cat(list(outputs))[:, 0], y)
            return 100 * (1 - error / y.var(correction=0)).item()
        return 100 * (torch.cat([part.argmax(-1) for part in outputs]) == y).float().mean().item()


def losses(outputs: Tensor, targets: Tensor) -> Tensor:
    """Each row's loss: its squared error, or its mean cross-entropy."""
    if targets.is_floating_point():
        return (outputs[:, 0] - targets).square()
    each = F.cross_entropy(outputs.flatten(0, -2), targets.flatten().long(), reduction="none")
    return each.view(len(targets), -1).mean(1)


def groups(parameters: list[nn.Parameter], weight_decay: float) -> list[dict]:
    """Parameter groups as is usual: weights decay, and biases and norms do not."""
    return [
        {"params": [p for p in parameters if p.ndim > 1], "weight_decay": weight_decay},
        {"params": [p for p in parameters if p.ndim <= 1], "weight_decay": 0.0},
    ]


def _network_for(table: str) -> nn.Module:
    x, y = data.load(table).train
    return MLP(x.shape[1], 1 if y.is_floating_point() else int(y.max()) + 1)


def _table(name: str, reported: bool) -> Workload:
    return Workload(
        name, name, partial(_network_for, name), 32, 5, 60, diloco=reported, reported=reported
    )


_GPT = Workload("gpt", "help", GPT, batch=4, slowest_steps_per_s=2, duration_s=120, regions=16)
_FINE_TUNE = Workload("fine-tune", "handbook", GPT, 4, 2, duration_s=90, fine_tune=True)
_ALL = [
    replace(_GPT, diloco=True),
    replace(
        _GPT,
        name="gpt-large",
        architecture=partial(GPT, 224),
        slowest_steps_per_s=1,
        duration_s=240,
        rate_from="gpt",
    ),
    _FINE_TUNE,
    Workload("resnet", "fashion", ResNet, batch=16, slowest_steps_per_s=2.5, duration_s=120),
    *(_table(n, True) for n in ("letter", "magic", "penbased", "satimage", "chess", "protein")),
    replace(_GPT, name="gpt-tuning", data_name="help-tuning", reported=False),
    replace(_FINE_TUNE, name="fine-tune-tuning", data_name="handbook-tuning", reported=False),
    *(_table(n, False) for n in ("optdigits", "phoneme", "spambase", "splice", "compactiv")),
]
WORKLOADS = {workload.name: workload for workload in _ALL}
