//! Starting a station, asking it questions, and stopping it.

use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use parking_lot::Mutex;
use relaywood_proto::{Flip, Node, Round, StationId, UpdateId, Verdict};
use serde::{Deserialize, Serialize};

use tokio::runtime::Builder;

use crate::disk::StateFolder;
use crate::driver::Driver;
use crate::monitor::Monitor;
use crate::restore::restore_node;
use crate::shared::{Shared, StopGuard};
use crate::{Config, Error, Result, Trainer};

/// The threads that carry a large model's connections.
const LINK_THREADS: usize = 2;
/// A reader of receipts may fall this far behind.
const MAX_RECEIPTS: usize = 1 << 16;

/// News of one of this station's own updates.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Receipt {
    /// It is durable.
    Accepted(UpdateId),
    /// It is in a stable seal, so its verdict is final.
    Settled {
        /// The update.
        id: UpdateId,
        /// The round and the verdict, unless this station skipped that seal while catching up.
        outcome: Option<(Round, Verdict)>,
    },
}

/// How a station is doing. Counts are since it started.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// The protocol's side.
    pub node: relaywood_proto::Status,
    /// Bytes sent, TLS included.
    pub sent_bytes: u64,
    /// Bytes received, TLS included.
    pub received_bytes: u64,
    /// Gradients submitted.
    pub steps: u64,
    /// Updates accepted.
    pub accepted: u64,
    /// Messages rejected.
    pub rejected: u64,
    /// Times that it has found a flipped bit in itself, and restarted from its disk.
    pub corruptions: u64,
    /// Why the disk is not taking writes, while that lasts.
    pub trouble: Option<String>,
    /// While the station has no parent and does not lead: why its last try to join failed.
    pub join_failure: Option<String>,
}

/// A running station. Dropping it stops it.
pub struct Station {
    id: StationId,
    shared: Arc<Shared>,
    thread: Mutex<Option<JoinHandle<Result<()>>>>,
    monitor: Mutex<Option<Monitor>>,
}

impl Station {
    /// Reads the disk, starts listening, and sets about joining the run.
    pub fn start(config: Config) -> Result<Station> {
        let genesis = config.genesis.clone();
        let roster =
            config.sealed_metadata.as_ref().map_or(&genesis.roster, |seen| &seen.metadata.roster);
        let id = roster.find(&config.identity.public_key());
        let id = id.ok_or_else(|| Error::NotOnRoster(genesis.name.clone()))?;
        let state = StateFolder::lock(&config.state, genesis.digest(), id)?;

        let (ready, is_ready) = mpsc::sync_channel(1);
        let run = move || run_station(config, id, state, ready);
        let thread = thread::Builder::new().name("station".to_owned()).spawn(run);
        let thread = thread.map_err(Error::Threads)?;
        let Ok((shared, monitor)) = is_ready.recv() else {
            return Err(thread.join().ok().and_then(Result::err).unwrap_or(Error::Stopped));
        };
        Ok(Station { id, shared, thread: Mutex::new(Some(thread)), monitor: Mutex::new(monitor) })
    }

    /// The station's place in the roster.
    pub fn id(&self) -> StationId {
        self.id
    }

    /// The handle for the training loop.
    pub fn trainer(&self) -> Trainer {
        let layout = self.shared.node.lock().chain().layout().clone();
        Trainer::new(self.shared.clone(), layout)
    }

    /// Fails if the station has stopped, or has halted on bad state.
    pub fn check_working(&self) -> Result<()> {
        self.shared.check_working()
    }

    /// Looks at the node. The station stands still meanwhile, so be quick.
    pub fn inspect<T>(&self, look: impl FnOnce(&Node) -> T) -> Result<T> {
        self.shared.check_running()?;
        Ok(look(&self.shared.node.lock()))
    }

    /// Looks at the node, unless that would mean waiting for it.
    pub fn try_inspect<T>(&self, look: impl FnOnce(&Node) -> T) -> Result<Option<T>> {
        self.shared.check_running()?;
        Ok(self.shared.node.try_lock().map(|node| look(&node)))
    }

    /// In a synchronous run, says that the step for which [`Node::wants_step`] asked is submitted.
    pub fn finish_step(&self) {
        let (mut node, now) = (self.shared.node.lock(), self.shared.now());
        let sample = self.shared.activity.lock().sample.take();
        sample.into_iter().for_each(|sample| node.handle_sample(now, sample));
        node.handle_step(now);
        self.shared.wake.notify_one();
    }

    /// See [`Node::handle_buffers`]. It does not wait for the node.
    pub fn set_buffers(&self, values: Arc<[f32]>, has_moved: bool) {
        self.shared.activity.lock().buffers = Some((values, has_moved));
    }

    /// Puts a figure of the trainer's own on the live page. It does not wait for the node.
    pub fn log(&self, name: String, value: f32) {
        self.shared.activity.lock().scalars.push((name, value));
    }

    /// For tests: see [`Node::flip_bit`].
    pub fn flip_bit(&self, place: Flip, bit: usize) -> bool {
        self.shared.node.lock().flip_bit(place, bit)
    }

    /// How the station is doing.
    pub fn status(&self) -> Result<Status> {
        self.shared.status()
    }

    /// Where its [monitor](crate::monitor) is, if it has one.
    pub fn monitor_url(&self) -> Option<String> {
        self.monitor.lock().as_ref().map(|monitor| monitor.url.clone())
    }

    /// The newest sealed round, and the weights as of it. None while a fragment is catching up.
    pub fn sealed_model(&self) -> Result<Option<(Round, Vec<f32>)>> {
        let (round, layout, parts) = self.inspect(|node| {
            (node.chain().round(), node.chain().layout().clone(), node.all_params())
        })?;
        let Some(parts) = parts else { return Ok(None) };
        let mut weights = vec![0.0; layout.parameters];
        for (fragment, params) in layout.fragment_ids().zip(parts) {
            layout.scatter(fragment, params.weights(), &mut weights);
        }
        Ok(Some((round, weights)))
    }

    /// Receipts for this station's updates, from now on. A reader that falls 65,536 behind is cut
    /// off, rather than left with a gap. The record has them all.
    pub fn receipts(&self) -> mpsc::Receiver<Receipt> {
        let (sender, receiver) = mpsc::sync_channel(MAX_RECEIPTS);
        self.shared.activity.lock().subscribers.push(sender);
        receiver
    }

    /// Writes a checkpoint, waits for the disk, and ends the station's threads.
    pub fn stop(&self) -> Result<()> {
        self.monitor.lock().take();
        self.shared.stop.notify_one();
        let mut thread = self.thread.lock();
        thread.take().map_or(Ok(()), |thread| thread.join().unwrap_or(Err(Error::Stopped)))
    }
}

impl Drop for Station {
    fn drop(&mut self) {
        if let Err(error) = self.stop() {
            tracing::error!("the station did not stop cleanly: {error}");
        }
    }
}

/// The body of the station's thread.
///
/// The model is loaded here, and not by the caller, because the allocator keeps a pool for each thread.
/// A model loaded elsewhere would stay resident after it was replaced: up to eight bytes a parameter.
fn run_station(
    mut config: Config,
    me: StationId,
    mut state: StateFolder,
    ready: mpsc::SyncSender<(Arc<Shared>, Option<Monitor>)>,
) -> Result<()> {
    let layout = config.genesis.settings.layout.clone();
    let is_large = layout.is_large();
    let _helpers = is_large.then(relaywood_optim::spread::recruit);
    let shared = Arc::new(Shared::new(restore_node(&mut config, me, &mut state, 0)?));
    let _guard = StopGuard(shared.clone());
    let monitor = Monitor::start(&mut config, me, &shared)?;

    // A large model's arithmetic would leave its links idle, so they get threads of their own.
    let mut builder =
        if is_large { Builder::new_multi_thread() } else { Builder::new_current_thread() };
    builder.worker_threads(LINK_THREADS).thread_name("links");
    // Blocking threads only look up host names, and trim the heap.
    let runtime = builder.enable_all().max_blocking_threads(4).build().map_err(Error::Threads)?;
    let result = runtime.block_on(async {
        let driver = Driver::new(config, me, state, shared.clone())?;
        ready.send((shared, monitor)).ok();
        if is_large {
            #[cfg(all(target_os = "linux", target_env = "gnu"))]
            tokio::spawn(crate::heap::keep_trimmed(layout.parameters));
            return driver.run().await;
        }
        // A task is woken without a system call. The future given to `block_on` is not.
        tokio::spawn(driver.run()).await.unwrap_or(Err(Error::Stopped))
    });
    runtime.shutdown_background();
    result
}
