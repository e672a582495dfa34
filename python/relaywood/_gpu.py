"""Takes a large model's gradients off a GPU while the next ones are being computed."""

from __future__ import annotations

from collections.abc import Sequence

import torch
from torch import Tensor

from ._session import Array, Gradients
from ._tensors import as_array

#: The kinds of device that this is for.
DEVICES = ("cuda",)


class Courier:
    """Adds gradients up on their device until the station is ready for more, and then copies their
    mean to pinned memory, on a stream of its own. Both are in bf16, as the station's own sums are."""

    #: A sum of more would lose too much to rounding.
    MOST_STEPS = 16

    def __init__(self, parameters: Sequence[Tensor]) -> None:
        self.device, sizes = parameters[0].device, [p.numel() for p in parameters]
        try:
            self._sum = torch.zeros(sum(sizes), dtype=torch.bfloat16, device=self.device)
        except torch.cuda.OutOfMemoryError as error:
            error.add_note(
                f"Relaywood needs {2 * sum(sizes) / 1e9:.2f} GB of the GPU, two bytes a parameter:"
                " use a smaller batch. Only this step is lost"
            )
            raise
        self._host = torch.empty(sum(sizes), dtype=torch.bfloat16, pin_memory=self._sum.is_cuda)
        parts = self._sum.split_with_sizes(sizes)
        self._sums = [part.view(p.shape) for part, p in zip(parts, parameters, strict=True)]
        self._arrays = [as_array(part) for part in self._host.split_with_sizes(sizes)]
        self._side = torch.cuda.Stream(self.device) if self._sum.is_cuda else None  # type: ignore[no-untyped-call]
        #: One for each gradient in the sum.
        self.losses: list[float] = []

    def add(self, gradients: Sequence[Tensor | None], loss: float) -> bool:
        """False if they are not finite, and so were left out."""
        present = [index for index, gradient in enumerate(gradients) if gradient is not None]
        dense = [g.detach().to_dense() if g.is_sparse else g for g in gradients if g is not None]
        if self._side:
            torch.cuda.current_stream(self.device).wait_stream(self._side)
        with torch.no_grad():
            if dense and not torch.stack(torch._foreach_norm(dense, torch.inf)).isfinite().all():
                return False
            if dense:
                # The first is copied, which takes far fewer kernels when the types differ.
                enter = torch._foreach_add_ if self.losses else torch._foreach_copy_
                enter([self._sums[index] for index in present], dense)
        self.losses.append(loss)
        return True

    def send(self) -> tuple[Gradients, float, int]:
        """Starts the copy. Gives a function that waits for it, the mean loss and the count of steps."""
        losses, self.losses = self.losses, []
        if self._side:
            self._side.wait_stream(torch.cuda.current_stream(self.device))
        with torch.cuda.stream(self._side):
            self._host.copy_(self._sum.div_(len(losses)), non_blocking=True)
            self._sum.zero_()
        copied = self._side and self._side.record_event(torch.cuda.Event(blocking=True))  # type: ignore[no-untyped-call]

        def arrays() -> list[Array]:
            if copied:
                copied.synchronize()
            return self._arrays

        return arrays, sum(losses) / len(losses), len(losses)
