//! Exponential back-off: the one way in which a station keeps away from something for a while.

use crate::Micros;
use crate::timers::FORGET_AFTER;

/// A wait that doubles each time that its cause recurs, up to a limit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Backoff {
    shortest: Micros,
    longest: Micros,
    delay: Micros,
    ends_at: Micros,
}

impl Backoff {
    pub const fn new(shortest: Micros, longest: Micros) -> Backoff {
        Backoff { shortest, longest, delay: shortest, ends_at: Micros::MIN }
    }

    /// A wait that does not grow.
    pub const fn fixed(delay: Micros) -> Backoff {
        Backoff::new(delay, delay)
    }

    /// Begins to wait. Trouble during a wait restarts it without doubling it, so the delay does not depend
    /// on how often one cause is reported.
    pub fn start(&mut self, now: Micros) {
        if self.is_forgotten(now) {
            self.delay = self.shortest;
        } else if !self.is_waiting(now) {
            self.delay = (2 * self.delay).min(self.longest);
        }
        self.extend_to(now + self.delay);
    }

    /// Waits until `at` at least. Later waits are no longer for it.
    pub fn extend_to(&mut self, at: Micros) {
        self.ends_at = self.ends_at.max(at);
    }

    /// Ends the wait and forgets the trouble, after a success.
    pub fn reset(&mut self) {
        *self = Backoff::new(self.shortest, self.longest);
    }

    pub fn ends_at(&self) -> Micros {
        self.ends_at
    }

    pub fn is_waiting(&self, now: Micros) -> bool {
        now < self.ends_at
    }

    /// Whether this is as good as new, and so need not be kept.
    pub fn is_forgotten(&self, now: Micros) -> bool {
        now >= self.ends_at + FORGET_AFTER
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SECOND;

    /// How long is left to wait after trouble at each of these times, all in seconds.
    fn waits<const N: usize>(mut backoff: Backoff, troubles_s: [i64; N]) -> [i64; N] {
        troubles_s.map(|at_s| {
            backoff.start(at_s * SECOND);
            backoff.ends_at() / SECOND - at_s
        })
    }

    const BACKOFF: Backoff = Backoff::new(5 * SECOND, 30 * SECOND);

    #[test]
    fn a_wait_doubles_up_to_its_limit_while_trouble_recurs() {
        assert_eq!(waits(BACKOFF, [0, 10, 30, 60, 100]), [5, 10, 20, 30, 30]);
        assert_eq!(waits(Backoff::fixed(3 * SECOND), [0, 10, 20]), [3, 3, 3]);
    }

    #[test]
    fn a_quiet_minute_forgets_the_trouble() {
        assert_eq!(waits(BACKOFF, [0, 64, 134]), [5, 10, 5]);
    }

    #[test]
    fn trouble_during_a_wait_restarts_it_without_doubling_it() {
        assert_eq!(waits(BACKOFF, [0, 1, 2, 10]), [5, 5, 5, 10]);
    }

    #[test]
    fn an_extension_is_never_cut_short_and_does_not_lengthen_later_waits() {
        let mut backoff = BACKOFF;
        backoff.start(0);
        backoff.extend_to(25 * SECOND);
        assert_eq!(waits(backoff, [1, 30]), [24, 10]);
    }

    #[test]
    fn a_success_ends_the_wait_and_forgets_the_trouble() {
        let mut backoff = BACKOFF;
        backoff.start(0);
        assert!(backoff.is_waiting(SECOND));
        backoff.reset();
        assert!(!backoff.is_waiting(SECOND));
        assert_eq!(waits(backoff, [10]), [5]);
    }
}
