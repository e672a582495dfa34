//! The protocol's fixed lengths of time, and the two tools for waits that are not fixed.
//!
//! Most real waits are measured, from round trips, syncs and the length of a round. These are their floors,
//! ceilings and margins.

pub(crate) mod backoff;
pub(crate) mod recent;

use self::backoff::Backoff;
use crate::{MS, Micros, SECOND};

// An origin.

/// A latency that is more than twice the usual, and this much, is a jump.
pub(crate) const LATENCY_JUMP: Micros = 200 * MS;
/// A jump is believed once it has lasted this long without shrinking.
pub(crate) const LATENCY_PATIENCE: Micros = 2 * SECOND;
/// A station whose trainer has given no norm this long after it could start is taken to be only a relay.
pub(crate) const FIRST_STEP_WAIT: Micros = 10 * SECOND;

// Relaying.

/// A connection on which nothing has arrived for this long is closed.
pub(crate) const IDLE_LINK_TIMEOUT: Micros = 8 * SECOND;
/// A child that has not pinged for this long, or for three of its gaps, no longer counts in reports.
pub(crate) const CHILD_TIMEOUT: Micros = SECOND;
/// What a child's deadline leaves, beyond the delays measured, for adding its parcel to the rest.
pub(crate) const DEADLINE_MARGIN: Micros = 3 * MS;
/// The most that it leaves for uneven delays, unless rounds are long.
pub(crate) const MAX_JITTER_MARGIN: Micros = 300 * MS;
/// The most that it leaves for a delay that comes only now and then.
pub(crate) const MAX_RARE_DELAY: Micros = 40 * MS;
/// The most that it leaves for a parcel being slower than a ping, within two to eight rounds. The horizon
/// is not moved much further than that for a partly trusted station.
pub(crate) const MAX_PARCEL_MARGIN: Micros = 2 * SECOND;
/// How long a member gets its seals along the tree as well as from Raft, after it has had to catch up.
pub(crate) const NEEDY_FOR: Micros = 2 * SECOND;
/// After sums have queued for a link, it gets only sealed ones for this long.
pub(crate) const SEALS_ONLY_FOR: Micros = 5 * SECOND;
/// On the coarse stream, changes that are older than this and have been followed by others are merged.
/// A relay that is less far behind is better off with each: it stays whole, and keeps its children.
pub(crate) const LONGEST_REPLAY: Micros = 10 * SECOND;

// The model, and the disk.

/// The time between checkpoints of one file.
pub(crate) const CHECKPOINT_INTERVAL: Micros = 10 * SECOND;
/// How long seals may wait for others, to share a sync with them.
pub(crate) const SEAL_BATCH_TIME: Micros = SECOND;

// The council.

/// On the coarse stream, the council's log reaches back at least this long.
pub(crate) const KEPT_ENTRIES_TIME: Micros = 10 * SECOND;
/// How long a member waits for another to send the optimiser's state, beyond what the links need.
pub(crate) const KEEPER_PATIENCE: Micros = 2 * SECOND;
/// How long it waits before it asks again, after an answer that brought none.
pub(crate) const KEEPER_RETRY: Micros = 100 * MS;
/// A tick is this fraction of the election timeout, which follows the measured delays.
pub(crate) const ELECTION_TICKS: usize = 10;
/// The ticks between Raft's heartbeats.
pub(crate) const HEARTBEAT_TICKS: usize = 2;
/// Members stand for election one after another, this many ticks apart, so votes are seldom split.
pub(crate) const STAGGER_TICKS: usize = 3;
/// The shortest election timeout.
pub(crate) const MIN_ELECTION_TIMEOUT: Micros = 220 * MS;
/// After `finish`, how long a station that is present gets to drain. An update can wait many rounds for
/// room under the cap, and a liar could claim one for ever.
pub(crate) const DRAIN_WAIT: Micros = 40 * SECOND;
/// How often some of the council's entries are checked for flipped bits.
pub(crate) const SCRUB_EVERY: Micros = 250 * MS;
/// How long the last witnesses are waited for. They may have seals that would otherwise be abandoned.
pub(crate) const WITNESS_WAIT: Micros = 3 * SECOND / 2;
/// How long a trusted station goes without a leader before it asks the others how far they have come.
pub(crate) const TAKEOVER_AFTER: Micros = 2 * SECOND;
/// The sixteenth in line to ask waits this much longer than the first.
pub(crate) const CANVASS_TURN: Micros = 3 * SECOND / 2;
/// The time between its questions.
pub(crate) const CANVASS_INTERVAL: Micros = 200 * MS;
/// How long it waits for stations that do not answer. They may have the only copy of seals that are not stable yet.
pub(crate) const SILENCE: Micros = 5 * SECOND;
/// How long it waits for a council that looks able to go on, or for a station to produce the seals that it claims.
pub(crate) const CLAIM_PATIENCE: Micros = 20 * SECOND;
/// How long a station keeps abandoned seals while the history that replaced them is not stable.
pub(crate) const SPLIT_PATIENCE: Micros = 5 * SECOND;
/// How long an orphan waits for the rest of a model, before it goes back to the whole one on its disk.
pub(crate) const STRANDED_AFTER: Micros = 10 * SECOND;
/// How long a member may be away before it is replaced, and any other trusted station before it ceases to
/// count. Most restarts take less.
pub(crate) const MEMBER_TIMEOUT: Micros = 25 * SECOND;
/// The same, when several are away at once and the majority is wearing thin.
pub(crate) const URGENT_MEMBER_TIMEOUT: Micros = 6 * SECOND;
/// How long some witnesses are dialled for, before the next have their turn.
pub(crate) const WITNESS_TURN: Micros = 2 * SECOND;

// The length of rounds, and how many are open.

/// The length of a round until the stations have been heard from.
pub(crate) const FIRST_PERIOD: Micros = 100 * MS;
/// The shortest round.
pub(crate) const MIN_PERIOD: Micros = 20 * MS;
/// On the coarse stream, a large model's rounds grow longer only for an overload that has lasted this long.
pub(crate) const OVERLOAD_PATIENCE: Micros = 3 * SECOND;
/// How long a new leader waits for the heads of the branches to send again what they hold.
pub(crate) const NEW_LEADER_WAIT: Micros = 15 * MS;
/// The longest round.
pub(crate) const MAX_PERIOD: Micros = 600 * SECOND;

// The tree.

/// Trouble that comes this long after a wait has ended is taken to be new, and not the old recurring.
pub(crate) const FORGET_AFTER: Micros = 60 * SECOND;
/// How long a relay bears a link that is too slow for it, before it lets its children go.
pub(crate) const STRAIN_PATIENCE: Micros = 200 * MS;
/// The same, where the links set the pace. It is time for every station's row to reach the leader.
pub(crate) const STRAIN_PATIENCE_ON_FULL_LINKS: Micros = 3 * SECOND;
/// How long a choked relay takes no children.
pub(crate) const AFTER_CONGESTION: Backoff = Backoff::new(15 * SECOND, 240 * SECOND);
/// How long a station goes on relaying and leading once it knows that others' links are no better.
pub(crate) const CARRY_ON: Backoff = Backoff::new(60 * SECOND, 960 * SECOND);
/// The time between a relay's pings to its parent, and between anyone's when something is amiss.
pub(crate) const PING_INTERVAL: Micros = 100 * MS;
/// The time between a leaf's pings while seals come on time, which shows well enough that the parent
/// lives. A relay pings its fallback as often, and a leaf less often still.
pub(crate) const SLOW_PING_INTERVAL: Micros = 4 * PING_INTERVAL;
/// How much later than usual an answer must be to count as silence. Being wrong costs little: a
/// station leaves its parent only for another that has answered meanwhile.
pub(crate) const PING_SLACK: Micros = 80 * MS;
/// The most that late answers can raise that slack to.
pub(crate) const MAX_PING_SLACK: Micros = SECOND;
/// How long extra slack takes to wear off.
pub(crate) const PING_SLACK_DECAY: Micros = 90 * SECOND;
/// A connection that nobody has wanted for this long is closed.
pub(crate) const UNWANTED_LINK_TIMEOUT: Micros = 3 * SECOND;
/// A connection that has been silent this long is dialled afresh, rather than left to TCP's back-off.
pub(crate) const SILENT_LINK_TIMEOUT: Micros = 3 * SECOND;
/// The longest time between pings, on a link that has a queue.
pub(crate) const MAX_PING_INTERVAL: Micros = 2 * SECOND;
/// The wait before dialling again.
pub(crate) const REDIAL: Backoff = Backoff::new(25 * MS, 800 * MS);
/// A station whose offers miss waits this long for each hop, so that those nearer the centre deal with it first.
pub(crate) const MISSING_PER_HOP: Micros = 300 * MS;
/// Local repair deals with shorter absences, and the plan stays as it is.
pub(crate) const DEMOTE_AFTER: Micros = 12 * SECOND;
/// How long a relay stays demoted. One that answers pings but swallows sums is tried ever more rarely.
pub(crate) const DEMOTED_FOR: Backoff = Backoff::new(90 * SECOND, 720 * SECOND);
/// How long a station stays away from a parent that it has had to leave.
pub(crate) const AFTER_LEAVING: Backoff = Backoff::new(5 * SECOND, 80 * SECOND);
/// Lying and swallowing sums are no accidents, so they earn this long at once.
pub(crate) const AFTER_MISCONDUCT: Micros = 30 * SECOND;
/// In an urgent search, one more choice is dialled this often.
pub(crate) const WIDEN_EVERY: Micros = 120 * MS;
/// How long a partly trusted station stays with a fallback before it goes back to a better place.
pub(crate) const LEAF_STAYS: Micros = 60 * SECOND;
/// After searching for this long, a station takes parents that it would otherwise pass over.
pub(crate) const URGENT_SEARCH: Micros = SECOND;
/// If the next parent is slow too, the slow link is likely our own, and each further move waits longer.
pub(crate) const AFTER_SLOW_PARENT: Backoff = Backoff::new(2 * SECOND, 64 * SECOND);
/// If the next parent falls silent this soon, the silence is likely our own link's too.
pub(crate) const AFTER_SILENT_PARENT: Backoff = Backoff::fixed(3 * SECOND);

// Pacing.

/// Paced relaying sends nothing outward if its seal will follow within this time. The trainer's
/// look-ahead forecasts that far well enough without it.
pub(crate) const WORTHWHILE_LEAD: Micros = 400 * MS;

// Partly trusted and hostile stations.

/// A partly trusted station is not believed to wait much longer for its seals than its parent does.
pub(crate) const LEAF_MAY_TRAIL: Micros = 3 * SECOND;
/// A first quarantine lasts at least this long. Each later one is sixteen times the last. A poisoner
/// starts with the second.
pub(crate) const FIRST_QUARANTINE: Micros = 30 * SECOND;
/// A quarantine also lasts until no accusation has come for this long, as reports pause during a repair.
pub(crate) const QUIET_BEFORE_RELEASE: Micros = 2 * SECOND;
/// An offence is forgotten after this long without another, and a few sweeps more.
pub(crate) const OFFENCE_MEMORY: Micros = 4 * SECOND;
/// How long an adoption or a spoiled sum is reported for, so that it reaches the leader.
pub(crate) const REPORTED_FOR: Micros = SECOND;
/// A partly trusted station's requests are paid for in this station's time. An honest one sends ten
/// pings a second and a parcel a round, and a pause here can make some hundreds arrive at once.
pub(crate) const MESSAGE_COST: Micros = SECOND / 100;
/// The most of that time that it may save up.
pub(crate) const MESSAGE_BURST: Micros = 1024 * MESSAGE_COST;

// Telemetry.

/// A disk is called slow if an update takes this long to reach it, and a sweep more.
pub(crate) const SLOW_DISK: Micros = SECOND / 2;
/// The least time between a station's notes.
pub(crate) const MIN_TELEMETRY_PERIOD: Micros = SECOND;
/// How long notes keep coming after somebody last looked.
pub(crate) const WATCH_FOR: Micros = 10 * SECOND;
