"""What one run may vary. Times are in steps of the slowest station, unless they say ticks."""

from dataclasses import dataclass

import torch
from torch import Tensor

TICKS = 13  # in the slowest station's step; the fastest station steps once a tick


@dataclass(frozen=True)
class Job:
    """What the runs of one batch share."""

    model: str = "gpt"
    width: int = 64
    steps: int = 240
    stations: int = 16
    spread: float = TICKS  # the fastest station over the slowest; at 1, time counts sweeps
    batch: int = 4
    bf16: bool = False  # for the GPT's gradients
    seed: int = 1
    data: str = "help-tuning"
    start: str = ""  # a file of weights to fine-tune
    save: str = ""  # where to put the first run's final weights


@dataclass(frozen=True)
class Run:
    """One optimiser, under one pattern of timing and faults."""

    # Timing and faults
    sync: bool = False
    round_ticks: int = 1
    latency_ticks: int = 2
    newest: float = 0.0  # a gradient's weight grows by e to this power across a round
    away: float = 0.0  # the share of stations that is cut off for a fifth of the run
    away_from: float = 0.4
    backlog: float = 1.0  # 0 refuses what they did meanwhile
    participation: float = 0.0  # the rate is multiplied by participation to this power

    # The schedule
    rate: float = 0.01
    warmup: float = 10.0
    decay: float = 1.0  # the share of the run over which the rate falls to `floor`
    floor: float = 0.0
    root: float = 0.0  # after this long, the rate also falls as one over the root of time
    root_power: float = 0.5
    weight_decay: float = 0.0
    cautious: bool = False
    average: float = 0.1  # the share of the run so far that the averaged weights remember
    towards_average: float = 0.0  # how far towards that average gradients are taken

    # Momentum and look-ahead
    memory: float = 8.0
    memory_growth: float = 0.0  # plus this share of the run so far
    nesterov: float = 1.0  # how many rounds ahead the momentum is carried
    nesterov_steps: float = 0.0  # and how many steps more
    look: float = 1.0  # times the station's own delay
    look_extra: float = 1.0
    velocity_memory: float = 1e-6
    revision: float = 0.0  # a gradient is multiplied by exp(this * its relative change of loss)

    # The direction: "muon", "stored", "shampoo" (design A) or "adam", for each kind of tensor
    hidden: str = "muon"
    embedding: str = "adam"
    head: str = "adam"
    second_memory: float = 20.0
    second_of: str = "gradient"  # or "momentum"
    second_per: str = "element"  # or "tensor"
    gram_of: str = "momentum"  # or "gradient"
    gram_memory: float = 4.0
    refresh_ticks: int = 13
    damping: float = 1e-3  # times the Gram matrix's mean eigenvalue
    input_power: float = 0.5  # of the inverse Gram matrix
    output_power: float = 0.0
    shorter_side: bool = False  # whether a matrix's shorter side counts as its input
    block: int = 4096  # the preconditioner is block-diagonal
    diagonal_output: bool = False  # with a damping of 0.001
    output_damping: float = 0.0  # if it differs
    balance_output: bool = False  # whether the output side is first scaled by its diagonal
    normalise: bool = True  # whether a preconditioned step has a fixed length

    # Rounding and clipping
    quantise: float = 0.0  # times the rms of an update
    quantise_per: str = "tensor"  # or "model"
    clip: float = 0.0  # times the upper quartile of the norms
    quantise_step: float = 0.0  # times the nominal rms of a step


class Columns:
    """Each setting across a batch of runs, as a tensor that broadcasts over their weights."""

    def __init__(self, runs: list[Run], dims: int) -> None:
        self.runs = runs
        self.dims = dims
        self.cache: dict[tuple[str, object], Tensor] = {}

    def __call__(self, name: str, equals: object = None) -> Tensor:
        if (name, equals) not in self.cache:
            values = [getattr(run, name) for run in self.runs]
            values = [float(v) if equals is None else v == equals for v in values]
            self.cache[name, equals] = torch.tensor(values).view(-1, *[1] * (self.dims - 1))
        return self.cache[name, equals]

    def any(self, name: str, equals: object = None) -> bool:
        values = [getattr(run, name) for run in self.runs]
        return any(values) if equals is None else equals in values
