"""The coarse stream's weights in NumPy, bit for bit as the leader rounds them.

docs/coarse-stream.md explains them. A strip's spacing is zero until it first moves.
"""

import numpy as np

f32 = np.float32


def next_spacing(old, step, largest, share):
    """Fourteen times the step's mean size, or a fine one to pay out the remainder once steps stop."""
    if step > 0:
        wanted = max(14 * step, old / 2)
    else:
        wanted = min(old, largest / 4096) if old > 0 else largest / 4096
    wanted = np.clip(max(share * wanted, largest / 2**19), 2 * f32(1e-30), f32(1e30))
    if wanted < f32(1.5) * old and old < f32(1.5) * wanted:
        return old
    return (wanted.view(np.uint32) & np.uint32(0xFFF00000)).view(f32)


class Rounded:
    """One strip's weights, as every station holds them."""

    def __init__(self, weights, spacing=f32(0)):  # noqa: B008
        self.weights, self.spacing = weights, spacing

    def towards(self, before, after, share):
        """These weights, a `share` of the way to an optimiser that has stepped to `after`."""
        if np.array_equal(self.weights, after):
            return self
        step = f32(abs(after - before).mean(dtype=np.float64))
        largest = max(abs(self.weights).max(), abs(after).max())
        spacing = next_spacing(self.spacing, step, largest, share)
        target = after - (1 - share) * (after - self.weights)
        return Rounded(np.rint(target / spacing) * spacing, spacing)


def follow(strips, befores, afters, norm_bound):
    """A fragment's next strips, or None if even a small share of the change would be too long."""
    limit = f32(0.99) * f32(0.5) * f32(min(norm_bound, 1e15))
    for share in f32(0.5) ** np.arange(8, dtype=f32):
        moved = [s.towards(*way, share) for s, *way in zip(strips, befores, afters, strict=True)]
        moves = (new.weights - old.weights for new, old in zip(moved, strips, strict=True))
        if f32(np.sqrt(sum((move.astype(np.float64) ** 2).sum() for move in moves))) <= limit:
            return moved
    return None
