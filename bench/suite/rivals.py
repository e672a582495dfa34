"""The rivals: synchronous SGD, AdamW and Muon, and DiLoCo, in virtual time in one process.

They have the real run's shards, first weights, speeds and time. Their network is free, and nothing
fails. Every station weighs equally in the objective.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

import torch
from torch import Tensor, nn
from torch.nn.attention import SDPBackend, sdpa_kernel

from .data import STATIONS
from .models import GPT, MLP
from .workloads import Workload, groups, losses

SYNCHRONOUS = ("sgd", "adamw", "muon")
RIVALS = (*SYNCHRONOUS, "diloco")
MOMENTUM, BETAS = 0.9, (0.9, 0.95)
#: Gradients are clipped to this norm.
CLIP = 1.0

Settings = dict[str, float]


@dataclass(frozen=True)
class Trial:
    """One run of one rival."""

    workload: Workload
    rival: str
    settings: Settings
    seed: int
    #: Each station's speed, in order, over the least that can be drawn.
    speeds: list[float]
    device: str = "cpu"
    #: Whether a deep network is compiled, and a transformer runs in mixed precision.
    fast: bool = False

    def train(self) -> nn.Module:
        model, final = (self.workload.model(self.seed).to(self.device) for _ in range(2))
        _normalise_by_minibatch(model, self.workload.batch)
        generator = torch.Generator().manual_seed(self.seed)
        (_diloco if self.rival == "diloco" else _synchronous)(self, model, generator)
        final.load_state_dict(model.state_dict(), strict=False)
        return final

    def speed_up(self, loss: Callable[..., Tensor], model: nn.Module) -> Callable[..., Tensor]:
        if not self.fast or isinstance(model, MLP):
            return loss
        mixed = torch.autocast(self.device, torch.bfloat16, enabled=isinstance(model, GPT))
        torch.compiler.reset()
        return mixed(torch.compile(loss, dynamic=False))

    @property
    def steps(self) -> int:
        """As many as the slowest station has time for."""
        return int(self.workload.duration_s * self.workload.slowest_steps_per_s * self.speeds[0])


def schedule(progress: float) -> float:
    """A linear warm-up over the first tenth of the run, and then a linear decay to zero."""
    return min(progress / 0.1, (1 - progress) / 0.9)


class MinibatchNorm(nn.Module):
    """BatchNorm over each of many minibatches, as if they had been passed one by one."""

    def __init__(self, norm: nn.BatchNorm2d, batch: int) -> None:
        super().__init__()
        self.weight, self.bias, self.eps, self.batch = norm.weight, norm.bias, norm.eps, batch

    def forward(self, x: Tensor) -> Tensor:
        x = x.unflatten(0, (-1, self.batch))
        centred = x - x.mean((1, 3, 4), keepdim=True)
        scale = (centred.square().mean((1, 3, 4), keepdim=True) + self.eps).rsqrt()
        normal = centred * (scale * self.weight[:, None, None]) + self.bias[:, None, None]
        return normal.flatten(0, 1)


def _normalise_by_minibatch(model: nn.Module, batch: int) -> None:
    for name, module in list(model.named_modules()):
        if isinstance(module, nn.BatchNorm2d):
            model.set_submodule(name, MinibatchNorm(module, batch))


class Muon(torch.optim.Optimizer):
    """Steps along the orthogonalised Nesterov momentum, scaled so that AdamW's rate applies."""

    def __init__(self, matrices: Iterable[nn.Parameter], lr: float, weight_decay: float) -> None:
        super().__init__(matrices, {"lr": lr, "weight_decay": weight_decay})

    @torch.no_grad()
    def step(self) -> None:
        for group in self.param_groups:
            for matrix in group["params"]:
                gradient = matrix.grad.flatten(1)
                momentum = self.state[matrix].setdefault("momentum", torch.zeros_like(gradient))
                momentum.lerp_(gradient, 1 - MOMENTUM)
                direction = _orthogonalise(gradient.lerp(momentum, MOMENTUM))
                rate = group["lr"] * 0.2 * math.sqrt(max(direction.shape))
                matrix.mul_(1 - group["lr"] * group["weight_decay"])
                matrix.sub_(direction.reshape(matrix.shape), alpha=rate)


def _orthogonalise(x: Tensor) -> Tensor:
    """Five Newton-Schulz steps, with Muon's published coefficients."""
    if x.shape[0] > x.shape[1]:
        return _orthogonalise(x.T).T
    x = x / (x.norm() + 1e-12)
    for _ in range(5):
        gram = x @ x.T
        polynomial = torch.addmm(gram, gram, gram, beta=-4.7750, alpha=2.0315)
        x = torch.addmm(x, polynomial, x, beta=3.4445)
    return x


def _optimizers(rival: str, model: nn.Module, lr: float, weight_decay: float) -> list:
    parameters = list(model.parameters())
    if rival == "sgd":
        return [torch.optim.SGD(groups(parameters, weight_decay), lr, MOMENTUM, nesterov=True)]
    hidden = [p for p in model.blocks.parameters() if p.ndim > 1] if rival == "muon" else []
    others = [p for p in parameters if not any(p is matrix for matrix in hidden)]
    adamw = torch.optim.AdamW(groups(others, weight_decay), lr, BETAS)
    return [adamw, Muon(hidden, lr, weight_decay)] if hidden else [adamw]


def _synchronous(trial: Trial, model: nn.Module, generator: torch.Generator) -> None:
    """A step lasts as long as the slowest station's. The others fill it with more minibatches."""
    workload, data = trial.workload, trial.workload.data(trial.device)
    counts = torch.tensor([int(speed / trial.speeds[0]) for speed in trial.speeds])
    stations = torch.arange(STATIONS).repeat_interleave(counts)
    shares = (1 / (STATIONS * counts[stations])).to(trial.device)
    optimizers = _optimizers(trial.rival, model, **trial.settings)
    # On a CPU, a deep network is quickest on the few minibatches that fit the cache.
    at_once = 8 if trial.device == "cpu" and not isinstance(model, MLP) else len(stations)

    def weighted_loss(x: Tensor, y: Tensor, share: Tensor) -> Tensor:
        each = losses(model(x.flatten(0, 1)), y.flatten(0, 1)).view(len(x), -1).mean(1)
        return (each * share).sum()

    loss = trial.speed_up(weighted_loss, model)
    for step in range(trial.steps):
        model.zero_grad()
        drawn = (*data.draw(stations, workload.batch, generator), shares)
        for minibatches in zip(*(part.split(at_once) for part in drawn), strict=True):
            loss(*minibatches).backward()
        nn.utils.clip_grad_norm_(model.parameters(), CLIP)
        for optimizer in optimizers:
            for group in optimizer.param_groups:
                group["lr"] = trial.settings["lr"] * schedule((step + 0.5) / trial.steps)
            optimizer.step()


class _Replicas:
    """Every station's copy of the model as a row of one matrix, each with an AdamW of its own."""

    def __init__(self, trial: Trial, model: nn.Module) -> None:
        self.model, weight_decay = model, trial.settings["weight_decay"]
        self.in_turn = trial.device == "cpu" and not isinstance(model, MLP)
        self.loss = trial.speed_up(self._loss, model) if self.in_turn else torch.vmap(self._loss)
        self.shapes = {name: p.shape for name, p in model.named_parameters()}
        decays = [torch.full_like(p, weight_decay * (p.ndim > 1)) for p in model.parameters()]
        self.decay = nn.utils.parameters_to_vector(decays)
        self.weights, self.mean, self.square = self.decay.new_zeros(3, STATIONS, len(self.decay))
        self.steps = self.decay.new_zeros(STATIONS, 1)

    def _loss(self, weights: Tensor, x: Tensor, y: Tensor) -> Tensor:
        parts = weights.split([shape.numel() for shape in self.shapes.values()])
        named = {n: part.view(s) for (n, s), part in zip(self.shapes.items(), parts, strict=True)}
        return losses(torch.func.functional_call(self.model, named, x), y).mean()

    def _gradient(self, weights: Tensor, x: Tensor, y: Tensor) -> Tensor:
        weights = weights.detach().requires_grad_()
        return torch.autograd.grad(self.loss(weights, x, y).sum(), weights)[0]

    def step(self, x: Tensor, y: Tensor, lr: float) -> None:
        """Steps the last `len(x)` stations, which are the fastest."""
        weights, mean, square, steps = (
            state[-len(x) :] for state in (self.weights, self.mean, self.square, self.steps)
        )
        if self.in_turn:
            gradient = torch.stack(list(map(self._gradient, weights, x, y)))
        else:
            with sdpa_kernel(SDPBackend.MATH):  # the only attention that `vmap` can batch
                gradient = self._gradient(weights, x, y)
        gradient *= (CLIP / gradient.norm(dim=1, keepdim=True)).clamp(max=1)
        steps += 1
        mean.lerp_(gradient, 1 - BETAS[0])
        square.lerp_(gradient.square_(), 1 - BETAS[1])
        root = (square / (1 - BETAS[1] ** steps)).sqrt_().add_(1e-8).mul_(1 - BETAS[0] ** steps)
        weights.mul_(1 - lr * self.decay).addcdiv_(mean, root, value=-lr)


def _diloco(trial: Trial, model: nn.Module, generator: torch.Generator) -> None:
    """Stations take AdamW steps at their own speeds, and their mean move gets a Nesterov step.

    That happens after each `period` steps of the slowest. With `equalise`, a move is first divided
    by its number of steps, as in FedNova, so that fast stations do not count for more.
    """
    settings, data = trial.settings, trial.workload.data(trial.device)
    shared = nn.utils.parameters_to_vector(model.parameters()).detach()
    outer = torch.optim.SGD([shared], settings["outer_lr"], settings["momentum"], nesterov=True)
    replicas = _Replicas(trial, model)
    rounds = round(trial.steps / settings["period"])
    counts = torch.tensor([int(settings["period"] * s / trial.speeds[0]) for s in trial.speeds])
    scales = counts.float().mean() / counts if settings["equalise"] else torch.ones(STATIONS)
    shares = (scales / STATIONS).to(trial.device)
    busy = [torch.arange(STATIONS)[counts > step] for step in range(counts.max())]
    sizes = [len(stations) for stations in busy]
    for index in range(rounds):
        replicas.weights[:] = shared
        x, y = data.draw(torch.cat(busy), trial.workload.batch, generator)
        for batches in zip(x.split(sizes), y.split(sizes), strict=True):
            replicas.step(*batches, lr=settings["lr"] * schedule((index + 0.5) / rounds))
        shared.grad = shares @ (shared - replicas.weights)
        outer.step()
    nn.utils.vector_to_parameters(shared, model.parameters())
