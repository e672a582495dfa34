//! Relaywood's worker in `bench/average.py`: a station in lock-step, used only to average a vector.
//!
//! ```text
//! average FOLDER RANK QUANT_STEP ADDRESS=MBIT...
//! ```
//!
//! At one line on standard input it submits `FOLDER/RANK.f32` as a gradient, and prints a line once
//! it has read the weights that the mean led to. At the next it works the mean out of the sealed
//! momentum, writes it to `FOLDER/RANK.mean`, and prints another.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;
use std::{env, fs, io, thread};

use relaywood_optim::{Rate, Step};
use relaywood_proto::{
    self as proto, Event, Genesis, Lockstep, Node, Roster, Round, Settings, StationId, Stream,
    Trust,
};
use relaywood_station::{Config, Identity, Station, Trainer, prepare_state};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const POLL: Duration = Duration::from_millis(2);

fn main() -> Result<()> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [folder, rank, quant_step, places @ ..] = &arguments[..] else {
        return Err("usage: average FOLDER RANK QUANT_STEP ADDRESS=MBIT...".into());
    };
    let path = Path::new(folder).join(rank);
    let vector: Vec<f32> = bytemuck::pod_collect_to_vec(&fs::read(path.with_extension("f32"))?);
    let mut weights = vec![0.0; vector.len()];
    let genesis = found(places, quant_step.parse()?, &weights)?;
    let fragments = u64::from(genesis.settings.layout.fragments);
    let (station, seals) = start(genesis, rank.parse()?, &path, &weights)?;

    // The run has no round parameters until the stations have reported a norm.
    let mut trainer = station.trainer();
    while !trainer.read(&mut weights)? {
        thread::sleep(POLL);
    }
    trainer.submit(&vector, 0.0)?;
    let mut await_sweep = |trainer: &mut Trainer| -> Result<()> {
        loop {
            let round = seals.recv()?;
            // A read would not wait for a busy node.
            station.inspect(|_| ())?;
            trainer.read(&mut weights)?;
            if round.0.is_multiple_of(fragments) {
                return Ok(());
            }
        }
    };
    await_sweep(&mut trainer)?;
    let (mut before, mut lines) = (station.inspect(state)?, io::stdin().lines());
    println!("ready");
    while lines.next().is_some() {
        trainer.submit(&vector, 0.0)?;
        station.finish_step();
        await_sweep(&mut trainer)?;
        println!("averaged");
        lines.next();
        let after = station.inspect(state)?;
        fs::write(path.with_extension("mean"), bytemuck::cast_slice(&mean(&before, &after)))?;
        before = after;
        println!("written");
    }
    Ok(())
}

fn identity(rank: u32) -> Identity {
    Identity::from_seed([rank as u8; 32])
}

/// Every worker founds the same run.
fn found(places: &[String], quant_step: f32, weights: &[f32]) -> Result<Genesis> {
    let mut roster = Roster::default();
    for (rank, place) in (0..).zip(places) {
        let (address, mbit) = place.split_once('=').ok_or("a place is ADDRESS=MBIT")?;
        roster.add(proto::Station {
            name: rank.to_string(),
            key: identity(rank).public_key(),
            region: rank,
            address: Some(address.to_owned()),
            link_mbit: mbit.parse()?,
            trust: Trust::Full,
        })?;
    }
    let settings = Settings {
        lockstep: Some(Lockstep { steps: 1000, speed: 1.0, memory: 1.0 }),
        quant_step: Some(quant_step),
        stream: Stream::Full,
        // The default follows the weights, which are zeros here, and would clip the vectors.
        norm_bound: 1e6,
        ..Settings::new(weights, &[[weights.len(), 1]], &roster, Rate::Sgd(0.1), 86_400.0)
    };
    Ok(Genesis::new("average".to_owned(), settings, roster, weights, |_| true))
}

/// Also gives the rounds, as they are applied.
fn start(
    genesis: Genesis,
    rank: u32,
    path: &Path,
    weights: &[f32],
) -> Result<(Station, Receiver<Round>)> {
    let (state, record) = (path.with_extension("state"), path.with_extension("record"));
    prepare_state(&state, &genesis, StationId(rank))?;
    let mut config = Config::new(Arc::new(genesis), identity(rank), state, record);
    config.weights = Some(weights.to_vec());
    let (sender, seals) = mpsc::channel();
    config.observer = Some(Box::new(move |event| {
        if let Event::Applied { seal, .. } = event {
            sender.send(seal.round).ok();
        }
    }));
    Ok((Station::start(config)?, seals))
}

/// Each fragment's momentum and last step. A vector's fragments follow each other in it.
fn state(node: &Node) -> Vec<(Vec<f32>, Step)> {
    let fragments = node.all_params().unwrap_or_default();
    fragments.iter().map(|params| (params.tensors()[1].to_vec(), *params.last_step())).collect()
}

/// Solves `new momentum = old + share × (mean − old)`.
fn mean(before: &[(Vec<f32>, Step)], after: &[(Vec<f32>, Step)]) -> Vec<f32> {
    let mut mean = Vec::new();
    for ((old, _), (new, step)) in before.iter().zip(after) {
        mean.extend(old.iter().zip(new).map(|(old, new)| old + (new - old) / step.momentum_share));
    }
    mean
}
