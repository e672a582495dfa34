//! This station's own updates, from their flush until their verdict.
//!
//! An update is accepted once it is in the log. It is offered to one round at a time, and again only
//! when that round has been sealed without it. Once the ledger names it, it is kept until that seal is
//! stable, and is offered again if the seal is abandoned. Only a stable verdict is reported as final.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::config::{
    LEAST_SETTLED_BYTES, MAX_OFFERED, MAX_UNSYNCED_UPDATES, MAX_WEIGHTED, OUTBOX_BYTES_PER_VALUE,
    OUTBOX_SLACK_BYTES, OUTBOX_SLACK_PER_VALUE, OUTBOX_SWEEPS, SMALL_OUTBOX, UNPACKED_UPDATES,
};
use crate::io::effects::Effects;
use crate::relay::sums::Sum;
use crate::state::flips::flipped;
use crate::state::ledger::Released;
use crate::{
    Chain, Corruption, Digest, Entry, Event, File, Flush, FragmentId, Halt, Incarnation, Layout,
    Round, StationId, Ticket, Update, UpdateId, Vector, Verdict, Weighting, encode,
};

#[derive(Serialize, Deserialize)]
enum Record {
    /// Alone in the log, this says that the station has never run, and so has forgotten no offers.
    Unused,
    Started,
    Update(Update),
    /// The last update that was let go before the log was rewritten.
    Released(UpdateId),
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Unsynced(Ticket),
    Ready,
    Offered(Round, Verdict),
}

/// An update that the ledger names, in a seal that is not known to be stable.
struct Kept {
    update: Update,
    /// A round by which it was sealed.
    by: Round,
    outcome: Option<(Round, Verdict)>,
}

pub(crate) struct Outbox {
    next_id: UpdateId,
    waiting: VecDeque<(Update, State)>,
    /// The newest updates' values, until they are first offered. That saves decoding them.
    /// They are kept by the update's digest, so an update that has become corrupt is decoded, and found out.
    fresh: VecDeque<(Digest, Vector)>,
    /// A fragment whose oldest update costs more than the budget had, and that update's norm. The
    /// fragments share one budget, so the others must leave that much, or it might never be saved.
    saving_for: Option<(FragmentId, f64)>,
    /// Oldest first.
    kept: VecDeque<Kept>,
    /// The ballot of the last seal that has been settled with.
    ballot: u64,
    /// As of that seal: how many commands there had been, unless a rollback was under way.
    commands: Option<u32>,
    /// As of that seal: how many of this station's updates had been refused.
    refused: u32,
    /// The ballot of the metadata that this start found on its disk.
    pub saved_ballot: Option<u64>,
    /// The last update that has been let go.
    last_released: Option<UpdateId>,
    released: Released,
    /// The size of the updates that wait or are kept.
    waiting_bytes: usize,
    settled_bytes: usize,
}

/// What a seal did with this station's offers.
#[derive(Default)]
pub(crate) struct Outcome {
    pub sealed: bool,
    pub missed: bool,
}

/// The log of a station that has never run.
pub(crate) fn unused_log() -> Vec<Bytes> {
    vec![encode(&Record::Unused).into()]
}

fn size(update: &Update) -> usize {
    64 + update.values.0.len()
}

/// An update's values, which may be `known` already, unless a bit has flipped in them.
fn verified(update: &Update, known: Option<Vector>, len: usize) -> Result<Vector, Corruption> {
    let values = known.or_else(|| update.values.unpack(len).ok());
    values.filter(|values| values.checksum() == update.checksum).ok_or(Corruption::Update)
}

impl Outbox {
    /// Reads the log. Also returns whether this is the station's very first start.
    pub fn open(
        origin: StationId,
        incarnation: Incarnation,
        records: &[Bytes],
        effects: &mut Effects,
    ) -> (Outbox, bool) {
        let next_id = UpdateId { origin, incarnation, sequence: 0 };
        let mut outbox = Outbox {
            next_id,
            waiting: VecDeque::new(),
            fresh: VecDeque::new(),
            saving_for: None,
            kept: VecDeque::new(),
            ballot: 0,
            commands: None,
            refused: 0,
            saved_ballot: None,
            last_released: None,
            released: Released::default(),
            waiting_bytes: 0,
            settled_bytes: 0,
        };
        for record in records {
            match crate::decode(record) {
                Some(Record::Update(update)) => {
                    effects.event(Event::Recovered(update.clone()));
                    outbox.waiting_bytes += size(&update);
                    outbox.waiting.push_back((update, State::Ready));
                }
                Some(Record::Released(id)) => {
                    outbox.last_released = Some(id);
                    outbox.released.before_start.note(id);
                }
                Some(_) => {}
                None => effects.halt(Halt::Undecodable(File::Outbox)),
            }
        }
        let first_start = records == unused_log();
        if first_start {
            effects.append(File::Outbox, vec![encode(&Record::Started).into()]);
        }
        (outbox, first_start)
    }

    pub fn incarnation(&self) -> Incarnation {
        self.next_id.incarnation
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    /// How many updates are in seals that are not known to be stable.
    pub fn unstable(&self) -> usize {
        self.kept.len()
    }

    /// Whether every update has had its final verdict.
    pub fn is_drained(&self) -> bool {
        self.waiting.is_empty() && self.kept.is_empty()
    }

    pub fn released(&self) -> &Released {
        &self.released
    }

    pub fn has_room(&self, layout: &Layout) -> bool {
        let unsynced = |(_, state): &&(Update, State)| matches!(state, State::Unsynced(_));
        self.waiting.len() < SMALL_OUTBOX.0.max(OUTBOX_SWEEPS * layout.fragments as usize)
            && self.waiting_bytes < SMALL_OUTBOX.1.max(OUTBOX_BYTES_PER_VALUE * layout.parameters)
            && self.waiting.iter().rev().take_while(unsynced).count() < MAX_UNSYNCED_UPDATES
            && self.next_id.sequence < u32::MAX
    }

    /// The coded size of the last update to be logged, while it waits.
    pub fn newest_bits(&self) -> usize {
        self.waiting.back().map_or(0, |(update, _)| 8 * update.values.0.len())
    }

    /// Whether an update to this fragment has been flushed, and not accepted yet.
    pub fn is_logging(&self, fragment: FragmentId) -> bool {
        let unsynced = self.waiting.iter().filter(|(_, state)| matches!(state, State::Unsynced(_)));
        unsynced.map(|(update, _)| update.fragment).any(|logging| logging == fragment)
    }

    pub fn flip_bit(&mut self, bit: usize) -> Option<()> {
        let is_logged = |(_, state): &&mut (Update, State)| !matches!(state, State::Unsynced(_));
        let (update, _) = self.waiting.iter_mut().rfind(is_logged)?;
        flipped(&update.values.0, bit).map(|values| update.values.0 = values)
    }

    /// Logs a new update.
    pub fn log(
        &mut self,
        flush: &Flush,
        base: Round,
        values: Vector,
        effects: &mut Effects,
    ) -> Ticket {
        let update = Update {
            id: self.next_id,
            fragment: flush.fragment,
            base,
            quant_step: flush.scale.quant_step,
            checksum: values.checksum(),
            values: values.pack(),
            weighting: Weighting {
                weight: flush.weight,
                backlog: flush.backlog,
                capped: (flush.cap..f32::INFINITY)
                    .contains(&(0.999 * flush.scale.clip * flush.weight)),
            },
        };
        self.fresh.truncate(UNPACKED_UPDATES - 1);
        self.fresh.push_front((Digest::of(&update), values));
        self.next_id.sequence += 1;
        let ticket =
            effects.append(File::Outbox, vec![encode(&Record::Update(update.clone())).into()]);
        self.waiting_bytes += size(&update);
        self.waiting.push_back((update, State::Unsynced(ticket)));
        ticket
    }

    pub fn handle_synced(&mut self, ticket: Ticket, effects: &mut Effects) {
        // A step in lock-step logs every fragment at once, so any number may be unsynced.
        let mut newest = self.waiting.iter_mut().rev();
        if let Some((update, state)) = newest.find(|(_, state)| *state == State::Unsynced(ticket)) {
            *state = State::Ready;
            effects.event(Event::Accepted(update.clone()));
        }
    }

    /// Offers the oldest updates that are ready and that fit under the cap and the budget together.
    pub fn offer(
        &mut self,
        round: Round,
        chain: &Chain,
        budget_steps: f64,
        effects: &mut Effects,
    ) -> Option<Sum> {
        let (round_params, layout) = (chain.round_params(round)?, chain.layout());
        let fragment = layout.fragment_of(round);
        let quant_step = f64::from(round_params.scale.quant_step);
        self.saving_for.take_if(|(saver, _)| *saver == fragment);
        let budget_steps =
            budget_steps - self.saving_for.map_or(0.0, |(_, norm)| norm / quant_step);
        let is_ready = |(update, state): &&mut (Update, State)| {
            // After an abandoned seal, the work may have seen rounds that are yet to be made again.
            *state == State::Ready && update.fragment == fragment && update.base < round
        };
        let mut ready = self.waiting.iter_mut().filter(is_ready).peekable();
        ready.peek()?;

        let cap = round_params.cap_steps(chain.roster().size());
        let (len, mut total, mut as_logged) = (layout.len(fragment), None, None);
        let (mut manifest, mut tried) = (Vec::new(), 0);
        // Fragments take turns in the sequence, so each update that goes early leaves a gap in the ledger.
        let most = if layout.is_split() { MAX_WEIGHTED } else { MAX_OFFERED };
        for (update, state) in ready.take(most) {
            if !chain.has_room_for(round, update.id, &manifest) {
                continue;
            }
            let verdict = round_params.verdict(update.age(layout, round));
            if !matches!(verdict, Verdict::Refused { .. }) {
                tried += 1;
                if tried > MAX_WEIGHTED {
                    continue;
                }
                let digest = Digest::of(update);
                let at = self.fresh.iter().position(|(known, _)| *known == digest);
                let fresh = at.and_then(|at| self.fresh.remove(at)).map(|(_, values)| values);
                let values = effects.require(verified(update, fresh, len))?;
                let mut with = round_params.contribution(update, values, verdict);
                total.iter().for_each(|total| with.add(total));
                let norm = with.norm();
                if norm > cap {
                    continue;
                }
                // Later updates wait too, or small ones would keep spending what this one needs.
                if norm > budget_steps {
                    if total.is_none() {
                        self.saving_for.get_or_insert((fragment, norm * quant_step));
                    }
                    break;
                }
                let is_as_logged = total.is_none() && round_params.factor(update, verdict) == 1.0;
                (total, as_logged) =
                    (Some(with), is_as_logged.then(|| (update.values.clone(), update.checksum)));
            }
            *state = State::Offered(round, verdict);
            manifest.push(Entry { id: update.id, verdict });
        }
        manifest.first()?;
        manifest.sort();
        let vector = Arc::new(total.unwrap_or_else(|| Vector::zeros(len)));
        let (packed, checksum) = as_logged.unzip();
        let checksum = checksum.unwrap_or_else(|| vector.checksum());
        let sum = Sum { manifest: manifest.into(), vector, checksum, packed };
        effects.event(Event::Offered {
            round,
            manifest: sum.manifest.clone(),
            checksum: sum.checksum,
        });
        Some(sum)
    }

    /// Settles with a chain that came here by a jump. It may not have the seals that were followed so
    /// far, and if it is known not to, no offer that has been made counts any more.
    pub fn settle_after_jump(&mut self, chain: &Chain, abandoned: bool, effects: &mut Effects) {
        // A round of a rollback refuses whatever it is offered, and we may have jumped over one.
        let may_be_overruled = self.commands != Some(chain.metadata().admin.commands())
            && self.refused != self.refusals_in(chain);
        for (Update { id, .. }, state) in &mut self.waiting {
            // What sealed an earlier start's update may be an offer that we have forgotten. The fence rules
            // that out, unless the council has restarted since, perhaps with a lower horizon.
            let may_be_forgotten = id.incarnation != self.next_id.incarnation
                && self.saved_ballot != Some(chain.ballot());
            let is_in_doubt =
                (may_be_forgotten || may_be_overruled) && chain.metadata().ledger.contains(*id);
            if matches!(state, State::Offered(..)) && (abandoned || is_in_doubt) {
                *state = State::Ready;
            }
        }
        // The operator has accepted the loss of some.
        if !chain.metadata().ledger.includes(&self.released.since_start) {
            self.released.since_start = Default::default();
        }
        for kept in std::mem::take(&mut self.kept).into_iter().rev() {
            match chain.metadata().ledger.contains(kept.update.id) {
                true => self.kept.push_front(kept),
                false => self.waiting.push_front((kept.update, State::Ready)),
            }
        }
        self.set_aside(chain, &[], effects);
        // Another history may have the same updates in other rounds.
        if abandoned || chain.ballot() != self.ballot {
            self.kept.iter_mut().for_each(|kept| (kept.by, kept.outcome) = (chain.round(), None));
        }
        self.release(chain, effects);
    }

    /// Settles with the chain's newest seal, which has this `manifest`.
    pub fn settle(&mut self, chain: &Chain, manifest: &[Entry], effects: &mut Effects) -> Outcome {
        let outcome = self.set_aside(chain, manifest, effects);
        self.release(chain, effects);
        outcome
    }

    /// Sets aside what the ledger names, and readies what has missed its round.
    fn set_aside(&mut self, chain: &Chain, manifest: &[Entry], effects: &mut Effects) -> Outcome {
        let mut outcome = Outcome::default();
        self.waiting.retain_mut(|(update, state)| {
            let id = update.id;
            let offer = match *state {
                State::Offered(round, verdict) if round <= chain.round() => Some((round, verdict)),
                _ => None,
            };
            if !chain.metadata().ledger.contains(id) {
                if offer.is_some() {
                    outcome.missed = true;
                    *state = State::Ready;
                }
                return true;
            }
            let listed = manifest.binary_search_by_key(&id, |entry| entry.id).ok();
            let listed = listed.map(|place| (chain.round(), manifest[place].verdict));
            let known = listed.or(offer);
            effects.event(Event::Sealed { id, round: known.map(|(round, _)| round) });
            outcome.sealed = true;
            self.kept.push_back(Kept { update: update.clone(), by: chain.round(), outcome: known });
            false
        });
        outcome
    }

    fn refusals_in(&self, chain: &Chain) -> u32 {
        chain.metadata().ledger.account(self.next_id.origin).map_or(0, |account| account.refused)
    }

    /// Reports the updates whose seals are stable, and lets go of them.
    fn release(&mut self, chain: &Chain, effects: &mut Effects) {
        let admin = &chain.metadata().admin;
        self.commands = admin.pending_rollback().is_none().then(|| admin.commands());
        (self.ballot, self.refused) = (chain.ballot(), self.refusals_in(chain));
        let stable = self.kept.iter().take_while(|kept| kept.by <= chain.stable()).count();
        for Kept { update, outcome, .. } in self.kept.drain(..stable) {
            effects.event(Event::Settled { id: update.id, outcome });
            self.last_released = Some(update.id);
            self.released.since_start.note(update.id);
            self.waiting_bytes -= size(&update);
            self.settled_bytes += size(&update).max(LEAST_SETTLED_BYTES);
        }
        let slack_bytes =
            OUTBOX_SLACK_BYTES.max(OUTBOX_SLACK_PER_VALUE * chain.layout().len(FragmentId(0)));
        if self.settled_bytes > slack_bytes.max(self.waiting_bytes) {
            self.settled_bytes = 0;
            let kept = self.kept.iter().map(|kept| &kept.update);
            let held = kept.chain(self.waiting.iter().map(|(update, _)| update));
            for update in held.clone() {
                effects.require(verified(update, None, chain.layout().len(update.fragment)));
            }
            let records =
                held.cloned().map(Record::Update).chain(self.last_released.map(Record::Released));
            effects.replace(File::Outbox, records.map(|record| encode(&record).into()).collect());
        }
    }

    pub fn assert_invariants(&self, chain: &Chain, may_offer: bool) {
        // A bit may have flipped in the ledger. The next seal will find that out.
        let (ledger, is_corrupt) = (&chain.metadata().ledger, || chain.verify().is_err());
        let mut bytes = 0;
        for (update, state) in &self.waiting {
            assert!(!ledger.contains(update.id) || is_corrupt(), "a sealed update still waits");
            if let State::Offered(round, _) = *state {
                assert!(may_offer, "an update is offered while forgotten offers may be open");
                assert!(round > chain.round(), "an update is offered to a sealed round");
                assert!(round > update.base, "an update is offered to a round that it has seen");
            }
            bytes += size(update);
        }
        for Kept { update, .. } in &self.kept {
            assert!(
                ledger.contains(update.id) || is_corrupt(),
                "an unsealed update no longer waits"
            );
            bytes += size(update);
        }
        assert_eq!(bytes, self.waiting_bytes, "the log's size has been miscounted");
    }
}

#[cfg(test)]
mod tests;
