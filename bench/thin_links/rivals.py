"""The suite's runs and rivals on thin links. The rivals get every bit of a link, and never wait."""

import math
from dataclasses import asdict, dataclass, replace

import torch
from torch import Tensor, nn

from bench.suite import runs
from bench.suite.rivals import Trial
from bench.suite.runs import Draw, Run, Settings
from bench.suite.tuning import Tuner
from bench.suite.workloads import WORKLOADS, Workload

PACE = "thin"
#: The slowest station's speed, and the greatest that can be drawn over the least. With the suite's
#: spread of 13, a run would take three times the processor time.
SLOWEST_STEPS_PER_S, SPREAD = 8, 2
#: A run lasts this many of the slowest steps.
STEPS = 1500
#: The slowest link carries one bit for each parameter in this many of them.
STEPS_PER_BIT = 4.5
#: DiLoCo's moves go inward and outward at once. A ring sends each bf16 twice.
DILOCO_BITS, RING_BITS = 4, 32


class Perceptron(nn.Module):
    """Two hidden layers over a day of 12 sensors, 0.2M parameters. The suite's GRU has so few that
    its link would carry mostly headers."""

    def __init__(self) -> None:
        super().__init__()
        self.blocks = nn.Sequential(nn.Linear(288, 320), nn.ReLU(), nn.Linear(320, 320), nn.ReLU())
        self.head = nn.Linear(320, 4)

    def forward(self, readings: Tensor) -> Tensor:
        return self.head(self.blocks(readings.flatten(1)))


THIN = {"gpt": WORKLOADS["gpt"], "weather": replace(WORKLOADS["weather"], architecture=Perceptron)}


@dataclass(frozen=True)
class ThinRun(Run):
    #: How many minibatches make one.
    accumulate: int = 1

    @property
    def workload(self) -> Workload:
        workload = THIN[self.workload_name]
        return replace(workload, batch=self.accumulate * workload.batch)

    @property
    def duration_s(self) -> float:
        return self.time * STEPS / SLOWEST_STEPS_PER_S if self.pace == PACE else super().duration_s


class ThinTrial(Trial):
    def step_s(self, model: nn.Module) -> float:
        if self.run.optimizer == "diloco":
            return 1 / SLOWEST_STEPS_PER_S
        return RING_BITS * STEPS_PER_BIT / SLOWEST_STEPS_PER_S

    def sent(self, moves: Tensor) -> Tensor:
        """As in Streaming DiLoCo: a sign and one of seven powers of two, or zero. Each block of 256
        values has a scale of its own, which costs nothing here."""
        blocks = nn.functional.pad(moves, (0, -moves.shape[-1] % 256)).unflatten(-1, (-1, 256))
        scale = blocks.abs().amax(-1, keepdim=True).clamp(min=1e-30)
        power = (blocks.abs() / scale).log2().round()
        rounded = torch.where(power < -7, 0, blocks.sign() * scale * power.clamp(min=-6).exp2())
        return rounded.flatten(-2)[..., : moves.shape[-1]]


def narrowed(draw: Draw) -> Draw:
    """What the lab draws from the narrower range of speeds."""
    power = math.log(SPREAD) / math.log(runs.SPREAD)
    return replace(draw, speeds=[speed**power for speed in draw.speeds])


class ThinTuner(Tuner):
    def _trial(self, run: Run, settings: Settings) -> Trial:
        thin, draw = ThinRun(**asdict(run)), self.results.draw(run)
        if run.pace != PACE:
            return Trial(thin, settings, draw, self.device, self.fast)
        if run.optimizer == "diloco":
            # The period is tuned as a multiple of the shortest that the links allow.
            shortest = math.floor(DILOCO_BITS * STEPS_PER_BIT)
            settings = settings | {"period": settings["period"] * shortest}
        else:
            # There is time for 144, but a run has ten steps, and gains nothing from more than this.
            thin = replace(thin, accumulate=16)
        return ThinTrial(thin, settings, narrowed(draw), self.device, self.fast)
