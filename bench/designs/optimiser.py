"""The step on a sealed sum, for a batch of runs at once.

Tensors of one kind and shape are held together as (runs, tensors, rows, columns). A run with no
seal at this tick has `elapsed` of zero, which leaves all of its state as it was.
"""

import math

import torch
from torch import Tensor

from .settings import TICKS, Columns, Run

RMS = 0.2  # of a direction, so that AdamW's rate applies (arXiv 2502.16982)
TINY = 1e-30
MUON = (3.4445, -4.7750, 2.0315)


def mean_square(x: Tensor) -> Tensor:
    return torch.linalg.vector_norm(x, dim=(-2, -1), keepdim=True) ** 2 / math.prod(x.shape[-2:])


def relative(gram: Tensor) -> Tensor:
    """The Gram matrix in units of its mean eigenvalue."""
    return gram / (gram.diagonal(dim1=-2, dim2=-1).mean(-1)[..., None, None] + TINY)


def to_rms(x: Tensor) -> Tensor:
    return x * (RMS * (mean_square(x) + TINY).rsqrt())


def orthogonalise(x: Tensor) -> Tensor:
    if x.shape[-2] > x.shape[-1]:
        return orthogonalise(x.mT).mT
    x = (x / (torch.linalg.matrix_norm(x, keepdim=True) + TINY)).bfloat16()
    eye = torch.eye(x.shape[-2], dtype=x.dtype)
    a, b, c = torch.tensor(MUON).bfloat16()
    for _ in range(5):
        gram = x @ x.mT
        x = (a * eye + b * gram + c * (gram @ gram)) @ x
    return x.float()


def inverse_power(x: Tensor, power: Tensor) -> Tensor:
    if not power.any():
        return torch.eye(x.shape[-1])
    values, vectors = torch.linalg.eigh(x.nan_to_num())
    return vectors * values[..., None, :].clamp(min=1e-6) ** -power @ vectors.mT


class Group:
    """The optimiser's state for the tensors of one kind and shape."""

    def __init__(self, kind: str, shape: tuple[int, ...], runs: list[Run]) -> None:
        self.kind, self.of = kind, Columns(runs, 4)
        self.momentum = torch.zeros(len(runs), *shape)
        self.second = torch.zeros_like(self.momentum)
        self.size = torch.zeros(len(runs), shape[0], 1, 1)
        stores = self.uses("stored") or self.uses("shampoo")
        self.grams = [torch.zeros(len(runs), shape[0], n, n) for n in shape[1:] if stores]
        self.inverses = [gram + torch.eye(gram.shape[-1]) for gram in self.grams]
        powers = [(run.output_power, run.input_power) for run in runs]
        if shape[1] < shape[2]:
            powers = [
                p[::-1] if run.shorter_side else p for p, run in zip(powers, runs, strict=True)
            ]
        self.powers = torch.tensor(powers).T[..., None, None, None]

    def uses(self, method: str) -> bool:
        return method == "adam" if self.kind == "vector" else self.of.any(self.kind, method)

    def precondition(self, x: Tensor) -> Tensor:
        return self.inverses[0] @ x @ self.inverses[1]

    def observe(self, x: Tensor, blend: Tensor) -> None:
        for gram, side in zip(self.grams, (x, x.mT), strict=False):
            gram.lerp_(side @ side.mT, blend)

    def refresh(self, due: Tensor) -> None:
        """Recompute the stored preconditioner of the runs that are `due`."""
        of = self.of
        blend = 1 - torch.exp(-of("refresh_ticks") / TICKS / of("gram_memory"))
        self.observe(self.momentum, blend * due * of("gram_of", "momentum"))
        for side, (gram, inverse) in enumerate(zip(self.grams, self.inverses, strict=True)):
            output, eye = side == 0, torch.eye(gram.shape[-1])
            diagonal = of("diagonal_output", True) & output
            block = torch.arange(len(eye)) // torch.where(diagonal, 1, of("block"))
            gram = relative(gram * (block == block.mT))
            scale = (gram.diagonal(dim1=-2, dim2=-1)[..., None] + 0.01) ** -0.25
            scale = torch.where(of("balance_output", True) & output, scale * scale.mT, 1)
            damping = torch.where(
                (of("output_damping") > 0) & output, of("output_damping"), of("damping")
            )
            damped = relative(gram * scale) + torch.where(diagonal, 1e-3, damping) * eye
            inverse.copy_(
                torch.where(due, inverse_power(damped, self.powers[side]) * scale, inverse)
            )

    def direction(self, gradient: Tensor, elapsed: Tensor, time: Tensor) -> Tensor:
        of = self.of
        slow = 1 - torch.exp(-elapsed / of("second_memory"))
        unbias = 1 - torch.exp(-time / of("second_memory"))
        if self.grams and of.any("gram_of", "gradient"):
            blend = 1 - torch.exp(-elapsed / of("gram_memory"))
            self.observe(gradient, blend * of("gram_of", "gradient"))
        if self.uses("shampoo"):
            # Design A: what the origins share is linear, so it may be applied to their sum.
            shaped = self.precondition(gradient)
            self.size.lerp_(mean_square(shaped) * elapsed, slow)
            shaped = shaped * (self.size / unbias + TINY).rsqrt()
            gradient = torch.where(of(self.kind, "shampoo"), shaped, gradient)

        memory = of("memory") + of("memory_growth") * time
        self.momentum.lerp_(gradient, 1 - torch.exp(-elapsed / memory))
        carried = of("nesterov") * elapsed + of("nesterov_steps")
        ahead = self.momentum.lerp(gradient, 1 - torch.exp(-carried / memory))
        debias = 1 / (1 - torch.exp(-(time + carried) / memory))

        found = {}
        if self.uses("adam"):
            found["adam"] = self.adam(gradient, ahead * debias, elapsed, slow, unbias)
        if self.uses("muon"):
            found["muon"] = to_rms(orthogonalise(ahead))
        if self.uses("stored"):
            found["stored"] = to_rms(self.precondition(ahead))
        if self.uses("shampoo"):
            found["shampoo"] = torch.where(of("normalise", True), to_rms(ahead), ahead * debias)
        _, step = found.popitem()
        for method, other in found.items():
            step = torch.where(of(self.kind, method), other, step)
        return step

    def adam(
        self, gradient: Tensor, ahead: Tensor, elapsed: Tensor, slow: Tensor, unbias: Tensor
    ) -> Tensor:
        """Adam's direction. A short round's noise is scaled to what a whole step's would be."""
        of = self.of
        square = gradient.square() * elapsed.clamp(max=1)
        if of.any("second_of", "momentum"):
            square = torch.where(of("second_of", "momentum"), (ahead / RMS).square(), square)
        if of.any("second_per", "tensor"):
            square = torch.where(of("second_per", "tensor"), square.mean((-2, -1), True), square)
        self.second.lerp_(square, slow)
        return ahead / ((self.second / unbias).sqrt() + 1e-8)
