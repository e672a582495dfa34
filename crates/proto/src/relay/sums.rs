//! RelaySum over open rounds: each neighbour gets the sum of what neither came from it nor has gone to it.
//!
//! Nothing here is durable. Any of it may be lost at any moment, and the origins will offer again.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::state::flips::flip;
use crate::{Corruption, Entry, Ledger, Micros, Packed, Round, StationId, Vector};

/// Where a held sum came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    Own,
    Child(StationId),
    Parent,
    /// From a child, but it must go no further inward.
    Withheld,
}

impl Source {
    fn goes_inward(self) -> bool {
        matches!(self, Source::Own | Source::Child(_))
    }
}

/// A manifest and its one vector: a parcel, off the wire.
#[derive(Clone, Debug)]
pub(crate) struct Sum {
    pub manifest: Arc<[Entry]>,
    pub vector: Arc<Vector>,
    pub checksum: u32,
    /// The vector as its origin logged it, if it is still just that.
    pub packed: Option<Packed>,
}

impl Sum {
    /// Codes the vector for the parent, unless a bit has flipped in it here.
    pub fn pack(&self) -> Result<Packed, Corruption> {
        let packed = self.packed.clone().unwrap_or_else(|| self.vector.pack());
        if self.vector.checksum() == self.checksum { Ok(packed) } else { Err(Corruption::Sum) }
    }

    /// Adds sums that share no update, unless their `total` is known. There is none of nothing.
    fn merge(parts: &[&Sum], total: Option<&Arc<Vector>>) -> Option<Sum> {
        let (first, rest) = parts.split_first()?;
        if rest.is_empty() {
            return Some((*first).clone());
        }
        let mut manifest: Vec<_> = parts.iter().flat_map(|part| &*part.manifest).copied().collect();
        manifest.sort();
        let checksum = parts.iter().map(|part| part.checksum).fold(0, u32::wrapping_add);
        let vector = total.cloned().unwrap_or_else(|| {
            let mut vector = Vector::clone(&first.vector);
            rest.iter().for_each(|part| vector.add(&part.vector));
            Arc::new(vector)
        });
        Some(Sum { manifest: manifest.into(), vector, checksum, packed: None })
    }

    /// Takes out a sum that is part of this one.
    fn without(mut self, part: &Sum) -> Sum {
        let kept = self.manifest.iter().filter(|entry| part.manifest.binary_search(entry).is_err());
        (self.manifest, self.packed) = (kept.copied().collect(), None);
        Arc::make_mut(&mut self.vector).subtract(&part.vector);
        self.checksum = self.checksum.wrapping_sub(part.checksum);
        self
    }
}

/// Whether the two manifests have a key in common. They are sorted by it.
fn share<K: Ord>(mut pair: [&[Entry]; 2], key: impl Fn(&Entry) -> K) -> bool {
    pair.sort_by_key(|manifest| manifest.len());
    let [short, long] = pair;
    if 8 * short.len() < long.len() {
        return short.iter().any(|entry| long.binary_search_by_key(&key(entry), &key).is_ok());
    }
    let mut long = long.iter().map(&key).peekable();
    short.iter().map(&key).any(|ours| {
        while long.next_if(|theirs| *theirs < ours).is_some() {}
        long.peek() == Some(&ours)
    })
}

/// A running total that shares its first term rather than copy it.
#[derive(Default)]
struct Total(Option<Arc<Vector>>);

impl Total {
    fn add(&mut self, vector: &Arc<Vector>) {
        match &mut self.0 {
            Some(total) => Arc::make_mut(total).add(vector),
            None => self.0 = Some(vector.clone()),
        }
    }
}

/// The edge to a child, for one round.
#[derive(Default)]
struct ChildTally {
    /// Everything that crossed, either way.
    total: Total,
    inward: u32,
    outward: u32,
    outward_entries: usize,
    /// The held sums before this one need not go to the child.
    cursor: usize,
}

/// The edge to the parent, for one round.
#[derive(Default)]
struct ParentTally {
    outward: Total,
    /// Kept apart, because the parent's seal may cross with the last of them.
    inward: Vec<Arc<Vector>>,
    /// When the last of those left.
    inward_at: Option<Micros>,
}

/// What a station holds for one open round.
#[derive(Default)]
pub(crate) struct Open {
    held: Vec<(Source, Sum)>,
    total: Total,
    /// The held sums before this one have gone inward.
    cursor: usize,
    parent: ParentTally,
    children: BTreeMap<StationId, ChildTally>,
    /// What goes to children at some cursor, up to some length of `held`. Most children share it.
    batch: Option<((usize, usize), Sum)>,
}

#[derive(Default)]
pub(crate) struct Sums {
    rounds: BTreeMap<Round, Open>,
}

impl Sums {
    /// Whether a sum with this manifest would count an update twice, or give an origin a second offer.
    pub fn clashes(&self, round: Round, manifest: &[Entry], ledger: &Ledger) -> bool {
        let overlaps = self.rounds.iter().any(|(other, open)| {
            open.held.iter().any(|(_, held)| match *other == round {
                true => share([manifest, &held.manifest], |entry| entry.id.origin),
                false => share([manifest, &held.manifest], |entry| entry.id),
            })
        });
        overlaps || manifest.iter().any(|entry| ledger.contains(entry.id))
    }

    /// Holds a sum, unless it clashes.
    pub fn add(&mut self, round: Round, source: Source, sum: Sum, ledger: &Ledger) -> bool {
        if self.clashes(round, &sum.manifest, ledger) {
            return false;
        }
        let open = self.rounds.entry(round).or_default();
        open.total.add(&sum.vector);
        if let Source::Child(child) = source {
            let tally = open.children.entry(child).or_default();
            tally.total.add(&sum.vector);
            tally.inward += 1;
        }
        open.held.push((source, sum));
        true
    }

    /// Counts a parcel from the parent, whether or not it is then held: the parent has counted it.
    pub fn tally_from_parent(&mut self, round: Round, vector: &Arc<Vector>) {
        self.rounds.entry(round).or_default().parent.outward.add(vector);
    }

    pub fn get(&self, round: Round) -> Option<&Open> {
        self.rounds.get(&round)
    }

    pub fn holds_origin(&self, round: Round, origin: StationId) -> bool {
        let names = |sum: &Sum| sum.manifest.binary_search_by_key(&origin, |e| e.id.origin).is_ok();
        self.get(round).is_some_and(|open| open.held.iter().any(|(_, sum)| names(sum)))
    }

    pub fn iter(&self) -> impl Iterator<Item = (Round, &Open)> {
        self.rounds.iter().map(|(round, open)| (*round, open))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Round, &mut Open)> {
        self.rounds.iter_mut().map(|(round, open)| (*round, open))
    }

    /// Forgets every round up to `sealed`, and returns what was held for that one.
    pub fn close(&mut self, sealed: Round) -> Option<Open> {
        let still_open = self.rounds.split_off(&(sealed + 1));
        std::mem::replace(&mut self.rounds, still_open).remove(&sealed)
    }

    /// Keeps back those of the children's sums that are `unfit`, if they have not gone inward yet.
    pub fn withhold(&mut self, unfit: impl Fn(StationId, &[Entry]) -> bool) {
        let waiting = self.rounds.values_mut().flat_map(|open| &mut open.held[open.cursor..]);
        for (source, sum) in waiting {
            if matches!(*source, Source::Child(child) if unfit(child, &sum.manifest)) {
                *source = Source::Withheld;
            }
        }
    }

    /// Starts a child's edge afresh.
    pub fn forget_child(&mut self, child: StationId) {
        self.rounds.values_mut().for_each(|open| _ = open.children.remove(&child));
    }

    /// Starts the parent's edge afresh, and drops what came over the old one.
    ///
    /// What has gone inward may still arrive by the old path. Sending it again would spoil any sum
    /// that the two copies meet in, so that is done only if `to_leader`, where nothing is merged.
    pub fn forget_parent(&mut self, to_leader: bool) {
        for open in self.rounds.values_mut() {
            open.parent = ParentTally::default();
            let from_parent = |(source, _): &(Source, Sum)| *source == Source::Parent;
            if open.held.iter().any(from_parent) {
                open.cursor -= open.held[..open.cursor].iter().filter(|h| from_parent(h)).count();
                open.held.retain(|held| !from_parent(held));
                open.total = Total::default();
                open.held.iter().for_each(|(_, sum)| open.total.add(&sum.vector));
                // The children may have what was just dropped. They get the rest with the seal.
                open.children.values_mut().for_each(|tally| tally.cursor = usize::MAX);
                open.batch = None;
            }
            if to_leader {
                open.cursor = 0;
            }
        }
    }

    pub fn assert_invariants(&self, sealed: Round) {
        let mut ids = Vec::new();
        for (round, open) in self.iter() {
            assert!(round > sealed, "a sum is held for a sealed round");
            assert!(open.cursor <= open.held.len(), "more has gone inward than is held");
            assert_eq!(open.total().is_none(), open.held.is_empty(), "a total is out of date");
            ids.extend(open.held.iter().flat_map(|(_, sum)| &*sum.manifest).map(|entry| entry.id));
        }
        ids.sort_unstable();
        assert!(ids.is_sorted_by(|a, b| a < b), "an update is held twice");
    }
}

impl Open {
    /// Everything held, added up.
    pub fn total(&self) -> Option<&Arc<Vector>> {
        self.total.0.as_ref()
    }

    /// Adds up some of the sums that are held. It is usually all of them, which has been done already.
    pub fn merge<'a>(&'a self, parts: impl Iterator<Item = &'a Sum>) -> Option<Sum> {
        let parts: Vec<_> = parts.collect();
        Sum::merge(&parts, self.total().filter(|_| parts.len() == self.held.len()))
    }

    pub fn flip_bit(&mut self, bit: usize) -> Option<()> {
        flip(bytemuck::cast_slice_mut(&mut Arc::make_mut(self.total.0.as_mut()?).0), bit)
    }

    /// What came from this station's own branch.
    pub fn branch(&self) -> impl Iterator<Item = &Sum> {
        self.held.iter().filter(|(source, _)| source.goes_inward()).map(|(_, sum)| sum)
    }

    /// Each held sum that came from this station or from a child, with whichever that was.
    pub fn senders(&self, me: StationId) -> impl Iterator<Item = (StationId, &Sum)> {
        self.held.iter().filter_map(move |(source, sum)| match *source {
            Source::Own => Some((me, sum)),
            Source::Child(child) => Some((child, sum)),
            Source::Parent | Source::Withheld => None,
        })
    }

    pub fn has_inward(&self) -> bool {
        self.held[self.cursor..].iter().any(|(source, _)| source.goes_inward())
    }

    pub fn inward_parcels(&self) -> usize {
        self.parent.inward.len()
    }

    pub fn has_sent_inward_since(&self, time: Micros) -> bool {
        self.parent.inward_at >= Some(time)
    }

    /// The sum that waits for the parent. It counts as sent.
    pub fn take_inward(&mut self, now: Micros) -> Option<Sum> {
        let waiting = self.held[self.cursor..].iter().filter(|(source, _)| source.goes_inward());
        let sum = self.merge(waiting.map(|(_, sum)| sum))?;
        self.cursor = self.held.len();
        self.parent.inward.push(sum.vector.clone());
        self.parent.inward_at = Some(now);
        Some(sum)
    }

    /// The sum that waits for a child, if `worthwhile` says so of the entries that wait, the entries
    /// already sent and the parcels already sent. It counts as sent.
    pub fn take_outward(
        &mut self,
        child: StationId,
        worthwhile: impl Fn(usize, usize, u32) -> bool,
    ) -> Option<Sum> {
        let tally = self.children.entry(child).or_default();
        let span = (tally.cursor, self.held.len());
        let waiting = self.held.get(span.0..)?;
        let is_theirs = |(source, _): &&(Source, Sum)| *source == Source::Child(child);
        let news = waiting.iter().filter(|held| !is_theirs(held));
        let entries = news.map(|(_, sum)| sum.manifest.len()).sum();
        if entries == 0 || !worthwhile(entries, tally.outward_entries, tally.outward) {
            return None;
        }
        if self.batch.as_ref().is_none_or(|(cached, _)| *cached != span) {
            let parts: Vec<_> = waiting.iter().map(|(_, sum)| sum).collect();
            self.batch = Sum::merge(&parts, None).map(|sum| (span, sum));
        }
        let batch = self.batch.as_ref()?.1.clone();
        let sum = waiting.iter().filter(is_theirs).fold(batch, |sum, (_, own)| sum.without(own));
        tally.total.add(&sum.vector);
        tally.outward += 1;
        tally.outward_entries += entries;
        tally.cursor = span.1;
        Some(sum)
    }

    /// The sealed sum less a child's tally, and how many of the child's parcels that counts. None if
    /// nothing went to the child: the whole sum is then about as small, and needs no coding of its own.
    pub fn remainder(&self, child: StationId, sealed: &Vector) -> Option<(u32, Vector)> {
        let tally = self.children.get(&child).filter(|tally| tally.outward > 0)?;
        let mut rest = sealed.clone();
        rest.subtract(tally.total.0.as_ref()?);
        Some((tally.inward, rest))
    }

    /// Reverses the parent's [`remainder`](Self::remainder).
    pub fn complete(&self, inward: u32, mut rest: Vector) -> Option<Vector> {
        let sent = self.parent.inward.get(..inward as usize)?;
        sent.iter().chain(&self.parent.outward.0).for_each(|vector| rest.add(vector));
        Some(rest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Incarnation, UpdateId, Verdict};

    const ROUND: Round = Round(5);

    /// An offer whose value names its origin.
    fn offer(origin: u32, sequence: u32) -> Sum {
        let id = UpdateId { origin: StationId(origin), incarnation: Incarnation(1), sequence };
        let vector = Vector(vec![1 << origin]);
        let manifest = [Entry { id, verdict: Verdict::Full }].into();
        Sum { manifest, checksum: vector.checksum(), vector: Arc::new(vector), packed: None }
    }

    fn add(relay: &mut Sums, round: Round, source: Source, sum: Sum) -> bool {
        relay.add(round, source, sum, &Ledger::default())
    }

    fn open(relay: &mut Sums) -> &mut Open {
        relay.rounds.get_mut(&ROUND).unwrap()
    }

    #[test]
    fn each_neighbour_gets_the_sum_of_the_others_once() {
        let (mut relay, child) = (Sums::default(), StationId(1));
        add(&mut relay, ROUND, Source::Own, offer(0, 0));
        add(&mut relay, ROUND, Source::Child(child), offer(1, 0));
        add(&mut relay, ROUND, Source::Parent, offer(2, 0));
        let open = open(&mut relay);
        assert_eq!(open.take_inward(0).unwrap().vector.0, [0b011]);
        let outward = open.take_outward(child, |_, _, _| true).unwrap();
        assert_eq!((outward.vector.0[0], outward.manifest.len()), (0b101, 2));
        assert_eq!(outward.checksum, outward.vector.checksum());
        assert!(
            open.take_inward(0).is_none() && open.take_outward(child, |_, _, _| true).is_none()
        );
    }

    #[test]
    fn an_update_is_held_in_one_open_round_and_an_origin_once_in_each() {
        let mut relay = Sums::default();
        assert!(add(&mut relay, ROUND, Source::Own, offer(0, 0)));
        assert!(!add(&mut relay, ROUND + 1, Source::Own, offer(0, 0)));
        assert!(!add(&mut relay, ROUND, Source::Own, offer(0, 1)));
        relay.close(ROUND);
        assert!(add(&mut relay, ROUND + 1, Source::Own, offer(0, 0)));
    }

    #[test]
    fn the_remainder_gives_the_sealed_sum_when_a_parcel_crosses_the_seal() {
        let (mut parent, mut child, id) = (Sums::default(), Sums::default(), StationId(1));
        add(&mut child, ROUND, Source::Own, offer(1, 0));
        add(&mut parent, ROUND, Source::Child(id), open(&mut child).take_inward(0).unwrap());
        add(&mut parent, ROUND, Source::Own, offer(0, 0));
        let early = open(&mut parent).take_outward(id, |_, _, _| true).unwrap();
        child.tally_from_parent(ROUND, &early.vector);
        add(&mut child, ROUND, Source::Child(StationId(2)), offer(2, 0));
        let _still_in_flight = open(&mut child).take_inward(0).unwrap();

        let sealed = Vector(vec![0b1010]);
        let (inward, rest) = open(&mut parent).remainder(id, &sealed).unwrap();
        assert_eq!(open(&mut child).complete(inward, rest), Some(sealed));
    }
}
