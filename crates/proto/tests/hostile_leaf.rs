//! One real node, which leads and sponsors, against a leaf that the test plays message by message.

mod common;

use common::{LEAF, LEN, ROUND_MS, SPONSOR, genesis, start_node};
use relaywood_optim::{Sample, Scale};
use relaywood_proto::{
    Condition, EdgeId, Entry, Event, FragmentId, Genesis, Incarnation, Lane, Link, MS, Message,
    Micros, Node, Output, Parcel, Ping, Report, Round, RoundParams, SECOND, UpdateId, Vector,
    Verdict,
};

const EDGE: EdgeId = EdgeId(1);

/// One value of a gradient, from its index and its weight.
type Gradient = fn(usize, f32) -> f32;

struct Bench {
    node: Node,
    now: Micros,
    /// The leaf's updates that have been sealed.
    sealed: Vec<UpdateId>,
    rejected: usize,
    heartbeats: usize,
    hang_ups: usize,
    /// The delay that the leaf claims.
    longest_wait: Micros,
    /// The sponsor's own gradient, if it has a loss.
    gradient: Option<Gradient>,
}

fn id(incarnation: u32, sequence: u32) -> UpdateId {
    UpdateId { origin: LEAF, incarnation: Incarnation(incarnation), sequence }
}

impl Bench {
    fn new() -> Bench {
        Bench::of(genesis())
    }

    fn of(genesis: Genesis) -> Bench {
        let node = start_node(genesis, SPONSOR);
        let mut bench = Bench {
            node,
            now: 0,
            sealed: vec![],
            rejected: 0,
            heartbeats: 0,
            hang_ups: 0,
            longest_wait: 0,
            gradient: None,
        };
        bench.connect();
        bench.wait(50);
        bench.connect();
        bench
    }

    fn connect(&mut self) {
        self.node.handle_connected(self.now, Link::In(LEAF));
        self.say(Message::Attach { edge: EDGE, round: self.node.chain().round() });
    }

    fn say(&mut self, message: Message) {
        self.node.handle_message(self.now, Link::In(LEAF), message);
        while let Some(output) = self.node.poll_output() {
            self.carry_out(output);
        }
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Write(ticket, _) => self.node.handle_synced(self.now, ticket),
            Output::Flush(flush) => {
                let values =
                    self.gradient.map_or(vec![1; LEN], |own| self.update(own, flush.scale));
                self.node.handle_update(self.now, flush, self.node.chain().round(), values);
            }
            Output::Send(_, Message::Heartbeat(_)) => self.heartbeats += 1,
            Output::Send(link, message) if message.lane() == Lane::Bulk => {
                self.node.handle_sent(self.now, link);
            }
            Output::HangUp(_) => self.hang_ups += 1,
            Output::Event(Event::Rejected { .. }) => self.rejected += 1,
            Output::Event(Event::Applied { manifest, .. }) => {
                self.sealed.extend(manifest.iter().map(|e| e.id).filter(|id| id.origin == LEAF));
            }
            _ => {}
        }
    }

    fn ping(&mut self) {
        let report = Box::new(Report { longest_wait: self.longest_wait, ..Report::default() });
        self.say(Message::Ping(Ping { sent_at: self.now, as_child: Some((EDGE, report)) }));
    }

    fn wait(&mut self, rounds: u32) {
        // Steps as slow as this make the cap many times the allowance.
        let sample = Sample { step_s: 1.0, norm: 1.0, loss: 1.0, ..Sample::default() };
        for _ in 0..4 * rounds {
            self.now += Micros::from(ROUND_MS) * MS / 4;
            self.node.handle_sample(self.now, sample);
            self.ping();
        }
    }

    fn next_round(&self) -> (Round, RoundParams) {
        let round = self.node.chain().round() + 2;
        (round, self.node.chain().round_params(round).expect("the round is open"))
    }

    /// Offers a vector of about this norm, in quantisation steps, and lets a round pass.
    fn offer(&mut self, id: UpdateId, norm_steps: f64) {
        let sum = Vector(vec![(norm_steps / (LEN as f64).sqrt()) as i32; LEN]);
        self.send(self.next_round().0, &[id], sum);
        self.wait(1);
    }

    fn send(&mut self, round: Round, ids: &[UpdateId], sum: Vector) {
        self.say(Message::Parcel(Parcel {
            edge: EDGE,
            sent_at: self.now,
            round,
            round_params: self.node.chain().round_params(round),
            manifest: ids.iter().map(|&id| Entry { id, verdict: Verdict::Full }).collect(),
            checksum: sum.checksum(),
            sum: sum.pack(),
        }));
    }

    /// A gradient at the sealed weights, clipped and quantised.
    fn update(&self, gradient: impl Fn(usize, f32) -> f32, scale: Scale) -> Vec<i32> {
        let weights = self.node.params(FragmentId(0)).unwrap().iterate();
        let values: Vec<_> = weights.iter().enumerate().map(|(at, w)| gradient(at, *w)).collect();
        let norm = values.iter().map(|value| value * value).sum::<f32>().sqrt();
        let gain = (scale.clip / norm).min(1.0) / scale.quant_step;
        values.iter().map(|value| (gain * value).round() as i32).collect()
    }

    fn is_quarantined(&self) -> bool {
        self.node.chain().is_quarantined(LEAF)
    }
}

#[test]
fn a_leaf_that_offers_its_cap_in_every_round_gets_one_allowance_a_sweep() {
    // This leaf would be quarantined for its work. The allowance must hold without that.
    let mut genesis = genesis();
    genesis.settings.poisoning_detector = false;
    let mut bench = Bench::of(genesis);
    let round_params = bench.next_round().1;
    let (cap, allowance) = (round_params.cap_steps(2), round_params.allowance_steps(LEN));
    assert!(cap > 10.0 * allowance);
    for sequence in 0..400 {
        // A new connection and a new edge start nothing afresh.
        if sequence % 10 == 0 {
            bench.connect();
        }
        bench.offer(id(1, sequence), cap);
    }
    let (spent, earned) = (bench.sealed.len() as f64 * cap, 400.0 * allowance);
    assert!((0.8 * earned..earned + 1.01 * cap).contains(&spent), "{spent} of {earned}");
    assert_eq!(bench.rejected, 0, "an honest station can overspend, so it is no offence");
}

#[test]
fn a_repeat_offender_is_quarantined_and_later_released() {
    let mut bench = Bench::new();
    bench.offer(id(1, 0), 10.0);
    bench.wait(3);
    bench.offer(id(1, 0), 10.0);
    bench.offer(UpdateId { origin: SPONSOR, ..id(1, 1) }, 10.0);
    assert!(bench.rejected == 2 && !bench.is_quarantined());
    bench.offer(id(1, 1), 1.1 * bench.next_round().1.cap_steps(2));
    bench.wait(250);
    bench.offer(id(1, 1), 10.0);
    bench.wait(3);
    assert!(bench.is_quarantined());
    assert_eq!(bench.sealed, [id(1, 0)]);

    bench.wait(60);
    bench.offer(id(1, 1), 10.0);
    bench.wait(3);
    assert!(!bench.is_quarantined());
    assert_eq!(bench.sealed, [id(1, 0), id(1, 1)]);
}

#[test]
fn a_leaf_cannot_bloat_the_ledger_but_can_always_close_its_gaps() {
    let mut bench = Bench::new();
    (0..400).for_each(|count| bench.offer(id(count % 7, 2 * count), 10.0));
    let spans =
        |bench: &Bench| bench.node.chain().metadata().ledger.account(LEAF).unwrap().spans.len();
    assert!((256..260).contains(&spans(&bench)), "{}", spans(&bench));

    bench.offer(id(0, 1), 10.0);
    bench.wait(3);
    assert_eq!(bench.sealed.last(), Some(&id(0, 1)));
}

#[test]
fn a_leaf_cannot_bloat_the_ledger_through_rounds_that_are_still_open() {
    for (each, least) in [(64, 256), (4, 330)] {
        let mut bench = Bench::new();
        // The longest delay that is believed of a leaf keeps some forty rounds open.
        bench.longest_wait = 3 * SECOND;
        (0..255).for_each(|count| bench.offer(id(count, 0), 10.0));
        bench.wait(3);
        let chain = bench.node.chain().clone();
        for round in chain.round().0 + 2..=chain.horizon().0 {
            let ids: Vec<_> = (0..each).map(|at| id(round as u32 + 1000, 2 * at)).collect();
            bench.send(Round(round), &ids, Vector::zeros(LEN));
        }
        bench.wait(60);
        let spans = bench.node.chain().metadata().ledger.account(LEAF).unwrap().spans.len();
        assert!((least..400).contains(&spans), "{spans} spans from offers of {each}");
    }
}

/// The sponsor wants the first half of the weights at 1.2, and does not mind about the rest. Gives the
/// round in which a leaf with this gradient is quarantined, if it is.
fn quarantine_of(gradient: Gradient) -> Option<u32> {
    trial_of(gradient).1
}

fn trial_of(gradient: Gradient) -> (Bench, Option<u32>) {
    let mut bench = Bench::new();
    bench.gradient = Some(|at, weight| if at < LEN / 2 { (weight - 1.2) / 2.0 } else { 0.0 });
    let round = (0..1500).find(|&sequence| {
        let (round, round_params) = bench.next_round();
        let update = Vector(bench.update(gradient, round_params.scale));
        bench.send(round, &[id(1, sequence)], update);
        bench.wait(1);
        bench.is_quarantined()
    });
    (bench, round)
}

#[test]
fn a_leaf_that_keeps_pushing_where_nothing_pushes_back_is_quarantined() {
    // This is as long as an ordinary gradient, and a quarter of the clip.
    let round = quarantine_of(|at, _| if at < LEN / 2 { 0.0 } else { 0.18 });
    assert!(round.is_some_and(|round| round < 500), "{round:?}");
}

#[test]
fn a_pusher_is_not_let_back_after_the_shortest_term() {
    let (mut bench, round) = trial_of(|at, _| if at < LEN / 2 { 0.0 } else { 0.18 });
    assert!(round.is_some());
    // Its debt has faded well before this.
    bench.wait(4000);
    assert!(bench.is_quarantined());
    bench.wait(900);
    assert!(!bench.is_quarantined());
}

#[test]
fn a_leaf_that_wants_other_weights_than_its_parent_is_not_quarantined() {
    assert_eq!(quarantine_of(|_, weight| (weight - 0.8) / 2.0), None);
}

#[test]
fn a_leaf_that_floods_is_hung_up_on_and_quarantined() {
    let mut bench = Bench::new();
    let before = bench.heartbeats;
    for _ in 0..100 {
        bench.connect();
        (0..1000).for_each(|_| bench.ping());
    }
    assert!(bench.heartbeats - before <= 1024 && bench.hang_ups >= 99);
    bench.wait(3);
    assert!(bench.is_quarantined());
}

#[test]
fn a_telemetry_is_not_called_complete_while_the_station_itself_would_seem_silent() {
    let mut node = start_node(genesis(), SPONSOR);
    assert!(!node.watch());
    while node.poll_output().is_some() {}
    assert!(node.watch());
    assert_ne!(node.monitor().station_status(SPONSOR).condition, Condition::Silent);
}

#[test]
fn a_leaf_cannot_have_parcel_after_parcel_decoded_for_one_round() {
    let mut bench = Bench::new();
    for sequence in 0..50 {
        // Only decoding it can show that the checksum is wrong.
        bench.say(Message::Parcel(Parcel {
            edge: EDGE,
            sent_at: bench.now,
            round: bench.next_round().0,
            round_params: Some(bench.next_round().1),
            manifest: [Entry { id: id(1, sequence), verdict: Verdict::Full }].into(),
            checksum: 1,
            sum: Vector::zeros(LEN).pack(),
        }));
    }
    assert_eq!(bench.rejected, 2);
}
