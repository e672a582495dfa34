//! Relaywood's worker in `bench/average.py`: a station in lock-step, used only to average a vector.
//!
//! ```text
//! average FOLDER RANK GRID ADDRESS=MBIT...
//! ```
//!
//! For each line on standard input it submits `FOLDER/RANK.f32` as a gradient, and prints a line
//! once every fragment's round has been applied. It then works the mean out of the sealed velocity,
//! writes it to `FOLDER/RANK.mean`, and prints another.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs, io, thread};

use relaywood_optim::{Params, Step};
use relaywood_proto::{self as proto, Genesis, Lockstep, Node, Roster, Settings, StationId, Trust};
use relaywood_station::{Config, Identity, Station, Trainer, prepare_state};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const POLL: Duration = Duration::from_millis(2);

fn main() -> Result<()> {
    let arguments: Vec<String> = env::args().skip(1).collect();
    let [folder, rank, grid, places @ ..] = &arguments[..] else {
        return Err("usage: average FOLDER RANK GRID ADDRESS=MBIT...".into());
    };
    let path = Path::new(folder).join(rank);
    let vector: Vec<f32> = bytemuck::pod_collect_to_vec(&fs::read(path.with_extension("f32"))?);
    let mut weights = vec![0.0; vector.len()];
    let genesis = found(places, grid.parse()?, &weights)?;
    let station = start(genesis, rank.parse()?, &path, &weights)?;

    // The run has no terms until the stations have reported a norm.
    let mut trainer = station.trainer();
    while !trainer.read(&mut weights)? {
        thread::sleep(POLL);
    }
    trainer.submit(&vector, 0.0)?;
    let await_sweep = |trainer: &mut Trainer, weights: &mut [f32], sweep: u64| -> Result<()> {
        let is_done = |node: &Node| {
            node.chain().round().0 >= sweep * u64::from(node.chain().layout().fragments)
        };
        loop {
            let is_done = station.inspect(is_done)?;
            trainer.read(weights)?;
            if is_done {
                return Ok(());
            }
            thread::sleep(POLL);
        }
    };
    await_sweep(&mut trainer, &mut weights, 1)?;
    println!("ready");
    for (sweep, _) in (2..).zip(io::stdin().lines()) {
        let before = station.inspect(state)?;
        trainer.submit(&vector, 0.0)?;
        station.finish_step();
        await_sweep(&mut trainer, &mut weights, sweep)?;
        println!("averaged");
        let mean = mean(&before, &station.inspect(state)?);
        fs::write(path.with_extension("mean"), bytemuck::cast_slice(&mean))?;
        println!("written");
    }
    Ok(())
}

fn identity(rank: u32) -> Identity {
    Identity::from_seed([rank as u8; 32])
}

/// Every worker founds the same run.
fn found(places: &[String], grid: f32, weights: &[f32]) -> Result<Genesis> {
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
        grid: Some(grid),
        // The default follows the weights, which are zeros here, and would clip the vectors.
        norm_bound: 1e6,
        ..Settings::new(weights, &[[weights.len(), 1]], &roster, 0.1, 86_400.0)
    };
    Ok(Genesis::new("average".to_owned(), settings, roster, weights, |_| true))
}

fn start(genesis: Genesis, rank: u32, path: &Path, weights: &[f32]) -> Result<Station> {
    let (state, record) = (path.with_extension("state"), path.with_extension("record"));
    prepare_state(&state, &genesis, StationId(rank))?;
    let mut config = Config::new(Arc::new(genesis), identity(rank), state, record);
    config.weights = Some(weights.to_vec());
    Ok(Station::start(config)?)
}

/// Each fragment's sealed state and last step. A vector's fragments follow each other in it.
fn state(node: &Node) -> Vec<(Arc<Params>, Step)> {
    let marks = node.chain().layout().fragment_ids().zip(&node.chain().books().marks);
    marks.filter_map(|(id, mark)| Some((node.params(id)?.clone(), mark.step))).collect()
}

/// Solves `velocity = momentum × old velocity + rate × mean`.
fn mean(before: &[(Arc<Params>, Step)], after: &[(Arc<Params>, Step)]) -> Vec<f32> {
    let mut mean = Vec::new();
    for ((old, _), (new, step)) in before.iter().zip(after) {
        let velocities = old.tensors()[1].iter().zip(new.tensors()[1]);
        mean.extend(velocities.map(|(old, new)| (new - step.momentum * old) / step.rate));
    }
    mean
}
