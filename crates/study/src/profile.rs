//! The timing of each scenario, reduced to what the optimiser can feel.

use std::ops::Range;

/// A scenario that the study can imitate.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Name {
    /// The consortium at its true speeds, with churn.
    Race,
    /// The same at four times the speed.
    Harrowgate,
    /// A deep tree.
    Deep,
    /// A fifth of the stations are cut off for a minute.
    Outages,
    /// Seconds from an update to its seal.
    Lag,
    /// The links set the pace.
    Starved,
    /// Two minutes at five times the speed.
    Brief,
    /// Half a minute of the consortium at its true speeds.
    Short,
    /// A minute's run in which most stations fall silent for a while, near the end.
    Stall,
}

/// How a cluster behaves. Station 0 is the slowest, and speeds follow the regions.
#[derive(Clone, Debug)]
pub struct Profile {
    /// The planned training time.
    pub duration_s: f64,
    /// The steps of the synchronous baseline.
    pub baseline_steps: usize,
    /// The slowest and the fastest station's.
    pub steps_per_s: [f64; 2],
    /// The nearest and the farthest station's delay to the leader, one way.
    pub delay_s: [f64; 2],
    /// From the close of a round until its seal has committed.
    pub commit_s: f64,
    /// Each station's chance of a crash, per second.
    pub crashes_per_s: f64,
    /// When some of the stations, the fastest, are cut off.
    pub cut_off_s: Range<f64>,
    /// The share that is.
    pub cut_off_share: f64,
    /// The widths of the hidden layers.
    pub hidden: Vec<usize>,
    /// How many fragments take turns.
    pub fragments: usize,
    /// What the slowest link can spare for sealed sums, if that limits the sweep.
    pub bits_per_s: Option<f64>,
    /// Whether stations hear a round's sum before its seal.
    pub early_sums: bool,
    /// Whether stations get rounded changes, as on the coarse stream.
    pub coarse: bool,
    /// Whether every step waits for every station.
    pub synchronous: bool,
}

impl Profile {
    /// Synchronous training with no faults, in which each of the `steps` takes a second.
    pub fn synchronous(steps: u32, fragments: usize) -> Profile {
        Profile {
            duration_s: steps.into(),
            steps_per_s: [1.0; 2],
            delay_s: [0.0; 2],
            commit_s: 0.0,
            crashes_per_s: 0.0,
            fragments,
            synchronous: true,
            ..Name::Race.profile()
        }
    }
}

impl Name {
    /// The scenario's timing.
    pub fn profile(self) -> Profile {
        let at = |speedup: f64, duration_s: f64| Profile {
            duration_s,
            baseline_steps: (0.3 * speedup * duration_s) as usize,
            steps_per_s: [0.3 * speedup, 4.0 * speedup],
            delay_s: [0.09, 0.11],
            commit_s: 0.08,
            crashes_per_s: 0.05 / 3600.0 * speedup,
            cut_off_s: 0.0..0.0,
            cut_off_share: 0.2,
            hidden: vec![64, 64],
            fragments: 1,
            bits_per_s: None,
            early_sums: false,
            coarse: false,
            synchronous: false,
        };
        match self {
            Self::Race => Profile { baseline_steps: 360, ..at(1.0, 180.0) },
            Self::Harrowgate => at(4.0, 300.0),
            Self::Deep => Profile { delay_s: [0.045, 0.125], ..at(3.0, 300.0) },
            Self::Outages => Profile { cut_off_s: 20.0..80.0, ..at(5.0, 300.0) },
            Self::Lag => Profile {
                baseline_steps: 180,
                delay_s: [0.25, 2.75],
                commit_s: 0.5,
                crashes_per_s: 0.0,
                early_sums: true,
                ..at(20.0, 900.0)
            },
            Self::Starved => Profile {
                baseline_steps: 300,
                delay_s: [0.1, 0.15],
                commit_s: 0.1,
                crashes_per_s: 0.0,
                hidden: vec![256, 256],
                fragments: 8,
                bits_per_s: Some(0.5e6 * 2.0 / 3.0),
                ..at(100.0, 300.0)
            },
            Self::Stall => Profile { cut_off_s: 44.0..54.0, cut_off_share: 0.7, ..at(4.0, 60.0) },
            Self::Brief => Profile { delay_s: [0.05, 0.09], ..at(5.0, 120.0) },
            Self::Short => at(1.0, 30.0),
        }
    }
}
