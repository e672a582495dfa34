//! How long an update takes to reach the disk, and to come back sealed.

use crate::origin::latency_gauge::LatencyGauge;
use crate::timers::recent::Recent;
use crate::wire::ids::seconds;
use crate::{Chain, Layout, MS, Micros, SECOND, Schedule, Ticket};

pub(super) struct Latency {
    /// The write that is being timed, and when its flush was due.
    logging: Option<(Ticket, Micros)>,
    logging_times: Recent,
    margin: Micros,
    latency_gauge: LatencyGauge,
}

impl Latency {
    pub fn new(layout: &Layout) -> Latency {
        Latency {
            logging: None,
            logging_times: Recent::default(),
            margin: 2 * MS + layout.busy_time(),
            latency_gauge: LatencyGauge::default(),
        }
    }

    pub fn note_write(&mut self, ticket: Ticket, due_at: Micros) {
        self.logging.get_or_insert((ticket, due_at));
    }

    pub fn handle_synced(&mut self, now: Micros, ticket: Ticket) {
        if let Some((_, due_at)) = self.logging.take_if(|(logging, _)| *logging == ticket) {
            self.logging_times.push(now, now - due_at);
        }
    }

    /// The chain's newest seal has just come.
    pub fn note_seal(&mut self, now: Micros, chain: &Chain, schedule: Schedule) {
        // The rounds since this one were not all as long as the present ones may be. Taking them to
        // be would lengthen the commit latency, and that would lengthen the rounds again.
        let made = chain.head().map_or(0, |seal| Micros::from(seal.period_us));
        let trailing = schedule.first_open(now).since(chain.round() + 1);
        let closed_at = schedule.close(chain.round());
        let supposed = schedule.close(chain.round() + trailing) - closed_at;
        let span = now - closed_at - (supposed - made * trailing as Micros).max(0);
        self.latency_gauge.note(now, span, trailing);
    }

    /// From when a flush is due until its update is durable, with a margin.
    pub fn lead(&self) -> Micros {
        self.logging_times.allowance().unwrap_or(10 * MS).min(10 * SECOND) + self.margin
    }

    pub fn logging_time(&self, now: Micros) -> Micros {
        let so_far = self.logging.map_or(0, |(_, due_at)| now - due_at);
        so_far.max(self.logging_times.lately().unwrap_or(0))
    }

    /// From a round's close to its seal's arrival. On a link that `is_slow`, a jump is believed at once.
    pub fn wait(&self, is_slow: bool) -> Micros {
        let latest = if is_slow { self.latency_gauge.latest } else { 0 };
        self.latency_gauge.get().unwrap_or(0).max(latest)
    }

    /// Both together, or zero until a seal has come.
    pub fn commit_latency_s(&self) -> f32 {
        self.latency_gauge.get().map_or(0.0, |span| seconds(span + self.lead()))
    }
}
