//! Four real nodes on a network and disks that take no time. It panics if a promise is broken.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use relaywood_optim::{Rate, Sample};
use relaywood_proto::{
    Digest, Event, File, Genesis, Keys, Lane, Link, MS, Message, Micros, Node, NodeConfig, Output,
    PublicKey, Roster, Round, Settings, Signature, Station, StationId, Trust, UpdateId, Write,
    founding_writes,
};

/// Station 0 is the whole council, 1 is a relay, 2 is its trusted child and 3 is partly trusted.
pub const STATIONS: u32 = 4;
/// The partly trusted station.
pub const LEAF: StationId = StationId(3);
/// The model's size. It is in two fragments.
pub const PARAMETERS: usize = 16;
const NORM_BOUND: f32 = 0.5;
const TICK: Micros = 50 * MS;
/// A cluster with more than this to do at one instant would never rest.
const MAX_OUTPUTS: usize = 20_000;

/// One station's files.
pub type Disk = BTreeMap<File, Vec<Bytes>>;

/// A signature is the key and the digest side by side, so any change to what was signed shows.
struct PlainKeys(StationId);

impl Keys for PlainKeys {
    fn sign(&self, digest: &Digest) -> Signature {
        Signature([[self.0.0 as u8; 32], digest.0])
    }

    fn verify(&self, key: &PublicKey, digest: &Digest, signature: &Signature) -> bool {
        signature.0 == [key.0, digest.0]
    }
}

/// The cluster.
pub struct Cluster {
    genesis: Arc<Genesis>,
    now: Micros,
    nodes: Vec<Node>,
    /// By station.
    pub disks: Vec<Disk>,
    /// Every message so far: its receiver, the link as the receiver names it, and its bytes.
    pub said: Vec<(StationId, Link, Vec<u8>)>,
    in_flight: VecDeque<(StationId, Link, Message)>,
    sealed: BTreeMap<UpdateId, Round>,
    /// The stations that have rejected anything.
    pub rejecting: BTreeSet<StationId>,
}

fn genesis() -> Genesis {
    let station = |i: u32| Station {
        name: i.to_string(),
        key: PublicKey([i as u8; 32]),
        region: i.min(1),
        address: Some(String::new()),
        link_mbit: 1000.0 / (1 + i) as f32,
        trust: if i == LEAF.0 { Trust::Partial } else { Trust::Full },
    };
    let (roster, weights) = (Roster((0..STATIONS).map(station).collect()), [1.0; PARAMETERS]);
    let shapes = [[PARAMETERS / 4, 2]; 2];
    let settings = Settings {
        layout: relaywood_proto::Layout::new(&shapes, 2),
        norm_bound: NORM_BOUND,
        round_ms: Some(100),
        council_size: Some(1),
        ..Settings::new(&weights, &shapes, &roster, Rate::Sgd(0.1), 600.0)
    };
    Genesis::new("fuzz".into(), settings, roster, &weights, |_| true)
}

/// The same connection, as its other end names it.
fn reverse(me: StationId, link: Link) -> Link {
    if matches!(link, Link::Out(_)) { Link::In(me) } else { Link::Out(me) }
}

fn write(disk: &mut Disk, write: Write) {
    let records = disk.entry(write.file).or_default();
    records.truncate(if write.replace { 0 } else { records.len() });
    records.extend(write.records);
}

impl Cluster {
    /// A cluster that has trained for this many ticks of half a round.
    pub fn new(ticks: u32) -> Cluster {
        let mut cluster = Cluster {
            genesis: Arc::new(genesis()),
            now: 0,
            nodes: Vec::new(),
            disks: Vec::new(),
            said: Vec::new(),
            in_flight: VecDeque::new(),
            sealed: BTreeMap::new(),
            rejecting: BTreeSet::new(),
        };
        for me in (0..STATIONS).map(StationId) {
            let mut disk = Disk::new();
            founding_writes(&cluster.genesis, me).into_iter().for_each(|w| write(&mut disk, w));
            cluster.nodes.extend(cluster.start(me, &disk));
            cluster.disks.push(disk);
        }
        (0..ticks).for_each(|_| cluster.tick());
        cluster
    }

    /// A node on this disk, unless it declines to start. It is no part of the cluster.
    pub fn start(&self, me: StationId, disk: &Disk) -> Option<Node> {
        let config = NodeConfig {
            genesis: self.genesis.clone(),
            me,
            seed: self.said.len() as u64 * 31 + self.now as u64 + u64::from(me.0),
            keys: Box::new(PlainKeys(me)),
            weights: Some(&[1.0; PARAMETERS]),
        };
        let node =
            Node::new(config, &mut |file| disk.get(&file).cloned().unwrap_or_default(), self.now);
        node.halted().is_none().then_some(node)
    }

    /// Kills a station, and starts it again on its own disk or an empty one.
    pub fn restart(&mut self, me: StationId, wiped: bool) {
        self.disks[me.index()].retain(|_, _| !wiped);
        self.nodes[me.index()] = self.start(me, &self.disks[me.index()]).expect("a sound disk");
        for node in &mut self.nodes {
            node.handle_disconnected(self.now, Link::In(me));
            node.handle_disconnected(self.now, Link::Out(me));
        }
    }

    /// Has every station save its metadata and fragments.
    pub fn checkpoint(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.checkpoint(self.now));
        self.settle();
    }

    /// How many updates have been sealed.
    pub fn sealed(&self) -> usize {
        self.sealed.len()
    }

    /// Lets half a round pass.
    pub fn tick(&mut self) {
        self.now += TICK;
        let sample = Sample { step_s: 0.1, norm: 1.0, loss: 1.0, ..Sample::default() };
        for node in &mut self.nodes {
            node.handle_sample(self.now, sample);
            node.handle_timeout(self.now);
            node.view(self.now, relaywood_proto::FragmentId(0));
        }
        self.settle();
    }

    /// Gives a station some bytes, as if they had come on `link`.
    pub fn inject(&mut self, to: StationId, link: Link, bytes: &[u8]) {
        match Message::decode(bytes) {
            Ok(message) => self.nodes[to.index()].handle_message(self.now, link, message),
            Err(reason) => self.nodes[to.index()].handle_malformed(self.now, link, reason),
        }
        self.settle();
    }

    fn settle(&mut self) {
        let mut outputs = 0;
        loop {
            let before = outputs;
            for me in (0..STATIONS).map(StationId) {
                while let Some(output) = self.nodes[me.index()].poll_output() {
                    outputs += 1;
                    assert!(outputs < MAX_OUTPUTS, "the cluster never rests");
                    self.carry_out(me, output);
                }
            }
            while let Some((to, link, message)) = self.in_flight.pop_front() {
                self.nodes[to.index()].handle_message(self.now, link, message);
            }
            if outputs == before {
                return;
            }
        }
    }

    fn carry_out(&mut self, me: StationId, output: Output) {
        let (now, node) = (self.now, &mut self.nodes[me.index()]);
        match output {
            Output::Dial(peer) => {
                node.handle_connected(now, Link::Out(peer));
                self.nodes[peer.index()].handle_connected(now, Link::In(me));
            }
            Output::HangUp(link) => {
                self.nodes[link.peer().index()].handle_disconnected(now, reverse(me, link));
            }
            Output::Send(link, message) => {
                if message.lane() == Lane::Bulk {
                    node.handle_sent(now, link);
                }
                self.said.push((link.peer(), reverse(me, link), message.encode()));
                self.in_flight.push_back((link.peer(), reverse(me, link), message));
            }
            Output::Write(ticket, records) => {
                write(&mut self.disks[me.index()], records);
                node.handle_synced(now, ticket);
            }
            Output::Flush(flush) => {
                let values = (0..PARAMETERS as i64 / 2).map(|i| ((i + now / MS) % 3 - 1) as i32);
                node.handle_update(now, flush, node.chain().round(), values.collect());
            }
            Output::Event(event) => self.check(me, &event),
        }
    }

    fn check(&mut self, me: StationId, event: &Event) {
        match event {
            Event::Stepped { moved, .. } => assert!(*moved <= NORM_BOUND, "a move of {moved}"),
            Event::Applied { seal, manifest, .. } => {
                for entry in manifest.iter() {
                    let first = *self.sealed.entry(entry.id).or_insert(seal.round);
                    assert_eq!(first, seal.round, "{} is sealed twice", entry.id);
                }
            }
            Event::Rejected { .. } => drop(self.rejecting.insert(me)),
            _ => {}
        }
    }
}
