//! Who counts towards a stable seal, as it follows from the seals by the rules in the docs.

use std::collections::{BTreeMap, BTreeSet};

use relaywood_proto::{Amendment, Change, Genesis, Round, Seal, StationId, Trust};

type Ids = BTreeSet<StationId>;

/// Who counts, from one round on.
#[derive(Clone, PartialEq)]
pub(crate) struct Electorate {
    pub from: Round,
    pub relays: Ids,
    pub council: Vec<StationId>,
    /// The absent stations. While those change there are two sets, and each must agree.
    absent: Vec<Ids>,
}

/// So many of so many.
type Share = (usize, usize);

impl Electorate {
    /// Whether `is_enough` holds of those that `count`: among all, and among those outside the council.
    fn agrees(
        &self,
        counts: impl Fn(StationId) -> bool,
        is_enough: impl Fn(Share, Share) -> bool,
    ) -> bool {
        let share = |ids: &[StationId]| (ids.iter().filter(|id| counts(**id)).count(), ids.len());
        self.absent.iter().all(|absent| {
            let relays = self.relays.difference(absent).copied();
            let (inside, outside): (Vec<_>, _) = relays.partition(|id| self.council.contains(id));
            is_enough(share(&[&inside[..], &outside].concat()), share(&outside))
        })
    }

    pub fn is_stable(&self, holds: impl Fn(StationId) -> bool) -> bool {
        let has_others = self.relays.iter().filter(|id| !self.council.contains(id)).count() > 1;
        self.agrees(holds, |(most, all), (outside, others)| {
            2 * most > all && (!has_others || 3 * outside >= others)
        })
    }

    pub fn is_vouched(&self, vouches: impl Fn(StationId) -> bool) -> bool {
        self.agrees(vouches, |(most, all), (outside, others)| {
            2 * most > all && outside >= all.div_ceil(2).min(2 * others / 3 + 1).min(others)
        })
    }

    /// Whether the same stations count, whoever has the seats.
    pub fn counts_like(&self, other: &Electorate) -> bool {
        (&self.relays, &self.absent) == (&other.relays, &other.absent)
    }
}

/// Every electorate of one history, oldest first.
#[derive(Clone)]
pub(crate) struct Electorates {
    pub all: Vec<Electorate>,
    /// Whether each station that the operator has amended may relay, once it has given up any seat.
    amended: BTreeMap<StationId, bool>,
    announced_in: Round,
}

impl Electorates {
    pub fn new(Genesis { roster, council, .. }: &Genesis) -> Electorates {
        let (relays, council) = (roster.relays().collect(), council.clone());
        let first = Electorate { from: Round(0), relays, council, absent: vec![Ids::new()] };
        Electorates { all: vec![first], amended: BTreeMap::new(), announced_in: Round(0) }
    }

    pub fn latest(&self) -> &Electorate {
        self.all.last().expect("the founders' is never dropped")
    }

    /// Those that were in force in `round` or later.
    pub fn since(&self, round: Round) -> &[Electorate] {
        &self.all[self.all.partition_point(|one| one.from <= round).saturating_sub(1)..]
    }

    pub fn start_again(&mut self) {
        self.all.truncate(1);
        self.amended.clear();
    }

    /// The operator has made `founder` the whole council, after `round`.
    pub fn refound(&mut self, round: Round, founder: StationId) {
        self.enter(round, Electorate { council: vec![founder], ..self.latest().clone() });
    }

    pub fn follow(&mut self, seal: &Seal) {
        let mut next = self.latest().clone();
        if next.absent.len() > 1 && self.announced_in <= seal.stable {
            next.absent.remove(0);
        }
        for amendment in &seal.amendments {
            match amendment {
                Amendment::Council(seats) => next.council.clone_from(seats),
                Amendment::Absent(stations) => {
                    next.absent.push(stations.clone());
                    self.announced_in = seal.round;
                }
                Amendment::AdminCommand(command) => {
                    if let Change::Amend(id, entry) = &command.change {
                        self.amended
                            .insert(*id, entry.trust == Trust::Full && entry.address.is_some());
                    }
                }
                _ => {}
            }
        }
        self.enter(seal.round, next);
    }

    fn enter(&mut self, from: Round, mut next: Electorate) {
        for (id, may_relay) in &self.amended {
            if *may_relay {
                // It counts only once a change has brought it in.
                if next.relays.insert(*id) {
                    next.absent.iter_mut().for_each(|absent| _ = absent.insert(*id));
                }
            } else if !next.council.contains(id) {
                next.relays.remove(id);
            }
        }
        if next != *self.latest() {
            self.all.push(Electorate { from, ..next });
        }
    }
}
