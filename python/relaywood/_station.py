"""A station whose trainer is a PyTorch module."""

from __future__ import annotations

import time
from pathlib import Path

from safetensors import SafetensorError
from torch import Tensor

from ._model import Model, Weights, as_array, save_tensors
from ._session import Array, Session, log

#: How often buffers are saved, besides at the start and the end.
SAVE_S = 60.0


class Station(Session):
    """Adds what only a module has: tensors of any kind, buffers and a scheduler."""

    def __init__(self, folder: Path, model: Model) -> None:
        self._model = model
        self._buffers = folder / "buffers.safetensors"
        super().__init__(folder, model.describe(), Weights(model))

    def _join(self) -> None:
        if self._buffers.exists():
            self._model.restore_buffers(self._buffers)
        self._save_buffers()
        super()._join()
        has_peers = self.status().stations > 1
        if has_peers and any(name.endswith("running_mean") for name in self._model.buffers()):
            log.warning(
                "BatchNorm's statistics follow this station's data alone. For the final model,"
                " give every station's %s to relaywood.average_buffers",
                self._buffers.name,
            )

    def begin(self) -> None:
        self.check(self._model.describe())

    def step(self, gradients: list[Tensor | None], loss: float) -> None:
        def arrays() -> list[Array | int]:
            self._model.add_weight_decay(gradients)
            return [
                trained.parameter.numel() if gradient is None else as_array(gradient)
                for trained, gradient in zip(self._model.trained, gradients, strict=True)
            ]

        self.submit(arrays, loss)
        if time.monotonic() > self._saved_s + SAVE_S:
            self._save_buffers()

    def _after_close(self) -> None:
        self._save_buffers()

    def _save_buffers(self) -> None:
        """For the next start, and for `relaywood export`."""
        self._saved_s = time.monotonic()
        try:
            if buffers := self._model.buffers():
                save_tensors(buffers, self._buffers, None)
        except (OSError, SafetensorError) as error:
            log.warning("cannot save the buffers in %s: %s", self._buffers, error)
