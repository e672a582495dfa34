//! What can go wrong, and how a seed chooses among it.

use rand::Rng;
use rand::seq::IndexedRandom;
use relaywood_proto::{Event, File, Flip, MS, Micros, Output, SECOND, StationId};

use crate::{Dice, log_uniform};

/// One fault.
#[derive(Clone, Debug)]
pub struct Fault {
    /// When it begins, or begins to wait for its [`Moment`].
    pub at: Micros,
    /// How long it lasts, unless the calm comes first.
    pub span: Micros,
    /// Whom it strikes.
    pub target: Target,
    /// What it does to them.
    pub harm: Harm,
}

/// Whom a fault strikes. This is worked out when it begins.
#[derive(Clone, Debug)]
pub enum Target {
    /// These stations.
    Stations(Vec<StationId>),
    /// Every station.
    All,
    /// So many at random.
    Random(usize),
    /// A region at random.
    Region,
    /// The leader.
    Leader,
    /// A member of the council that does not lead.
    Follower,
    /// So many members of the council at random.
    Members(usize),
    /// Every member of the council.
    Council,
    /// One side of a split, at random.
    Side {
        /// How many of every hundred members it has, rounded up.
        members: usize,
        /// The same for the other stations, rounded down.
        others: usize,
    },
    /// A station that has children, and is not the leader.
    Relay,
    /// Such a station and all that hangs from it.
    Branch,
    /// Whichever station next comes to this moment, between two of its outputs.
    Next(Moment),
}

/// An awkward moment in a station's life.
#[derive(Clone, Copy, Debug)]
pub enum Moment {
    /// Any output, after this many more in the whole cluster.
    Output(u32),
    /// It has begun to write an update.
    Logging,
    /// It has offered an update.
    Offering,
    /// It has begun to write a vote or a proposal.
    Voting,
    /// It has begun to write a promise.
    Promising,
    /// It has applied a seal, and has not passed it on.
    Applying,
    /// It has changed parent.
    Repairing,
    /// It has taken metadata from a neighbour, and has no model to go with it.
    CatchingUp,
    /// It has been elected.
    Elected,
}

impl Moment {
    /// Whether the moment comes with `output`.
    pub(crate) fn comes(&mut self, output: &Output) -> bool {
        match (self, output) {
            (Moment::Output(left), _) => {
                *left = left.saturating_sub(1);
                *left == 0
            }
            (Moment::Logging, Output::Write(_, write)) => write.file == File::Outbox,
            (Moment::Voting, Output::Write(_, write)) => write.file == File::Council,
            (Moment::Promising, Output::Write(_, write)) => write.file == File::Promise,
            (Moment::Offering, Output::Event(Event::Offered { .. }))
            | (Moment::Applying, Output::Event(Event::Applied { .. }))
            | (Moment::Repairing, Output::Event(Event::Parent { .. }))
            | (Moment::CatchingUp, Output::Event(Event::Restored { from: Some(_), .. }))
            | (Moment::Elected, Output::Event(Event::Leading(true))) => true,
            _ => false,
        }
    }
}

/// What a fault does.
#[derive(Clone, Copy, Debug)]
pub enum Harm {
    /// The station stops, and is started again afterwards.
    Crash {
        /// What its disk loses.
        loss: Loss,
        /// Whether its connections are left hanging, as in a power cut, or reset.
        silent: bool,
    },
    /// The station freezes, while its clock runs on.
    Pause,
    /// Packets between the targets and the rest vanish.
    Partition {
        /// Those that go to the targets.
        inward: bool,
        /// Those that come from them.
        outward: bool,
    },
    /// A partition that comes and goes, for this long each time.
    Flap(Micros),
    /// The station's link is capped at this many Mbit/s.
    SlowLink(f32),
    /// The station's syncs do not end until the fault does.
    SlowDisk,
    /// The station's disk works, but takes this long for each sync. Writes that wait share the next one.
    SlowSync(Micros),
    /// The station's syncs never end. It runs on, and is restarted afterwards with room to spare.
    FullDisk,
    /// The station answers pings and votes, and sends no parcel or seal along the tree. It believes
    /// that they have left, and so sees no queue.
    Swallow,
    /// The station's clock leaps forward by the fault's span.
    ClockJump,
    /// Some of the station's connections are reset.
    Reset,
    /// Some of the station's connections go silent.
    Stall,
    /// This bit flips, in the station's memory or its arithmetic.
    Flip(Flip, usize),
}

/// What a disk loses in a crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// Some or all of its unsynced writes.
    Unsynced,
    /// Everything since a copy that was taken at least this long ago.
    Recent(Micros),
    /// Everything.
    Everything,
}

impl Fault {
    /// Faults for the first `span` of a run. They come in bursts, so that many strike during repair.
    pub(crate) fn draw_all(dice: &mut Dice, span: Micros) -> Vec<Fault> {
        // Leaving kinds out of a run lets those that remain go deeper.
        let kinds: Vec<u32> = (0..4).map(|_| dice.random_range(0..KINDS)).collect();
        let mut faults = Vec::new();
        for _ in 0..dice.random_range(1..=2 + span / (4 * SECOND)).min(8) {
            let mut at = dice.random_range(0..span);
            for _ in 0..dice.random_range(1..=4) {
                let kind = *kinds.choose(dice).expect("there are four");
                let lasts = log_uniform(dice, 0.1e6, span as f64) as Micros;
                let (target, harm) = (Target::draw(dice), Harm::draw(dice, kind));
                faults.push(Fault { at, span: lasts, target, harm });
                at += if dice.random() { lasts } else { 0 };
                at += log_uniform(dice, 1e3, 3e6) as Micros;
            }
        }
        faults.retain(|fault| fault.at < span);
        faults.sort_by_key(|fault| fault.at);
        faults
    }

    /// Some or all of the council come back on old or empty disks. Everyone else may have lost power too,
    /// or be cut off from just before, and may return later than the council.
    pub(crate) fn draw_amnesia(dice: &mut Dice, span: Micros) -> Vec<Fault> {
        let (at, silent) = (dice.random_range(span / 3..span), dice.random());
        let lasts = |dice: &mut Dice| log_uniform(dice, 0.1e6, 10e6) as Micros;
        let loss = match dice.random_ratio(1, 4) {
            true => Loss::Everything,
            false => Loss::Recent(dice.random_range(0..at / 2 + 1)),
        };
        let target =
            if dice.random() { Target::Council } else { Target::Members(dice.random_range(2..=5)) };
        let amnesia = Fault { at, span: lasts(dice), target, harm: Harm::Crash { loss, silent } };
        let (at, target, harm) = match dice.random_range(0..4) {
            0 => return vec![amnesia],
            1 => {
                let harm = Harm::Partition { inward: true, outward: true };
                ((at - dice.random_range(0..2 * SECOND)).max(0), Target::draw(dice), harm)
            }
            _ => (at + 1, Target::All, Harm::Crash { loss: Loss::Unsynced, silent }),
        };
        vec![amnesia, Fault { at, span: lasts(dice), target, harm }]
    }

    /// A disk that is slow without stopping, for some of the first `span` of a run.
    pub(crate) fn draw_slow_sync(dice: &mut Dice, span: Micros) -> Fault {
        let target = if dice.random() { Target::Leader } else { Target::draw(dice) };
        let harm = Harm::SlowSync(log_uniform(dice, 0.05e6, 3e6) as Micros);
        Fault { at: dice.random_range(0..span), span: dice.random_range(0..span), target, harm }
    }
}

impl Target {
    pub(crate) fn draw(dice: &mut Dice) -> Target {
        match dice.random_range(0..20) {
            0 => Target::All,
            1..=3 => Target::Random(dice.random_range(1..=3)),
            4 => Target::Region,
            5..=7 => Target::Leader,
            8..=9 => Target::Members(dice.random_range(1..=4)),
            10 => Target::Relay,
            11 => Target::Branch,
            12 => Target::Next(Moment::Output(dice.random_range(1..200))),
            13 => Target::Next(Moment::Logging),
            14 => Target::Next(Moment::Offering),
            15 => Target::Next(Moment::Voting),
            16 => Target::Next(Moment::Applying),
            17 => Target::Next(Moment::Repairing),
            18 => Target::Next(Moment::CatchingUp),
            _ => Target::Next(Moment::Elected),
        }
    }
}

const KINDS: u32 = 18;

impl Harm {
    fn draw(dice: &mut Dice, kind: u32) -> Harm {
        let (silent, inward) = (dice.random(), dice.random());
        let age = log_uniform(dice, 0.1e6, 20e6) as Micros;
        match kind {
            0..=2 => Harm::Crash { loss: Loss::Unsynced, silent },
            3..=4 => Harm::Crash { loss: Loss::Recent(age), silent },
            5 => Harm::Crash { loss: Loss::Everything, silent },
            6..=7 => Harm::Pause,
            8..=9 => Harm::Partition { inward: true, outward: true },
            10 => Harm::Partition { inward, outward: !inward },
            11 => Harm::Flap(dice.random_range(100 * MS..3 * SECOND)),
            12 => Harm::SlowLink(log_uniform(dice, 0.002, 0.1) as f32),
            13 => Harm::SlowDisk,
            14 => Harm::FullDisk,
            15 => Harm::ClockJump,
            16 => Harm::Reset,
            _ => Harm::Stall,
        }
    }
}
