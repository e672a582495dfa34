//! A partly trusted station that lies. Its node is honest, and its messages are changed on the way out.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;
use rand::seq::IteratorRandom;
use relaywood_proto::{
    EdgeId, Entry, Link, Message, Micros, Parcel, SECOND, StationId, Vector, Verdict,
};

use crate::check::Checked;
use crate::network::End;
use crate::{Happening, World};

/// How a station lies, from the start of the run to its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attack {
    /// Its values are far over the cap.
    Inflate,
    /// They are only just over it, and within what it may have saved of its budget.
    Overreach,
    /// It names another station's update that is waiting, instead of its own.
    Forge,
    /// It names one of its updates again: one that is sealed, or that it has only just offered.
    Repeat,
    /// It has two parents, and gives each of them every parcel.
    TwoParents,
    /// Its second parent hears nothing from it but copies of parcels, some for later rounds.
    Ambush,
    /// It gives every relay a false account of itself, and lies about who has drained. Each figure
    /// is a millionth of the truth, the truth, or a million times it, as the seed's digits in base 3 say.
    Misreport,
    /// With each ping it offers as many empty updates as it may, even once training is over.
    Pad,
}

impl Attack {
    /// Every attack.
    pub const ALL: [Attack; 8] = [
        Attack::Inflate,
        Attack::Overreach,
        Attack::Forge,
        Attack::Repeat,
        Attack::TwoParents,
        Attack::Ambush,
        Attack::Misreport,
        Attack::Pad,
    ];
}

/// What the liar remembers.
#[derive(Default)]
pub(crate) struct Plot {
    offered: Vec<Arc<[Entry]>>,
    /// The connection to the second parent, the edge that it copies, and when to attach.
    shadow: Option<(End, EdgeId, Option<Micros>)>,
    /// The connections to all other relays, and when each was dialled.
    pub(crate) audience: BTreeMap<StationId, (End, Micros)>,
    /// How many updates it has made up.
    pub(crate) invented: u32,
}

impl World {
    /// Changes a message that `me` is about to send, if `me` is the liar.
    pub(crate) fn tamper(&mut self, me: StationId, link: Link, message: &mut Message) -> Checked {
        match self.scenario.liar.filter(|(liar, _)| *liar == me).map(|(_, attack)| attack) {
            Some(Attack::TwoParents) => self.copy_to_second_parent(me, link.peer(), message),
            Some(Attack::Ambush) => {
                let Message::Parcel(parcel) = message else { return Ok(()) };
                let round = parcel.round + self.dice.random_range(0..=3);
                let copy = Message::Parcel(Parcel { round, ..parcel.clone() });
                self.witness(me, Happening::Sent { link, message: &copy, bytes: 0, backlog: 0 })?;
                self.copy_to_second_parent(me, link.peer(), &copy);
            }
            Some(Attack::Misreport) => self.misreport(me, message),
            Some(Attack::Pad) => self.pad(me, link, message)?,
            Some(attack) => self.falsify(me, attack, message),
            None => {}
        }
        Ok(())
    }

    fn falsify(&mut self, me: StationId, attack: Attack, message: &mut Message) {
        let Message::Parcel(parcel) = message else { return };
        self.plot.offered.push(parcel.manifest.clone());
        if self.dice.random() {
            return;
        }
        match attack {
            Attack::Inflate => {
                let len = self.record.layout.len(self.record.layout.fragment_of(parcel.round));
                let sum = Vector(vec![1 << 24; len]);
                (parcel.checksum, parcel.sum) = (sum.checksum(), sum.pack());
            }
            Attack::Overreach => {
                let Some(chain) = self.node(me).map(|node| node.chain()) else { return };
                let Some(round_params) = chain.round_params(parcel.round) else { return };
                let len = chain.layout().len(chain.layout().fragment_of(parcel.round));
                let each =
                    1.1 * round_params.cap_steps(chain.roster().size()) / (len as f64).sqrt();
                let sum = Vector(vec![each.ceil() as i32; len]);
                (parcel.checksum, parcel.sum) = (sum.checksum(), sum.pack());
            }
            Attack::Forge => {
                let victims = self.record.owed().filter(|victim| victim.update.id.origin != me);
                if let Some(victim) = victims.choose(&mut self.dice) {
                    parcel.manifest =
                        [Entry { id: victim.update.id, verdict: Verdict::Full }].into();
                }
            }
            _ => {
                let recent = self.plot.offered.iter().rev().take(6).choose(&mut self.dice);
                parcel.manifest = recent.unwrap_or(&parcel.manifest).clone();
            }
        }
    }

    fn copy_to_second_parent(&mut self, me: StationId, parent: StationId, message: &Message) {
        let now = self.now();
        let edge = match message {
            Message::Parcel(Parcel { edge, .. }) => *edge,
            Message::Ping(ping) => match ping.as_child {
                Some((edge, _)) => edge,
                None => return,
            },
            _ => return,
        };
        match self.plot.shadow {
            Some((end, copied, None)) if copied == edge => {
                self.network.send(&mut self.agenda, end, message.clone(), 100);
            }
            Some((end, copied, Some(attach_at))) if copied == edge => {
                if let Some(node) = self.node(me).filter(|_| attach_at <= now) {
                    let attach = Message::Attach { edge, round: node.chain().round() };
                    self.network.send(&mut self.agenda, end, attach, 100);
                    self.plot.shadow = Some((end, edge, None));
                }
            }
            old => {
                old.inspect(|(end, ..)| self.network.close(&mut self.agenda, *end, false));
                let others =
                    self.ids().filter(|id| *id != parent && self.genesis.roster.may_relay(*id));
                self.plot.shadow = others.choose(&mut self.dice).map(|second| {
                    (self.network.dial(&mut self.agenda, me, second), edge, Some(now + SECOND / 2))
                });
            }
        }
    }
}
