//! The station table: each station's latest row, by identity.
//!
//! A station sends its row to its parent about once a second, and at once when it changes much. A relay
//! passes on the rows that are new to it. So the leader holds one row for each station, however many
//! paths bring it, and all that it decides about the stations is a function of those rows.

use std::collections::{BTreeMap, BTreeSet};

use relaywood_optim::{Sample, Survey};
use serde::{Deserialize, Serialize};

use super::period;
use crate::config::{GAP_BLEND, ROWS_LINK_SHARE};
use crate::council::Consensus;
use crate::io::context::Context;
use crate::origin::Origin;
use crate::state::follower::Follower;
use crate::wire::ids::micros;
use crate::{
    Chain, Entry, FragmentId, Incarnation, Metadata, Micros, Roster, Round, SECOND, StationId,
    Version,
};

/// About the size of a row on the wire.
const ROW_BITS: f32 = 320.0;

/// What a station says of itself.
///
/// A row can be held up for any time on its way, and its station may have restarted since. So nothing
/// that must be right rests on a row being recent. It states facts as of its `epoch` and `round`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Row {
    /// The station.
    pub station: StationId,
    /// The start that made this row.
    pub incarnation: Incarnation,
    /// How many rows that start had made before.
    pub sequence: u32,
    /// The epoch of its metadata.
    pub epoch: u32,
    /// Its newest seal.
    pub round: Round,
    /// The term in which that seal was made.
    pub term: u64,
    /// The newest round as of which its disk held the metadata and the whole model.
    pub durable: Round,
    /// It has promised that its disk counts towards no earlier term than this.
    pub promised: u64,
    /// Whether training was over as of `round`, and each update that it had accepted was in a stable seal.
    pub drained: bool,
    /// Whether the close should wait for its buffers.
    pub has_buffers: bool,
    /// Its step time, commit latency, norm and loss.
    pub sample: Sample,
    /// The shortest round that its link and its processor could keep up with, in microseconds. Zero means
    /// that it cannot tell.
    pub need: u32,
    /// The newest version of the protocol that its build speaks.
    pub newest: Version,
}

impl Row {
    /// This station's own row, which [`Table::keep_own`] numbers.
    pub(crate) fn own(
        cx: &Context,
        follower: &Follower,
        origin: &Origin,
        consensus: &Consensus,
        has_buffers: bool,
        need: Micros,
    ) -> Row {
        let chain = follower.chain();
        Row {
            station: cx.me,
            incarnation: origin.incarnation(),
            sequence: 0,
            epoch: chain.metadata().admin.epoch(),
            round: chain.round(),
            term: chain.term(),
            durable: follower.durable_round().unwrap_or_default(),
            promised: consensus.promised(follower),
            drained: chain.is_over(cx.settings()) && origin.is_drained(),
            has_buffers,
            sample: Sample { commit_latency_s: origin.commit_latency_s(), ..origin.sample() },
            need: u32::try_from(need).unwrap_or(u32::MAX),
            newest: cx.newest,
        }
    }

    /// Whether the leader should hear of this row without waiting for the next refresh.
    fn is_news(&self, last: &Row) -> bool {
        let times = |row: &Row| [row.sample.step_s, row.sample.commit_latency_s, row.sample.norm];
        let jumped = |(new, old): (f32, f32)| new > 2.0 * old || old > 2.0 * new;
        (self.epoch, self.drained) != (last.epoch, last.drained)
            || times(self).into_iter().zip(times(last)).any(jumped)
    }
}

/// What the leader reads from the table for one seal.
pub(crate) struct Summary {
    /// How many stations have been heard from lately.
    pub reach: u32,
    /// Their samples.
    pub survey: Survey,
    /// The [`Row::need`] that many of the trusted ones share.
    pub need: Micros,
}

/// The rows of this station and of those that are, or have been, in its branch.
pub(crate) struct Table {
    /// Each row, and when it arrived.
    rows: BTreeMap<StationId, (Row, Micros)>,
    /// The stations whose latest rows the parent has not been sent.
    unsent: BTreeSet<StationId>,
    /// When each partly trusted station's last update of the first fragment was sealed, on the run's
    /// clock in milliseconds, and the seconds that have lately passed between those.
    gaps: BTreeMap<StationId, (u64, Option<f32>)>,
    /// The time between one station's rows.
    refresh: Micros,
    /// How long a healthy station may be too busy to ping.
    busy_time: Micros,
    /// When this station last came out of a pause so long that rows have expired unread.
    woke_at: Option<Micros>,
}

impl Table {
    pub fn new(metadata: &Metadata, busy_time: Micros) -> Table {
        let (rows, unsent, gaps) = Default::default();
        let mut table = Table { rows, unsent, gaps, refresh: 0, busy_time, woke_at: None };
        table.replan(metadata);
        table
    }

    /// Fits the time between rows to the roster's size and the council's links.
    pub fn replan(&mut self, Metadata { roster, council, .. }: &Metadata) {
        let mbit = council.iter().map(|id| roster.link_mbit(*id)).fold(f32::INFINITY, f32::min);
        let refresh_s = roster.0.len() as f32 * ROW_BITS / (ROWS_LINK_SHARE * mbit * 1e6);
        self.refresh = micros(refresh_s.clamp(1.0, 60.0));
    }

    /// How long a station counts as present after its row has arrived. Pings that queue are sent up to
    /// two seconds apart.
    pub fn lifetime(&self) -> Micros {
        2 * self.refresh + 2 * SECOND + self.busy_time
    }

    /// This station has not run for so long, or its clock has jumped.
    pub fn on_pause(&mut self, now: Micros, length: Micros) {
        if 2 * length > self.lifetime() {
            self.woke_at = Some(now);
        }
    }

    /// Keeps a row, unless it or a later one of the same start has come by another path.
    pub fn keep(&mut self, now: Micros, row: Row) {
        let is_known = |(held, _): &(Row, Micros)| {
            held.incarnation == row.incarnation && held.sequence >= row.sequence
        };
        if !self.rows.get(&row.station).is_some_and(is_known) {
            self.rows.insert(row.station, (row, now));
            self.unsent.insert(row.station);
        }
    }

    /// Numbers and keeps this station's own row, if one is due.
    pub fn keep_own(&mut self, now: Micros, row: Row) {
        let sequence = match self.rows.get(&row.station) {
            Some((last, at)) if now - at < self.refresh && !row.is_news(last) => return,
            Some((last, _)) => last.sequence + 1,
            None => 0,
        };
        self.keep(now, Row { sequence, ..row });
    }

    /// Times the partly trusted stations by the newest seal. Any relay may come to lead, so each does.
    pub fn on_seal(&mut self, cx: &Context, chain: &Chain, manifest: &[Entry]) {
        let (roster, at_ms) = (chain.roster(), chain.elapsed_ms());
        if !roster.may_relay(cx.me) || chain.layout().fragment_of(chain.round()) != FragmentId(0) {
            return;
        }
        let origins = manifest.iter().map(|entry| entry.id.origin);
        for leaf in origins.filter(|origin| !roster.is_trusted(*origin)) {
            let (last_ms, mean_s) = self.gaps.entry(leaf).or_insert((at_ms, None));
            if at_ms > *last_ms {
                let gap_s = (at_ms - *last_ms) as f32 / 1e3;
                *mean_s = Some(mean_s.map_or(gap_s, |mean| mean + GAP_BLEND * (gap_s - mean)));
            }
            *last_ms = at_ms;
        }
    }

    /// A new parent is sent the row of every station that is present.
    pub fn resend(&mut self, now: Micros) {
        self.unsent = self.present(now).map(|row| row.station).collect();
    }

    /// The rows for the next ping to the parent.
    pub fn take_unsent(&mut self) -> Vec<Row> {
        std::mem::take(&mut self.unsent).iter().map(|id| self.rows[id].0).collect()
    }

    /// A station's latest row, however old.
    pub fn get(&self, station: StationId) -> Option<&Row> {
        self.rows.get(&station).map(|(row, _)| row)
    }

    /// When that row arrived. A pause of our own is nobody else's silence.
    pub fn heard_at(&self, station: StationId) -> Option<Micros> {
        self.rows.get(&station).map(|(_, at)| *at).max(self.woke_at)
    }

    /// The rows that have arrived lately. Some may be of stations that have left the roster since.
    pub fn present(&self, now: Micros) -> impl Iterator<Item = &Row> {
        self.rows.values().filter(move |(_, at)| now - at < self.lifetime()).map(|(row, _)| row)
    }

    /// Sums up the stations that are present. If no trusted one trains, the others' samples are taken
    /// at face value, but only by a leader that `has_waited` for a trusted one.
    pub fn summary(&self, now: Micros, roster: &Roster, has_waited: bool) -> Summary {
        let (mut trusted, mut others, mut needs) = (Vec::new(), Vec::new(), Vec::new());
        let mut steps = Vec::new();
        for row in self.present(now).filter(|row| roster.get(row.station).is_some()) {
            if roster.is_trusted(row.station) {
                trusted.push(row.sample);
                needs.extend((row.need > 0).then_some(Micros::from(row.need)));
            } else {
                others.push(row.sample);
                steps.push((row.sample.step_s, self.gaps.get(&row.station).and_then(|gap| gap.1)));
            }
        }
        let has_waited = has_waited && self.woke_at.is_none_or(|at| now - at > self.lifetime());
        let survey = match has_waited && !trusted.iter().any(|sample| sample.norm > 0.0) {
            true => Survey::from_iter(others.iter().copied()),
            false => Survey::new(&trusted, &others).with_gaps(steps.into_iter()),
        };
        Summary {
            reach: (trusted.len() + others.len()) as u32,
            survey,
            need: period::shared_need(needs),
        }
    }

    /// The stations that are not known to have drained.
    ///
    /// A station that has drained accepts nothing more, even after a restart, so its row stays true
    /// however old it is, unless the run is extended. But the verdicts may be in seals that have been
    /// abandoned, so only a row of the leader's own `term` counts.
    pub fn undrained(&self, metadata: &Metadata, term: u64) -> Vec<StationId> {
        let admin = &metadata.admin;
        let has_drained = |row: &Row| {
            let is_ours = (row.epoch, row.term) == (admin.epoch(), term);
            row.drained && is_ours && row.round >= admin.extended_at
        };
        let stations = metadata.roster.iter().map(|(id, _)| id);
        stations.filter(|id| !self.get(*id).is_some_and(has_drained)).collect()
    }

    pub fn assert_invariants(&self, cx: &Context, incarnation: Incarnation) {
        assert!(
            self.unsent.iter().all(|id| self.rows.contains_key(id)),
            "an unsent row is missing"
        );
        let is_ours = |row: &Row| row.incarnation == incarnation;
        assert!(self.get(cx.me).is_none_or(is_ours), "our own row is of another start");
    }
}
