"""Models that take many rows of weights at once, each on its own station's batch."""

import torch
import torch.nn.functional as F
from torch import Tensor

from ..suite.data import CONTEXT, STATIONS, load
from ..suite.workloads import WORKLOADS
from .settings import Job

LAYERS = 4


def linear(x: Tensor, weight: Tensor, bias: Tensor) -> Tensor:
    return x @ weight.mT + bias


def norm(x: Tensor, gain: Tensor, bias: Tensor) -> Tensor:
    return F.layer_norm(x, x.shape[-1:]) * gain + bias


def block(
    x: Tensor, qkv: Tensor, out: Tensor, up: Tensor, down: Tensor, *vectors: Tensor
) -> Tensor:
    gain1, gain2, bias1, bias2, out_bias, down_bias, qkv_bias, up_bias = vectors
    width = x.shape[-1]
    heads = linear(norm(x, gain1, bias1), qkv, qkv_bias).view(-1, CONTEXT, 3, 4, width // 4)
    heads = heads.permute(2, 0, 3, 1, 4).float()
    mixed = F.scaled_dot_product_attention(*heads, is_causal=True).to(x.dtype)
    x = x + linear(mixed.transpose(1, 2).reshape(x.shape), out, out_bias)
    return x + linear(F.gelu(linear(norm(x, gain2, bias2), up, up_bias)), down, down_bias)


def unpack(rows: Tensor, shapes: list[tuple[str, tuple[int, int, int]]]) -> list[list[Tensor]]:
    """For each group of tensors, its members as (models, rows, columns)."""
    sizes = [r * c for _, (count, r, c) in shapes for _ in range(count)]
    parts = iter(rows.split(sizes, 1))
    return [
        [next(parts).unflatten(1, (r, c)).contiguous() for _ in range(count)]
        for _, (count, r, c) in shapes
    ]


def draw(job: Job, who: Tensor) -> Tensor:
    """The rows of every minibatch. With fewer stations than the suite has, each has more shards."""
    sizes = load(job.data).sizes
    shape, shards = (*who.shape, job.batch), STATIONS // job.stations
    shard = (job.stations - 1 - who)[..., None] * shards + torch.randint(shards, shape)
    return (sizes.cumsum(0) - sizes)[shard] + torch.randint(2**31, shape) % sizes[shard]


class Gpt:
    """The suite's byte-level GPT."""

    def __init__(self, job: Job, who: Tensor) -> None:
        d = job.width
        self.dtype = torch.bfloat16 if job.bf16 else torch.float32
        self.shapes = [
            ("embedding", (1, 256, d)),
            ("embedding", (1, CONTEXT, d)),
            ("head", (1, 256, d)),
            *[("hidden", (LAYERS, r * d, c * d)) for r, c in ((3, 1), (1, 1), (4, 1), (1, 4))],
            ("vector", (6 * LAYERS + 2, 1, d)),
            ("vector", (LAYERS, 1, 3 * d)),
            ("vector", (LAYERS, 1, 4 * d)),
        ]
        self.data = load(job.data)
        self.rows = draw(job, who)

    def initial(self) -> Tensor:
        parts = [torch.randn(shape) * 0.02 * (kind != "vector") for kind, shape in self.shapes]
        parts[-3][[0, *range(2, 2 + 2 * LAYERS)]] = 1
        return torch.cat([part.flatten() for part in parts])

    def logits(self, rows: Tensor, inputs: Tensor) -> Tensor:
        (tokens,), (places,), (head,), *matrices, narrow, qkv, up = unpack(rows, self.shapes)
        x = F.one_hot(inputs.flatten(1), 256).to(rows.dtype) @ tokens
        x = x + places.repeat(1, inputs.shape[1], 1)
        for i in range(LAYERS):
            vectors = *narrow[2 + i :: LAYERS], qkv[i], up[i]
            x = block(x, *(matrix[i] for matrix in matrices), *vectors)
        return norm(x, *narrow[:2]) @ head.mT

    def loss(self, at: Tensor, now: Tensor) -> Tensor:
        """Each model's mean loss. `at` is (runs, stations that start now, weights)."""
        x, y = (part[self.rows[now][0]].long().repeat(len(at), 1, 1) for part in self.data.train)
        logits = self.logits(at.flatten(0, 1), x)
        each = F.cross_entropy(logits.flatten(0, 1), y.flatten(), reduction="none")
        return each.view(*at.shape[:2], -1).mean(2)

    def accuracy(self, weights: Tensor) -> list[float]:
        x, y = (part[::2].long() for part in self.data.validation)
        right = torch.zeros(len(weights))
        for inputs, targets in zip(x.split(64), y.split(64), strict=True):
            logits = self.logits(weights.to(self.dtype), inputs.expand(len(weights), -1, -1))
            right += (logits.argmax(-1) == targets.flatten()).sum(1)
        return (100 * right / y.numel()).tolist()


class ResNet:
    """The suite's residual network, one model at a time. A kernel is a matrix of its filters."""

    dtype = torch.float32

    def __init__(self, job: Job, who: Tensor) -> None:
        self.workload = WORKLOADS["resnet"]
        self.data, self.rows = self.workload.data(), draw(job, who)
        self.module = self.workload.model(job.seed)
        self.named = dict(self.module.named_parameters())
        self.shapes = [
            ("head" if "head" in name else "hidden", (1, len(p), p[0].numel()))
            if p.ndim > 1
            else ("vector", (1, 1, len(p)))
            for name, p in self.named.items()
        ]

    def initial(self) -> Tensor:
        return torch.cat([p.detach().flatten() for p in self.named.values()])

    def loss(self, at: Tensor, now: Tensor) -> Tensor:
        x, y = (part[self.rows[now][0]] for part in self.data.train)
        losses = []
        for index, row in enumerate(at.flatten(0, 1)):
            parts = zip(
                self.named.items(), row.split([p.numel() for p in self.named.values()]), strict=True
            )
            weights = {name: part.view_as(p) for (name, p), part in parts}
            logits = torch.func.functional_call(self.module, weights, x[index % len(x)])
            losses.append(F.cross_entropy(logits, y[index % len(x)]))
        return torch.stack(losses).view(at.shape[:2])

    def accuracy(self, weights: Tensor) -> list[float]:
        scores = []
        for row in weights:
            torch.nn.utils.vector_to_parameters(row.clone(), self.module.parameters())
            scores.append(self.workload.score(self.module, self.data.validation, calibration=2))
        return scores


MODELS = {"gpt": Gpt, "resnet": ResNet}
