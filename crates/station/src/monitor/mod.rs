//! What a station shows its operators: a live page, an overview as JSON, metrics and its health.
//! See `docs/monitoring.md`.
//!
//! All of it is read-only. It is served from a thread of its own, which holds the node only to copy
//! figures out.

mod health;
mod hosts;
mod log;
mod metrics;
mod outlet;
mod overview;
mod refusals;
mod server;

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use relaywood_proto::{Event, Genesis, Incarnation, MS, Micros, SECOND, StationId};
use tokio::sync::oneshot;

use self::health::Stability;
use self::hosts::Hosts;
pub(crate) use self::log::Logger;
pub use self::log::{LevelFilter, log_to_stderr};
use self::metrics::Meters;
pub use self::outlet::{Outlet, STDERR, STDOUT};
pub use self::overview::{Overview, Refusals, Repairs, Row, Spread, Summary, Verdicts};
use self::refusals::RecentRefusals;
use crate::shared::Shared;
use crate::{Config, Error, Result};

/// Where a station's monitor listens unless it is told otherwise, or the port is taken.
pub const DEFAULT_ADDRESS: &str = "127.0.0.1:7480";
/// The file in the state folder that has the monitor's URL, and on a second line the incarnation
/// that serves it. A station that is killed leaves it behind, and its port may go to another.
pub const ADDRESS_FILE: &str = "monitor";

/// Whether a station serves its monitor, and where.
#[derive(Clone, Debug, Default, PartialEq)]
pub enum Monitoring {
    /// It does not. The station still takes part in telemetry.
    #[default]
    Off,
    /// At [`DEFAULT_ADDRESS`], or on any free loopback port if that one is taken.
    Loopback,
    /// At exactly this address. There is no login, so anyone who can reach it can look.
    At(String),
}

/// What the monitor's answers are made from.
struct Sources {
    me: StationId,
    /// The process's first. A node that is restarted within it draws another.
    incarnation: Incarnation,
    genesis: Arc<Genesis>,
    shared: Arc<Shared>,
    hosts: Hosts,
    meters: Meters,
    refusals: Mutex<RecentRefusals>,
    stability: Mutex<Stability>,
    latest_overview: Mutex<Option<(Instant, Bytes)>>,
}

impl Sources {
    fn note(&self, event: &Event) {
        let now = self.shared.now();
        self.meters.note(now, event);
        if let Event::Applied { seal, manifest, .. } = event {
            self.refusals.lock().note(now, seal, manifest);
            self.stability.lock().note(now, seal);
        }
    }
}

/// A running monitor. Dropping it frees its port.
pub(crate) struct Monitor {
    pub url: String,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
    address_file: PathBuf,
}

impl Monitor {
    /// Starts the monitor if `config` asks for one, and has it see the station's events.
    pub fn start(config: &mut Config, me: StationId, shared: &Arc<Shared>) -> Result<Option<Self>> {
        let address_file = config.state.join(ADDRESS_FILE);
        let Some(listener) = listen(&config.monitor)? else { return Ok(None) };
        let incarnation = shared.node.lock().incarnation();
        let url = publish(&listener, incarnation, &address_file)?;
        let sources = Arc::new(Sources {
            me,
            incarnation,
            genesis: config.genesis.clone(),
            shared: shared.clone(),
            hosts: Hosts::new(config, me),
            meters: Meters::new(config.genesis.settings.layout.fragments),
            refusals: Mutex::default(),
            stability: Mutex::default(),
            latest_overview: Mutex::default(),
        });
        let (mut observer, ours) = (config.observer.take(), sources.clone());
        config.observer = Some(Box::new(move |event| {
            ours.note(event);
            observer.iter_mut().for_each(|observer| observer(event));
        }));

        let (stop, stopped) = oneshot::channel();
        let serve = move || {
            if let Err(error) = server::serve(listener, sources, stopped) {
                tracing::error!(%error, "the monitor has stopped");
            }
        };
        let thread = thread::Builder::new().name("monitor".to_owned()).spawn(serve);
        tracing::info!(url, "serving the live page");
        Ok(Some(Monitor {
            url,
            running: Some((stop, thread.map_err(Error::Threads)?)),
            address_file,
        }))
    }
}

impl Drop for Monitor {
    fn drop(&mut self) {
        std::fs::remove_file(&self.address_file).ok();
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            thread.join().ok();
        }
    }
}

fn listen(monitoring: &Monitoring) -> Result<Option<TcpListener>> {
    let bind = |address: &str| {
        TcpListener::bind(address).map_err(|cause| Error::Listen { address: address.into(), cause })
    };
    match monitoring {
        Monitoring::Off => Ok(None),
        Monitoring::Loopback => bind(DEFAULT_ADDRESS).or_else(|_| bind("127.0.0.1:0")).map(Some),
        Monitoring::At(address) => bind(address).map(Some),
    }
}

/// Leaves the listener's URL where `relaywood status` looks for it.
fn publish(listener: &TcpListener, incarnation: Incarnation, file: &Path) -> Result<String> {
    let url = format!("http://{}", listener.local_addr().map_err(Error::Threads)?);
    // A full disk is just when the monitor is wanted, so it starts even without this file.
    if let Err(error) = std::fs::write(file, format!("{url}\n{incarnation}\n")) {
        tracing::warn!(%error, "cannot write {}", file.display());
    }
    Ok(url)
}

/// A span in seconds. It is cut to the millisecond, which keeps the JSON short.
fn seconds(span: Micros) -> f64 {
    (span.max(0) / MS) as f64 / (SECOND / MS) as f64
}
