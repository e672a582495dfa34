"""A station whose trainer is a PyTorch module."""

from __future__ import annotations

import math
import os
import time
from pathlib import Path

from safetensors import SafetensorError
from torch import Tensor

from . import _gpu
from ._model import Model
from ._session import Array, Session, log
from ._tensors import Weights, as_array

#: How often buffers are saved, besides at the start and the end.
SAVE_S = 60.0
#: How often the native station is given them, for the mean at the close.
SHARE_S = 0.25


class Station(Session):
    """Adds what only a module has: tensors of any kind, buffers and a scheduler."""

    def __init__(self, folder: Path, model: Model, weights: Weights | None = None) -> None:
        self._model = model
        self._buffers, self._founders = folder / "buffers.safetensors", folder / "start.safetensors"
        self._courier: _gpu.Courier | None = None
        self._shared: Tensor | None = None
        self._shared_s = self._stepped_s = -math.inf
        super().__init__(folder, model.describe(), weights or Weights(model.parameters))

    def _join(self) -> None:
        is_first = not self._buffers.exists()
        self._model.buffers.load(
            self._founders if is_first else self._buffers, is_founders=is_first
        )
        self._save_buffers()
        if not self._share_buffers(has_moved=False):
            log.warning(
                "this model has too many statistics in its buffers for the run to average them: give"
                " every station's %s to relaywood.average_buffers",
                self._buffers.name,
            )
        super()._join()

    def begin(self) -> None:
        self.check(self._model.describe())

    def step(self, gradients: list[Tensor | None], loss: float) -> None:
        def arrays() -> list[Array | int]:
            self._model.add_weight_decay(gradients)
            return [
                trained.parameter.numel() if gradient is None else as_array(gradient)
                for trained, gradient in zip(self._model.trained, gradients, strict=True)
            ]

        if courier := self._find_courier():
            self._step_by(courier, gradients, loss)
        else:
            for index, gradient in enumerate(gradients if self._helper else []):
                if gradient is not None and self._model.is_lent(gradient):
                    gradients[index] = gradient.clone()
            self.submit(arrays, loss)
        self._stepped_s = time.monotonic()
        if self._stepped_s > self._shared_s + SHARE_S:
            self._share_buffers(has_moved=True)
        if self._stepped_s > self._saved_s + SAVE_S:
            self._save_buffers()

    def _find_courier(self) -> _gpu.Courier | None:
        """There is one while a large model lies on a single GPU."""
        if not self._helper or self._closed:
            return None
        device, *others = {parameter.device for parameter in self._model.parameters}
        if others or device.type not in _gpu.DEVICES:
            self._courier = None
        elif not self._courier or self._courier.device != device:
            self._courier = _gpu.Courier(self._model.parameters)
        return self._courier

    def _step_by(self, courier: _gpu.Courier, gradients: list[Tensor | None], loss: float) -> None:
        self._model.add_weight_decay(gradients)
        if not courier.losses:
            self._oldest = self.reading()
        if not courier.add(gradients, loss):
            self.note_finite(False)
        elif not self.is_submitting() or len(courier.losses) >= courier.MOST_STEPS:
            self.exchange(self._oldest, courier.send)

    def _share_buffers(self, *, has_moved: bool) -> bool:
        buffers = self._model.buffers
        if not buffers.statistics or self._closed:
            return True
        is_finite = (values := buffers.flat()).isfinite()
        if self._shared is not None and len(values) == len(self._shared) and not is_finite.all():
            # One bad batch would otherwise spoil a running mean for good.
            buffers.set_flat(values := values.where(is_finite, self._shared))
        self._shared, self._shared_s = values, time.monotonic() if has_moved else -math.inf
        return self._native.set_buffers(values.numpy(), has_moved)

    def finish(self, timeout_s: float) -> None:
        self._share_last_steps()
        super().finish(timeout_s)

    def leave(self) -> None:
        self._share_last_steps()
        super().leave()

    def _share_last_steps(self) -> None:
        if self._stepped_s > self._shared_s and os.getpid() == self._pid:
            self._share_buffers(has_moved=True)

    def _read_final(self) -> bool:
        if is_final := super()._read_final():
            buffers = self._model.buffers
            has_mean = buffers.set_flat(self._native.final_buffers())
            own = [
                n
                for n in buffers.moved(self._founders)
                if not (has_mean and n in buffers.statistics)
            ]
            if own and self.status().stations > 1:
                log.warning(
                    "these buffers have changed, and are this station's own, since only the trusted"
                    " stations' vectors of floats are averaged over the run: %s",
                    ", ".join(own),
                )
        return is_final

    def _after_close(self) -> None:
        self._save_buffers()

    def _save_buffers(self) -> None:
        """For the next start, and for `relaywood export`."""
        self._saved_s = time.monotonic()
        try:
            self._model.buffers.save(self._buffers)
        except (OSError, SafetensorError) as error:
            log.warning("cannot save the buffers in %s: %s", self._buffers, error)
