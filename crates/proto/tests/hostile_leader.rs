//! A real leaf under a real leader, whose messages the test forges. It has the leader's key.

mod common;

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use common::{LEAF, LEN, SPONSOR as LEADER, genesis, start_node};
use relaywood_optim::{Params, Sample};
use relaywood_proto::{
    Coarse, Digest, EdgeId, Event, FragmentId, Halt, Lane, Link, MS, Message, Metadata, Micros,
    Node, Output, Packed, Remainder, Seal, Start, StationId, Stream, Vector,
};

const NORM_BOUND: f32 = 1.0;
const FRAGMENT: FragmentId = FragmentId(0);

struct Pair {
    nodes: [Node; 2],
    now: Micros,
    edge: EdgeId,
    /// The messages that the leaf has rejected.
    rejected: usize,
    /// How often it has doubted its own history, and asked for its parent's.
    doubts: usize,
}

impl Pair {
    /// A pair that has trained for five seconds.
    fn new() -> Pair {
        Pair::on(Stream::Full)
    }

    fn on(stream: Stream) -> Pair {
        let mut genesis = genesis();
        genesis.settings.stream = stream;
        let firsts = genesis.settings.first_params(&[1.0; LEN]);
        genesis.initial = firsts.map(|params| Digest::of_params(&params)).collect();
        genesis.settings.norm_bound = NORM_BOUND;
        let nodes = [LEADER, LEAF].map(|me| start_node(genesis.clone(), me));
        let mut pair = Pair { nodes, now: 0, edge: EdgeId(0), rejected: 0, doubts: 0 };
        pair.wait(5000 * MS);
        assert_ne!(pair.weights(), Some(vec![1.0; LEN]));
        pair
    }

    fn wait(&mut self, span: Micros) {
        let sample = Sample { step_s: 0.1, norm: 1.0, loss: 1.0, ..Sample::default() };
        for _ in 0..span / (10 * MS) {
            self.now += 10 * MS;
            let mut mail = VecDeque::new();
            for me in [LEADER, LEAF] {
                self.nodes[me.index()].handle_sample(self.now, sample);
                self.nodes[me.index()].handle_timeout(self.now);
                self.drain(me, &mut mail);
            }
            while let Some((link, message)) = mail.pop_front() {
                self.nodes[link.peer().index()].handle_message(self.now, far_end(link), message);
                self.drain(link.peer(), &mut mail);
            }
        }
    }

    fn drain(&mut self, me: StationId, mail: &mut VecDeque<(Link, Message)>) {
        let now = self.now;
        while let Some(output) = self.nodes[me.index()].poll_output() {
            let node = &mut self.nodes[me.index()];
            match output {
                Output::Write(ticket, _) => node.handle_synced(now, ticket),
                Output::Flush(flush) => {
                    node.handle_update(now, flush, node.chain().round(), vec![1; LEN])
                }
                Output::Dial(peer) => {
                    node.handle_connected(now, Link::Out(peer));
                    self.nodes[peer.index()].handle_connected(now, Link::In(me));
                }
                Output::Send(link, message) => {
                    if let Message::Attach { edge, .. } = message {
                        self.edge = edge;
                    }
                    self.doubts += usize::from(matches!(message, Message::WantMetadata));
                    if message.lane() == Lane::Bulk {
                        node.handle_sent(now, link);
                    }
                    mail.push_back((link, message));
                }
                Output::Event(Event::Rejected { .. }) if me == LEAF => self.rejected += 1,
                _ => {}
            }
        }
    }

    fn leaf(&self) -> &Node {
        &self.nodes[LEAF.index()]
    }

    fn weights(&self) -> Option<Vec<f32>> {
        Some(self.leaf().params(FRAGMENT)?.weights().to_vec())
    }

    /// The leaf's state, with something added to its first weight.
    fn moved_by(&self, distance: f32) -> Params {
        let tensors = self.leaf().params(FRAGMENT).unwrap().tensors();
        let mut tensors: Vec<_> = tensors.into_iter().map(<[f32]>::to_vec).collect();
        tensors[0][0] += distance;
        Params::from_tensors(tensors).unwrap()
    }

    /// An empty seal some rounds on, and its metadata, which says that the model is now `state`.
    fn forge(&self, rounds: u64, state: &Params) -> (Arc<Seal>, Metadata) {
        let chain = self.leaf().chain();
        let (round, state) = (chain.round() + rounds, Digest::of_params(state));
        let mut metadata = chain.metadata().clone();
        let mark = &mut metadata.marks[0];
        (mark.round, mark.state, mark.at_rest) = (round, state, true);
        let seal = Seal {
            round,
            state,
            previous: chain.head_digest(),
            manifest: relaywood_proto::PackedManifest::pack(&[], |_| None),
            step: None,
            sum: Vector::zeros(LEN).digest(),
            metadata: Digest::of(&metadata),
            amendments: Vec::new(),
            ..Seal::clone(chain.head().unwrap())
        };
        (Arc::new(seal), metadata)
    }

    /// A change that moves the leaf's first weight by about `distance`, and the state that it leads to.
    fn change_by(&self, distance: f32) -> (Vector, Params) {
        let ours = self.leaf().params(FRAGMENT).unwrap();
        let mut change = Vector::zeros(self.leaf().chain().layout().change_len(FRAGMENT));
        // The spacing's exponent falls by six, so that the distance can be met closely.
        let spacing = ours.tensors()[1][0] / 64.0;
        (change.0[0], change.0[ours.weights().len()]) = ((distance / spacing) as i32, -6 << 23);
        let state = ours.changed(&change.0, 1).unwrap();
        (change, state)
    }

    fn tell_leaf(&mut self, message: Message) {
        self.nodes[LEAF.index()].handle_message(self.now, Link::Out(LEADER), message);
        self.drain(LEAF, &mut VecDeque::new());
    }

    fn send_seal(&mut self, seal: Arc<Seal>) {
        let remainder = Remainder::Whole(Packed::default());
        self.tell_leaf(Message::Sealed { edge: self.edge, sent_at: self.now, seal, remainder });
    }

    fn send_snapshot(&mut self, state: &Params) {
        let bytes = |tensor: &[f32]| Bytes::from_iter(tensor.iter().flat_map(|v| v.to_le_bytes()));
        let tensors = state.tensors().into_iter().map(bytes).collect();
        self.tell_leaf(Message::Snapshot { edge: self.edge, fragment: FRAGMENT, tensors });
    }

    /// The leaf has no other parent to go to. This one is kept from telling it of the true seals.
    fn attach_again(&mut self) {
        let first_edge = self.edge;
        while self.edge == first_edge {
            self.now += 10 * MS;
            let mut mail = VecDeque::new();
            self.nodes[LEAF.index()].handle_timeout(self.now);
            self.drain(LEAF, &mut mail);
            while let Some((link, message)) = mail.pop_front() {
                if matches!(message, Message::Ping(_) | Message::Heartbeat(_)) {
                    self.nodes[link.peer().index()].handle_message(
                        self.now,
                        far_end(link),
                        message,
                    );
                    self.drain(link.peer(), &mut mail);
                }
            }
        }
    }

    /// Whether the leaf takes `state` as the result of ten rounds that it missed.
    fn takes_snapshot(mut self, state: &Params) -> bool {
        let (seal, metadata) = self.forge(10, state);
        self.tell_leaf(Message::Metadata { edge: self.edge, seal, metadata: Box::new(metadata) });
        self.send_snapshot(state);
        assert_eq!(self.rejected, usize::from(self.weights().is_none()));
        self.weights().is_some()
    }
}

fn far_end(link: Link) -> Link {
    let me = StationId(1 - link.peer().0);
    if matches!(link, Link::Out(_)) { Link::In(me) } else { Link::Out(me) }
}

#[test]
fn a_seal_that_does_not_replay_is_rejected_and_the_state_is_kept() {
    let mut pair = Pair::new();
    let (before, round, wrong) = (pair.weights(), pair.leaf().chain().round(), pair.moved_by(1e6));
    pair.send_seal(pair.forge(1, &wrong).0);
    pair.send_snapshot(&wrong);
    assert_eq!((pair.weights(), pair.rejected), (before, 1));

    pair.wait(10_000 * MS);
    assert!(pair.leaf().chain().round() > round + 50, "the true seals are followed again");
}

#[test]
fn the_same_bad_seal_a_second_time_halts_the_station() {
    let mut pair = Pair::new();
    let seal = pair.forge(1, &pair.moved_by(1e6)).0;
    pair.send_seal(seal.clone());
    pair.attach_again();
    pair.send_seal(seal.clone());
    assert_eq!(pair.leaf().halted(), Some(Halt::BadSeal { round: seal.round, signer: LEADER }));
}

#[test]
fn a_snapshot_is_taken_only_if_the_seals_that_it_replaces_could_have_led_to_it() {
    // Ten steps move the weights by five norm bounds at most.
    for (distance, is_lawful) in [(4.9, true), (5.1, false), (1e30, false), (f32::NAN, false)] {
        let pair = Pair::new();
        let state = pair.moved_by(distance * NORM_BOUND);
        assert_eq!(pair.takes_snapshot(&state), is_lawful, "{distance}");
    }
}

#[test]
fn a_snapshot_whose_optimiser_state_is_not_finite_is_rejected() {
    let pair = Pair::new();
    let mut tensors: Vec<_> =
        pair.moved_by(0.0).tensors().into_iter().map(<[f32]>::to_vec).collect();
    tensors[1][0] = f32::INFINITY;
    assert!(!pair.takes_snapshot(&Params::from_tensors(tensors).unwrap()));
}

#[test]
fn a_snapshot_that_changes_a_tensors_rate_is_rejected() {
    let pair = Pair::new();
    let mut tensors: Vec<_> =
        pair.moved_by(0.0).tensors().into_iter().map(<[f32]>::to_vec).collect();
    tensors[4][2] = 0.0;
    assert!(!pair.takes_snapshot(&Params::from_tensors(tensors).unwrap()));
}

#[test]
fn a_claim_that_the_last_seals_were_abandoned_does_not_excuse_a_snapshot() {
    for (distance, is_lawful) in [(4.9, true), (1e3, false)] {
        let mut pair = Pair::new();
        let state = pair.moved_by(distance * NORM_BOUND);
        let previous = Digest::default();
        pair.send_seal(Arc::new(Seal { previous, ..Seal::clone(&pair.forge(1, &state).0) }));
        let (seal, metadata) = pair.forge(10, &state);
        let seal = Arc::new(Seal { stable: seal.round, ..Seal::clone(&seal) });
        pair.tell_leaf(Message::Metadata { edge: pair.edge, seal, metadata: Box::new(metadata) });
        pair.attach_again();
        pair.send_snapshot(&state);
        assert_eq!(pair.weights().is_some(), is_lawful, "{distance}");
    }
}

#[test]
fn a_seal_that_was_in_flight_on_an_old_edge_is_ignored() {
    let mut pair = Pair::new();
    let old_edge = EdgeId(pair.edge.0.wrapping_sub(1));
    let (round, rejected) = (pair.leaf().chain().round(), pair.rejected);
    let (seal, _) = pair.forge(1, &pair.moved_by(0.0));

    // What it leaves out was reckoned against the old edge's parcels, so it must not even be judged.
    let remainder = Remainder::Whole(Packed::default());
    let (sent_at, stale) = (pair.now, seal.clone());
    pair.tell_leaf(Message::Sealed { edge: old_edge, sent_at, seal: stale, remainder });
    assert_eq!((pair.leaf().chain().round(), pair.rejected), (round, rejected));

    pair.send_seal(seal);
    assert_ne!((pair.leaf().chain().round(), pair.rejected), (round, rejected));
}

#[test]
fn a_signed_change_is_taken_only_if_it_is_within_half_of_the_bound() {
    for (distance, is_lawful) in [(0.4, true), (0.6, false)] {
        let mut pair = Pair::on(Stream::Coarse);
        let (before, (change, state)) = (pair.weights(), pair.change_by(distance * NORM_BOUND));
        let (seal, mut metadata) = pair.forge(1, &state);
        (metadata.marks[0].at_rest, metadata.marks[0].optimiser) = (false, None);
        let coarse =
            Some(Coarse { change: change.digest(), optimiser: None, start: Start::Restarted });
        let seal = Arc::new(Seal { coarse, metadata: Digest::of(&metadata), ..Seal::clone(&seal) });
        let remainder = Remainder::Whole(change.pack());
        pair.tell_leaf(Message::Sealed { edge: pair.edge, sent_at: pair.now, seal, remainder });
        assert_eq!((pair.weights() != before, pair.rejected == 0), (is_lawful, is_lawful));
    }
}

#[test]
fn a_merged_change_must_lead_to_the_sealed_state_and_stay_within_its_seals_bounds() {
    for (sealed, sent, is_taken) in [(4.5, 4.5, true), (5.5, 5.5, false), (4.5, 1.0, false)] {
        let mut pair = Pair::on(Stream::Coarse);
        let (since, change) = (pair.leaf().chain().round(), pair.change_by(sent).0.pack());
        let (seal, metadata) = pair.forge(10, &pair.change_by(sealed).1);
        let (edge, sent_at) = (pair.edge, pair.now);
        pair.tell_leaf(Message::Metadata { edge, seal, metadata: Box::new(metadata) });
        pair.tell_leaf(Message::Merged { edge, sent_at, fragment: FRAGMENT, since, change });
        let moved_on = pair.leaf().fragment_round(FRAGMENT) > Some(since);
        assert_eq!(
            (moved_on, pair.weights().is_some()),
            (is_taken, is_taken),
            "{sent} for {sealed}"
        );
    }
}

#[test]
fn a_longer_history_is_reason_for_doubt_only_if_its_term_is_no_earlier() {
    for (terms_back, doubts) in [(0, 1), (1, 0)] {
        let mut pair = Pair::new();
        let (seal, mut metadata) = pair.forge(50, &pair.moved_by(0.0));
        metadata.ledger = Default::default();
        let (term, digest) = (seal.term - terms_back, Digest::of(&metadata));
        let seal = Arc::new(Seal { term, metadata: digest, ..Seal::clone(&seal) });
        pair.tell_leaf(Message::Metadata { edge: pair.edge, seal, metadata: Box::new(metadata) });
        assert_eq!((pair.doubts, pair.rejected), (doubts, 0));
    }
}
