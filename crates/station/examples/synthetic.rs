//! One machine of `bench/many_machines.py`: a station whose model is a transformer, and whose gradients are noise.
//!
//! ```text
//! synthetic PLAN.json RANK FOLDER
//! ```
//!
//! It prints a line of JSON every second. Once the run has closed, the lines have a hash of the model.

use std::collections::HashMap;
use std::error::Error;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};
use std::{env, fs, thread};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use relaywood_optim::Rate;
use relaywood_proto::{self as proto, Digest, Genesis, Layout, Roster, Settings, StationId, Trust};
use relaywood_station::monitor::{LevelFilter, log_to_stderr};
use relaywood_station::{Config, Identity, Station, Trainer, prepare_state};
use serde::Deserialize;
use serde_json::{Value, json};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const WIDTH: usize = 1024;
/// More values than a processor's cache holds, so that a gradient comes from memory as a real one does.
const NOISE_LEN: usize = 1 << 25;
/// The longest strip.
const LONGEST: usize = 1 << 21;

#[derive(Deserialize)]
struct Plan {
    layers: usize,
    planned_s: f32,
    /// Settings that replace the defaults.
    settings: serde_json::Map<String, Value>,
    machines: Vec<Machine>,
}

#[derive(Deserialize)]
struct Machine {
    address: String,
    link_mbit: f32,
    steps_per_s: f32,
    /// The root mean square of its gradients.
    loudness: f32,
}

fn main() -> Result<()> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [plan, rank, folder] = &arguments[..] else {
        return Err("usage: synthetic PLAN.json RANK FOLDER".into());
    };
    let (plan, rank): (Plan, u32) = (serde_json::from_slice(&fs::read(plan)?)?, rank.parse()?);
    let machine = plan.machines.get(rank as usize).ok_or("the plan has no such rank")?;
    log_to_stderr(LevelFilter::INFO, false);
    let config = configure(&plan, rank, Path::new(folder))?;
    let layout = config.genesis.settings.layout.clone();
    let station = Station::start(config)?;

    let noise = Noise::new(&layout, rank, machine.loudness);
    let mut weights = vec![1.0; layout.parameters];
    let trainer_bytes = 4 * (weights.len() + noise.values.len());
    let (trainer, step) = (station.trainer(), Duration::from_secs_f32(1.0 / machine.steps_per_s));
    thread::scope(|scope| {
        scope.spawn(|| train(trainer, &noise, &mut weights, step).map_err(|e| eprintln!("{e}")));
        let mut model = None;
        loop {
            let status = station.status()?;
            noise.round.store(status.node.round.0, Ordering::Relaxed);
            if status.node.closed && model.is_none() {
                model = hash_model(&station)?;
            }
            let line = json!({
                "at_s": SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64(),
                "parameters": layout.parameters,
                "fragments": layout.fragments,
                "status": status,
                "cpu_s": processor_s()?,
                "memory": (1024 * own("status", "VmRSS:")?).saturating_sub(trainer_bytes),
                "written": own("io", "write_bytes:")?,
                "model": model,
            });
            println!("{line}");
            thread::sleep(Duration::from_secs(1));
        }
    })
}

fn identity(rank: u32) -> Identity {
    Identity::from_seed(Digest::of(&rank).0)
}

/// Every machine founds the same run at its first start, and only then has the first weights.
fn configure(plan: &Plan, rank: u32, folder: &Path) -> Result<Config> {
    let (saved, state) = (folder.join("genesis"), folder.join("state"));
    let mut weights = None;
    if !saved.exists() {
        let (genesis, first) = found(plan)?;
        prepare_state(&state, &genesis, StationId(rank))?;
        fs::write(&saved, postcard::to_stdvec(&genesis)?)?;
        weights = Some(first);
    }
    let genesis = Arc::new(postcard::from_bytes(&fs::read(saved)?)?);
    let mut config = Config::new(genesis, identity(rank), state, folder.join("record"));
    let port = plan.machines[rank as usize].address.rsplit(':').next().unwrap_or_default();
    (config.weights, config.listen) = (weights, Some(format!("0.0.0.0:{port}")));
    Ok(config)
}

fn found(plan: &Plan) -> Result<(Genesis, Vec<f32>)> {
    let mut roster = Roster::default();
    for (rank, machine) in (0..).zip(&plan.machines) {
        roster.add(proto::Station {
            name: rank.to_string(),
            key: identity(rank).public_key(),
            region: rank % 2,
            address: Some(machine.address.clone()),
            link_mbit: machine.link_mbit,
            trust: Trust::Full,
        })?;
    }
    let matrices = [[3, 1], [1, 1], [4, 1], [1, 4]].map(|sides| sides.map(|side| side * WIDTH));
    let with_biases = matrices.map(|[rows, columns]| [[rows, columns], [rows, 1]]).concat();
    let shapes = [with_biases, vec![[WIDTH, 1]; 4]].concat().repeat(plan.layers);
    let parameters = shapes.iter().map(|[rows, columns]| rows * columns).sum();
    let rng = &mut StdRng::seed_from_u64(0);
    let weights: Vec<f32> = (0..parameters).map(|_| rng.random_range(-0.03..0.03)).collect();

    let mut settings = Settings::new(&weights, &shapes, &roster, Rate::Adam(3e-4), plan.planned_s);
    // Only a run that has an operator closes.
    settings.operator = Some(identity(u32::MAX).public_key());
    let mut fields: serde_json::Map<_, _> = serde_json::from_value(json!(settings))?;
    if let Some(name) = plan.settings.keys().find(|name| !fields.contains_key(*name)) {
        return Err(format!("there is no setting named {name}").into());
    }
    fields.extend(plan.settings.clone());
    let settings = serde_json::from_value(fields.into())?;
    Ok((Genesis::new("synthetic".to_owned(), settings, roster, &weights, |_| true), weights))
}

/// Nearly normal gradients. A fragment's are drawn afresh for each of its rounds, and are the same
/// in between, so the width of a sum does not depend on the length of a sweep.
struct Noise {
    values: Vec<f32>,
    /// Each strip's fragment.
    owners: HashMap<Range<usize>, u64>,
    fragments: u64,
    /// The newest sealed round.
    round: AtomicU64,
}

impl Noise {
    fn new(layout: &Layout, rank: u32, loudness: f32) -> Noise {
        let rng = &mut StdRng::seed_from_u64(1 + u64::from(rank));
        let mut normal = || 3f32.sqrt() * ((0..4).map(|_| rng.random::<f32>()).sum::<f32>() - 2.0);
        let strips = |id| layout.blocks(id).map(move |block| (block, u64::from(id.0)));
        Noise {
            values: (0..NOISE_LEN + LONGEST).map(|_| loudness * normal()).collect(),
            owners: layout.fragment_ids().flat_map(strips).collect(),
            fragments: layout.fragments.into(),
            round: AtomicU64::new(0),
        }
    }

    /// The Python front checks every gradient in this way, and the time is Relaywood's.
    fn is_finite(&self) -> bool {
        let is_finite = |values: &[f32]| values.iter().fold(true, |all, v| all & v.is_finite());
        self.owners.keys().all(|range| is_finite(self.strip(range.clone())))
    }

    fn strip(&self, range: Range<usize>) -> &[f32] {
        let round = self.round.load(Ordering::Relaxed);
        let sweeps = (round + self.fragments - self.owners[&range]) / self.fragments;
        let start =
            StdRng::seed_from_u64(sweeps << 32 | range.start as u64).random_range(0..NOISE_LEN);
        &self.values[start..][..range.len()]
    }
}

/// A step's computing is a sleep. As in Python, its gradient is added up while the next is computed.
fn train(mut trainer: Trainer, noise: &Noise, weights: &mut [f32], step: Duration) -> Result<()> {
    let mut reading = None;
    loop {
        let began = Instant::now();
        if let Some(reading) = &reading {
            assert!(noise.is_finite());
            trainer.submit_from(reading, |range, take| take(noise.strip(range)), 1.0, 1)?;
        }
        let write = |at, values: &[f32]| weights[at..][..values.len()].copy_from_slice(values);
        reading = trainer.read_into(write)?;
        thread::sleep(step.saturating_sub(began.elapsed()));
    }
}

fn hash_model(station: &Station) -> Result<Option<String>> {
    let hash = |weights: &[f32]| Digest::of_bytes(bytemuck::cast_slice(weights));
    Ok(station.sealed_model()?.map(|(_, weights)| hex::encode(hash(&weights).0)))
}

/// The number after `name` in one of this process's files in `/proc`.
fn own(file: &str, name: &str) -> Result<usize> {
    let text = fs::read_to_string(Path::new("/proc/self").join(file))?;
    let after = text.split_once(name).and_then(|(_, after)| after.split_whitespace().next());
    Ok(after.ok_or("the kernel does not count this")?.parse()?)
}

/// All threads' time, in the kernel too.
fn processor_s() -> Result<f64> {
    let text = fs::read_to_string("/proc/self/stat")?;
    let ticks = text.rsplit(')').next().unwrap_or_default().split_whitespace().skip(11).take(2);
    Ok(ticks.flat_map(str::parse::<f64>).sum::<f64>() / 100.0)
}
