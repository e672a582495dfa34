//! The attacks. A hostile station runs the honest code, and what it sends is changed on the way out,
//! after all of its own checks. So only the receivers can stop it.
//!
//! Every attack here changes parcels, seals or reports. None lies to Raft, which does not claim to survive that.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, PoisonError};

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use relaywood_optim::Sample;
use relaywood_proto::{
    Chain, Entry, Lane, Link, Message, Packed, Parcel, Ping, Remainder, Report, Round, SECOND,
    StationId, UpdateId, Vector, Verdict,
};
use relaywood_station::{Outgoing, Tap};

use crate::scenario::Attack;

/// The share of its allowance that a `flip` uses. The rest covers rounding.
const JUST_INSIDE: f64 = 0.98;
const REMEMBERED_PARCELS: usize = 64;

/// How the lab turns a station's attack on and off.
#[derive(Clone, Default)]
pub struct Switch(Arc<Mutex<Option<Attack>>>);

impl Switch {
    pub fn set(&self, attack: Option<Attack>) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = attack;
    }

    pub fn get(&self) -> Option<Attack> {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

pub struct Attacker {
    me: StationId,
    switch: Switch,
    rng: StdRng,
    /// The last round for which `flip` spent each origin's allowance.
    spent: BTreeMap<StationId, Round>,
    /// What `replay` has sent.
    sent: VecDeque<Parcel>,
}

impl Tap for Attacker {
    fn send(&mut self, chain: &Chain, link: Link, mut message: Message, out: &mut Vec<Outgoing>) {
        let Some(attack) = self.switch.get() else { return out.push(Outgoing::Message(message)) };
        let carries_sum = matches!(message, Message::Parcel(_) | Message::Sealed { .. });
        match (attack, &mut message) {
            (
                Attack::Drop,
                Message::Metadata { .. } | Message::Snapshot { .. } | Message::Merged { .. },
            ) => return,
            (Attack::Drop, _) if carries_sum => return,
            (Attack::Garbage, _) if carries_sum => return out.push(self.garble(message)),
            (Attack::Garbage, Message::Ping(_)) => out.push(self.garble(message.clone())),
            (Attack::Scale, _) => alter(chain, &mut message, |value| value.saturating_mul(1000)),
            (Attack::Nan, _) => poison(chain, &mut message),
            (Attack::Flip, Message::Parcel(parcel)) if matches!(link, Link::Out(_)) => {
                self.flip(chain, parcel);
                // Its node's tally has the true sum. A parcel that is dropped turns tallies off.
                out.push(Outgoing::Message(message.clone()));
            }
            (Attack::Flip, _) => alter(chain, &mut message, i32::wrapping_neg),
            (Attack::Forge, Message::Parcel(parcel)) => self.forge(chain, parcel),
            (Attack::Replay, Message::Parcel(parcel)) => {
                let again = self.replay(chain, parcel).into_iter().chain([parcel.clone()]);
                out.extend(again.map(Message::Parcel).map(Outgoing::Message));
            }
            (Attack::Replay, Message::Sealed { .. }) => {
                out.push(Outgoing::Message(message.clone()))
            }
            (Attack::Misreport, Message::Ping(Ping { as_child: Some((_, report)), .. })) => {
                self.misreport(report)
            }
            _ => {}
        }
        out.push(Outgoing::Message(message));
    }
}

impl Attacker {
    pub fn new(me: StationId, seed: u64, switch: Switch) -> Attacker {
        let rng = StdRng::seed_from_u64(seed ^ u64::from(me.0) << 32);
        Attacker { me, switch, rng, spent: BTreeMap::new(), sent: VecDeque::new() }
    }

    fn misreport(&self, report: &mut Report) {
        for row in report.rows.iter_mut().filter(|row| row.station == self.me) {
            row.sample = Sample { step_s: 1e6, commit_latency_s: 1e6, norm: 1e6, ..row.sample };
            row.need = u32::MAX;
        }
        (report.longest_wait, report.slow_link) = (3600 * SECOND, Some(u32::MAX));
    }

    /// Reverses the sum, and makes it as long as its origins have earned since they were last named.
    fn flip(&mut self, chain: &Chain, parcel: &mut Parcel) {
        let (round, len) = (parcel.round, len_of(chain, parcel.round));
        let (Some(round_params), Ok(sum)) = (chain.round_params(round), parcel.sum.unpack(len))
        else {
            return;
        };
        let (allowance, cap) =
            (round_params.allowance_steps(len), round_params.cap_steps(chain.roster().size()));
        let mut length = 0.0;
        for offer in parcel.manifest.chunk_by(|a, b| a.id.origin == b.id.origin) {
            if offer.iter().any(|entry| round_params.weight(entry.verdict) > 0.0) {
                let before = self.spent.insert(offer[0].id.origin, round);
                length +=
                    cap.min(allowance * before.map_or(1, |before| round.since(before)) as f64);
            }
        }
        let flipped = sum.scaled(-JUST_INSIDE * length / sum.norm().max(1.0), self.rng.random());
        (parcel.checksum, parcel.sum) = (flipped.checksum(), flipped.pack());
    }

    /// Sends the sum under another station's name. A leaf takes that station's next id, which would
    /// shut the real update out. A relay is believed about ids that are not sealed yet (see
    /// `docs/threats.md`), so it tries the part that is defended: the station's last sealed id.
    fn forge(&mut self, chain: &Chain, parcel: &mut Parcel) {
        let others = chain.roster().iter().map(|(id, _)| id).filter(|id| *id != self.me);
        let latest = others.filter_map(|id| chain.metadata().ledger.latest(id));
        let Some(victim) = latest.choose(&mut self.rng) else { return };
        let ahead = u32::from(!chain.roster().is_trusted(self.me));
        let id = UpdateId { sequence: victim.sequence + ahead, ..victim };
        parcel.manifest = [Entry { id, verdict: Verdict::Full }].into();
    }

    /// An earlier parcel that has been sealed, addressed as `current` is.
    fn replay(&mut self, chain: &Chain, current: &Parcel) -> Option<Parcel> {
        let is_sealed = |parcel: &&Parcel| chain.metadata().ledger.contains(parcel.manifest[0].id);
        let old = self.sent.iter().filter(is_sealed).choose(&mut self.rng).cloned();
        self.sent.push_front(current.clone());
        self.sent.truncate(REMEMBERED_PARCELS);
        let &Parcel { edge, sent_at, round, .. } = current;
        old.map(|old| Parcel { edge, sent_at, round, ..old })
    }

    fn garble(&mut self, message: Message) -> Outgoing {
        let mut noise = vec![0; self.rng.random_range(1..2000)];
        self.rng.fill(&mut noise[..]);
        let (lane, mut bytes) = (message.lane(), message.encode());
        match (self.rng.random_range(0..100), message) {
            // These two break the framing, and so end the connection.
            (0, _) => return Outgoing::Raw([&[0, 0], &noise[..]].concat()),
            (1, _) => return Outgoing::Payload(Lane::Control, vec![0xff; 2 << 20]),
            (..30, Message::Parcel(parcel)) => {
                let head = &parcel.sum.0[..parcel.sum.0.len().min(16)];
                let sum = Packed([head, &noise].concat().into());
                bytes = Message::Parcel(Parcel { sum, ..parcel }).encode();
            }
            (..50, _) => bytes.truncate(self.rng.random_range(1..bytes.len())),
            (..70, _) => bytes.extend(noise),
            _ => bytes = noise,
        }
        Outgoing::Payload(lane, bytes)
    }
}

fn len_of(chain: &Chain, round: Round) -> usize {
    chain.layout().len(chain.layout().fragment_of(round))
}

/// Changes each value of the message's vector, and makes the checksum fit.
fn alter(chain: &Chain, message: &mut Message, change: impl Fn(i32) -> i32) {
    let (len, packed, checksum) = match message {
        Message::Parcel(Parcel { round, sum, checksum, .. }) => {
            (len_of(chain, *round), sum, Some(checksum))
        }
        Message::Sealed { seal, remainder, .. } => match remainder {
            Remainder::Whole(rest) | Remainder::Beyond { rest, .. } => {
                (seal.outward_len(chain.layout()), rest, None)
            }
            Remainder::Withheld | Remainder::Overtaking => return,
        },
        Message::Merged { fragment, change, .. } => {
            (chain.layout().change_len(*fragment), change, None)
        }
        _ => return,
    };
    let Ok(values) = packed.unpack(len) else { return };
    let changed = Vector(values.0.into_iter().map(change).collect());
    *packed = changed.pack();
    checksum.into_iter().for_each(|checksum| *checksum = changed.checksum());
}

/// Vectors are integers, so they get the bits of a NaN. A step's length can be a real one.
fn poison(chain: &Chain, message: &mut Message) {
    alter(chain, message, |_| f32::NAN.to_bits() as i32);
    if let Message::Sealed { seal, .. } = message {
        Arc::make_mut(seal).step.iter_mut().for_each(|step| step.length = f32::NAN);
    }
}
