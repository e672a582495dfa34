//! The protocol's tunables, apart from lengths of time, which are in `timers/mod.rs`.
//!
//! An operator's choices are in [`Settings`](crate::Settings), and the constants of a format stay with it.

use crate::Micros;

// An origin.

/// With this many sweeps of updates waiting, the station stops accepting. A station that is cut off
/// logs ever more rarely, and ten days of a large model's work take about 45.
pub(crate) const OUTBOX_SWEEPS: usize = 64;
/// The same, for their bytes: as much as two more copies of the weights.
pub(crate) const OUTBOX_BYTES_PER_VALUE: usize = 8;
/// A small model's sweeps are short and light, so its log may hold this many updates and bytes anyway.
pub(crate) const SMALL_OUTBOX: (usize, usize) = (4096, 256 << 20);
/// The most updates that may wait for the disk.
pub(crate) const MAX_UNSYNCED_UPDATES: usize = 8;
/// How many of the newest updates are also kept unpacked, to save decoding them.
pub(crate) const UNPACKED_UPDATES: usize = 2;
/// A backlog drains this many updates a round, not counting refused ones, which carry no vector.
pub(crate) const MAX_WEIGHTED: usize = 16;
/// The most updates in one offer, refused ones included.
pub(crate) const MAX_OFFERED: usize = 64;
/// The outbox's file is rewritten once it holds this much that is settled, and more of that than of the rest.
pub(crate) const OUTBOX_SLACK_BYTES: usize = 2 << 20;
/// A long fragment's log gets this much for each value, or it would be rewritten every few rounds.
pub(crate) const OUTBOX_SLACK_PER_VALUE: usize = 16;
/// A settled update counts for at least this much, as every restart has to go through them all.
pub(crate) const LEAST_SETTLED_BYTES: usize = OUTBOX_SLACK_BYTES / 128;
/// A station that hears no seals lets each update stand for up to this share of its backlog. The log
/// then grows only with the logarithm of an outage's length.
pub(crate) const SHARE_OF_BACKLOG: f32 = 0.25;
/// A station that hears no seals still logs every second, while fewer than this many sweeps of updates wait.
pub(crate) const PROMPT_SWEEPS: usize = 256;
/// The same limit, in updates.
pub(crate) const PROMPT_UPDATES: usize = 2048;

// Relaying.

/// A link with this many bulk messages waiting gets no more until some have left.
pub(crate) const MAX_BACKLOG: u32 = 8;
/// With this many waiting, on a link that should have room to spare, the seals go ahead of their sums.
pub(crate) const JAMMED_BACKLOG: u32 = 5;
/// After a snapshot, a link that cannot keep up is left to the seals for up to this many sweeps, in which
/// its station's updates get their verdicts.
pub(crate) const SWEEPS_BETWEEN_SNAPSHOTS: Micros = 16;
/// The most seals that overtake one vector or snapshot.
pub(crate) const MAX_OVERTAKING: u32 = 256;
/// A snapshot is about as long as this many of a round's vectors.
pub(crate) const VECTORS_PER_SNAPSHOT: Micros = 24;

// The model, and the disk.

/// How long a fragment may take to cross the slowest link. Each hop adds that to every gradient's delay.
pub(crate) const FRAGMENT_TRANSIT_S: f32 = 0.015;
/// The share of the norm bound that a sealed step may take. The rest is for the look-ahead.
pub(crate) const STEP_SHARE: f32 = 0.5;
/// The share of a limit that is aimed for, so that rounding cannot cross it.
pub(crate) const BOUND_LEEWAY: f32 = 0.99;
/// The spans that a partly trusted station's account in the ledger may have at first.
pub(crate) const LEAF_SPANS: u64 = 256;
/// It earns one more in this much training time.
pub(crate) const MS_PER_LEAF_SPAN: u64 = 3_600_000;
/// A plan in steps lasts at least this long. Quick steps share a round, and the optimiser gets nowhere
/// in a few rounds, however many steps they hold.
pub(crate) const SHORTEST_PLAN_S: f32 = 10.0;
/// It earns no more than this, so that a station that has fallen behind knows how long the metadata can be.
pub(crate) const MAX_LEAF_SPANS: u64 = 512;
/// The most files being written at once, so that a large model is never copied whole.
pub(crate) const CHECKPOINTS_IN_FLIGHT: usize = 3;
/// A model is cut into enough fragments for each to have at most about this many parameters.
pub(crate) const MAX_FRAGMENT_LEN: usize = 1 << 20;
/// A slow core codes, adds, hashes and steps this many parameters in a microsecond.
pub(crate) const WORKED_PER_US: usize = 4;
/// What one parameter of a sealed sum is assumed to take before any has been measured.
pub(crate) const NOMINAL_BITS: f32 = 5.0;
/// The same, for a change on the coarse stream, and for the narrowest update.
pub(crate) const COARSE_BITS: f32 = 0.6;
/// The same, for updates that are rounded so many times more finely.
pub(crate) const REFINED_BITS: [(u32, f32); 3] = [(2, 0.95), (4, 1.45), (8, 2.25)];
/// A link that does not set the pace has this share of it filled by finer updates.
pub(crate) const REFINED_SHARE: f32 = 0.65;
/// No rounding is chosen that would make the whole sum wider than this. So many origins' errors average out.
pub(crate) const MOST_REFINED_BITS: f32 = 5.6;
/// On the coarse stream, a station may work through this many rounds before it next answers.
pub(crate) const COARSE_BURST: u32 = 4;
/// A run gets the coarse stream if whole sums would make a sweep longer than this.
pub(crate) const LONGEST_FULL_SWEEP_S: f32 = 5.0;
/// A change is noisier than the step that it follows, so that step gets this share of the change's limit.
pub(crate) const KEPT_STEP_SHARE: f32 = 0.5;
/// The most sweeps for which the close of a run waits for the remainder to be paid out.
pub(crate) const PAYOUT_SWEEPS: u32 = 3;
/// Rounded weights are saved at this many parameters a microsecond: those of a 400M model in 100 s.
pub(crate) const SAVED_PER_US: usize = 4;
/// The least memory given to recent seals. A large model gets a byte for each parameter.
pub(crate) const RECENT_BYTES: usize = 4 << 20;
/// On the coarse stream, a relay or a fallback gets this many, which hold about 45 sweeps.
pub(crate) const RECENT_CHANGE_BYTES_PER_VALUE: usize = 3;
/// A fragment's snapshot is as long as about twenty of its sums, so a long replay is the slow way back.
pub(crate) const RECENT_SWEEPS: usize = 64;
/// A disk that is further behind than this is left to catch up by checkpoints.
pub(crate) const MAX_PENDING_SEAL_BYTES: usize = 64 << 20;

// The council.

/// How many times the wait for a failing election can double.
pub(crate) const ELECTION_DOUBLINGS: u32 = 4;
/// The seals that must be on time before a leader whose predecessor resigned may do so too. Until then
/// the trouble is likely to be everyone's, and another election would only add to it.
pub(crate) const PROBATION_SEALS: usize = 20;
/// What a leader has found its link to need wears off over about this many rounds.
pub(crate) const NEED_MEMORY_ROUNDS: Micros = 64;
/// The most appends on their way to a member that is in step.
pub(crate) const MAX_IN_FLIGHT: usize = 64;
/// The same, for one that is catching up. No commit waits for those, so they must not crowd out the rest.
pub(crate) const MAX_IN_FLIGHT_BEHIND: usize = 4;
/// A member's link is slow if this many messages wait on it. That is three rounds' worth.
pub(crate) const SLOW_BACKLOG: u32 = 6;
/// For about how many seconds a member with a slow link is sent no entries.
pub(crate) const SPARED_REVIEWS: u32 = 10;
/// A member whose disk is further behind than this will soon be sent no more entries.
pub(crate) const FED_AHEAD: u64 = 32;
/// About how many bytes of the council's entries are checked for flipped bits at a time.
pub(crate) const SCRUB_BYTES: usize = 1 << 20;
/// However short the rounds, no more entries than this are kept for their age alone.
pub(crate) const MOST_KEPT_FOR_TIME: u64 = 1024;
/// A member with this many entries that it cannot drop takes no more.
pub(crate) const MAX_ENTRIES: usize = 1 << 14;
/// The partly trusted stations may together count for this many times their expected share.
pub(crate) const PARTICIPATION_HEADROOM: f32 = 1.25;
/// The weight of the latest gap between a station's sealed updates, in their running mean.
pub(crate) const GAP_BLEND: f32 = 0.25;
/// The share of any member's link that everyone's rows may take, since it may lead.
pub(crate) const ROWS_LINK_SHARE: f32 = 0.01;
/// How many witnesses a member asks while there may still be a leader, and at the very start of a run.
pub(crate) const FIRST_WITNESSES: usize = 8;
/// The most witnesses that are dialled at once.
pub(crate) const WITNESSES_AT_ONCE: usize = 128;
/// How many of the witnesses that are ahead are tried as parents at once.
pub(crate) const DONORS: usize = 4;
/// A member with this many writes that have not finished takes no more entries.
pub(crate) const MAX_UNSYNCED_BATCHES: usize = 256;
/// A leader makes way when its disk is this many entries behind: changes of seats do wait for it.
pub(crate) const MAX_DISK_LAG: u64 = 64;

// The length of rounds, and how many are open.

/// The most rounds that are open at once.
pub(crate) const MAX_WINDOW: u64 = 128;
/// The most rounds that one seal opens. They cannot be closed again, and a restart waits them all out,
/// so one wild report of a delay must not open many.
pub(crate) const MAX_OPENED: u64 = 6;
/// The share of the busiest link that a round's vectors may take. The rest is for bursts and for catching up.
pub(crate) const LINK_SHARE: f32 = 0.75;
/// The share of the leader's time that a round's work may take.
pub(crate) const PROCESSOR_SHARE: f32 = 0.85;
/// A link that needs more than this share of a round is failing to keep up.
pub(crate) const FULL_LINK: f32 = 0.9;
/// Rounds shorter than this share of the commit latency would add traffic, and hardly shorten it.
pub(crate) const ROUNDS_PER_COMMIT_LATENCY: Micros = 24;
/// A leader seals so many sums before it relies on its own timing of them.
pub(crate) const TRIAL_ROUNDS: u32 = 40;
/// The optimiser's first steps each refresh the preconditioner, and may cost this many usual rounds' work.
pub(crate) const DEAREST_STEP: Micros = 8;
/// The most that rounds lengthen when many stations turn out slower than the roster says.
pub(crate) const MAX_STRETCH: Micros = 10;
/// The most overdue rounds that are made up for after a stall. Beyond that, the schedule shifts.
pub(crate) const MAX_ARREARS: Micros = 8;

// The tree.

/// How many seals the speed of the link from the parent is judged on.
pub(crate) const TIMED_SEALS: usize = 4;
/// Pings that spend this share of a round in queues show that it is as short as the relays can bear.
pub(crate) const QUEUEING_SHARE: f32 = 1.0 / 3.0;
/// A station leaves its parent when this many offers in a row have missed their rounds.
pub(crate) const MISSED_OFFERS: u32 = 4;
/// The one-way delay that the plan assumes within a region. Only its rough size matters.
pub(crate) const NEAR_S: f32 = 0.005;
/// The same, between two regions.
pub(crate) const FAR_S: f32 = 0.04;
/// The processor time assumed for serving one child for one round.
pub(crate) const SERVE_S: f32 = 0.000_1;
/// A relay's link is filled this much less than a leaf's. It also has stragglers and orphans to carry.
pub(crate) const RELAY_SHARE: f32 = 0.85;
/// It is planned to be filled less still, as some branches turn out larger than was expected.
pub(crate) const PLANNED_SHARE: f32 = 0.9 * RELAY_SHARE;
/// On the coarse stream, one link in this many may be too slow for the rounds, and at least one in a run of
/// [`FEWEST_WITH_AN_ODD_LINK`]. Those stations live on merged changes.
pub(crate) const ODD_LINKS_ONE_IN: usize = 50;
/// In a smaller run, one station has too much of the data to be left behind on purpose.
pub(crate) const FEWEST_WITH_AN_ODD_LINK: usize = 12;
/// How many choices are kept connected while all is well: the planned parent and one fallback.
pub(crate) const KEPT_WARM: usize = 2;
/// Seals reach some stations a moment before others, so a smaller lead than this shows nothing.
pub(crate) const CLEAR_LEAD: i64 = 2;

// Pacing.

/// A large model's fragments are flushed as the disk takes them, so that the first are on their way
/// while the rest are still being coded.
pub(crate) const LOCKSTEP_MOST_LOGGING: u64 = 2;
/// The most parcels that cross an edge in one direction for one round.
pub(crate) const MAX_PARCELS: u32 = 16;
/// Paced relaying sends inward once, and then this many more for stragglers.
pub(crate) const LATE_PARCELS: usize = 3;
/// Paced relaying sends outward no less than a usual round's updates, halved this many times.
pub(crate) const MAX_HALVINGS: u32 = 3;

// Partly trusted and hostile stations.

/// The most sweeps of backlog that a trusted origin may save up for. A longer one drains as it ages.
pub(crate) const MAX_BACKLOG_SWEEPS: u32 = 32;
/// A leaf may do this many times the work of the busiest trusted station. Honest ones reach about 1.5.
pub(crate) const WORK_BUDGET: f32 = 3.0;
/// An ordinary station's updates are at most this share of the clip.
pub(crate) const ORDINARY_CLIPS: f32 = 0.25;
/// A leaf whose updates have been longer than that has its budget raised in proportion, up to this many times.
pub(crate) const MOST_OVERDRAFT: f32 = 3.0;
/// All leaves together may overdraw by one budget for this many stations, or as far as one of them may.
pub(crate) const STATIONS_PER_OVERDRAFT: f32 = 32.0;
/// An update is charged for the moves of about this many sweeps after it.
pub(crate) const TRAIL_SWEEPS: f32 = 64.0;
/// Work is forgotten over this many sweeps.
pub(crate) const DEBT_SWEEPS: f32 = 1000.0;
/// With fewer relays than this, or than a third of the stations, their work may not be the usual.
pub(crate) const FEW_TRUSTED: u32 = 8;
/// The values in the sketches of a whole model. A parent keeps that many for each leaf.
pub(crate) const SKETCHED_VALUES: usize = 1 << 20;
/// The least and the most for one fragment.
pub(crate) const SKETCH_WIDTHS: [usize; 2] = [1 << 10, 1 << 14];
/// The most debts in one report.
pub(crate) const MAX_DEBTS: usize = 32;
/// The poisoning detector watches only a station that uses more than this share of the clip. Ordinary
/// ones use a quarter.
pub(crate) const HEAVY_CLIPS: f32 = 0.6;
/// It must also use this many times the watcher's own norm, in case the clip is just out of date, or else
/// more than the whole clip. An attack lengthens the watcher's gradients too.
pub(crate) const HEAVY_NORMS: f32 = 1.5;
/// The weight of one offer in the running mean of spending.
pub(crate) const SPENDING_BLEND: f32 = 0.2;
/// The same, in the running mean of vectors.
pub(crate) const VECTOR_BLEND: f32 = 0.02;
/// The first offers only start the running means.
pub(crate) const WARM_UP_OFFERS: u32 = 4;
/// The offers from one judgement to the next.
pub(crate) const OFFERS_PER_JUDGEMENT: u32 = 6;
/// The evidence that each judgement overlooks, in standard errors, so that noise does not add up.
pub(crate) const EVIDENCE_FORGIVEN: f32 = 1.5;
/// The total of the remaining evidence that convicts.
pub(crate) const EVIDENCE_TO_CONVICT: f32 = 6.0;
/// While the run's loss is under this share of its first, nobody is convicted. The clip has fallen with
/// it, so any station that still has something to teach looks heavy.
pub(crate) const HARMLESS_LOSS: f32 = 0.05;
/// The offers of several updates that are taken for a backlog, and not studied.
pub(crate) const MOST_BACKLOG_OFFERS: u32 = 128;
/// A large model is judged on this many values of a fragment, so that a suspect takes at most half a megabyte.
pub(crate) const SAMPLED_VALUES: usize = 8192;
/// And on this many fragments.
pub(crate) const SAMPLED_FRAGMENTS: u32 = 8;
/// How many times a station's quarantine can grow longer.
pub(crate) const QUARANTINE_REPEATS: u32 = 2;
/// This many offences, each soon after the last, make an accusation.
pub(crate) const STRIKES: u32 = 3;
/// The sweeps for which an offence is remembered, beyond a fixed time.
pub(crate) const OFFENCE_MEMORY_SWEEPS: Micros = 4;
/// A leaf sends one parcel for a round, and may send it again after losing its connection.
pub(crate) const PARCELS_PER_ROUND: u32 = 2;
/// A free leaf may change sponsor this many times in quick succession.
pub(crate) const FREE_MOVES: u64 = 8;
/// It earns one more move in this many rounds.
pub(crate) const ROUNDS_PER_MOVE: u64 = 64;
/// How long every leaf is tied after a spoiled sum. Liars can spoil sums for about one commit latency in
/// this time, however many of them there are.
pub(crate) const ALARM_ROUNDS: u64 = 1024;

// Telemetry.

/// The most points in the curve of the loss.
pub(crate) const CURVE_POINTS: usize = 128;
/// The share of the leader's link that everyone's notes may take.
pub(crate) const TELEMETRY_SHARE: f32 = 0.0015;
/// The share of any link that they may take, on their way to somebody who is looking.
pub(crate) const TELEMETRY_BURST_SHARE: f32 = 0.05;
/// A link slower than this has no room for bursts, and gives a viewer only a trickle.
pub(crate) const SCARCE_MBIT: f32 = 1.0;
/// The share of such a link that the trickle takes.
pub(crate) const TELEMETRY_TRICKLE_SHARE: f32 = 0.002;
/// How many of the leader's summaries a station keeps.
pub(crate) const MAX_SUMMARIES: usize = 180;

// Messages.

/// The most relays or leaves that one report names.
pub(crate) const MAX_REPORTED: usize = 64;
/// The deepest that a station can be.
pub(crate) const MAX_DEPTH: usize = 1024;
