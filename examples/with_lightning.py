"""Lightning trains a network with BatchNorm on the skewed digits of `digits.py`.

    relaywood launch --stations 4 examples/with_lightning.py

The change is one line of `configure_optimizers`, and the callback, which can be copied as it is.
"""

import os
from contextlib import ExitStack

import lightning
import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

import digits
import relaywood


class FollowTheRun(lightning.Callback):
    """Stops when the run does, validates the run's own weights, and leaves the final ones."""

    def __init__(self) -> None:
        self.block = ExitStack()

    def on_before_backward(self, trainer, _, loss):
        # With a GradScaler, `step()` gets no closure, and so no loss.
        trainer.optimizers[0].log({"loss": loss})

    def on_train_batch_end(self, trainer, *_):
        trainer.should_stop = not trainer.optimizers[0].running

    def on_validation_start(self, trainer, _):
        if trainer.state.fn == "fit":
            self.report = self.block.enter_context(trainer.optimizers[0].validation())

    def on_validation_end(self, trainer, _):
        with self.block:
            if trainer.state.fn == "fit" and not trainer.sanity_checking:
                metrics = dict(trainer.callback_metrics)
                self.report(metrics.pop("val_loss"))
                trainer.optimizers[0].log(metrics)

    def on_train_end(self, trainer, _):
        trainer.optimizers[0].finish()


class Reader(lightning.LightningModule):
    def __init__(self) -> None:
        super().__init__()
        self.layers = nn.Sequential(
            *(nn.Conv2d(1, 16, 5, stride=2, padding=2), nn.BatchNorm2d(16), nn.GELU()),
            *(nn.Conv2d(16, 32, 3, stride=2, padding=1), nn.BatchNorm2d(32), nn.GELU()),
            *(nn.Flatten(), nn.Linear(32 * 7 * 7, 10)),
        )

    def training_step(self, batch):
        images, labels = batch
        return digits.loss_fn(self.layers(images), labels)

    def validation_step(self, batch):
        images, labels = batch
        scores = self.layers(images)
        self.log("val_loss", digits.loss_fn(scores, labels))
        self.log("val_accuracy", (scores.argmax(1) == labels).float().mean())

    def configure_optimizers(self):
        optimizer = torch.optim.AdamW(self.parameters(), lr=3e-3, weight_decay=0.05)
        # With several `devices`, the processes are one station.
        optimizer = relaywood.Optimizer(
            self, optimizer, process_group=torch.distributed.group.WORLD
        )
        return [optimizer], [torch.optim.lr_scheduler.CosineAnnealingLR(optimizer, 100)]


if __name__ == "__main__":
    ours = digits.shard(int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"]))
    held_out = TensorDataset(*(rows[: digits.TEST] for rows in digits.mnist()))
    # A station resumes from its own folder, so Lightning keeps no checkpoints.
    quiet = {"enable_checkpointing": False, "logger": False, "enable_progress_bar": False}
    trainer = lightning.Trainer(max_epochs=-1, devices=1, callbacks=[FollowTheRun()], **quiet)
    loader = DataLoader(ours, digits.BATCH, shuffle=True, drop_last=True)
    trainer.fit(model := Reader(), loader, DataLoader(held_out, 500))
    print(f"error rate {1 - digits.score(model.layers) / 100:.3f}")
