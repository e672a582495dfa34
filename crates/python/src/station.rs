//! The station, as Python sees it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, TryRecvError};

use parking_lot::Mutex;
use pyo3::prelude::*;
use relaywood_proto::{Genesis, Node, Round, UpdateId, Verdict};
use relaywood_station::deploy::{Architecture, Folder};
use relaywood_station::monitor::{LevelFilter, STDERR, log_to_stderr};
use relaywood_station::{self as station, Receipt, Trainer};

use crate::tensors::{Flat, Readable, Sink, Source, Writable};
use crate::{Error, raise};

/// An update's id, its state, and the round and age of its verdict.
type Entry = ((u32, u32, u32), &'static str, Option<u64>, Option<u32>);

/// What was known when the weights were read. It goes back with the gradient taken there.
#[pyclass(frozen, module = "relaywood._native")]
pub struct Reading(station::Reading);

/// A running station.
#[pyclass(frozen, module = "relaywood._native")]
pub struct Station {
    station: station::Station,
    trainer: Mutex<Trainer>,
    receipts: Mutex<Receiver<Receipt>>,
    genesis: Arc<Genesis>,
    /// The round of the weights that were last written. The node's own can be ahead of any read.
    round: Mutex<Round>,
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

    /// The round of the weights that were last written.
    fn round(&self) -> u64 {
        self.round.lock().0
    }

    /// The digest that names the run.
    fn run(&self) -> String {
        self.genesis.digest().to_string()
    }

    fn is_large(&self) -> bool {
        self.trainer.lock().is_large()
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
            trainer.read_into(|start, values| weights.write(start, values))
        };
        let reading = py.detach(read).map_err(raise)?;
        reading.iter().for_each(|reading| *self.round.lock() = reading.round());
        Ok(reading.map(Reading))
    }

    /// Writes the sealed weights. False until every fragment is here.
    fn read_sealed(&self, py: Python, mut weights: Vec<Writable>) -> PyResult<bool> {
        let mut weights = Flat::of_mut(&mut weights)?;
        let read = || {
            let mut trainer = self.trainer.lock();
            trainer.check_len(weights.len())?;
            trainer.read_sealed_into(|start, values| weights.write(start, values))
        };
        let round = py.detach(read).map_err(raise)?;
        Ok(round.inspect(|round| *self.round.lock() = *round).is_some())
    }

    /// Reports a validation loss, and says how the run is overfitting, if it is.
    fn report_validation(&self, py: Python, loss: f32) -> PyResult<Option<String>> {
        py.detach(|| self.trainer.lock().report_validation(loss));
        py.detach(|| self.station.inspect(overfitting)).map_err(raise)
    }

    /// False if the gradient is not finite, and so was left out.
    fn submit(
        &self,
        py: Python,
        at: &Reading,
        gradient: Vec<Readable>,
        loss: f32,
    ) -> PyResult<bool> {
        let gradient = Flat::of(&gradient)?;
        let submit = || {
            let mut trainer = self.trainer.lock();
            trainer.check_len(gradient.len())?;
            if !gradient.is_finite() {
                return Ok(false);
            }
            trainer
                .submit_from(&at.0, |range, take| gradient.lend(range, take), loss)
                .map(|()| true)
        };
        py.detach(submit).map_err(raise)
    }

    /// Writes the run's final weights. False until the run has closed and they are all here.
    fn read_final(&self, py: Python, mut weights: Vec<Writable>) -> PyResult<bool> {
        let mut weights = Flat::of_mut(&mut weights)?;
        py.detach(|| self.write_final(&mut weights)).map_err(raise)
    }

    /// Whether training is over. A node that is busy is not waited for: the next call will tell.
    fn is_over(&self, py: Python) -> PyResult<bool> {
        Ok(py.detach(|| self.station.try_inspect(Node::is_over)).map_err(raise)?.unwrap_or(false))
    }

    /// The fields of `relaywood.Status`, as JSON.
    fn status(&self, py: Python) -> PyResult<String> {
        let look =
            |node: &Node| (node.chain().roster().size(), self.progress(node), overfitting(node));
        let both = py.detach(|| Ok((self.station.status()?, self.station.inspect(look)?)));
        let (status, (stations, progress, overfitting)) = both.map_err(raise)?;
        let halted = status.node.halted.map(|cause| station::Error::Halted(cause).to_string());
        let diverging = status.node.diverging.map(|diverging| diverging.to_string());
        let slow = status.node.bottleneck.map(|part| part.to_string());
        let fields = serde_json::json!({
            "round": self.round(),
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
            round: Mutex::default(),
            station,
        })
    }

    fn progress(&self, node: &Node) -> f32 {
        let planned_s = node.chain().planned_s(&self.genesis.settings).max(1e-3);
        (node.chain().elapsed_s() / planned_s).min(1.0)
    }

    fn write_final(&self, weights: &mut Flat<Sink>) -> station::Result<bool> {
        self.station.check_working()?;
        self.trainer.lock().check_len(weights.len())?;
        let parts = self.station.inspect(|node| {
            let parts = node.chain().metadata().admin.closed.then(|| node.all_params())??;
            Some((node.chain().layout().clone(), node.chain().round(), parts))
        })?;
        let Some((layout, round, parts)) = parts else { return Ok(false) };
        *self.round.lock() = round;
        for (fragment, params) in layout.fragment_ids().zip(parts) {
            layout.scatter_with(fragment, params.weights(), |at, strip| weights.write(at, strip));
        }
        Ok(true)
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
