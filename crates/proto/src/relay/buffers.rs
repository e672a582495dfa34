//! The mean of the stations' buffers, such as BatchNorm's statistics.
//!
//! No gradient moves those, so they are in no round. Once training is over, each station sends its parent
//! the mean over its branch, and the leader puts the mean over all of them in the closing seal. A branch
//! that changes parents just then may count twice or not at all. That shifts the mean a little, but every
//! station takes the same one.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::Relay;
use crate::io::context::{Context, Place};
use crate::timers::PING_INTERVAL;
use crate::{Chain, EdgeId, Layout, Link, Message, Micros, StationId};

/// Statistics go out of date as the weights move on. So a station's weigh this power of the time up to
/// which it trained, and one that stopped halfway counts for 0.4% of one that went on.
const RECENCY_POWER: i32 = 8;

/// The mean of some stations' buffers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BufferMean {
    /// How many they are.
    pub stations: u32,
    /// The sum of their weights.
    pub weight: f64,
    /// The mean.
    pub values: Arc<[f32]>,
}

impl BufferMean {
    /// One station's buffers, as of so many seconds of training.
    fn new(values: Arc<[f32]>, trained_s: f32) -> BufferMean {
        BufferMean { stations: 1, weight: f64::from(trained_s + 1.0).powi(RECENCY_POWER), values }
    }

    /// Values on which all the parts agree come out unchanged, since the sums are in f64.
    fn of<'a>(parts: impl Iterator<Item = &'a BufferMean>) -> Option<BufferMean> {
        let mut parts = parts.peekable();
        let len = parts.peek()?.values.len();
        let (mut stations, mut weight, mut sums) = (0u32, 0.0, vec![0.0; len]);
        for part in parts.filter(|part| part.values.len() == len) {
            stations = stations.saturating_add(part.stations);
            weight += part.weight;
            for (sum, value) in sums.iter_mut().zip(&*part.values) {
                *sum += part.weight * f64::from(*value);
            }
        }
        let values = sums.iter().map(|sum| (sum / weight) as f32).collect();
        Some(BufferMean { stations, weight, values })
    }

    pub(crate) fn is_sane(&self) -> bool {
        (1.0..1e200).contains(&self.weight) && self.values.iter().all(|value| value.is_finite())
    }

    /// The most values that a run of this model can average. A seal and the metadata then fit in a message.
    pub fn most_values(layout: &Layout) -> usize {
        (1 << 16) + layout.longest() / 2
    }
}

/// This station's own buffers, and what its parent has been told.
#[derive(Default)]
pub(crate) struct Buffers {
    own: Option<BufferMean>,
    /// The edge on which the branch's mean was last sent, and of how many stations it was. There is
    /// none if a part of it has changed since.
    sent: Option<(EdgeId, u32)>,
    next_at: Micros,
}

impl Relay {
    /// The trainer's latest buffers. A partly trusted station's are not taken, since nothing bounds them.
    pub fn set_buffers(&mut self, cx: &Context, chain: &Chain, values: Arc<[f32]>, trained_s: f32) {
        let own = BufferMean::new(values, trained_s);
        if is_welcome(chain, cx.me, &own) {
            (self.buffers.own, self.buffers.sent) = (Some(own), None);
        }
    }

    pub fn has_buffers(&self) -> bool {
        self.buffers.own.is_some()
    }

    pub fn handle_buffers(&mut self, chain: &Chain, peer: StationId, mean: BufferMean) {
        if let Some(child) = self.children.get_mut(peer).filter(|_| is_welcome(chain, peer, &mean))
        {
            (child.buffers, self.buffers.sent) = (Some(mean), None);
        }
    }

    fn buffer_parts(&self, cx: &Context) -> impl Iterator<Item = &BufferMean> {
        let theirs = self.present_children(cx).filter_map(|child| child.buffers.as_ref());
        self.buffers.own.iter().chain(theirs)
    }

    /// How many stations' buffers have reached this one.
    pub fn buffer_count(&self, cx: &Context) -> u32 {
        self.buffer_parts(cx).fold(0, |count, part| count.saturating_add(part.stations))
    }

    /// Their mean.
    pub fn buffer_mean(&self, cx: &Context) -> Option<BufferMean> {
        BufferMean::of(self.buffer_parts(cx))
    }

    /// Between the end of training and the close, keeps the parent up to date.
    pub fn send_buffers(&mut self, cx: &mut Context, chain: &Chain, place: Place) {
        let is_closing = chain.is_over(cx.settings()) && !chain.metadata().admin.closed;
        let Some((parent, edge)) = place.parent.filter(|_| is_closing) else { return };
        let (link, state) = (Link::Out(parent), Some((edge, self.buffer_count(cx))));
        if self.buffers.sent != state
            && cx.now >= self.buffers.next_at
            && cx.effects.backlog(link) == 0
            && let Some(mean) = self.buffer_mean(cx)
        {
            (self.buffers.sent, self.buffers.next_at) = (state, cx.now + 2 * PING_INTERVAL);
            cx.effects.send(link, Message::Buffers(mean));
        }
    }
}

fn is_welcome(chain: &Chain, from: StationId, mean: &BufferMean) -> bool {
    chain.roster().is_trusted(from)
        && mean.values.len() <= BufferMean::most_values(chain.layout())
        && mean.is_sane()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_station_that_stopped_early_hardly_counts_and_a_constant_stays_as_it_is() {
        let station = |value, trained_s| BufferMean::new([value, 0.1].into(), trained_s);
        let branch = BufferMean::of([station(1.0, 600.0), station(2.0, 600.0)].iter()).unwrap();
        let all =
            BufferMean::of([branch, station(6.0, 600.0), station(1e3, 100.0)].iter()).unwrap();
        assert!((all.values[0] - 3.0).abs() < 1e-3);
        assert_eq!((all.stations, all.values[1]), (4, 0.1));
    }
}
