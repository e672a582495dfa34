//! What is fixed when a run is founded.

use std::str::FromStr;

use relaywood_optim::{Conditions, Optimizer, Params, Recipe};
use serde::{Deserialize, Serialize};

use crate::config::{COARSE_BURST, LONGEST_FULL_SWEEP_S, NOMINAL_BITS};
use crate::wire::ids::seconds;
use crate::{Digest, Layout, Micros, PublicKey, Roster, Sponsors, StationId, Version};

/// When a station passes on sums that are not sealed yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Relaying {
    /// Inward once, when the round closes here. Outward a few times, if the seal is still far off
    /// and the link has room.
    #[default]
    Paced,
    /// In every direction as soon as the link is idle. The earliest news, and the most traffic.
    Prompt,
    /// One parcel per edge per round: inward when the round closes here, outward with the seal.
    Once,
}

/// What travels outward with a seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Stream {
    /// The round's sum. Every station keeps the optimiser's state, and takes the step itself.
    Full,
    /// The change to weights that are rounded to a lattice, at about a bit each. Only the council keeps
    /// the optimiser's state.
    Coarse,
}

impl Stream {
    /// The full stream, unless the slowest link or the arithmetic would make its sweeps long.
    pub fn choose(layout: &Layout, slowest_mbit: f32) -> Stream {
        let for_links = layout.parameters as f32 * NOMINAL_BITS / (slowest_mbit * 1e6);
        let for_work = seconds(layout.work_time() / 2) * layout.fragments as f32;
        if for_links.max(for_work) > LONGEST_FULL_SWEEP_S { Stream::Coarse } else { Stream::Full }
    }
}

impl FromStr for Stream {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Stream, Self::Err> {
        match name {
            "full" => Ok(Stream::Full),
            "coarse" => Ok(Stream::Coarse),
            _ => Err("the stream is either 'full' or 'coarse'"),
        }
    }
}

/// The plan of a synchronous run. It exists to be raced against.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Lockstep {
    /// The steps that the rate's schedule spans.
    pub steps: u32,
    /// Multiplies the distance moved in a step.
    pub speed: f32,
    /// Multiplies the number of steps that momentum remembers at first.
    pub memory: f32,
}

impl Lockstep {
    /// The recipe that it trains with.
    pub fn recipe(&self) -> Recipe {
        Recipe::synchronous(self.speed, self.memory)
    }

    /// The conditions after `taken` steps. A synchronous run tells the time in steps.
    pub(crate) fn conditions<'a>(&self, timed: Conditions<'a>, taken: u64) -> Conditions<'a> {
        let (planned_s, recipe) = (self.steps as f32, self.recipe());
        let done = taken as f32 / planned_s;
        Conditions { sweep_s: 1.0, done, planned_s, recipe, synchronous: true, ..timed }
    }
}

/// The run's settings. Whatever is `None` the cluster chooses for itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// The version of the protocol at which the run starts.
    pub version: Version,
    /// A description of the architecture, so that a station with another can be told what differs.
    pub model: String,
    /// The model's size and fragments.
    pub layout: Layout,
    /// The user's learning rate and weight decay.
    pub optimizer: Optimizer,
    /// Whether the first weights are random, and not those of a trained model.
    pub from_scratch: bool,
    /// How long training is meant to take. The rate falls towards the end.
    pub planned_s: f32,
    /// If set, training ends sooner, once the slow stations have taken this many steps.
    pub planned_steps: Option<u32>,
    /// The L2 distance that one message can move the model. Infinity lifts every limit on norms.
    pub norm_bound: f32,
    /// Updates older than this many sweeps are down-weighted.
    pub staleness_bound: Option<u32>,
    /// Updates older than this many sweeps are refused.
    pub refuse_after: Option<u32>,
    /// The quantisation step, against the root mean square of a station's update.
    pub quant_step: Option<f32>,
    /// On the coarse stream, a station whose link has the room rounds this many times more finely: 1, 2, 4 or 8.
    /// Unless there is a `quant_step`, the founding chooses it.
    pub refinement: u32,
    /// The link that has room for the coarsest rounding alone, if that is slower than any station's. The
    /// founding sets it when something else is expected to hold the rounds back.
    pub coarsest_mbit: Option<f32>,
    /// The length of a round.
    pub round_ms: Option<u32>,
    /// The size of the council.
    pub council_size: Option<u32>,
    /// If not zero, the tree is planned at least this many hops across.
    pub min_diameter: u32,
    /// When unsealed sums are passed on.
    pub relaying: Relaying,
    /// What travels outward with a seal.
    pub stream: Stream,
    /// If set, every step waits for every live station.
    pub lockstep: Option<Lockstep>,
    /// Whether a partly trusted station is quarantined for updates that never let up: for doing too much
    /// work, or for pushing uphill. A loss that has no minimum looks like those attacks.
    pub poisoning_detector: bool,
    /// The key that may give [commands](crate::AdminCommand).
    pub operator: Option<PublicKey>,
}

impl Settings {
    /// The `planned_s` of a run that is planned in steps alone: over thirty years.
    pub const NO_DEADLINE_S: f32 = 1e9;

    /// How long a healthy station may be too busy to answer. In lock-step it works through a whole
    /// sweep at once. The coarse stream's rounds come so fast that several often arrive together.
    pub(crate) fn busy_time(&self) -> Micros {
        let burst = if self.is_coarse() { COARSE_BURST } else { 1 };
        let rounds = if self.lockstep.is_some() { self.layout.fragments } else { burst };
        self.layout.busy_time() * Micros::from(rounds)
    }

    /// Whether seals carry changes to rounded weights, and not sums.
    pub fn is_coarse(&self) -> bool {
        self.stream == Stream::Coarse
    }

    /// Each fragment's state in a model that starts at `weights`.
    pub fn first_params(&self, weights: &[f32]) -> impl Iterator<Item = Params> {
        let first = |fragment| Params::new(weights, self.layout.strips(fragment), &self.optimizer);
        let shared = |params: Params| if self.is_coarse() { params.rounded() } else { params };
        self.layout.fragment_ids().map(first).map(shared)
    }

    /// The defaults for a model that starts at `weights`. See [`Layout::new`] for the `shapes`.
    pub fn new(
        weights: &[f32],
        shapes: &[[usize; 2]],
        roster: &Roster,
        optimizer: impl Into<Optimizer>,
        planned_s: f32,
    ) -> Settings {
        let slowest_mbit = roster.iter().map(|(_, s)| s.link_mbit).fold(f32::INFINITY, f32::min);
        let norm = weights.iter().map(|w| f64::from(*w).powi(2)).sum::<f64>().sqrt() as f32;
        let layout = Layout::choose(shapes, slowest_mbit);
        Settings {
            version: Version::NEWEST,
            model: String::new(),
            stream: Stream::choose(&layout, slowest_mbit),
            layout,
            optimizer: optimizer.into(),
            from_scratch: relaywood_optim::is_random(weights, shapes),
            planned_s,
            planned_steps: None,
            // A sealed step gets half of this: far more than an honest round needs, and far less
            // than would erase the model.
            norm_bound: (norm / 2.0).max(2.0),
            staleness_bound: None,
            refuse_after: None,
            quant_step: None,
            refinement: 1,
            coarsest_mbit: None,
            round_ms: None,
            council_size: None,
            min_diameter: 0,
            relaying: Relaying::default(),
            lockstep: None,
            poisoning_detector: true,
            operator: None,
        }
    }
}

/// The founding record. Every station starts with a copy, and its digest names the run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Genesis {
    /// A name for people.
    pub name: String,
    /// The settings.
    pub settings: Settings,
    /// The founding roster.
    pub roster: Roster,
    /// The founding council. Its members' disks must be prepared with [`founding_writes`].
    ///
    /// [`founding_writes`]: crate::founding_writes
    pub council: Vec<StationId>,
    /// Each partly trusted station's first sponsor.
    pub sponsors: Sponsors,
    /// The digest of each fragment's first state.
    pub initial: Vec<Digest>,
}

impl Genesis {
    /// The run's identity.
    pub fn digest(&self) -> Digest {
        Digest::of(self)
    }
}
