use super::*;
use crate::relay::sums::{Source, Sums};
use crate::state::fixtures::{
    PlainKeys, ROUND_PARAMS, chain_at, entry, follow, genesis, open_chain,
};
use crate::{Ledger, Start, Stream};

struct Leader {
    sealer: Sealer,
    replica: Replica,
    settings: Settings,
    stable: Round,
    keeper: Keeper,
    /// The newest proposal.
    bytes: Bytes,
}

impl Leader {
    /// It takes over at round 10, with the first weights.
    fn new() -> Leader {
        Leader::of(open_chain(), genesis().settings)
    }

    fn coarse() -> Leader {
        let settings = Settings { stream: Stream::Coarse, ..genesis().settings };
        let first = Digest::of_params(&settings.first_params(&[0.0]).next().unwrap());
        let chain = chain_at(Round(9), Round(5), |metadata| {
            (metadata.round_params, metadata.marks[0].state) =
                (vec![(Round(1), ROUND_PARAMS)], first);
        });
        Leader::of(follow(&chain, &[], |_| {}), settings)
    }

    fn of(chain: Chain, settings: Settings) -> Leader {
        let first =
            settings.first_params(&[0.0]).map(|params| Some(Fragment::new(Round(10), params)));
        let replica = Replica::new(settings.layout.clone(), settings.norm_bound, first.collect());
        let (keeper, bytes) = Default::default();
        Leader {
            sealer: Sealer::new(0, &chain, 0, None),
            replica,
            settings,
            stable: Round(0),
            keeper,
            bytes,
        }
    }

    /// Proposes the next round, with a parcel for each of these updates and values.
    fn propose(&mut self, parcels: &[(u32, i32)]) -> Result<Option<Arc<Seal>>, Corruption> {
        let (mut sums, round) = (Sums::default(), self.sealer.schedule().round);
        for &(sequence, value) in parcels {
            let vector = Arc::new(Vector(vec![value]));
            let (manifest, checksum) = ([entry(sequence)].into(), vector.checksum());
            let sum = Sum { manifest, vector, checksum, packed: None };
            assert!(sums.add(round, Source::Own, sum, &Ledger::default()));
        }
        let desk = Desk {
            me: StationId(0),
            settings: &self.settings,
            keys: &PlainKeys,
            replica: &self.replica,
            keeper: &self.keeper,
            report: &Report::default(),
            summary: &Summary { reach: 1, survey: Survey::default(), need: 0 },
            planned_need: 0,
            measured_need: 0,
            worked: 0,
            term: 2,
            stable: self.stable,
        };
        let proposal =
            self.sealer.propose(self.sealer.due_at(), &desk, sums.get(round), Vec::new());
        let Some((seal, bytes)) = proposal? else { return Ok(None) };
        self.bytes = bytes;
        Ok(Some(seal))
    }

    fn seal(&mut self, parcels: &[(u32, i32)]) -> Arc<Seal> {
        self.propose(parcels).unwrap().unwrap()
    }
}

#[test]
fn proposals_in_flight_make_a_chain_that_a_follower_takes() {
    let (mut leader, mut chain) = (Leader::new(), open_chain());
    for sequence in 0..3 {
        let seal = leader.seal(&[(sequence, 5)]);
        let manifest = chain.check_next(&seal, &PlainKeys).unwrap();
        assert_eq!((&manifest, seal.sum), (&vec![entry(sequence)], Vector(vec![5]).digest()));
        chain = chain.followed_by(&seal, &manifest).unwrap();
    }
    assert_eq!(chain.head_digest(), leader.sealer.tip().head_digest());
}

#[test]
fn a_parcel_that_names_an_update_of_an_earlier_proposal_is_left_out() {
    let mut leader = Leader::new();
    leader.seal(&[(0, 5)]);
    assert_eq!(leader.seal(&[(0, 5)]).sum, Vector(vec![0]).digest());
}

#[test]
fn the_stable_round_and_the_horizon_never_go_back() {
    let mut leader = Leader::new();
    let seals = [0, 9, 7].map(|stable| {
        leader.stable = Round(stable);
        leader.seal(&[])
    });
    assert_eq!(seals.each_ref().map(|seal| seal.stable.0), [5, 9, 9]);
    assert!(
        seals[0].horizon >= open_chain().horizon() && seals.is_sorted_by_key(|seal| seal.horizon)
    );
}

#[test]
fn nothing_is_proposed_without_the_fragment_or_from_corrupt_metadata() {
    let mut leader = Leader::new();
    leader.replica.clear();
    assert_eq!(leader.propose(&[]), Ok(None));

    let mut leader = Leader::new();
    leader.seal(&[(0, 5)]);
    leader.sealer.flip_bit(0).unwrap();
    assert_eq!(leader.propose(&[]), Err(Corruption::Metadata));
}

#[test]
fn a_state_from_a_longer_history_does_not_make_a_leader_forget_its_own_optimiser() {
    let (mut leader, id) = (Leader::coarse(), FragmentId(0));
    let stray = Fragment::new(Round(20), genesis().settings.first_params(&[7.0]).next().unwrap());
    leader.keeper.states.insert(id, stray);
    assert_eq!(leader.seal(&[(0, 5)]).coarse.unwrap().start, Start::Fresh);
    let Leader { keeper, sealer, settings, replica, bytes, .. } = &mut leader;
    keeper.follow((&settings.layout, replica), Some(sealer), bytes);
    assert!(keeper.get(sealer.tip(), id).is_some());
}
