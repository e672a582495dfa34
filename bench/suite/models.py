"""The workloads' models, written as a PyTorch user would write them.

Each keeps its hidden layers under `blocks`. Those are the matrices that Muon is given.
"""

import torch
from torch import Tensor, nn
from torch.nn import functional as F

from .dealt import CONTEXT
from .sites import WINDOW, WORD


class Block(nn.Module):
    """Attention with four heads, and then a perceptron, each after a LayerNorm."""

    def __init__(self, width: int, causal: bool = True) -> None:
        super().__init__()
        self.causal = causal
        self.norm1, self.norm2 = nn.LayerNorm(width), nn.LayerNorm(width)
        self.qkv, self.out = nn.Linear(width, 3 * width), nn.Linear(width, width)
        self.up, self.down = nn.Linear(width, 4 * width), nn.Linear(4 * width, width)

    def forward(self, x: Tensor) -> Tensor:
        q, k, v = self.qkv(self.norm1(x)).unflatten(-1, (3, 4, -1)).permute(2, 0, 3, 1, 4)
        with torch.autocast("cpu", enabled=False):  # a CPU's attention is far slower in bf16
            attended = F.scaled_dot_product_attention(
                q.float(), k.float(), v.float(), is_causal=self.causal
            )
        x = x + self.out(attended.transpose(1, 2).flatten(2))
        return x + self.down(F.gelu(self.up(self.norm2(x))))


class GPT(nn.Module):
    """Predicts each next byte. A width of 64 gives 0.24M parameters, and 512 gives 12.9M."""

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


class Recurrent(nn.Module):
    """A GRU over a day of 12 sensors. 15,000 parameters."""

    def __init__(self) -> None:
        super().__init__()
        self.blocks, self.head = nn.GRU(12, 64, batch_first=True), nn.Linear(64, 4)

    def forward(self, readings: Tensor) -> Tensor:
        return self.head(self.blocks(readings)[0][:, -1])


class Embeddings(nn.Module):
    """A table of 16 values for each kind of identifier, and one hidden layer over them all."""

    def __init__(self, sizes: list[int]) -> None:
        super().__init__()
        self.tables = nn.ModuleList(nn.Embedding(size, 16) for size in sizes)
        for table in self.tables:
            nn.init.normal_(table.weight, std=0.05)
        self.blocks = nn.Sequential(nn.Linear(16 * len(sizes), 64), nn.ReLU())
        self.head = nn.Linear(64, 1)

    def forward(self, identifiers: Tensor) -> Tensor:
        found = [table(each) for table, each in zip(self.tables, identifiers.T, strict=True)]
        return self.head(self.blocks(torch.cat(found, 1)))


class Forecaster(nn.Module):
    """A transformer whose tokens are patches of two hours' readings. 0.11M parameters."""

    def __init__(self) -> None:
        super().__init__()
        self.patches = nn.Linear(2 * 8, 64)
        self.positions = nn.Parameter(0.02 * torch.randn(WINDOW // 2, 64))
        self.blocks = nn.Sequential(Block(64, causal=False), Block(64, causal=False))
        self.norm, self.head = nn.LayerNorm(64), nn.Linear(WINDOW // 2 * 64, 6)

    def forward(self, readings: Tensor) -> Tensor:
        x = self.patches(readings.reshape(len(readings), WINDOW // 2, -1)) + self.positions
        return self.head(self.norm(self.blocks(x)).flatten(1))


class Motion(nn.Module):
    """Three convolutions over time, with GroupNorm and dropout. 33,000 parameters."""

    def __init__(self) -> None:
        super().__init__()

        def layer(inputs: int, outputs: int) -> nn.Module:
            convolution = nn.Conv1d(inputs, outputs, 5, stride=2, padding=2)
            return nn.Sequential(convolution, nn.GroupNorm(4, outputs), nn.GELU())

        self.stem, self.blocks = layer(6, 32), nn.Sequential(layer(32, 64), layer(64, 64))
        self.head = nn.Sequential(nn.Dropout(0.1), nn.Linear(64, 7))

    def forward(self, readings: Tensor) -> Tensor:
        return self.head(self.blocks(self.stem(readings)).mean(2))


class Speller(nn.Module):
    """An LSTM reads the letters both ways. Another attends to them, and says the sounds. 81,000."""

    def __init__(self) -> None:
        super().__init__()
        self.letters, self.sounds = nn.Embedding(27, 32), nn.Embedding(70, 32)
        self.positions = nn.Embedding(WORD, 32)
        self.blocks = nn.ModuleDict(
            {
                "read": nn.LSTM(32, 48, batch_first=True, bidirectional=True),
                "say": nn.LSTM(32, 64, batch_first=True),
                "ask": nn.Linear(64, 96),
                "mix": nn.Linear(64 + 96, 64),
            }
        )
        self.head = nn.Linear(64, 70)

    def forward(self, words: Tensor) -> Tensor:
        letters, sounds = words.long().unbind(1)
        read = self.blocks["read"](self.letters(letters) + self.positions.weight)[0]
        said = self.blocks["say"](self.sounds(sounds) + self.positions.weight)[0]
        found = (self.blocks["ask"](said) @ read.mT).softmax(-1) @ read
        return self.head(self.blocks["mix"](torch.cat([said, found], -1)).tanh())
