"""The sealed step in NumPy, bit for bit as every station takes it. docs/learning.md explains it.

Everything is f32, except that means are added up in f64. Every sum runs from first to last, so
nothing here may use `@` or `sum`, which choose their own order. A station also starts a strip afresh if
its arithmetic overflows. No honest run gets there, and this leaves that out.
"""

import numpy as np

f32 = np.float32
FAINTEST_POWER, MOST_EXTRA_DAMPING, MOST_BOOST = f32(1e-16), f32(1e4), f32(1024)
TINY = np.finfo(f32).tiny


def mean(values):
    """Along the last axis."""
    return (np.cumsum(values, -1, np.float64)[..., -1] / values.shape[-1]).astype(f32)[()]


def mean_square(values):
    return mean(values.ravel() * values.ravel())


def norm(values):
    """Added up in eight lanes."""
    squares = values.ravel().astype(np.float64) ** 2
    whole, rest = np.split(squares, [len(squares) // 8 * 8])
    lanes = np.cumsum(np.vstack([np.zeros(8), whole.reshape(-1, 8)]), 0)[-1]
    return f32(np.sqrt(np.cumsum(np.concatenate([lanes, rest]))[-1]))


def times(left, right):
    product = np.zeros((len(left), right.shape[1]), f32)
    for column, row in zip(left.T, right, strict=True):
        product += column[:, None] * row
    return product


def inverse(matrix):
    """By Gauss-Jordan elimination in place. If rounding has spoilt a pivot, it is the identity."""
    for at in range(len(matrix)):
        pivot, matrix[at, at] = matrix[at, at], 1
        if pivot < 0.5:
            return np.eye(len(matrix), dtype=f32)
        scaled, factors = matrix[at] / pivot, matrix[:, at].copy()
        matrix[:, at] = 0
        matrix -= factors[:, None] * scaled
        matrix[at] = scaled
    return matrix


def gain(moments):
    return 1 / np.sqrt(np.sqrt(moments))


def scaled_mean(moments, gains):
    return mean(moments * gains * gains) + FAINTEST_POWER


def blend(average, value, share):
    blended = average + share * (value - average)
    return np.where(abs(blended) < f32(1e-20), f32(0), blended)


class Side:
    """The covariance of a strip's rows or of its columns, in blocks, and their damped inverses."""

    def __init__(self, length, other, is_sparing):
        length = length if length > 1 else 0
        widest = other // 8 if is_sparing else max(64, 4 * other)
        widest = min(max(min(widest, 2**22 // max(length, 1)), 1), 256)
        even = -(-length // max(-(-length // widest), 1))
        self.width = width = min(max(-(-even // 16) * 16, 1), widest)
        self.blocks = [slice(at, min(at + width, length)) for at in range(0, length, width)]
        self.covariances = [np.zeros((b.stop - b.start,) * 2, f32) for b in self.blocks]
        self.inverses = self.covariances

    def observe(self, rows, share):
        pairs = zip(self.covariances, self.blocks, strict=True)
        self.covariances = [blend(old, times(rows[b], rows[b].T), share) for old, b in pairs]

    def invert(self, gains, damping):
        self.inverses = []
        for covariance, block in zip(self.covariances, self.blocks, strict=True):
            scaled = covariance * ((gains[block] / damping)[:, None] * gains[block])
            self.inverses.append(inverse(scaled + np.eye(len(scaled), dtype=f32)))


class Strip:
    """Some whole rows of one tensor, with the optimiser's state for them."""

    def __init__(self, weights, is_sparing, rate_share=1, weight_decay=0, muon=False):
        rows, columns = weights.shape
        self.rate_share, self.weight_decay = f32(rate_share), f32(weight_decay)
        self.muon = muon
        self.first = self.iterate = self.weights = weights
        self.momentum, self.moments = np.zeros_like(weights), np.zeros(rows, f32)
        self.inputs = Side(columns, rows, is_sparing)
        self.outputs = Side(rows if columns > 1 else 0, columns, is_sparing)
        self.boost, self.peak = f32(1), f32(0)

    def power(self):
        return mean(self.moments) + FAINTEST_POWER

    def clip(self, gradient, momentum_share):
        """Holds a round's gradient near the size of the largest recent one."""
        size, most = np.sqrt(mean_square(gradient)), f32(1.5) * self.peak
        if 0 < most < size:
            gradient, size = gradient * (most / size), most
        if size > 0:
            self.peak = max(size, self.peak * (1 - momentum_share / 8))
        return gradient

    def precondition(self, momentum, gains):
        """The direction of the step, and its root mean square."""
        direction = momentum.copy()
        for block, matrix in zip(self.inputs.blocks, self.inputs.inverses, strict=True):
            direction[:, block] = times(momentum[:, block], matrix)
        direction *= gains[:, None]
        for block, matrix in zip(self.outputs.blocks, self.outputs.inverses, strict=True):
            direction[block] = times(matrix, direction[block])
        direction *= gains[:, None]
        return direction, np.sqrt(max(mean_square(direction), TINY))

    def adam(self, momentum, delay_share):
        """The same for Adam's own step, which a vector takes."""
        steady, moments = momentum * momentum, self.moments[:, None] + f32(1e-6) * self.power()
        direction = momentum / np.sqrt(np.maximum(steady + delay_share * (moments - steady), TINY))
        return direction, np.sqrt(max(mean_square(direction), TINY))

    def adams_length(self, step):
        """How far Adam would move a matrix, as a share of the rate."""
        from_noise = step["momentum_share"] / (2 - step["momentum_share"]) * self.power()
        steady = max(mean_square(self.momentum) - from_noise, f32(0))
        share = steady / max(steady + step["delay_share"] * self.power(), TINY)
        usual = f32(0.2) * f32(0.2)
        return np.sqrt(usual + share * (1 - usual))

    def invert_inputs(self, step, more):
        scarcity = step["damping"]["per_input"] * f32(self.inputs.width)
        mean_variance = self.power() * f32(len(self.iterate))
        damping = more * (step["damping"]["usual"] + scarcity * scarcity) * mean_variance
        if "sgd" in step["rate"] or not self.inputs.blocks:
            self.inputs.invert(np.ones(self.iterate.shape[1], f32), damping)
            return
        moments = np.concatenate([*map(np.diag, self.inputs.covariances)]) / mean_variance
        gains = gain(moments + f32(1e-4))
        self.inputs.invert(gains, damping * scaled_mean(moments, gains))
        for block, matrix in zip(self.inputs.blocks, self.inputs.inverses, strict=True):
            matrix *= gains[block][:, None] * gains[block]

    def invert(self, gains, step, more):
        self.invert_inputs(step, more)
        columns = f32(self.iterate.shape[1])
        self.outputs.invert(gains, more * scaled_mean(self.moments, gains) * columns)

    def refresh(self, momentum, gains, step, length, most_gain):
        if np.isinf(most_gain):
            signal = mean_square(momentum) / (step["momentum_share"] / 2 * self.power())
            self.invert(gains, step, 1 + min(signal * signal, MOST_EXTRA_DAMPING))
            return
        self.invert(gains, step, f32(1))
        flattest = length / self.precondition(momentum, gains)[1]
        if (excess := np.fmin(flattest / most_gain, MOST_EXTRA_DAMPING)) > f32(0.1):
            self.invert(gains, step, 1 + excess)

    def step(self, step, gradient, fragment_power):
        by_value = "adam" in step["rate"] and gradient.shape[1] == 1
        length = step["length"] / np.sqrt(f32(max(gradient.shape[1], 32)))
        [rate] = (self.rate_share * rate for rate in step["rate"].values())
        rate *= 1 + step["vectors_extra"] if by_value else 1
        ridge = step["ridge"]
        if "sgd" in step["rate"]:
            most_gain = step["length"] / (ridge["strength"] * (self.boost / self.rate_share))
            mean_gain = 10 * rate / self.boost
            stride = f32(0.35) * norm(self.iterate - self.first) / np.sqrt(f32(gradient.size))
            length = max(length, step["length"] * stride)
        else:
            stretch = f32(1) if self.muon else max(step["stretch"], f32(1))
            length, most_gain = stretch * f32(0.2) * rate, f32(np.inf)

        share, power = step["statistics_share"], self.power()
        factor = 1 + share / 4 * (fragment_power - power) / (fragment_power + power)
        self.boost = np.clip(self.boost * factor, 1 / MOST_BOOST, MOST_BOOST)
        gradient = self.clip(gradient, step["momentum_share"])
        self.moments = blend(self.moments, mean(gradient * gradient), share)
        self.momentum = blend(self.momentum, gradient, step["momentum_share"])
        surprise = gradient - self.momentum if "sgd" in step["rate"] else gradient
        self.inputs.observe(surprise.T, share)
        self.outputs.observe(surprise, share)
        momentum = self.momentum + step["nesterov"] * (gradient - self.momentum)
        faint = step["momentum_share"] * np.sqrt(self.power())
        liveliness = min(np.sqrt(mean_square(momentum)) / faint, 1)
        pull = self.boost / self.rate_share * ridge["strength"]
        momentum += pull * (self.iterate - ridge["centre"] * self.first)

        gains = gain(self.moments / self.power() + step["damping"]["usual"])
        if step["refresh"]:
            self.refresh(momentum, gains, step, length, most_gain)
        if by_value:
            direction, size = self.adam(momentum, step["delay_share"])
        else:
            direction, size = self.precondition(momentum, gains)
        if "sgd" in step["rate"]:
            own = mean_gain * np.sqrt(mean_square(momentum))
        else:
            own = rate * (size if by_value else self.adams_length(step))
        scales = np.minimum(np.fmin(length, own) * liveliness / size, most_gain / (gains * gains))
        decay = min(rate * self.weight_decay * liveliness, 1) if "adam" in step["rate"] else 0
        self.iterate = self.iterate - (direction * scales[:, None] + decay * self.iterate)
        averaged = self.weights + step["average_share"] * (self.iterate - self.weights)
        self.weights = averaged if step["average_share"] < 1 else self.iterate


def as_f32(value):
    if isinstance(value, dict):
        return {name: as_f32(inner) for name, inner in value.items()}
    return f32(value) if isinstance(value, float) else value


def take_step(strips, step, mean_update):
    """Steps a fragment."""
    energy = sum(float(s.power() / (s.boost * s.boost)) * s.iterate.size for s in strips)
    power, rest = f32(energy / len(mean_update)), np.clip(mean_update, -1e12, 1e12)
    if step["power"] is not None:
        power = f32(step["power"])
    for strip in strips:
        gradient, rest = np.split(rest, [strip.iterate.size])
        with np.errstate(all="ignore"):
            strip.step(as_f32(step), gradient.reshape(strip.iterate.shape), power)
