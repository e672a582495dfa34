"""The workloads' models, written as a PyTorch user would write them."""

import torch
from torch import Tensor, nn
from torch.nn import functional as F

from .data import CONTEXT


class Block(nn.Module):
    """Causal attention with four heads, and then a perceptron, each after a LayerNorm."""

    def __init__(self, width: int) -> None:
        super().__init__()
        self.norm1, self.norm2 = nn.LayerNorm(width), nn.LayerNorm(width)
        self.qkv, self.out = nn.Linear(width, 3 * width), nn.Linear(width, width)
        self.up, self.down = nn.Linear(width, 4 * width), nn.Linear(4 * width, width)

    def forward(self, x: Tensor) -> Tensor:
        q, k, v = self.qkv(self.norm1(x)).unflatten(-1, (3, 4, -1)).permute(2, 0, 3, 1, 4)
        with torch.autocast("cpu", enabled=False):  # a CPU's attention is far slower in bf16
            attended = F.scaled_dot_product_attention(
                q.float(), k.float(), v.float(), is_causal=True
            )
        x = x + self.out(attended.transpose(1, 2).flatten(2))
        return x + self.down(F.gelu(self.up(self.norm2(x))))


class GPT(nn.Module):
    """Predicts each next byte. A width of 64 gives 0.24M parameters, and 224 gives 2.55M."""

    def __init__(self, width: int = 64) -> None:
        super().__init__()
        self.tokens, self.positions = nn.Embedding(256, width), nn.Embedding(CONTEXT, width)
        self.blocks = nn.Sequential(*(Block(width) for _ in range(4)))
        self.norm, self.head = nn.LayerNorm(width), nn.Linear(width, 256, bias=False)
        for module in self.modules():  # as in GPT-2
            if isinstance(module, nn.Linear | nn.Embedding):
                nn.init.normal_(module.weight, std=0.02)
                if getattr(module, "bias", None) is not None:
                    nn.init.zeros_(module.bias)

    def forward(self, text: Tensor) -> Tensor:
        x = self.tokens(text.long()) + self.positions.weight[: text.shape[1]]
        return self.head(self.norm(self.blocks(x)))


def _convolution(inputs: int, outputs: int, stride: int = 1) -> nn.Module:
    return nn.Sequential(
        nn.Conv2d(inputs, outputs, 3, stride, padding=1, bias=False), nn.BatchNorm2d(outputs)
    )


class Residual(nn.Module):
    def __init__(self, channels: int) -> None:
        super().__init__()
        self.first, self.second = _convolution(channels, channels), _convolution(channels, channels)

    def forward(self, x: Tensor) -> Tensor:
        return F.relu(x + self.second(F.relu(self.first(x))))


class ResNet(nn.Module):
    """Three stages, each of which halves the image and has one residual block. 0.12M parameters."""

    def __init__(self) -> None:
        super().__init__()
        self.stem = _convolution(1, 16, stride=2)
        self.blocks = nn.Sequential(
            *(nn.ReLU(), Residual(16)),
            *(_convolution(16, 32, stride=2), nn.ReLU(), Residual(32)),
            *(_convolution(32, 64, stride=2), nn.ReLU(), Residual(64)),
        )
        self.head = nn.Linear(64, 10)

    def forward(self, images: Tensor) -> Tensor:
        x = (images.to(torch.float32) / 255 - 0.286) / 0.353
        return self.head(self.blocks(self.stem(x)).mean((2, 3)))


class MLP(nn.Module):
    """The lab's own network for a table: two hidden layers of 64."""

    def __init__(self, features: int, outputs: int) -> None:
        super().__init__()
        self.blocks = nn.Sequential(
            nn.Linear(features, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU()
        )
        self.head = nn.Linear(64, outputs)

    def forward(self, x: Tensor) -> Tensor:
        return self.head(self.blocks(x))
