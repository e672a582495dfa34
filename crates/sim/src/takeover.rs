//! Councils that are cut off or lost, and when the stations may found another at the cost of unstable seals.
//!
//! A member that has been silent for some seconds may be dead. If it is not, it may have seals that the others
//! go on without. No protocol can tell the two apart.

use std::collections::BTreeMap;

use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use relaywood_proto::{Event, File, Link, MS, Message, Micros, SECOND, StationId, generation};

use crate::check::{Checked, Violation};
use crate::{Dice, Fault, Happening, Harm, Loss, Moment, Scenario, Target, World, log_uniform};

/// The five seconds that the docs give, less the clocks' drift and a jump too small to be noticed.
const SILENCE: Micros = 4400 * MS;
/// How long a council whose members all answer is given.
const PATIENCE: Micros = 20 * SECOND;

/// What each station has asked of the members, and heard from them.
#[derive(Default)]
pub(crate) struct Answers {
    /// When each station first asked, since it last had a seal from a leader.
    asking: BTreeMap<StationId, Micros>,
    at: BTreeMap<(StationId, StationId), Micros>,
    /// When each last had the right to go on without the council.
    due_at: BTreeMap<StationId, Micros>,
    /// Whether one has made a promise just then. Only a new council can redeem that.
    was_due: bool,
}

impl World {
    /// Lets the unstable seals of earlier councils be abandoned, if a new one's founder has waited as it must.
    pub(crate) fn watch_for_takeover(&mut self, station: StationId, what: &Happening) {
        let (now, answers) = (self.agenda.now(), &mut self.answers);
        match what {
            Happening::Started => drop(answers.asking.remove(&station)),
            Happening::Received(Link::Out(peer), Message::Council(_)) => {
                answers.at.insert((station, *peer), now);
            }
            Happening::Event(Event::Applied { seal, .. }) => {
                let last = self.record.seals.last();
                if generation(seal.term) > last.map_or(0, |last| generation(last.seal.term)) {
                    let was_stuck = last.is_some_and(|last| now - last.at > PATIENCE);
                    // The founder's own promise may be from a spell in which it could reach nobody to ask.
                    let has_waited =
                        answers.due_at.get(&seal.signer).is_some_and(|at| now - at < SILENCE);
                    let is_due = answers.was_due || has_waited || was_stuck;
                    let replaced = &mut self.record.branches.replaced_before;
                    if is_due {
                        *replaced = generation(seal.term).max(*replaced);
                    }
                    self.has_had_three_voters = false;
                }
                if self.answers.asking.contains_key(&station)
                    && self.node(station).is_some_and(|node| node.status().rooted)
                {
                    self.answers.asking.remove(&station);
                }
                self.note_recovery(station);
            }
            Happening::Wrote { file: File::Promise, .. } => {
                answers.was_due |=
                    answers.due_at.get(&station).is_some_and(|at| now - at < SILENCE);
            }
            Happening::Sent { link: Link::Out(_), message: Message::Council(_), .. } => {
                let since = *answers.asking.entry(station).or_insert(now);
                if now - since > SILENCE && self.misses_a_member(station) {
                    self.answers.due_at.insert(station, now);
                }
            }
            _ => {}
        }
    }

    /// Whether `asker` has long had no answer from a member, and no seal either.
    fn misses_a_member(&self, asker: StationId) -> bool {
        let is_silent = |member: &StationId| {
            let heard_at = self.answers.at.get(&(asker, *member));
            *member != asker && heard_at.is_none_or(|at| self.now() - at > SILENCE)
        };
        self.node(asker).is_some_and(|node| {
            node.chain().metadata().council.iter().any(is_silent) && !node.status().rooted
        })
    }

    /// Most of the council, or all of it, dies for good, if those that are left could vouch. No operator helps.
    /// Says whether it has.
    pub(crate) fn lose_the_council(&mut self) -> Result<bool, Violation> {
        let seats = self.record.council().to_vec();
        let count = self.dice.random_range(seats.len().div_ceil(2)..=seats.len());
        let lost = seats.into_iter().choose_multiple(&mut self.dice, count);
        let lives = |id| !lost.contains(&id) && self.node(id).is_some();
        let electorates = self.record.electorates.since(self.record.branches.stable);
        if !electorates.iter().all(|one| one.is_vouched(lives))
            || 3 * self.ids().filter(|id| lives(*id)).count() < self.hosts.len() + 3
        {
            return Ok(false);
        }
        lost.iter().try_for_each(|id| -> Checked {
            self.bury(*id)?;
            let gap = log_uniform(&mut self.dice, 1e3, 1e6) as Micros;
            self.run_until(self.now() + gap)
        })?;
        Ok(true)
    }
}

impl Scenario {
    /// In a quarter of the runs, most of the council is away for long enough to be replaced, and then returns.
    /// More faults strike just as the others take over, so that several stations try. The dice are their own.
    pub(crate) fn draw_takeover(&mut self) {
        let dice = &mut Dice::seed_from_u64(self.seed ^ 0x7461_6b65);
        if !dice.random_ratio(1, 4) {
            return;
        }
        let (at, span) = (dice.random_range(0..self.calm_at), dice.random_range(6..22) * SECOND);
        let target = Target::Side {
            members: dice.random_range(50..=100),
            others: dice.random_range(0..=40),
        };
        self.faults.push(Fault { at, span, target, harm: draw_harm(dice) });
        self.calm_at = self.calm_at.max(at + span + dice.random_range(0..8 * SECOND));
        for _ in 0..dice.random_range(0..5) {
            let moments = [Moment::Promising, Moment::Promising, Moment::Elected, Moment::Applying];
            let target = match dice.random_range(0..4) {
                0 => Target::draw(dice),
                1 => Target::Side { members: 0, others: dice.random_range(10..=60) },
                _ => Target::Next(*moments.choose(dice).expect("there are four")),
            };
            let (at, span) =
                (at + dice.random_range(2 * SECOND..10 * SECOND), log_uniform(dice, 0.1e6, 15e6));
            self.faults.push(Fault { at, span: span as Micros, target, harm: draw_harm(dice) });
        }
    }
}

fn draw_harm(dice: &mut Dice) -> Harm {
    let (silent, inward) = (dice.random(), dice.random());
    match dice.random_range(0..12) {
        0..=3 => Harm::Partition { inward: true, outward: true },
        4 => Harm::Partition { inward, outward: !inward },
        5 => Harm::Flap(dice.random_range(2 * SECOND..9 * SECOND)),
        6 | 7 => Harm::Pause,
        8 | 9 => Harm::Crash { loss: Loss::Unsynced, silent },
        10 => Harm::Crash { loss: Loss::Recent(dice.random_range(0..12 * SECOND)), silent },
        _ => Harm::Crash { loss: Loss::Everything, silent },
    }
}
