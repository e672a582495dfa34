//! The station, as Python sees it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};

use numpy::PyReadonlyArray1;
use parking_lot::Mutex;
use pyo3::prelude::*;
use relaywood_proto::{BufferMean, Genesis, Node, Round, RunSummary, UpdateId, Verdict};
use relaywood_station::deploy::{Architecture, Folder};
use relaywood_station::monitor::{LevelFilter, STDERR, log_to_stderr};
use relaywood_station::{self as station, Receipt, Trainer};

use crate::tensors::{Flat, Part, Readable, Sink, Source, Writable};
use crate::{Error, raise};

/// An update's id, its state, and the round and age of its verdict.
type Entry = ((u32, u32, u32), &'static str, Option<u64>, Option<u32>);

/// What was known when the weights were read. It goes back with the gradient taken there.
#[pyclass(frozen, module = "relaywood._native")]
pub struct Reading {
    rounds: station::Reading,
    /// The parts of a large model that this read wrote. Of a small one it writes all.
    #[pyo3(get)]
    written: Option<Vec<Part>>,
}

#[pymethods]
impl Reading {
    /// The newest round that all of those weights have had.
    #[getter]
    fn round(&self) -> u64 {
        self.rounds.round().0
    }
}

/// A running station.
#[pyclass(frozen, module = "relaywood._native")]
pub struct Station {
    station: station::Station,
    trainer: Mutex<Trainer>,
    receipts: Mutex<Receiver<Receipt>>,
    genesis: Arc<Genesis>,
}

/// The lines do not go through Python's `logging`, because the station must never wait for the GIL.
fn start_logging() {
    let level = std::env::var("RELAYWOOD_LOG").ok().and_then(|level| level.parse().ok());
    let as_json = std::env::var("RELAYWOOD_LOG_FORMAT").is_ok_and(|format| format == "json");
    log_to_stderr(level.unwrap_or(LevelFilter::INFO), as_json);
}

fn parse(description: &str) -> PyResult<Architecture> {
    serde_json::from_str(description).map_err(|error| Error::new_err(error.to_string()))
}

#[pymethods]
impl Station {
    #[new]
    fn new(
        py: Python,
        folder: PathBuf,
        description: &str,
        weights: Vec<Readable>,
    ) -> PyResult<Self> {
        let (ours, weights) = (parse(description)?, Flat::of(&weights)?);
        start_logging();
        py.detach(|| Station::start(&folder, &ours, &weights)).map_err(raise)
    }

    /// Compares the description with the run's in full, once the script has made its scheduler.
    fn check(&self, description: &str) -> PyResult<()> {
        Architecture::of(&self.genesis).check(&parse(description)?).map_err(raise)
    }

    /// The share of the run that is done, unless the node is busy.
    fn try_progress(&self, py: Python) -> PyResult<Option<f32>> {
        py.detach(|| self.station.try_inspect(|node| self.progress(node))).map_err(raise)
    }

    /// The digest that names the run.
    fn run(&self) -> String {
        self.genesis.digest().to_string()
    }

    fn is_large(&self) -> bool {
        self.genesis.settings.layout.is_large()
    }

    fn set_rows(&self, py: Python, rows: usize) {
        py.detach(|| self.trainer.lock().set_rows(rows));
    }

    /// Writes the weights at which to take a gradient. None until the whole model has arrived.
    fn read(&self, py: Python, mut weights: Vec<Writable>) -> PyResult<Option<Reading>> {
        let mut weights = Flat::of_mut(&mut weights)?;
        let read = || {
            let mut trainer = self.trainer.lock();
            trainer.check_len(weights.len())?;
            let mut parts = Vec::new();
            let rounds = trainer.read_into(|at, values| weights.write(at, values, &mut parts))?;
            let written = trainer.is_large().then_some(parts);
            Ok(rounds.map(|rounds| Reading { rounds, written }))
        };
        py.detach(read).map_err(raise)
    }

    /// Writes the sealed weights, and gives their round. None until every fragment is here.
    fn read_sealed(&self, py: Python, mut weights: Vec<Writable>) -> PyResult<Option<u64>> {
        let mut weights = Flat::of_mut(&mut weights)?;
        let read = || {
            let mut trainer = self.trainer.lock();
            trainer.check_len(weights.len())?;
            trainer.read_sealed_into(|at, values| weights.write(at, values, &mut Vec::new()))
        };
        Ok(py.detach(read).map_err(raise)?.map(|round| round.0))
    }

    /// Reports a validation loss, and says how the run is overfitting, if it is.
    fn report_validation(&self, py: Python, loss: f32) -> PyResult<Option<String>> {
        py.detach(|| self.trainer.lock().report_validation(loss));
        py.detach(|| self.station.inspect(overfitting)).map_err(raise)
    }

    /// Puts a figure on the live page.
    fn log(&self, name: String, value: f32) {
        self.station.log(name, value);
    }

    /// The leader's summaries since this training time, as JSON. There are none while the node is busy.
    fn summaries(&self, py: Python, after_ms: u64) -> PyResult<String> {
        let look = |node: &Node| {
            let all = node.monitor().run_summaries().map(|(_, summary)| summary);
            all.filter(|summary| summary.elapsed_ms > after_ms).cloned().collect()
        };
        let news: Option<Vec<RunSummary>> =
            py.detach(|| self.station.try_inspect(look)).map_err(raise)?;
        Ok(serde_json::json!(news.unwrap_or_default()).to_string())
    }

    /// Hands over the buffers, for the mean at the close. False if they are too many.
    fn set_buffers(&self, values: PyReadonlyArray1<f32>, has_moved: bool) -> PyResult<bool> {
        let values = values.as_slice()?;
        self.station.set_buffers(values.into(), has_moved);
        Ok(values.len() <= BufferMean::most_values(&self.genesis.settings.layout))
    }

    /// That mean. It is empty until the run has closed.
    fn final_buffers(&self, py: Python) -> PyResult<Vec<f32>> {
        let look = |node: &Node| node.chain().metadata().admin.buffers.to_vec();
        py.detach(|| self.station.inspect(look)).map_err(raise)
    }

    /// False if the gradient is not finite, and so was left out.
    fn submit(
        &self,
        py: Python,
        at: &Reading,
        gradient: Vec<Readable>,
        loss: f32,
        steps: u32,
    ) -> PyResult<bool> {
        let gradient = Flat::of(&gradient)?;
        let submit = || {
            let mut trainer = self.trainer.lock();
            trainer.check_len(gradient.len())?;
            if !gradient.is_finite() {
                return Ok(false);
            }
            trainer
                .submit_from(&at.rounds, |range, take| gradient.lend(range, take), loss, steps)
                .map(|()| true)
        };
        py.detach(submit).map_err(raise)
    }

    /// Writes the run's final weights, and gives their round. None until the run has closed and they are all here.
    fn read_final(&self, py: Python, mut weights: Vec<Writable>) -> PyResult<Option<u64>> {
        let mut weights = Flat::of_mut(&mut weights)?;
        Ok(py.detach(|| self.write_final(&mut weights)).map_err(raise)?.map(|round| round.0))
    }

    /// Whether training is over. A node that is busy is not waited for: the next call will tell.
    fn is_over(&self, py: Python) -> PyResult<bool> {
        Ok(py.detach(|| self.station.try_inspect(Node::is_over)).map_err(raise)?.unwrap_or(false))
    }

    /// The fields of `relaywood.Status`, as JSON, apart from the round.
    fn status(&self, py: Python) -> PyResult<String> {
        let look =
            |node: &Node| (node.chain().roster().size(), self.progress(node), overfitting(node));
        let both = py.detach(|| Ok((self.station.status()?, self.station.inspect(look)?)));
        let (status, (stations, progress, overfitting)) = both.map_err(raise)?;
        let halted = status.node.halted.map(|cause| station::Error::Halted(cause).to_string());
        let diverging = status.node.diverging.map(|diverging| diverging.to_string());
        let slow = status.node.bottleneck.map(|part| part.to_string());
        let fields = serde_json::json!({
            "stations": stations,
            "progress": progress,
            "connected": status.node.rooted,
            "whole": status.node.whole,
            "closed": status.node.closed,
            "children": status.node.children,
            "steps": status.steps,
            "accepted": status.accepted,
            "waiting": status.node.waiting,
            "sent_bytes": status.sent_bytes,
            "received_bytes": status.received_bytes,
            "page": self.station.monitor_url(),
            "trouble": halted.or(status.trouble).or(status.join_failure).or(diverging).or(overfitting).or(slow),
        });
        Ok(fields.to_string())
    }

    fn receipts(&self, py: Python) -> PyResult<Vec<Entry>> {
        py.detach(|| {
            let mut receipts = self.receipts.lock();
            let mut entries = Vec::new();
            loop {
                match receipts.try_recv() {
                    Ok(receipt) => entries.push(entry(receipt)),
                    // A station that still runs cuts off only a reader that has fallen behind.
                    Err(TryRecvError::Disconnected) if self.station.status().is_ok() => {
                        *receipts = self.station.receipts();
                        return Err(Error::new_err(
                            "too many receipts went unread, and were dropped; the station's record \
                             has them all, and the next call gives those from now on",
                        ));
                    }
                    Err(_) => return Ok(entries),
                }
            }
        })
    }

    fn stop(&self, py: Python) -> PyResult<()> {
        let stopped = py.detach(|| self.station.stop());
        py.detach(|| STDERR.flush());
        stopped.map_err(raise)
    }
}

impl Station {
    fn start(folder: &Path, ours: &Architecture, weights: &Flat<Source>) -> station::Result<Self> {
        let folder = Folder::open(folder)?;
        folder.architecture().check_so_far(ours)?;
        let mut config = folder.config()?;
        if config.weights.is_none() && !folder.has_checkpoint() {
            // These are used only if they are the run's first weights, and then save fetching those.
            let mut first = Vec::with_capacity(weights.len());
            weights.lend(0..weights.len(), &mut |piece| first.extend_from_slice(piece));
            config.weights = Some(first);
        }
        let station = station::Station::start(config)?;
        Ok(Station {
            trainer: Mutex::new(station.trainer()),
            receipts: Mutex::new(station.receipts()),
            genesis: folder.genesis().clone(),
            station,
        })
    }

    fn progress(&self, node: &Node) -> f32 {
        let planned_s = node.chain().planned_s(&self.genesis.settings).max(1e-3);
        (node.chain().elapsed_s() / planned_s).min(1.0)
    }

    fn write_final(&self, weights: &mut Flat<Sink>) -> station::Result<Option<Round>> {
        self.station.check_working()?;
        self.trainer.lock().check_len(weights.len())?;
        let parts = self.station.inspect(|node| {
            let parts = node.chain().metadata().admin.closed.then(|| node.all_params())??;
            Some((node.chain().layout().clone(), node.chain().round(), parts))
        })?;
        let Some((layout, round, parts)) = parts else { return Ok(None) };
        for (fragment, params) in layout.fragment_ids().zip(parts) {
            layout.scatter_with(fragment, params.weights(), |at, strip| {
                weights.write(at, strip, &mut Vec::new())
            });
        }
        Ok(Some(round))
    }
}

fn overfitting(node: &Node) -> Option<String> {
    node.monitor().losses().overfitting().map(|overfitting| overfitting.to_string())
}

fn entry(receipt: Receipt) -> Entry {
    let name = |id: UpdateId| (id.origin.0, id.incarnation.0, id.sequence);
    match receipt {
        Receipt::Accepted(id) => (name(id), "accepted", None, None),
        Receipt::Settled { id, outcome: None } => (name(id), "sealed", None, None),
        Receipt::Settled { id, outcome: Some((round, verdict)) } => match verdict {
            Verdict::Full => (name(id), "applied", Some(round.0), None),
            Verdict::DownWeighted { age } => (name(id), "down-weighted", Some(round.0), Some(age)),
            Verdict::Refused { age } => (name(id), "refused", Some(round.0), Some(age)),
        },
    }
}
