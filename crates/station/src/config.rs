//! What a station is started with.

use std::path::PathBuf;
use std::sync::Arc;

use relaywood_proto::{Event, Genesis, SealedMetadata};

use crate::monitor::Monitoring;
use crate::record::DEFAULT_LIMIT_MB;
use crate::{Identity, Tap, Tcp, Transport};

/// Sees every event once it is in the record. It runs on the station's thread, so it must be quick.
pub type Observer = Box<dyn FnMut(&Event) + Send>;

/// What a station needs in order to start.
pub struct Config {
    /// The run.
    pub genesis: Arc<Genesis>,
    /// The station's key. Its place in the roster is the station's id.
    pub identity: Identity,
    /// The folder for the outbox, the council's log and checkpoints.
    pub state: PathBuf,
    /// The folder for the [record](crate::record).
    pub record: PathBuf,
    /// The run's first weights. Without them, the model is fetched from a neighbour.
    pub weights: Option<Vec<f32>>,
    /// Metadata to start from if the disk has none. A station that is not in the genesis needs it.
    pub sealed_metadata: Option<SealedMetadata>,
    /// Where to listen, if not at the address that the roster gives.
    pub listen: Option<String>,
    /// Whether to serve the live page, the metrics and the health check.
    pub monitor: Monitoring,
    /// More names under which the monitor answers, besides those in the station's addresses.
    pub monitor_hosts: Vec<String>,
    /// What carries the bytes.
    pub transport: Arc<dyn Transport>,
    /// Intercepts every message that is sent. Only the lab sets it.
    pub tap: Option<Box<dyn Tap>>,
    /// The most bytes that the record keeps. Beyond that, its oldest files are deleted.
    pub record_limit: u64,
    /// Whether the record keeps the values of accepted updates.
    pub record_vectors: bool,
    /// Whether the record keeps every parcel that was heard.
    pub record_heard: bool,
    /// Called with each event.
    pub observer: Option<Observer>,
}

impl Config {
    /// An ordinary station, on TCP.
    pub fn new(
        genesis: Arc<Genesis>,
        identity: Identity,
        state: PathBuf,
        record: PathBuf,
    ) -> Config {
        Config {
            genesis,
            identity,
            state,
            record,
            weights: None,
            sealed_metadata: None,
            listen: None,
            monitor: Monitoring::Off,
            monitor_hosts: Vec::new(),
            transport: Arc::new(Tcp),
            tap: None,
            record_limit: DEFAULT_LIMIT_MB * 1_000_000,
            record_vectors: false,
            record_heard: false,
            observer: None,
        }
    }
}
