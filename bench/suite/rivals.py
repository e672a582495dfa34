"""The rivals: the user's optimiser run synchronously, and DiLoCo, in virtual time in one process.

They have the real run's shards, first weights, speeds and time, and nothing fails. Every station
weighs equally in the objective.
"""

import copy
import math
from collections.abc import Iterator
from dataclasses import dataclass

import torch
from torch import Tensor, nn
from torch.nn.attention import SDPBackend, sdpa_kernel

from . import optimizers
from .models import GPT
from .optimizers import BETAS
from .runs import MARGIN, PACES, POINTS, Draw, Run, Settings, time_to_stay
from .workloads import losses

#: Gradients are clipped to this norm.
CLIP = 1.0
#: The lab's round trip between two regions.
ROUND_TRIP_S = 0.08


@dataclass(frozen=True)
class Trial:
    """A rival's side of a run."""

    run: Run
    settings: Settings
    draw: Draw
    device: str = "cpu"
    #: Whether a GPT is compiled, and runs in mixed precision.
    fast: bool = False

    def validation_score(self) -> float:
        model, workload = self._model(), self.run.workload
        for _ in self._train(model):
            pass
        return _tidy(workload.score(_plain(model), workload.data(self.device).validation))

    def test(self) -> dict[str, float]:
        """The final score, the mark that its own curve sets, and when it reached that mark."""
        model, workload, curve = self._model(), self.run.workload, []
        for done in self._train(model):
            if done * POINTS >= len(curve) + 1:
                score = _tidy(workload.curve_score(_plain(model), self.device))
                curve.append((round(done * self.run.duration_s), score))
        mark = round(curve[-1][1] - MARGIN, 2)
        score = _tidy(workload.score(_plain(model), workload.data(self.device).test))
        return {"score": score, "mark": mark, "reached_s": time_to_stay(curve, mark)}

    def step_s(self, model: nn.Module) -> float:
        """How long a step takes. At the field's pace, and for DiLoCo, the network is free.

        Otherwise the gradient goes twice through the slowest link, in bf16 and wholly overlapped
        with computing, and the step takes one round trip more. Few all-reduces do as well.
        """
        computing_s = 1 / PACES[self.run.pace]
        if self.run.pace == "field" or self.run.optimizer == "diloco":
            return computing_s
        bits = 2 * 16 * sum(parameter.numel() for parameter in model.parameters())
        return max(computing_s, bits / (self.draw.slowest_mbit * 1e6)) + ROUND_TRIP_S

    def steps(self, model: nn.Module) -> int:
        return round(self.run.duration_s / self.step_s(model))

    def sent(self, moves: Tensor) -> Tensor:
        """What is left of DiLoCo's moves after the network. Here that is all of them."""
        return moves

    def _model(self) -> nn.Module:
        model = self.run.workload.model(self.run.seed).to(self.device)
        for name, module in list(model.named_modules()):
            if isinstance(module, nn.BatchNorm2d):
                model.set_submodule(name, MinibatchNorm(module, self.run.workload.batch))
        return model

    def _train(self, model: nn.Module) -> Iterator[float]:
        """Yields the share of the run that is done, after each step."""
        torch.manual_seed(self.run.seed)
        method = _diloco if self.run.optimizer == "diloco" else _synchronous
        return method(self, model, torch.Generator().manual_seed(self.run.seed))


def _tidy(score: float) -> float:
    """A model that has diverged scores nothing."""
    return round(max(score, 0.0), 2) if math.isfinite(score) else 0.0


def schedule(progress: float) -> float:
    """A linear warm-up over the first tenth of the run, and then a linear decay to zero."""
    return min(progress / 0.1, (1 - progress) / 0.9)


class MinibatchNorm(nn.Module):
    """BatchNorm over each of many minibatches, as if they had been passed one by one."""

    def __init__(self, norm: nn.BatchNorm2d, batch: int) -> None:
        super().__init__()
        self.norm, self.batch = norm, batch

    def forward(self, x: Tensor) -> Tensor:
        x = x.unflatten(0, (-1, self.batch))
        centred = x - x.mean((1, 3, 4), keepdim=True)
        scale = (centred.square().mean((1, 3, 4), keepdim=True) + self.norm.eps).rsqrt()
        normal = centred * (scale * self.norm.weight[:, None, None]) + self.norm.bias[:, None, None]
        return normal.flatten(0, 1)


def _plain(model: nn.Module) -> nn.Module:
    """A copy with its own BatchNorm back."""
    model = copy.deepcopy(model)
    for name, module in list(model.named_modules()):
        if isinstance(module, MinibatchNorm):
            model.set_submodule(name, module.norm)
    return model


def _synchronous(trial: Trial, model: nn.Module, generator: torch.Generator) -> Iterator[float]:
    """A step waits for the slowest station. The others fill that time with more minibatches."""
    run, speeds, steps = trial.run, trial.draw.speeds, trial.steps(model)
    data, lr = run.workload.data(trial.device).train, trial.settings["lr"] * run.rate
    counts = torch.tensor([int(speed / speeds[0]) for speed in speeds])
    stations = torch.arange(len(speeds)).repeat_interleave(counts)
    shares = (1 / (len(speeds) * counts[stations])).to(trial.device)
    own = optimizers.build(run.optimizer, model, lr, trial.settings["weight_decay"])
    # On a CPU, a deep network is quickest on the few minibatches that fit the cache.
    at_once = 8 if trial.device == "cpu" and data.x.ndim + data.y.ndim > 3 else len(stations)

    def loss(x: Tensor, y: Tensor, share: Tensor) -> Tensor:
        each = losses(model(x.flatten(0, 1)), y.flatten(0, 1)).view(len(x), -1).mean(1)
        return (each * share).sum()

    if trial.fast and isinstance(model, GPT):
        torch.compiler.reset()
        loss = torch.autocast(trial.device, torch.bfloat16)(torch.compile(loss, dynamic=False))
    for step in range(steps):
        model.zero_grad()
        drawn = (*data.draw(stations, run.workload.batch, generator), shares)
        for minibatches in zip(*(part.split(at_once) for part in drawn), strict=True):
            loss(*minibatches).backward()
        nn.utils.clip_grad_norm_(model.parameters(), CLIP)
        for optimizer in own:
            for group in optimizer.param_groups:
                group["lr"] = lr * schedule((step + 0.5) / steps)
            optimizer.step()
        yield (step + 1) / steps


class _Replicas:
    """Every station's copy of the model as a row of one matrix, each with an AdamW of its own."""

    def __init__(self, trial: Trial, model: nn.Module) -> None:
        self.model, weight_decay = model, trial.settings["weight_decay"]
        stations = len(trial.draw.speeds)
        self.shapes = {name: p.shape for name, p in model.named_parameters()}
        decays = [torch.full_like(p, weight_decay * (p.ndim > 1)) for p in model.parameters()]
        self.decay = nn.utils.parameters_to_vector(decays)
        self.weights, self.mean, self.square = self.decay.new_zeros(3, stations, len(self.decay))
        self.steps = self.decay.new_zeros(stations, 1)
        # On a CPU, a compiled GPT takes the stations in turn several times faster than `vmap` does.
        self.compiled = None
        if trial.fast and trial.device == "cpu" and isinstance(model, GPT):
            torch.compiler.reset()
            self.compiled = torch.autocast("cpu")(torch.compile(self._loss, dynamic=False))

    def _loss(self, weights: Tensor, x: Tensor, y: Tensor) -> Tensor:
        parts = weights.split([shape.numel() for shape in self.shapes.values()])
        named = {n: part.view(s) for (n, s), part in zip(self.shapes.items(), parts, strict=True)}
        return losses(torch.func.functional_call(self.model, named, x), y).mean()

    def _gradient(self, weights: Tensor, x: Tensor, y: Tensor) -> Tensor:
        weights = weights.detach().requires_grad_()
        return torch.autograd.grad(self.compiled(weights, x, y), weights)[0]

    def step(self, x: Tensor, y: Tensor, lr: float) -> None:
        """Steps the last `len(x)` stations, which are the fastest."""
        weights, mean, square, steps = (
            state[-len(x) :] for state in (self.weights, self.mean, self.square, self.steps)
        )
        if self.compiled:
            gradient = torch.stack(list(map(self._gradient, weights, x, y)))
        else:
            with sdpa_kernel(SDPBackend.MATH):  # the only attention that `vmap` can batch
                gradient = torch.vmap(torch.func.grad(self._loss))(weights, x, y)
        gradient *= (CLIP / gradient.norm(dim=1, keepdim=True)).clamp(max=1)
        steps += 1
        mean.lerp_(gradient, 1 - BETAS[0])
        square.lerp_(gradient.square_(), 1 - BETAS[1])
        root = (square / (1 - BETAS[1] ** steps)).sqrt_().add_(1e-8).mul_(1 - BETAS[0] ** steps)
        weights.mul_(1 - lr * self.decay).addcdiv_(mean, root, value=-lr)


def _diloco(trial: Trial, model: nn.Module, generator: torch.Generator) -> Iterator[float]:
    """Stations take AdamW steps at their own speeds, and their mean move gets a Nesterov step.

    That happens after each `period` steps of the slowest. With `equalise`, a move is first divided
    by its number of steps, as in FedNova, so that fast stations do not count for more.
    """
    settings, speeds, workload = trial.settings, trial.draw.speeds, trial.run.workload
    data = workload.data(trial.device).train
    shared = nn.utils.parameters_to_vector(model.parameters()).detach()
    outer = torch.optim.SGD([shared], settings["outer_lr"], settings["momentum"], nesterov=True)
    replicas = _Replicas(trial, model)
    rounds = round(trial.steps(model) / settings["period"])
    counts = torch.tensor([int(settings["period"] * s / speeds[0]) for s in speeds])
    scales = counts.float().mean() / counts if settings["equalise"] else torch.ones(len(speeds))
    shares = (scales / len(speeds)).to(trial.device)
    busy = [torch.arange(len(speeds))[counts > step] for step in range(counts.max())]
    sizes = [len(stations) for stations in busy]
    for index in range(rounds):
        replicas.weights[:] = shared
        x, y = data.draw(torch.cat(busy), workload.batch, generator)
        for batches in zip(x.split(sizes), y.split(sizes), strict=True):
            replicas.step(*batches, lr=settings["lr"] * schedule((index + 0.5) / rounds))
        shared.grad = trial.sent(shares @ trial.sent(shared - replicas.weights))
        outer.step()
        nn.utils.vector_to_parameters(shared, model.parameters())
        yield (index + 1) / rounds
