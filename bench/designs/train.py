"""Train a batch of runs side by side, in virtual time."""

import math

import numpy as np
import torch
from torch import Tensor

from . import timing
from .models import MODELS
from .optimiser import RMS, Group, mean_square
from .settings import TICKS, Columns, Job, Run

MARKS = (0.125, 0.25, 0.5, 0.75, 1.0)  # the shares of a run at which it is scored


class Batch:
    """The state of every run, with each model's weights as one row."""

    def __init__(self, job: Job, runs: list[Run]) -> None:
        torch.manual_seed(job.seed)
        self.job, self.runs, self.of = job, runs, Columns(runs, 2)
        self.who = torch.tensor(timing.starts(job)[0])
        self.model = MODELS[job.model](job, self.who)
        plans = [timing.plan(job, run) for run in runs]
        self.plan = {k: torch.tensor(np.stack([p[k] for p in plans], 1)).float() for k in plans[0]}
        self.now = torch.zeros(1, dtype=torch.long)

        start = torch.load(job.start) if job.start else self.model.initial()
        self.weights = start.repeat(len(runs), 1)
        self.average, self.frozen = self.weights.clone(), self.weights.clone()
        self.velocity, self.remainder = torch.zeros(2, *self.weights.shape)
        # Sums on their way to a seal, by landing tick. The last holds a partition's backlog.
        self.horizon = (
            int((self.plan["lands"].amax((1, 2)) - torch.arange(len(self.who))).max()) + 1
        )
        self.sums = torch.zeros(self.horizon + 1, *self.weights.shape)

        self.groups = [Group(kind, shape, runs) for kind, shape in self.model.shapes]
        tensors = [math.prod(s[1:]) for _, s in self.model.shapes for _ in range(s[0])]
        self.sizes = torch.tensor(tensors)
        self.tensor_of = torch.repeat_interleave(self.sizes)
        self.decays = torch.cat(
            [torch.full((math.prod(s),), float(kind != "vector")) for kind, s in self.model.shapes]
        )
        self.squares = torch.zeros(len(runs), job.stations, len(tensors))
        self.errors = torch.zeros(len(runs), job.stations * self.of.any("quantise"), len(start))
        self.pending = torch.zeros(len(runs), job.stations * self.of.any("revision"), len(start))
        self.pending_notes = torch.zeros(2, len(runs), job.stations)

    def split(self, rows: Tensor) -> list[Tensor]:
        shapes = [shape for _, shape in self.model.shapes]
        parts = rows.split([math.prod(shape) for shape in shapes], -1)
        return [part.unflatten(-1, shape) for part, shape in zip(parts, shapes, strict=True)]

    def tick(self) -> None:
        plan = {name: table[self.now][0] for name, table in self.plan.items()}
        self.send(plan)
        if plan["elapsed"].any():
            self.seal(plan["elapsed"][:, None], plan["rate"][:, None], plan["time"][:, None])
        self.now += 1

    def send(self, plan: dict[str, Tensor]) -> None:
        """Take the gradients that start now, and add each to the sum that it will land in."""
        dtype, away = self.model.dtype, plan["lands"] == timing.BACKLOG
        base = self.weights.lerp(self.average, self.of("towards_average"))
        at = torch.empty(*away.shape, base.shape[1], dtype=dtype)
        torch.addcmul(base[:, None], self.velocity[:, None], plan["ahead"][..., None], out=at)
        if self.of.any("away"):
            at = torch.where(away[..., None], self.frozen[:, None].to(dtype), at)
        at.requires_grad_()
        loss = self.model.loss(at, self.now)
        (gradient,) = torch.autograd.grad(loss.sum(), at)
        updates = gradient * plan["weight"][..., None]
        if self.of.any("revision"):
            self.revise(base, updates, at.detach(), loss.detach() * plan["weight"])
        if self.of.any("quantise") or self.of.any("clip"):
            updates = self.clip_and_quantise(updates)
        slot = torch.where(away, self.horizon, plan["lands"].long() % self.horizon)
        rows = slot * len(self.runs) + torch.arange(len(self.runs))[:, None]
        self.sums.flatten(0, 1).index_add_(0, rows.flatten(), updates.flatten(0, 1))

    def revise(self, base: Tensor, updates: Tensor, at: Tensor, loss: Tensor) -> None:
        """Correct the updates whose steps have just ended. Rounds must last one tick."""
        of, who = self.of, self.who[self.now][0]
        there = base + self.velocity * (of("latency_ticks") / TICKS + of("look_extra"))
        ended, (then, old_loss) = self.pending[:, who], self.pending_notes[:, :, who]
        change = ((ended * there[:, None]).sum(2) - then) / old_loss.clamp(min=1e-9)
        extra = (of("revision") * change).clamp(-2, 1).expm1()
        slot = (self.now + of("latency_ticks")[:, 0].long() - 1) % self.horizon
        rows = slot * len(self.runs) + torch.arange(len(self.runs))
        self.sums.flatten(0, 1).index_add_(0, rows, (ended * extra[..., None]).sum(1))
        self.pending[:, who] = updates
        self.pending_notes[:, :, who] = torch.stack([(updates * at).sum(2), loss])

    def clip_and_quantise(self, updates: Tensor) -> Tensor:
        of, who = self.of, self.who[self.now][0]
        squares = torch.cat([mean_square(part).flatten(2) for part in self.split(updates)], 2)
        self.squares[:, who] = squares
        whole = (self.squares * self.sizes).sum(2) / self.sizes.sum()
        quartile = 3 * self.job.stations // 4 - 1
        usual = whole.sort(1).values[:, quartile, None]
        limit = torch.where(of("clip") * usual > 0, of("clip") ** 2 * usual, math.inf)
        updates = updates * (limit / whole[:, who]).sqrt().clamp(max=1)[..., None]
        if not of.any("quantise"):
            return updates
        each = self.squares.sort(1).values[:, quartile]
        unit = torch.where(of("quantise_per", "model"), usual, each).sqrt() * of("quantise")
        unit = unit.clamp(min=1e-12)[:, None, self.tensor_of]
        owed = updates + self.errors[:, who]
        sent = (owed / unit).round_().mul_(unit)
        self.errors[:, who] = owed - sent
        return sent

    def seal(self, elapsed: Tensor, rate: Tensor, time: Tensor) -> None:
        of, slot = self.of, self.now % self.horizon
        total = self.sums[slot][0]
        self.sums.index_fill_(0, slot, 0)
        clock = elapsed[..., None, None], time[..., None, None]
        parts = zip(self.groups, self.split(total), strict=True)
        step = torch.cat([group.direction(part, *clock).flatten(1) for group, part in parts], 1)
        if of.any("weight_decay"):
            spared = of("cautious", True) & (step * self.weights < 0)
            step += self.weights * self.decays * of("weight_decay") * ~spared
        step *= -rate * elapsed
        if of.any("quantise_step"):
            unit = (of("quantise_step") * RMS * rate * of("round_ticks") / TICKS).clamp(min=1e-12)
            self.remainder += step
            step = (self.remainder / unit).round() * unit * (elapsed > 0)
            self.remainder -= step
        self.weights += step
        blend = 1 - torch.exp(-elapsed / of("velocity_memory"))
        self.velocity.lerp_(step / elapsed.clamp(min=1e-6), blend)
        self.average.lerp_(self.weights, (elapsed / time / of("average")).clamp(max=1))

    def refresh(self, due: Tensor) -> None:
        for group in self.groups:
            if group.grams:
                group.refresh(due)

    def cut_or_heal(self, tick: int) -> None:
        for index, run in enumerate(self.runs):
            cut, healed = timing.partition(self.job, run)
            if run.away and tick == cut:
                self.frozen[index] = self.weights[index]
            if run.away and tick == healed:
                wait = (run.latency_ticks - 1 - tick) % run.round_ticks
                self.sums[(tick + wait) % self.horizon, index] += self.sums[-1, index]


def train(job: Job, runs: list[Run]) -> list[dict[str, list[float]]]:
    """Each run's accuracy, and that of its averaged weights, at the start and at each mark."""
    batch = Batch(job, runs)
    ticks = job.steps * TICKS
    stores = [bool({run.hidden, run.embedding} & {"stored", "shampoo"}) for run in runs]
    due = (np.arange(ticks)[:, None] + 1) % [run.refresh_ticks for run in runs] == 0
    due &= stores
    scores = [[batch.model.accuracy(batch.weights)] * 2]
    for now in range(ticks):
        batch.cut_or_heal(now)
        batch.tick()
        if due[now].any():
            batch.refresh(torch.tensor(due[now]).view(-1, 1, 1, 1))
        if now + 1 in [int(mark * ticks) for mark in MARKS]:
            scores.append([batch.model.accuracy(w) for w in (batch.weights, batch.average)])
    if job.save:
        torch.save(batch.weights[0].clone(), job.save)
    by_run = np.round(scores, 2).transpose(2, 1, 0).tolist()
    return [{"last": last, "averaged": averaged} for last, averaged in by_run]
