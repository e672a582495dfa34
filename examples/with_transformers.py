"""Hugging Face's `Trainer` teaches a small GPT-2 to write Python.

    relaywood launch --stations 4 examples/with_transformers.py

`StationTrainer` is the whole change, and can be copied as it is. The model is built from a config, and
the text is the standard library's source code, so there is nothing to download.
"""

import os
import sysconfig
from pathlib import Path

import torch
import torch.distributed as dist
from transformers import GPT2Config, GPT2LMHeadModel, Trainer, TrainerCallback, TrainingArguments

import relaywood


class StationTrainer(Trainer):
    """Trains until the run is over, so give it more `max_steps` than it could take."""

    #: The scheduler is made for this many steps, and then stretched over the run.
    SCHEDULE_STEPS = 1000
    station, summed_loss = None, 0.0

    def create_optimizer(self, *args):
        if self.station is None:
            # Under torchrun, the processes are one station.
            group = dist.group.WORLD if dist.is_initialized() else None
            inner = super().create_optimizer(*args)
            self.optimizer = relaywood.Optimizer(self.model, inner, process_group=group)
            self.station = self.optimizer
            self.add_callback(FollowTheRun(self))
        return self.optimizer

    def create_scheduler(self, num_training_steps, optimizer=None):
        scheduler = super().create_scheduler(self.SCHEDULE_STEPS, self.station)
        return relaywood.plan_scheduler(scheduler, steps=self.SCHEDULE_STEPS)

    def training_step(self, *args, **kwargs):
        loss = super().training_step(*args, **kwargs)
        self.summed_loss += loss
        return loss

    def evaluate(self, *args, **kwargs):
        if self.station is None:
            return super().evaluate(*args, **kwargs)
        with self.station.validation() as report:
            metrics = super().evaluate(*args, **kwargs)
            report(metrics.get("eval_loss", torch.nan))
        return metrics


class FollowTheRun(TrainerCallback):
    def __init__(self, trainer: StationTrainer) -> None:
        self.trainer = trainer

    def on_pre_optimizer_step(self, args, state, control, **_):
        self.trainer.station.log({"loss": self.trainer.summed_loss})
        self.trainer.summed_loss = 0.0

    def on_step_end(self, args, state, control, **_):
        control.should_training_stop = not self.trainer.station.running

    def on_train_end(self, args, state, control, **_):
        self.trainer.station.finish()


def rows_of(modules: list[Path]) -> list[dict]:
    text = bytearray(b"".join(module.read_bytes() for module in modules))
    rows = torch.frombuffer(text, dtype=torch.uint8).long().unfold(0, 64, 64)
    return [{"input_ids": row, "labels": row} for row in rows]


if __name__ == "__main__":
    rank, stations = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
    if "MASTER_ADDR" not in os.environ:
        # These count stations, and the Trainer would take them for DDP's.
        for name in ("RANK", "LOCAL_RANK", "WORLD_SIZE"):
            os.environ.pop(name, None)
    else:
        rank, stations = 0, 1
    modules = sorted(Path(sysconfig.get_path("stdlib")).glob("[a-z]*.py"))
    ours = [module for module in modules if module not in modules[::10]][rank::stations]

    sizes = {"vocab_size": 256, "n_positions": 64, "n_embd": 64, "n_layer": 2, "n_head": 4}
    model = GPT2LMHeadModel(GPT2Config(**sizes, bos_token_id=0, eos_token_id=0))
    arguments = TrainingArguments(
        f"runs/trainer-{rank}",
        max_steps=10**9,
        learning_rate=5e-3,
        weight_decay=0.1,
        warmup_steps=20,
        per_device_train_batch_size=16,
        eval_strategy="steps",
        eval_steps=50,
        # A station resumes from its own folder.
        save_strategy="no",
        disable_tqdm=True,
        use_cpu=not torch.cuda.is_available(),
    )
    held_out = rows_of(modules[::10])[::100]
    trainer = StationTrainer(model, arguments, train_dataset=rows_of(ours), eval_dataset=held_out)
    trainer.train()
    print(f"held-out loss {trainer.evaluate()['eval_loss']:.3f}")
