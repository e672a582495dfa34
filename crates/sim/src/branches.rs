//! Seals that the run has abandoned, and whether it had the right to.
//!
//! While the council's own disks hold, no seal may ever be abandoned. Beyond that, and when the operator
//! founds a new council, only seals that were not stable may be. If so many disks are lost that those
//! without a stable seal can vouch by themselves, nothing is promised but that stations do not hide it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use relaywood_proto::{Amendment, Digest, Node, Round, Seal, StationId, generation};

use crate::check::{Checked, Violation};
use crate::record::{Record, Sealed};

/// Ends a run that has lost more disks than any promise allows for. It is no failure.
pub(crate) const BEYOND_PROMISES: &str = "beyond the promises";

#[derive(Default)]
pub(crate) struct Branches {
    /// Whether more disks have been lost than the council bears by itself.
    pub is_overrun: bool,
    /// Whether seals that are not stable may be abandoned.
    pub may_abandon: bool,
    /// The same, for the seals of councils before this generation alone.
    pub replaced_before: u64,
    /// Whether anything goes.
    pub is_unjudged: bool,
    /// The stations that have gone back to their disks from before the run's start.
    pub pristine: BTreeSet<StationId>,
    /// How often the record has changed from one branch to another.
    pub switches: u32,
    /// The newest round that any seal has called stable.
    pub stable: Round,
    abandoned: BTreeMap<Digest, Sealed>,
    /// The seal that each epoch's first one stands for.
    aliases: BTreeMap<Digest, Digest>,
    /// The founder of each epoch, by its first seal.
    pub founders: BTreeMap<Digest, StationId>,
    /// The newest seal on each station's disk.
    pub stored: BTreeMap<StationId, Arc<Seal>>,
    losses: Vec<Loss>,
    /// Where the record goes back to, once the checkers have seen a seal of a council that has been replaced.
    detour: Option<(Round, Digest)>,
}

/// How things stood just after a disk was lost.
struct Loss {
    station: StationId,
    round: Round,
    held: BTreeMap<StationId, Round>,
}

impl Record {
    /// The seals that stations applied, and the run then went on without.
    pub fn abandoned(&self) -> impl Iterator<Item = &Sealed> {
        self.branches.abandoned.values()
    }

    /// The first report of this very seal, whether or not it has been abandoned since.
    pub(crate) fn find(&self, seal: &Seal) -> Option<&Sealed> {
        let current = self.sealed(seal.round).filter(|known| *known.seal == *seal);
        current.or_else(|| self.branches.abandoned.get(&seal.digest()))
    }

    /// Whether `seal` is in the history that the run has now. An epoch's first seal is an old one, signed
    /// again.
    pub(crate) fn includes(&self, seal: &Seal) -> bool {
        // Two leaders can follow one seal with the same sum, and take different steps with it.
        let effect = |seal: &Seal| (seal.previous, seal.sum, seal.state);
        let is_same =
            |ours: &Seal| effect(ours) == effect(seal) && ours.amendments == seal.amendments;
        self.sealed(seal.round).is_some_and(|ours| is_same(&ours.seal))
    }

    /// Whether the run has gone on without the node's newest seal.
    pub(crate) fn is_astray(&self, node: &Node) -> bool {
        node.chain().head().is_some_and(|head| !self.includes(head))
    }

    pub(crate) fn note_loss(&mut self, station: StationId) {
        let stored = self.branches.stored.iter().filter(|(_, seal)| self.includes(seal));
        let held = stored.map(|(id, seal)| (*id, seal.round)).collect();
        self.branches.losses.push(Loss { station, round: self.round(), held });
    }

    /// The operator has signed `last` again, as the `start` of an epoch.
    pub(crate) fn begin_epoch(
        &mut self,
        last: Digest,
        start: &Seal,
        founder: StationId,
    ) -> Checked {
        self.branches.may_abandon = true;
        self.branches.founders.insert(start.digest(), founder);
        self.branches.aliases.insert(start.digest(), last);
        self.end_at(start.round, last)
    }

    /// A station has met a history that ends in `head`, and has not kept its own. A later term outranks the history
    /// that was added to last, so the seals that it lacks are the abandoned ones.
    pub(crate) fn note_switch(&mut self, head: &Seal) -> Checked {
        let is_later = self.seals.last().is_some_and(|last| head.term > last.seal.term);
        let is_revived = self.branches.abandoned.contains_key(&head.digest());
        // Each epoch starts its terms afresh.
        match is_later && is_revived && self.branches.founders.is_empty() {
            true => self.end_at(head.round, head.digest()),
            false => Ok(()),
        }
    }

    /// A council that has been replaced may go on sealing for a while. Those seals are checked as part of
    /// their own history, and are abandoned from the start, unless that history calls one of its own stable.
    pub(crate) fn begin_detour(&mut self, seal: &Seal) {
        let Some(Sealed { seal: head, .. }) = self.seals.last() else { return };
        let (mut first, mut previous) = (seal.round, seal.previous);
        while let Some(earlier) = self.branches.abandoned.get(&previous) {
            (first, previous) = (earlier.seal.round, earlier.seal.previous);
        }
        let is_replaced = generation(seal.term) < generation(head.term) && first <= head.round;
        if is_replaced && self.may_abandon(seal.term) && seal.stable < first {
            self.branches.detour = Some((head.round, head.digest()));
        }
    }

    pub(crate) fn end_detour(&mut self) -> Checked {
        let Some((round, digest)) = self.branches.detour else { return Ok(()) };
        self.end_at(round, digest).inspect(|()| self.branches.detour = None)
    }

    /// Makes the record end with the seal of `round` that has this digest, which must be known.
    pub(crate) fn end_at(&mut self, mut round: Round, mut digest: Digest) -> Checked {
        let mut revived = Vec::new();
        loop {
            digest = self.branches.aliases.get(&digest).copied().unwrap_or(digest);
            if round == Round(0) || self.sealed(round).is_some_and(|s| s.seal.digest() == digest) {
                break;
            }
            let detail = || format!("a seal follows a round {round} that nobody has applied");
            let sealed = self.branches.abandoned.remove(&digest);
            let sealed = sealed.ok_or_else(|| Violation::new("same model", detail()))?;
            (round, digest) = (Round(round.0 - 1), sealed.seal.previous);
            revived.push(sealed);
        }
        if round < self.round() {
            self.check_abandonment(round + 1)?;
        } else if revived.is_empty() {
            return Ok(());
        }
        let abandoned = self.seals.split_off(round.0 as usize);
        self.branches.abandoned.extend(abandoned.into_iter().map(|one| (one.seal.digest(), one)));
        self.seals.extend(revived.into_iter().rev());
        self.branches.switches += 1;
        self.retell();
        Ok(())
    }

    /// Whether unstable seals of this term may be abandoned.
    fn may_abandon(&self, term: u64) -> bool {
        self.branches.may_abandon || generation(term) < self.branches.replaced_before
    }

    fn check_abandonment(&mut self, first: Round) -> Checked {
        let fork = |detail| Err(Violation::new("no fork", detail));
        let last_term = self.seals.last().map_or(0, |last| last.seal.term);
        // Only the stations' promises keep a replaced council from coming back, and most may have lost theirs.
        let kept_term = self.sealed(Round(first.0 - 1)).map_or(0, |kept| kept.seal.term);
        let may_return =
            || generation(kept_term) < generation(last_term) && self.is_beyond_promises(first);
        if !self.may_abandon(last_term) && self.branches.detour.is_none() && !may_return() {
            return fork(format!("round {first} has two seals"));
        }
        if self.branches.is_unjudged
            || self.branches.stable < first
            || self.branches.detour.is_some()
        {
            return Ok(());
        }
        if self.is_beyond_promises(first) {
            self.branches.is_unjudged = true;
            return Ok(());
        }
        fork(format!("round {first} was stable, and has been sealed again"))
    }

    /// Whether so many disks have been lost that the stable `round` may go with them.
    pub(crate) fn is_beyond_promises(&self, round: Round) -> bool {
        (self.branches.may_abandon || self.branches.replaced_before > 0)
            && !self.has_lost_only_the_councils_disks()
            && self.was_lost(round)
    }

    /// The case that is promised outright: the founders have kept their seats, two stations or more may
    /// relay besides them, and only the founders' disks have been lost, after the run's start.
    pub(crate) fn has_lost_only_the_councils_disks(&self) -> bool {
        let Branches { losses, pristine, .. } = &self.branches;
        let is_seated = |id: &StationId| self.founders.contains(id);
        let is_the_councils =
            |loss: &Loss| is_seated(&loss.station) && self.have_sat.iter().all(is_seated);
        self.electorates.all.iter().all(|one| one.relays.len() >= self.founders.len() + 2)
            && 2 * pristine.len() <= self.founders.len()
            && losses.iter().all(is_the_councils)
    }

    /// Whether the stations whose disks lacked `round` could ever have vouched by themselves, by the rule
    /// as the docs give it, or most founders looked as if the run had never started.
    fn was_lost(&self, round: Round) -> bool {
        let pristine = self.founders.iter().filter(|id| self.branches.pristine.contains(id));
        let all = &self.electorates.all;
        // An old disk remembers an old electorate. Those who have the seal that ended it do not vouch there.
        let could_vouch = |Loss { held, .. }: &Loss| {
            all.iter().enumerate().any(|(index, old)| {
                let ended = all[index..].iter().find(|later| !later.counts_like(old));
                let telling = ended.map_or(round, |later| later.from.min(round));
                old.is_vouched(|id| held.get(&id) < Some(&telling))
            })
        };
        2 * pristine.count() > self.founders.len()
            || self.branches.losses.iter().filter(|loss| loss.round >= round).any(could_vouch)
    }

    /// Works out the updates' fates and the council again.
    fn retell(&mut self) {
        self.updates.values_mut().for_each(|accepted| accepted.fate = None);
        self.electorates.start_again();
        let mut amendments = self.seals.iter().flat_map(|sealed| &sealed.seal.amendments);
        self.undrained = amendments.find_map(|amendment| match amendment {
            Amendment::Close { undrained } => Some(undrained.clone()),
            _ => None,
        });
        for sealed in self.seals.clone() {
            self.follow(&sealed);
        }
    }
}
