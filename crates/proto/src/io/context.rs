//! What every role is lent: who and when this station is, and where it stands.

use std::sync::Arc;

use rand::{SeedableRng, rngs::StdRng};

use crate::io::effects::Effects;
use crate::timers::FIRST_PERIOD;
use crate::{EdgeId, Genesis, Keys, Micros, Round, Schedule, Settings, StationId, Version};

/// This station's identity, its time and the queue of what it wants done.
pub(crate) struct Context {
    pub me: StationId,
    pub genesis: Arc<Genesis>,
    pub keys: Box<dyn Keys>,
    /// The newest version of the protocol that this station speaks.
    pub newest: Version,
    pub rng: StdRng,
    /// The time of the latest input.
    pub now: Micros,
    pub effects: Effects,
    /// Whether anything has happened since the roles last advanced.
    pub needs_pass: bool,
}

impl Context {
    pub fn new(
        genesis: Arc<Genesis>,
        me: StationId,
        keys: Box<dyn Keys>,
        seed: u64,
        now: Micros,
    ) -> Context {
        let (rng, effects) = (StdRng::seed_from_u64(seed), Effects::default());
        Context { me, genesis, keys, newest: Version::NEWEST, rng, now, effects, needs_pass: true }
    }

    pub fn settings(&self) -> &Settings {
        &self.genesis.settings
    }

    /// Whether `at` has come. If not, the node will be woken then.
    pub fn is_due(&mut self, at: Micros) -> bool {
        self.effects.is_due(self.now, at)
    }
}

/// Where this station stands in the tree and in the rounds at one moment.
///
/// The roles that must be right learn these things from here, and not from those that decide them.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    /// The parent, and the edge to it.
    pub parent: Option<(StationId, EdgeId)>,
    /// Whether this station leads the council.
    pub leads: bool,
    /// The last round that it has proposed, once it is sealing.
    pub proposed: Option<Round>,
    /// When each round closes here.
    pub schedule: Option<Schedule>,
    /// Whether rounds close by the clock. Only then does a delay say anything about a link or a parent:
    /// in lock-step, seals come in bursts after long waits, and a step's sums all queue at once.
    pub is_timed: bool,
}

impl Place {
    pub fn parent(&self) -> Option<StationId> {
        self.parent.map(|(station, _)| station)
    }

    pub fn is_below(&self, station: StationId) -> bool {
        self.parent() == Some(station)
    }

    /// Whether this is the present edge to the parent.
    pub fn is_on_edge(&self, station: StationId, edge: EdgeId) -> bool {
        self.parent == Some((station, edge))
    }

    /// The length of a round.
    pub fn period(&self) -> Micros {
        self.schedule.map_or(FIRST_PERIOD, |schedule| schedule.period)
    }
}
