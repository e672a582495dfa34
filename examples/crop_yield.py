"""Predicts crop yield from soil and weather sensors, with SGD. Each region has its own climate."""

import os

import torch
from torch import Tensor, nn
from torch.utils.data import DataLoader, TensorDataset

import relaywood

REGIONS, SENSORS, ROWS, BATCH = 4, 12, 1000, 32


def fields(region: int, rows: int, seed: int) -> tuple[Tensor, Tensor]:
    """Made-up readings and yields. The agronomy is the same everywhere, and the conditions are not."""
    climates = torch.randn(REGIONS, SENSORS, generator=torch.Generator().manual_seed(0))
    draws = torch.Generator().manual_seed(seed)
    readings = 0.8 * climates[region] + 0.6 * torch.randn(rows, SENSORS, generator=draws)
    rain, heat, sun, ph, nitrogen, phosphorus, potassium, clay, slope, salt, *_ = readings.T
    water = torch.tanh(rain + 0.5 * clay - 0.3 * slope - 0.4 * heat)
    scarcest = torch.stack([nitrogen, phosphorus, potassium]).min(0).values
    food = torch.sigmoid(2 * scarcest + 1) * torch.exp(-0.3 * ph**2)
    growth = 2 * food * (1.2 + water) + 0.5 * water + 0.3 * sun
    stress = 0.6 * torch.relu(heat - 0.5) + 0.4 * torch.relu(salt) * (1 - water)
    return readings, (growth - stress + 0.15 * torch.randn(rows, generator=draws))[:, None]


def shard(station: int, stations: int) -> TensorDataset:
    return TensorDataset(*fields(station * REGIONS // stations, ROWS, seed=100 + station))


def build() -> tuple[nn.Module, torch.optim.Optimizer]:
    model = nn.Sequential(
        nn.Linear(SENSORS, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 1)
    )
    return model, torch.optim.SGD(model.parameters(), lr=0.05, momentum=0.9)


loss_fn = nn.MSELoss()


def score(model: nn.Module) -> float:
    """100 R², over fields from every region that no station has seen."""
    regions = [fields(region, 1000, seed=1 + region) for region in range(REGIONS)]
    readings, yields = (torch.cat(column) for column in zip(*regions, strict=True))
    return 100 * (1 - loss_fn(model(readings), yields) / yields.var()).item()


if __name__ == "__main__":
    data = shard(int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"]))
    loader = DataLoader(data, BATCH, shuffle=True, drop_last=True)
    model, optimizer = build()
    optimizer = relaywood.Optimizer(model, optimizer)
    for readings, yields in optimizer.repeat(loader):
        optimizer.zero_grad()
        loss = loss_fn(model(readings), yields)
        loss.backward()
        optimizer.step(loss=loss)
    optimizer.finish()
    print(f"R² {score(model) / 100:.4f}")
