//! A cluster and its misfortunes, drawn from a seed or written by hand.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use relaywood_optim::Rate;
use relaywood_proto::{
    Flip, Genesis, Layout, MS, Micros, Relaying, Roster, SECOND, Settings, Station, StationId,
    Stream, Trust,
};

use crate::keys::FakeKeys;
use crate::operator::OPERATOR;
use crate::{Attack, Dice, Fault, Harm, Operator, log_uniform};

/// One station's circumstances.
#[derive(Clone, Debug)]
pub struct Machine {
    /// Its region.
    pub region: u32,
    /// The speed of its link.
    pub link_mbit: f32,
    /// How far the roster trusts it.
    pub trust: Trust,
    /// Whether others can dial it.
    pub listens: bool,
    /// The time that its trainer takes for a step.
    pub step: Micros,
    /// When it is first started.
    pub joins_at: Micros,
}

/// Everything that decides a run.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Fixes every choice that is left to chance while it runs.
    pub seed: u64,
    /// The stations.
    pub machines: Vec<Machine>,
    /// The run's settings.
    pub settings: Settings,
    /// The one-way delay within a region.
    pub near_delay: Micros,
    /// The one-way delay between regions.
    pub far_delay: Micros,
    /// The most that chance adds to a delay.
    pub jitter: Micros,
    /// The longest that a healthy disk takes to sync.
    pub sync: Micros,
    /// The longest that a station is busy after one batch of input, while the next gathers.
    pub busy: Micros,
    /// The most by which a clock runs fast or slow.
    pub drift_ppm: i64,
    /// Whether messages cross the network as bytes. If not, stations share what is immutable.
    pub as_bytes: bool,
    /// Whether all trainers push one way, as hard as they may.
    pub greedy: bool,
    /// Whether the trainers' norms stay as they are. If not, they double or halve every five seconds.
    pub steady_norms: bool,
    /// A partly trusted station that lies, and how.
    pub liar: Option<(StationId, Attack)>,
    /// The operator, if the run has one.
    pub operator: Option<Operator>,
    /// The faults.
    pub faults: Vec<Fault>,
    /// Whether members may lose their disks beyond what the council bears by itself.
    pub reckless: bool,
    /// When the faults end.
    pub calm_at: Micros,
    /// Whether stations are lost for good, once the cluster has recovered from the faults.
    pub bereaved: bool,
}

impl Scenario {
    /// Equal, trusted stations on a good network, with default settings and no faults.
    pub fn quiet(stations: u32, regions: u32) -> Scenario {
        let machine = |index| Machine {
            region: index * regions / stations,
            link_mbit: 100.0,
            trust: Trust::Full,
            listens: true,
            step: 250 * MS,
            joins_at: 0,
        };
        let machines: Vec<_> = (0..stations).map(machine).collect();
        Scenario {
            seed: 0,
            settings: Settings::new(
                &initial_weights(12),
                &[[12, 1]],
                &roster(&machines),
                Rate::Sgd(0.1),
                3600.0,
            ),
            machines,
            near_delay: 5 * MS,
            far_delay: 40 * MS,
            jitter: MS,
            sync: 2 * MS,
            busy: 0,
            drift_ppm: 50,
            as_bytes: true,
            greedy: false,
            steady_norms: false,
            liar: None,
            operator: None,
            faults: Vec::new(),
            reckless: false,
            calm_at: 0,
            bereaved: false,
        }
    }

    /// The scenario of a seed.
    pub fn draw(seed: u64) -> Scenario {
        Scenario::draw_with_few_fragments(seed).rarely_split()
    }

    pub(crate) fn draw_with_few_fragments(seed: u64) -> Scenario {
        let dice = &mut Dice::seed_from_u64(seed);
        let stations = match dice.random_range(0..20) {
            0 => dice.random_range(1..=2),
            1..=14 => dice.random_range(3..=7),
            15..=18 => dice.random_range(8..=12),
            _ => dice.random_range(13..=25),
        };
        let mut scenario = Scenario::quiet(stations, dice.random_range(1..=stations.min(5)));
        let long = dice.random_ratio(1, 8);
        scenario.seed = seed;
        scenario.calm_at = SECOND * dice.random_range(if long { 40..=120 } else { 6..=20 });
        scenario.faults = Fault::draw_all(dice, scenario.calm_at);
        scenario.bereaved = dice.random_ratio(1, 4);
        scenario.greedy = dice.random_ratio(1, 4);
        scenario.draw_machines(dice);
        scenario.draw_settings(dice, long);
        scenario.draw_conditions(dice);
        let attack = pick(dice, &Attack::ALL[..6]);
        let suspect = scenario.machines.iter().position(|machine| machine.trust == Trust::Partial);
        scenario.liar = suspect.filter(|_| dice.random()).map(|id| (StationId(id as u32), attack));
        // An operator's run stops at its planned time, so that must not come in the storm.
        if dice.random_ratio(1, 5) && scenario.settings.planned_s > 1000.0 {
            scenario.operator = Some(Operator::draw(dice, &scenario));
        }
        // It is drawn last, so that each seed keeps the other faults that it has always had.
        if dice.random_ratio(1, 4) {
            scenario.faults.push(Fault::draw_slow_sync(dice, scenario.calm_at));
        }
        if scenario.liar.is_none() && scenario.operator.is_none() && dice.random() {
            let attack = pick(dice, &Attack::ALL[6..]);
            scenario.liar = suspect.map(|id| (StationId(id as u32), attack));
        }
        // These have dice of their own, so that they change nothing else that a seed draws.
        let dice = &mut Dice::seed_from_u64(seed ^ 0x666c_6970);
        if dice.random_ratio(1, 4) {
            scenario.draw_flips(dice);
        }
        scenario.draw_amnesia();
        scenario.draw_stream();
        scenario.draw_steering();
        scenario.draw_takeover();
        scenario
    }

    /// Half of all runs are on the coarse stream. The dice are their own, like those of the flips.
    pub(crate) fn draw_stream(&mut self) {
        let dice = &mut Dice::seed_from_u64(self.seed ^ 0x636f_6172);
        if dice.random() {
            self.use_coarse_stream();
            self.settings.refinement = 1 << (self.seed % 4);
            for fault in &mut self.faults {
                if let Harm::Flip(place @ Flip::Fragment(_), _) = &mut fault.harm
                    && let Flip::Fragment(id) = *place
                    && dice.random_ratio(1, 3)
                {
                    *place = Flip::Optimiser(id);
                }
            }
        }
    }

    /// Puts the run on the coarse stream. Its usual quantisation step would round these trainers' values to zero.
    pub fn use_coarse_stream(&mut self) {
        (self.settings.stream, self.settings.quant_step) = (Stream::Coarse, Some(0.25));
    }

    /// Half of all runs may lose any disks, and half of those are sure to lose many. The dice are their
    /// own, so that each seed keeps the other faults that it has always had.
    pub(crate) fn draw_amnesia(&mut self) {
        let dice = &mut Dice::seed_from_u64(self.seed ^ 0x616d_6e65);
        self.reckless = dice.random();
        if self.reckless && dice.random() {
            self.faults.extend(Fault::draw_amnesia(dice, self.calm_at));
        }
    }

    fn draw_machines(&mut self, dice: &mut Dice) {
        let [partial, hidden, late] = [(); 3].map(|()| pick(dice, &[0.0, 0.0, 0.3]));
        let anchor = dice.random_range(0..self.machines.len());
        for (index, machine) in self.machines.iter_mut().enumerate() {
            machine.link_mbit = log_uniform(dice, 1.0, 500.0) as f32;
            machine.step = log_uniform(dice, 0.1e6, 1.5e6) as Micros;
            // Someone has to be able to found the council.
            if index != anchor {
                machine.trust =
                    if dice.random_bool(partial) { Trust::Partial } else { Trust::Full };
                machine.listens = !dice.random_bool(hidden);
                machine.joins_at =
                    i64::from(dice.random_bool(late)) * dice.random_range(0..self.calm_at);
            }
        }
    }

    fn draw_settings(&mut self, dice: &mut Dice, long: bool) {
        let fragments = pick(dice, &[1, 1, 1, 2, 3]);
        self.set_model(dice.random_range(6..=16), fragments);
        let settings = &mut self.settings;
        settings.planned_s = pick(dice, &[3600.0, 3600.0, 15.0]);
        settings.norm_bound = pick(dice, &[0.01, 0.1, 1.0, 1.0, f32::INFINITY]);
        let rounds_ms: &[_] = if long { &[300, 500, 1000] } else { &[60, 150, 250, 250, 400, 400] };
        settings.round_ms = (!dice.random_ratio(1, 6)).then(|| pick(dice, rounds_ms));
        settings.council_size = pick(dice, &[None, None, Some(1), Some(3), Some(3), Some(5)]);
        settings.min_diameter = pick(dice, &[0, 0, 0, 3, 6, 12]);
        let modes = [Relaying::Paced, Relaying::Paced, Relaying::Prompt, Relaying::Once];
        settings.relaying = pick(dice, &modes);
        if dice.random() {
            let bound = dice.random_range(2..=24);
            settings.staleness_bound = Some(bound);
            settings.refuse_after = dice.random_bool(0.8).then(|| bound * dice.random_range(1..=4));
        }
    }

    fn draw_conditions(&mut self, dice: &mut Dice) {
        self.near_delay = log_uniform(dice, 100.0, 10e3) as Micros;
        self.far_delay = self.near_delay + log_uniform(dice, 1e3, 80e3) as Micros;
        self.jitter = log_uniform(dice, 10.0, 20e3) as Micros;
        self.sync = log_uniform(dice, 100.0, 30e3) as Micros;
        self.busy = pick(dice, &[0, 0, MS, 10 * MS]);
        self.drift_ppm = pick(dice, &[0, 100, 1000]);
        self.as_bytes = dice.random_ratio(1, 4);
    }

    /// Sets the model's size.
    pub fn set_model(&mut self, parameters: usize, fragments: u32) {
        self.settings.layout = Layout::new(&[[parameters, 1]], fragments);
    }

    /// The model's first weights.
    pub fn weights(&self) -> Vec<f32> {
        initial_weights(self.settings.layout.parameters)
    }

    pub(crate) fn genesis(&self) -> Genesis {
        let present = |id: StationId| self.machines[id.index()].joins_at == 0;
        // A run that may need rescuing has the key too, unless that would make it stop at its planned time.
        let may_need_one = (self.reckless || self.bereaved) && self.settings.planned_s > 1000.0;
        let operator = (self.operator.is_some() || may_need_one).then(|| OPERATOR.public());
        // Greedy trainers make the very attack that the poisoning detector catches, to test the bound behind it.
        let poisoning_detector = !self.greedy;
        let settings = Settings { operator, poisoning_detector, ..self.settings.clone() };
        let roster = roster(&self.machines);
        Genesis::new(format!("seed {}", self.seed), settings, roster, &self.weights(), present)
    }
}

pub(crate) fn pick<T: Copy>(dice: &mut Dice, options: &[T]) -> T {
    *options.choose(dice).expect("there are options")
}

fn initial_weights(len: usize) -> Vec<f32> {
    (0..len).map(|index| (index % 7) as f32 / 4.0 - 0.75).collect()
}

fn roster(machines: &[Machine]) -> Roster {
    let station = |(index, machine): (u32, &Machine)| Station {
        name: index.to_string(),
        key: FakeKeys(StationId(index)).public(),
        region: machine.region,
        address: machine.listens.then(String::new),
        link_mbit: machine.link_mbit,
        trust: machine.trust,
    };
    Roster((0..).zip(machines).map(station).collect())
}

impl std::fmt::Display for Scenario {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        for (index, machine) in self.machines.iter().enumerate() {
            writeln!(f, "s{index} {machine:?}")?;
        }
        self.faults.iter().try_for_each(|fault| writeln!(f, "{fault:?}"))?;
        writeln!(f, "council {:?}", self.genesis().council)?;
        write!(f, "{:?}", Scenario { machines: Vec::new(), faults: Vec::new(), ..self.clone() })
    }
}
