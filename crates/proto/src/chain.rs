//! Everything that follows from the seals, apart from the model itself.

use std::collections::BTreeSet;
use std::sync::Arc;

use relaywood_optim::Step;
use serde::{Deserialize, Serialize};

use crate::{
    Amendment, Change, Corruption, Digest, Entry, Excerpt, Genesis, Keys, Layout, Ledger, Mandate,
    Plan, Rejection, Roster, Round, Seal, Settings, Sponsors, StationId, Terms, UpdateId, Voucher,
    Vouchers,
};

/// The spans in a partly trusted station's account: so many at first, and then one every ten minutes.
const LEAF_SPANS: u64 = 256;
const MS_PER_LEAF_SPAN: u64 = 600_000;

/// Where a fragment stands.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    /// Its last round.
    pub round: Round,
    /// The digest of its state after that round.
    pub state: Digest,
    /// The last step that it took.
    pub step: Step,
    /// Whether its last round left it as it was.
    pub at_rest: bool,
}

/// The run's state as of some seal, without the weights.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Books {
    /// The stations.
    pub roster: Arc<Roster>,
    /// The stations that may sign the next seal.
    pub council: Vec<StationId>,
    /// The stations that have ever been among those, each with the proof of it.
    pub vouchers: Vouchers,
    /// Stations that the plan keeps as leaves for now.
    pub benched: BTreeSet<StationId>,
    /// Stations whose parcels are dropped for now.
    pub quarantined: BTreeSet<StationId>,
    /// The sponsor of each partly trusted station.
    pub sponsors: Sponsors,
    /// The terms of the rounds to come, each with the first round that it covers.
    pub terms: Vec<(Round, Terms)>,
    /// Where each fragment stands.
    pub marks: Vec<Mark>,
    /// The updates that have been sealed.
    pub ledger: Ledger,
    /// What the operator has ordered.
    pub mandate: Mandate,
}

/// The newest seal that a station has followed, and the books as of it.
#[derive(Clone, Debug)]
pub struct Chain {
    layout: Layout,
    head: Option<Arc<Seal>>,
    head_digest: Digest,
    books: Books,
}

impl Chain {
    /// The chain before any seal.
    pub fn found(genesis: &Genesis) -> Chain {
        let benched = BTreeSet::new();
        let plan = Plan::new(&genesis.settings, &genesis.roster, &genesis.council, &benched);
        let leaves = genesis.roster.iter().filter(|(id, _)| !genesis.roster.is_trusted(*id));
        let parent = |leaf| plan.parent(leaf).or(genesis.council.first().copied());
        let sponsored = leaves.filter_map(|(leaf, _)| Some((leaf, parent(leaf)?)));
        let mark = |state: &Digest| Mark {
            round: Round(0),
            state: *state,
            step: Step::default(),
            at_rest: true,
        };
        let books = Books {
            sponsors: Sponsors::planned(sponsored),
            roster: Arc::new(genesis.roster.clone()),
            council: genesis.council.clone(),
            vouchers: genesis.council.iter().map(|id| (*id, Voucher::default())).collect(),
            benched,
            quarantined: BTreeSet::new(),
            terms: Vec::new(),
            marks: genesis.initial.iter().map(mark).collect(),
            ledger: Ledger::default(),
            mandate: Mandate {
                run: genesis.digest(),
                operator: genesis.settings.operator,
                ..Mandate::default()
            },
        };
        Chain {
            layout: genesis.settings.layout.clone(),
            head: None,
            head_digest: genesis.digest(),
            books,
        }
    }

    /// The chain as of `seal`, if the seal vouches for `books`.
    pub(crate) fn resume(
        layout: Layout,
        seal: Arc<Seal>,
        books: Books,
    ) -> Result<Chain, Rejection> {
        if Digest::of(&books) != seal.books || books.marks.len() != layout.fragments as usize {
            return Err(Rejection::Mismatch("the seal's digest of the books"));
        }
        Ok(Chain { layout, head_digest: seal.digest(), head: Some(seal), books })
    }

    /// The newest seal.
    pub fn head(&self) -> Option<&Arc<Seal>> {
        self.head.as_ref()
    }

    /// The digest that the next seal must name.
    pub fn head_digest(&self) -> Digest {
        self.head_digest
    }

    /// The books.
    pub fn books(&self) -> &Books {
        &self.books
    }

    /// The newest seal with the books, once there has been a seal.
    pub fn excerpt(&self) -> Option<Excerpt> {
        Some(Excerpt { seal: self.head.clone()?, books: self.books.clone() })
    }

    /// How long training is to take: as planned, unless the operator has said otherwise.
    pub fn planned_s(&self, settings: &Settings) -> f32 {
        self.books.mandate.finish_at_s.unwrap_or(settings.planned_s)
    }

    /// Whether training is over when the run's clock, which starts with the first terms, reads this.
    pub(crate) fn is_overtime(&self, elapsed_s: f32, settings: &Settings) -> bool {
        let started = self.latest_terms().is_some() || self.books.mandate.finish_at_s.is_some();
        started && elapsed_s >= self.planned_s(settings)
    }

    /// The roster.
    pub fn roster(&self) -> &Roster {
        &self.books.roster
    }

    /// The model's fragments.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The newest sealed round.
    pub fn round(&self) -> Round {
        self.head.as_ref().map_or(Round(0), |seal| seal.round)
    }

    /// The newest round that is known to be stable.
    pub fn stable(&self) -> Round {
        self.head.as_ref().map_or(Round(0), |seal| seal.stable)
    }

    /// The term in which the newest seal was made.
    pub fn term(&self) -> u64 {
        self.head.as_ref().map_or(0, |seal| seal.term)
    }

    /// Training time as of the newest seal.
    pub fn elapsed_ms(&self) -> u64 {
        self.head.as_ref().map_or(0, |seal| seal.elapsed_ms)
    }

    /// The same in seconds.
    pub fn elapsed_s(&self) -> f32 {
        self.head.as_ref().map_or(0.0, |seal| seal.elapsed_s())
    }

    /// The last round that is open to offers.
    pub fn horizon(&self) -> Round {
        self.head.as_ref().map_or(Round(0), |seal| seal.horizon)
    }

    /// The terms of `round`, if it is open. Beyond the horizon they may yet change.
    pub fn terms(&self, round: Round) -> Option<Terms> {
        let open = self.round() < round && round <= self.horizon();
        let covering = self.books.terms.iter().rfind(|(first, _)| *first <= round);
        covering.filter(|_| open).map(|(_, terms)| *terms)
    }

    /// The terms that were announced last.
    pub fn latest_terms(&self) -> Option<Terms> {
        self.books.terms.last().map(|(_, terms)| *terms)
    }

    /// Whether `parent` may take `child`'s parcels now.
    pub fn may_take(&self, parent: StationId, child: StationId) -> bool {
        self.roster().is_trusted(child) || self.books.sponsors.allow(parent, child, self.round())
    }

    /// Whether the station is in quarantine.
    pub fn is_quarantined(&self, station: StationId) -> bool {
        self.books.quarantined.contains(&station)
    }

    /// Whether the ledger has room for `id`, in an offer that has the `earlier` entries too.
    ///
    /// Each gap and each incarnation takes a span for ever, so a partly trusted station gets only so
    /// many. Beyond that it can still offer its oldest updates, which close gaps.
    pub(crate) fn has_room_for(&self, id: UpdateId, earlier: &[Entry]) -> bool {
        let Some(account) = self.books.ledger.account(id.origin) else { return true };
        let follows = |sequence| {
            let before = UpdateId { sequence, ..id };
            self.books.ledger.contains(before) || earlier.iter().any(|entry| entry.id == before)
        };
        (account.spans.len() as u64) < LEAF_SPANS + self.elapsed_ms() / MS_PER_LEAF_SPAN
            || self.roster().is_trusted(id.origin)
            || id.sequence.checked_sub(1).is_some_and(follows)
    }

    /// Checks that `seal` is by the station that it names, and gives its digest. An old seal's signer may
    /// have lost its seat and its trust since; the marks vouch for where such seals lead.
    pub(crate) fn check_signature(
        &self,
        seal: &Seal,
        keys: &dyn Keys,
    ) -> Result<Digest, Rejection> {
        let digest = seal.digest();
        match self.roster().0.get(seal.signer.index()) {
            Some(signer) if keys.verify(&signer.key, &digest, &seal.signature) => Ok(digest),
            _ => Err(Rejection::Mismatch("its signer's key")),
        }
    }

    /// Checks that `seal` is the council's next one, and unpacks its manifest.
    pub(crate) fn check_next(&self, seal: &Seal, keys: &dyn Keys) -> Result<Vec<Entry>, Rejection> {
        if seal.round != self.round() + 1 || seal.previous != self.head_digest {
            return Err(Rejection::Mismatch("the seal before it"));
        }
        if !self.books.council.contains(&seal.signer) {
            return Err(Rejection::Forbidden("a seal from outside the council"));
        }
        self.check_signature(seal, keys)?;
        for amendment in &seal.amendments {
            if let Amendment::Order(order) = amendment {
                order.check(&self.books, keys)?;
            }
        }
        let manifest = seal.manifest.unpack(|origin| self.books.ledger.latest(origin))?;
        let known = |entry: &Entry| entry.id.origin.index() < self.roster().0.len();
        if !manifest.is_sorted_by(|a, b| a.id < b.id) || !manifest.iter().all(known) {
            return Err(Rejection::Malformed("a seal's manifest"));
        }
        if manifest.iter().any(|entry| self.books.ledger.contains(entry.id)) {
            return Err(Rejection::Forbidden("a seal that names a sealed update"));
        }
        Ok(manifest)
    }

    /// The chain after a seal that [`check_next`](Self::check_next) has passed.
    pub(crate) fn followed_by(
        &self,
        seal: &Arc<Seal>,
        manifest: &[Entry],
    ) -> Result<Chain, Rejection> {
        Chain::resume(self.layout.clone(), seal.clone(), self.books_after(seal, manifest))
    }

    /// The books with the next seal entered. The seal need not have their digest yet.
    pub(crate) fn books_after(&self, seal: &Seal, manifest: &[Entry]) -> Books {
        let mut next = self.clone();
        next.enter(seal, manifest);
        next.books
    }

    /// Checks that the newest seal and the books are still what they were.
    pub(crate) fn verify(&self) -> Result<(), Corruption> {
        let is_intact = |head: &Arc<Seal>| {
            head.digest() == self.head_digest && head.books == Digest::of(&self.books)
        };
        if self.head.as_ref().is_none_or(is_intact) { Ok(()) } else { Err(Corruption::Books) }
    }

    pub(crate) fn flip_bit(&mut self, bit: usize) -> Option<()> {
        self.books.ledger.flip_bit(bit)
    }

    fn enter(&mut self, seal: &Seal, manifest: &[Entry]) {
        // Nobody has offered beyond the old horizon, so changes that affect offers start there.
        let offered_up_to = self.horizon().max(seal.round);
        let books = &mut self.books;
        manifest.iter().for_each(|entry| books.ledger.record(seal.round, *entry));
        let mark = &mut books.marks[self.layout.fragment_of(seal.round).index()];
        let step = seal.step.unwrap_or(mark.step);
        *mark = Mark { round: seal.round, state: seal.state, step, at_rest: seal.step.is_none() };
        for amendment in &seal.amendments {
            match amendment {
                Amendment::Terms(terms) => books.terms.push((offered_up_to + 1, *terms)),
                Amendment::Council(seats) => {
                    books.council.clone_from(seats);
                    books.amend_roster();
                }
                Amendment::Vouch(station, voucher) => _ = books.vouchers.insert(*station, *voucher),
                Amendment::Order(order) => {
                    books.obey(order);
                    if matches!(order.change, Change::Finish { at_s } if at_s > seal.elapsed_s()) {
                        books.mandate.extended_at = seal.round;
                    }
                }
                Amendment::Close { undrained } => {
                    books.mandate.closed = true;
                    books.mandate.undrained.clone_from(undrained);
                }
                Amendment::Bench(station) => drop(books.benched.insert(*station)),
                Amendment::Unbench(station) => drop(books.benched.remove(station)),
                Amendment::Quarantine(station) => {
                    books.quarantined.insert(*station);
                    books.benched.extend(books.roster.is_trusted(*station).then_some(station));
                }
                Amendment::Release(station) => drop(books.quarantined.remove(station)),
                Amendment::Sponsor { leaf, sponsor } => {
                    books.sponsors.name(*leaf, *sponsor, seal.round, offered_up_to);
                }
                Amendment::Alarm => books.sponsors.raise_alarm(seal.round),
            }
        }
        while books.terms.get(1).is_some_and(|(first, _)| *first <= seal.round + 1) {
            books.terms.remove(0);
        }
    }
}
