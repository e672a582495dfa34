"""Each workload: its data, its model, and how a model is scored."""

import copy
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import safetensors.torch
import torch
from torch import Tensor, nn
from torch.nn import functional as F

from . import data, dealt, models, sites
from .data import PADDING, Data, Part, Pieces

#: What the fine-tune starts from: the `gpt` workload's model, trained by synchronous Muon.
PRETRAINED = Path(__file__).with_name("pretrained.safetensors")


@dataclass(frozen=True)
class Workload:
    name: str
    prepare: Callable[[], Pieces]
    architecture: Callable[[], nn.Module]
    batch: int
    regions: int = dealt.REGIONS
    fine_tune: bool = False
    #: How many test rows each point of a learning curve is scored on.
    curve_rows: int = 5000

    def data(self, device: str = "cpu") -> Data:
        return data.load(self.name, self.prepare, device)

    @property
    def stations(self) -> int:
        return len(self.data().train.sizes)

    def model(self, seed: int) -> nn.Module:
        """The model that Relaywood and every rival start from."""
        with torch.random.fork_rng(devices=[]):
            torch.manual_seed(seed)
            model = self.architecture()
        if self.fine_tune:
            model.load_state_dict(safetensors.torch.load_file(PRETRAINED))
        return model

    @torch.no_grad()
    def score(self, model: nn.Module, part: Part, calibration: int = 8) -> float:
        """Accuracy in percent, or R² in points as the mean over the targets.

        BatchNorm's statistics are not trained, so they are first taken afresh, in the same way for
        every method: as the mean over `calibration` minibatches from each station.
        """
        model, y, weights = copy.deepcopy(model), part.y, part.weights()
        if norms := [m for m in model.modules() if isinstance(m, nn.BatchNorm2d)]:
            for norm in norms:
                norm.reset_running_stats()
                norm.momentum = None
            stations = torch.arange(self.stations).repeat(calibration)
            generator = torch.Generator().manual_seed(0)
            for images in self.data(y.device.type).train.draw(stations, self.batch, generator)[0]:
                model.train()(images)
        outputs = map(model.eval(), part.x.split(4096 if y.is_cuda else 256))
        if y.is_floating_point():
            error = weights @ (torch.cat(list(outputs)) - y).square()
            spread = weights @ (y - weights @ y / weights.sum()).square()
            return 100 * (1 - error / spread).mean().item()
        right = torch.cat([each.argmax(-1) for each in outputs]) == y
        counted = y.long() != PADDING
        return 100 * ((weights @ right.float()).sum() / (weights @ counted.float()).sum()).item()

    def curve_score(self, model: nn.Module, device: str = "cpu") -> float:
        """A quicker score, on a sample of the test set."""
        return self.score(model, self.data(device).test.sample(self.curve_rows), calibration=1)


def losses(outputs: Tensor, targets: Tensor) -> Tensor:
    """Each row's loss: its mean squared error, or its mean cross-entropy."""
    if targets.is_floating_point():
        return (outputs - targets).square().mean(1)
    flat = outputs.flatten(0, -2), targets.flatten().long()
    each = F.cross_entropy(*flat, ignore_index=PADDING, reduction="none")
    return each.view(len(targets), -1).mean(1)


def _table(name: str) -> Workload:
    def network() -> nn.Module:
        train = WORKLOADS[name].data().train
        outputs = 1 if train.y.is_floating_point() else int(train.y.max()) + 1
        return models.MLP(train.x.shape[1], outputs)

    return Workload(name, partial(dealt.table, name), network, batch=32)


def _embeddings() -> nn.Module:
    identifiers = torch.cat([part.x for part in vars(WORKLOADS["flights"].data()).values()])
    return models.Embeddings((identifiers.amax(0) + 1).tolist())


_HELP, _HANDBOOK = partial(dealt.text, "help"), partial(dealt.text, "handbook")
_ALL = [
    Workload("weather", sites.weather, models.Recurrent, batch=40, regions=5),
    Workload("flights", sites.flights, _embeddings, batch=160, regions=5, curve_rows=20_000),
    Workload("gpt", _HELP, models.GPT, batch=4, regions=16, curve_rows=512),
    Workload(
        "gpt-large", partial(_HELP, 6), partial(models.GPT, 512), batch=2, regions=6, curve_rows=64
    ),
    Workload("fine-tune", _HANDBOOK, models.GPT, batch=4, fine_tune=True, curve_rows=512),
    Workload("resnet", dealt.fashion, models.ResNet, batch=16, curve_rows=2500),
    *map(_table, dealt.TABLES),
    Workload("homes", sites.homes, models.Forecaster, batch=16, regions=6),
    Workload("watch", sites.watch, models.Motion, batch=16, regions=5),
    Workload("pronounce", sites.pronounce, models.Speller, batch=16),
]
WORKLOADS = {workload.name: workload for workload in _ALL}
#: Relaywood's optimiser was not fitted to these, and must not be.
HELD_OUT = ("homes", "watch", "pronounce")
