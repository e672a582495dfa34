//! What a run trains: the lab's own MLP, or whatever a user's script builds.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use relaywood_optim::Rate;
use relaywood_proto::{Roster, Settings};
use relaywood_station::deploy::Architecture;
use relaywood_task::{Dataset, Mlp, Synthetic, Task, shard_path};

use crate::control::{Assignment, Briefing, Shape};
use crate::folder::Folder;
use crate::python::{self, Connection, Host};
use crate::scenario::Scenario;

/// Every station holds several copies of the model, and they all share one machine.
const MAX_PARAMETERS_IN_ALL: usize = 1 << 32;

/// The workload, as the lab itself holds it.
pub enum Workload {
    BuiltIn { task: Task, shape: Shape, data: PathBuf },
    Script { host: Host, architecture: Architecture },
}

/// Whatever takes a station's gradients.
pub enum Gradients {
    BuiltIn { mlp: Box<relaywood_task::Trainer>, shard: Dataset },
    Script(Connection),
}

impl Workload {
    /// Makes or loads the data, and writes the first weights, which it also gives.
    pub fn new(scenario: &Scenario, folder: &Folder) -> Result<(Workload, Vec<f32>)> {
        if let Some(program) = &scenario.script {
            let host = Host::start(program, folder, scenario.stations.count, scenario.seed)?;
            let (architecture, weights) = Architecture::load(&folder.initial())?;
            return Ok((Workload::Script { host, architecture }, weights));
        }
        let (task, shape) = load_task(scenario)?;
        let data = scenario.data.path.clone().unwrap_or(folder.file("data"));
        if scenario.data.path.is_none() {
            task.save(&data)?;
        }
        let weights = shape.mlp().init(scenario.seed);
        shape.mlp().export(&weights, &folder.initial())?;
        Ok((Workload::BuiltIn { task, shape, data }, weights))
    }

    /// The product's default settings for it.
    pub fn settings(
        &self,
        scenario: &Scenario,
        weights: &[f32],
        roster: &Roster,
    ) -> Result<Settings> {
        let (model, planned_s) = (&scenario.model, scenario.duration_s as f32);
        Ok(match self {
            Workload::BuiltIn { shape, .. } => Settings {
                model: format!("an MLP with hidden layers {:?}", model.hidden),
                ..Settings::new(
                    weights,
                    &shape.mlp().shapes(),
                    roster,
                    Rate::Sgd(model.lr),
                    planned_s,
                )
            },
            Workload::Script { architecture, .. } => {
                let rate = architecture.rate.context("the script's model names no rate")?;
                architecture.settings(weights, roster, rate, planned_s)
            }
        })
    }

    pub fn assignment(&self, scenario: &Scenario) -> Assignment {
        match self {
            Workload::BuiltIn { shape, data, .. } => {
                let (shape, data, batch) = (shape.clone(), data.clone(), scenario.model.batch);
                Assignment::BuiltIn { shape, data, batch }
            }
            Workload::Script { host, .. } => Assignment::Script { socket: host.socket() },
        }
    }

    /// The task and its model, unless a script holds them.
    pub fn built_in(&self) -> Option<(&Task, Mlp)> {
        let Workload::BuiltIn { task, shape, .. } = self else { return None };
        Some((task, shape.mlp()))
    }

    /// Test accuracy in percent, or the script's own score.
    pub fn accuracy(&self, weights: &[f32]) -> Result<f32> {
        match self {
            Workload::BuiltIn { task, shape, .. } => Ok(shape.mlp().accuracy(weights, &task.test)),
            Workload::Script { host, .. } => host.score(weights),
        }
    }

    /// Reads a model that a station has exported.
    pub fn import(&self, path: &Path) -> Result<Vec<f32>> {
        Ok(match self {
            Workload::BuiltIn { shape, .. } => shape.mlp().import(path)?,
            Workload::Script { architecture, .. } => architecture.read(path)?,
        })
    }
}

impl Briefing {
    pub fn first_weights(&self) -> Result<Vec<f32>> {
        Ok(match &self.assignment {
            Assignment::BuiltIn { shape, .. } => shape.mlp().init(self.seed),
            Assignment::Script { .. } => {
                Architecture::of(&self.genesis).read(&self.folder.initial())?
            }
        })
    }

    pub fn export(&self, weights: &[f32], station: usize) -> Result<()> {
        let path = self.folder.model(station);
        match &self.assignment {
            Assignment::BuiltIn { shape, .. } => shape.mlp().export(weights, &path)?,
            Assignment::Script { socket } => {
                let (buffers, rest) = (python::mean_statistics(socket)?, [self.folder.initial()]);
                Architecture::of(&self.genesis).write(weights, &buffers, &rest, &path)?;
            }
        }
        Ok(())
    }
}

impl Gradients {
    /// For station number `me`, with minibatches drawn from `seed`.
    pub fn new(briefing: &Briefing, me: usize, seed: u64) -> Result<Gradients> {
        Ok(match &briefing.assignment {
            Assignment::BuiltIn { shape, data, batch } => Gradients::BuiltIn {
                mlp: Box::new(relaywood_task::Trainer::new(&shape.mlp(), *batch, seed)),
                shard: Dataset::load(&shard_path(data, me))?,
            },
            Assignment::Script { socket } => {
                let (place, run) =
                    ([me, briefing.steps_per_s.len()], Architecture::of(&briefing.genesis));
                Gradients::Script(Connection::trainer(socket, place, seed, &run)?)
            }
        })
    }

    /// Takes a gradient, and gives the loss and the size of the shard. None once a script has ended.
    pub fn take(&mut self, weights: &[f32], gradient: &mut [f32]) -> Result<Option<(f32, usize)>> {
        Ok(match self {
            Gradients::BuiltIn { mlp, shard } => {
                Some((mlp.gradient(weights, shard, gradient), shard.rows()))
            }
            Gradients::Script(connection) => {
                connection.gradient(weights, gradient)?.map(|[loss, rows]| (loss, rows as usize))
            }
        })
    }
}

/// The scenario's data, and the model that suits it.
fn load_task(scenario: &Scenario) -> Result<(Task, Shape)> {
    let (stations, regions) = (scenario.stations.count, scenario.stations.regions);
    let task = match &scenario.data.path {
        Some(path) => Task::load(path, stations)?,
        None => {
            let (alpha, seed) = (scenario.data.alpha, scenario.seed);
            Synthetic { stations, regions, alpha, seed }.generate()
        }
    };
    let (features, classes) = (task.test.features(), task.test.classes());
    let shape = Shape { features, hidden: scenario.model.hidden.clone(), classes };
    let parameters = shape.mlp().parameters();
    ensure!(
        parameters.saturating_mul(stations) <= MAX_PARAMETERS_IN_ALL,
        "{stations} models of {parameters} parameters will not fit on one machine; lower \
         `model.hidden` or `stations.count`"
    );
    let fragments = scenario.protocol.fragments.unwrap_or(1) as usize;
    ensure!(fragments <= parameters, "`protocol.fragments` exceeds the model's size; lower it");
    Ok((task, shape))
}
