//! Measuring how long the link from the parent takes to bring one seal and its sum.
//!
//! Seals and heartbeats both carry the parent's clock. A heartbeat is tiny, so its delay is the path's and the
//! clocks' offset. Whatever a seal takes beyond that, once the seal before it is through, it spent on the
//! link. This needs no queue to have formed, so the figure stays true while the parent keeps one away.

use std::collections::VecDeque;

use crate::Micros;
use crate::config::TIMED_SEALS;
use crate::timers::recent::Recent;

#[derive(Default)]
pub(crate) struct LinkGauge {
    heartbeat_delays: Recent,
    arrived_at: Option<Micros>,
    /// The time that each of the last few seals had the link.
    times: VecDeque<Micros>,
    queueing: bool,
}

impl LinkGauge {
    pub fn note_heartbeat(&mut self, now: Micros, sent_at: Micros) {
        self.heartbeat_delays.push(now, now - sent_at);
    }

    /// A new parent has another clock. The times stand, and two quick seals overturn them.
    pub fn forget_clock(&mut self) {
        (self.heartbeat_delays, self.arrived_at, self.queueing) = (Recent::default(), None, false);
    }

    pub fn note_seal(&mut self, now: Micros, sent_at: Micros) {
        let Some(delay) = self.heartbeat_delays.lately() else { return };
        let at_the_link = sent_at + delay;
        let began = self.arrived_at.replace(now).map_or(at_the_link, |free| free.max(at_the_link));
        self.queueing = began > at_the_link;
        if self.times.len() == TIMED_SEALS {
            self.times.pop_front();
        }
        self.times.push_back((now - began).max(0));
    }

    /// Something else has had the link until now: a snapshot, or a seal without its sum.
    pub fn note_other(&mut self, now: Micros) {
        self.arrived_at = Some(now);
    }

    /// The time that a seal takes, or zero if that is not known. One stall does not move it.
    pub fn seal_time(&self) -> Micros {
        let mut times = Vec::from(self.times.clone());
        times.sort_unstable();
        match times[..] {
            // A busy link's mean counts, however uneven the sums.
            [first, second, third, _] if self.queueing => (first + second + third) / 3,
            [_, second, _, _] => second,
            _ => 0,
        }
    }

    /// How much of each round the link needs. It needs more while it has a queue to clear.
    pub fn need(&self) -> Micros {
        if self.queueing { self.seal_time() * 3 / 2 } else { self.seal_time() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MS, SECOND};

    /// The gauge after seals that are sent 100 ms apart, and that have the link for these times.
    fn after(times: &[Micros]) -> (Micros, bool) {
        let (mut gauge, offset, mut free) = (LinkGauge::default(), 7 * SECOND, 0);
        gauge.note_heartbeat(offset, 0);
        for (sent_at, time) in (1..).map(|count| count * 100 * MS).zip(times) {
            free = free.max(sent_at + offset) + time * MS;
            gauge.note_seal(free, sent_at);
        }
        (gauge.seal_time() / MS, gauge.queueing)
    }

    #[test]
    fn a_link_is_measured_with_or_without_a_queue() {
        assert_eq!(after(&[60; 9]), (60, false));
        assert_eq!(after(&[250; 9]), (250, true));
    }

    #[test]
    fn a_stall_is_not_taken_for_a_slow_link() {
        assert_eq!(after(&[2, 2, 2, 5000]), (2, false));
        assert_eq!(after(&[2, 2, 5000, 2]), (2, true));
    }
}
