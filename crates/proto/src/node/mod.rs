//! One station's protocol. This file holds its state, and the pass that advances it. Each of the others
//! holds one job.

mod commands;
mod connections;
mod epochs;
pub(crate) mod flips;
mod following;
mod guarding;
mod leading;
mod lockstep;
mod offering;
mod relaying;
mod stability;
mod status;
mod telemetry;
mod tree;

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::StdRng};
use relaywood_optim::{Params, Sample};

use self::epochs::Epochs;
pub use self::flips::Flip;
use self::leading::Leadership;
use self::lockstep::Barrier;
use self::offering::{Cadence, Fence};
pub use self::status::Status;
pub use self::telemetry::StationStatus;
use crate::council::sealer::FIRST_PERIOD;
use crate::council::table::Table;
use crate::council::{self, Council, Outsider};
use crate::guard::{Budgets, RateLimiter};
use crate::io::effects::Effects;
use crate::origin::outbox::{self, Outbox};
use crate::relay::children::Children;
use crate::relay::sums::Relay;
use crate::state::checkpoint::{self, Checkpoints};
use crate::state::genesis::first_params;
use crate::state::replica::{Fragment, Replica};
use crate::state::seal_log::SealLog;
use crate::telemetry::Telemetry;
use crate::tree::congestion::Congestion;
use crate::tree::links::{Links, PING_INTERVAL};
use crate::tree::uplink::Uplink;
use crate::{
    Chain, Digest, Event, File, FragmentId, Genesis, Halt, Incarnation, Keys, Micros, Output, Plan,
    Round, Schedule, StationId, Ticket, Write,
};

/// What a node starts from, besides its disk.
pub struct NodeConfig<'a> {
    /// The run.
    pub genesis: Arc<Genesis>,
    /// This station.
    pub me: StationId,
    /// Fresh entropy for each start. The incarnation is drawn from it.
    pub seed: u64,
    /// This station's key.
    pub keys: Box<dyn Keys>,
    /// The model's first weights. If they are absent or not the run's, the parent supplies the model.
    pub weights: Option<&'a [f32]>,
}

/// What goes on a station's disk once, before its very first start. A disk without it is taken to have
/// been lost, and its station is more careful.
pub fn founding_writes(genesis: &Genesis, me: StationId) -> Vec<Write> {
    let mut files = vec![(File::Outbox, outbox::unused_log())];
    if genesis.council.contains(&me) {
        files.push((File::Council, council::founding_log(&genesis.council, Round(0))));
    }
    files.into_iter().map(|(file, records)| Write { file, replace: true, records }).collect()
}

/// Starts the fragments that have no checkpoint from `weights`, where those are the run's first ones.
fn fill_from_first_weights(fragments: &mut [Option<Fragment>], genesis: &Genesis, weights: &[f32]) {
    let firsts = first_params(&genesis.settings.layout, weights).zip(&genesis.initial);
    for (slot, (params, digest)) in fragments.iter_mut().zip(firsts) {
        if slot.is_none() {
            *slot = Some(Fragment::new(Round(0), params)).filter(|first| first.digest == *digest);
        }
    }
}

/// One station.
pub struct Node {
    me: StationId,
    genesis: Arc<Genesis>,
    keys: Box<dyn Keys>,
    rng: StdRng,
    effects: Effects,
    /// The time of the latest input.
    now: Micros,
    /// Whether an input has arrived since the parts last advanced.
    stirred: bool,

    chain: Chain,
    replica: Replica,
    checkpoints: Checkpoints,
    seal_log: SealLog,
    /// While the seals that come do not follow ours: when to ask for the metadata next.
    diverged: Option<Micros>,
    /// When the chain last moved.
    applied_at: Micros,
    /// When the chain or a fragment last moved.
    progress_at: Micros,
    /// The fragments that the present parent has been asked for.
    asked: BTreeSet<FragmentId>,
    /// The last signed seal that did not replay.
    refused_seal: Option<Digest>,

    outbox: Outbox,
    cadence: Cadence,
    fence: Fence,
    sample: Sample,
    /// When the trainer could first have begun a step.
    could_train_at: Option<Micros>,
    relay: Relay,
    /// The number of updates in a usual round.
    usual_entries: usize,
    /// When each round closes here, according to the parent.
    schedule: Option<Schedule>,
    barrier: Barrier,

    plan: Plan,
    links: Links,
    uplink: Uplink,
    congestion: Congestion,
    children: Children,
    budgets: Budgets,
    rate_limiter: RateLimiter,
    table: Table,
    telemetry: Telemetry,

    council: Option<Council>,
    outsider: Outsider,
    leadership: Option<Leadership>,
    epochs: Epochs,
}

impl Node {
    /// Starts a station. `read` gives the intact records of a file, or none if there is no such file.
    /// If any make no sense, the station starts [halted](Self::halted).
    pub fn new(config: NodeConfig, read: &mut dyn FnMut(File) -> Vec<Bytes>, now: Micros) -> Node {
        let NodeConfig { genesis, me, seed, keys, weights } = config;
        let (settings, layout) = (&genesis.settings, genesis.settings.layout.clone());
        let mut rng = StdRng::seed_from_u64(seed);
        let mut effects = Effects::default();

        let chain = checkpoint::saved_chain(&genesis, &read(File::Metadata));
        let chain = chain.inspect_err(|cause| effects.halt(*cause));
        let chain = chain.unwrap_or_else(|_| Chain::found(&genesis));
        effects.event(Event::Restored { round: chain.round(), from: None });
        let load = |id| {
            let fragment = checkpoint::load_fragment(&layout, id, &read(File::Fragment(id)));
            fragment.inspect_err(|cause| effects.halt(*cause)).unwrap_or_default()
        };
        let mut fragments: Vec<_> = layout.fragment_ids().map(load).collect();
        let saved: Vec<_> =
            fragments.iter().map(|fragment| Some(fragment.as_ref()?.round)).collect();
        if let Some(weights) = weights.filter(|weights| weights.len() == layout.parameters) {
            fill_from_first_weights(&mut fragments, &genesis, weights);
        }

        let logged = SealLog::open(read).inspect_err(|file| effects.halt(Halt::Undecodable(*file)));
        let (seal_log, seals) = logged.unwrap_or_default();

        let incarnation = Incarnation(rng.random());
        let (mut outbox, first_start) =
            Outbox::open(me, incarnation, &read(File::Outbox), &mut effects);
        outbox.settle(&chain, &[], &mut effects);
        let council_log = read(File::Council);
        let council = (!council_log.is_empty())
            .then(|| Council::new(now, me, rng.random(), &council_log, &mut effects))
            .map(|council| council.newly_founded(first_start));
        let metadata = chain.metadata();
        let plan = Plan::new(settings, &metadata.roster, &metadata.council, &metadata.demoted);
        let mut node = Node {
            me,
            keys,
            effects,
            now,
            stirred: true,
            replica: Replica::new(layout.clone(), settings.norm_bound, fragments),
            checkpoints: Checkpoints::new(now, &chain, &saved, rng.random()),
            seal_log,
            diverged: None,
            applied_at: now,
            progress_at: now,
            asked: BTreeSet::new(),
            refused_seal: None,
            outbox,
            cadence: Cadence::new(now, &layout),
            fence: Fence::new(now, first_start),
            sample: Sample::default(),
            could_train_at: None,
            relay: Relay::default(),
            usual_entries: 0,
            schedule: None,
            barrier: Barrier::default(),
            links: Links::new(settings.busy_time()),
            uplink: Uplink::new(me, plan.choices(chain.roster(), me)),
            congestion: Congestion::new(chain.layout()),
            children: Children::new(settings.busy_time()),
            budgets: Budgets::default(),
            rate_limiter: RateLimiter::new(layout.fragments),
            table: Table::new(metadata, settings.busy_time()),
            telemetry: Telemetry::default(),
            council,
            outsider: Outsider::default(),
            leadership: None,
            epochs: Epochs::default(),
            plan,
            chain,
            rng,
            genesis,
        };
        node.replay(seals);
        node
    }

    /// Stops this station for good, because of bad state. See [`Halt`].
    pub fn halt(&mut self, cause: Halt) {
        self.effects.halt(cause);
    }

    /// Why this station has halted, if it has.
    pub fn halted(&self) -> Option<Halt> {
        self.effects.halted()
    }

    fn set_time(&mut self, now: Micros) {
        // A node asks to be woken more often than this, so it has been paused.
        if now - self.now > 5 * PING_INTERVAL {
            self.doubt_the_lead();
        }
        self.now = self.now.max(now);
    }

    /// Notes an input, so that the next [`poll_output`](Self::poll_output) advances every part.
    fn stir(&mut self, now: Micros) {
        self.set_time(now);
        self.stirred = true;
    }

    /// A write is durable.
    pub fn handle_synced(&mut self, now: Micros, ticket: Ticket) {
        self.stir(now);
        self.outbox.handle_synced(ticket, &mut self.effects);
        self.cadence.handle_synced(self.now, ticket);
        self.checkpoints.handle_synced(self.now, ticket);
        self.seal_log.handle_synced(ticket);
        self.epochs.handle_synced(ticket);
        if let Some(council) = &mut self.council {
            council.handle_synced(self.now, ticket);
        }
    }

    /// The trainer has finished one step or more. This is its latest step time, norm and loss.
    pub fn handle_sample(&mut self, now: Micros, sample: Sample) {
        self.set_time(now);
        self.sample = sample;
        let pace = self.pace();
        self.cadence.weigher.note_step(self.now, pace);
    }

    /// The time given by [`poll_timeout`](Self::poll_timeout) has come.
    pub fn handle_timeout(&mut self, now: Micros) {
        self.stir(now);
    }

    /// Saves the metadata and the fragments now, rather than when they are next due.
    pub fn checkpoint(&mut self, now: Micros) {
        self.stir(now);
        self.checkpoints.hurry(self.now, self.chain.round(), self.chain.layout());
    }

    /// The next thing to do. Call it until it gives none, after each batch of inputs.
    pub fn poll_output(&mut self) -> Option<Output> {
        while self.effects.is_empty() && std::mem::take(&mut self.stirred) {
            self.advance();
        }
        let output = self.effects.pop();
        if let Some(Output::Event(event)) = &output {
            self.telemetry.note_event(self.now, self.me, event);
        }
        if let Some(Output::Event(Event::Halted(_))) = output {
            // The model goes too, to make room for the copy that a restart reads.
            (self.council, self.leadership) = (None, None);
            self.replica.clear();
        }
        output
    }

    /// When [`handle_timeout`](Self::handle_timeout) is next wanted.
    pub fn poll_timeout(&self) -> Micros {
        if self.stirred { self.now } else { self.effects.wake_at }
    }

    /// Lets every part act on what has happened, and say when it next has something to do.
    fn advance(&mut self) {
        self.effects.wake_at = self.now + 2 * PING_INTERVAL;
        if self.halted().is_some() {
            return;
        }
        self.advance_council();
        self.advance_telemetry();
        self.advance_tree();
        self.advance_offers();
        self.advance_sealing();
        self.advance_relay();
        self.children.advance(self.now, &self.chain, &self.replica, &mut self.effects);
        self.ask_for_fragments();
        self.ask_for_metadata();
        self.advance_saving();
    }

    /// The name of this start.
    pub fn incarnation(&self) -> Incarnation {
        self.outbox.incarnation()
    }

    /// The newest seal and the metadata.
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// A fragment's sealed state, unless it is catching up.
    pub fn params(&self, fragment: FragmentId) -> Option<&Arc<Params>> {
        Some(&self.replica.current(&self.chain, fragment)?.params)
    }

    /// Every fragment's sealed state, unless any is catching up or is corrupt. This hashes the model.
    pub fn all_params(&self) -> Option<Vec<Arc<Params>>> {
        let verified = |id| {
            let fragment = self.replica.current(&self.chain, id)?;
            fragment.verify().ok().map(|()| fragment.params.clone())
        };
        self.chain.layout().fragment_ids().map(verified).collect()
    }

    /// When each round closes here.
    fn schedule(&self) -> Option<Schedule> {
        self.sealer().map(|sealer| sealer.schedule()).or(self.schedule)
    }

    fn period(&self) -> Micros {
        self.schedule().map_or(FIRST_PERIOD, |schedule| schedule.period)
    }
}
