//! The state that the station's thread shares with the trainer, the monitor and the `Station` handle.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Instant;

use parking_lot::Mutex;
use relaywood_optim::Sample;
use relaywood_proto::{Halt, Micros, Node};
use tokio::sync::Notify;

use crate::net::Traffic;
use crate::trainer::Work;
use crate::{Error, Receipt, Result, Status};

/// To avoid deadlock, whoever needs the node and another lock takes the node first.
pub struct Shared {
    /// Under a lock, not behind a channel, so that a trainer's step wakes no other thread.
    pub node: Mutex<Node>,
    /// For each fragment, the trainer's work that is not in an update yet.
    pub work: Vec<Mutex<Work>>,
    pub activity: Mutex<Activity>,
    pub traffic: Arc<Traffic>,
    pub started: Instant,
    /// Tells the driver to stop.
    pub stop: Notify,
    /// Tells the driver that another thread has given the node an input.
    pub wake: Notify,
    /// Why the node has halted. The trainer reads it here, so as not to wait for the node.
    pub halted: OnceLock<Halt>,
    stopped: AtomicBool,
}

/// What the station has been doing. It has its own lock, so that reading it never waits for the node.
#[derive(Default)]
pub struct Activity {
    pub steps: u64,
    pub accepted: u64,
    pub rejected: u64,
    pub corruptions: u64,
    /// The trainer's latest measurements, until the node has them.
    pub sample: Option<Sample>,
    /// The same for its buffers, with whether a step has moved them, and for what it has logged.
    pub buffers: Option<(Arc<[f32]>, bool)>,
    pub scalars: Vec<(String, f32)>,
    /// Why the disk is not taking writes.
    pub trouble: Option<String>,
    /// Why a station that we dialled would not admit us, if one has since the last seal.
    pub turned_away: Option<String>,
    /// Why a dial did not get through, if one has not since the last seal.
    pub unreachable: Option<String>,
    /// The readers of receipts.
    pub subscribers: Vec<mpsc::SyncSender<Receipt>>,
}

impl Shared {
    pub fn new(node: Node) -> Shared {
        let layout = node.chain().layout();
        Shared {
            work: layout.fragment_ids().map(|id| Mutex::new(Work::new(layout, id))).collect(),
            halted: node.halted().map_or_else(OnceLock::new, OnceLock::from),
            node: Mutex::new(node),
            activity: Mutex::default(),
            traffic: Arc::default(),
            started: Instant::now(),
            stop: Notify::new(),
            wake: Notify::new(),
            stopped: AtomicBool::new(false),
        }
    }

    /// The node's clock. Read it while holding the node, so that the node never sees it go back.
    pub fn now(&self) -> Micros {
        self.started.elapsed().as_micros() as Micros
    }

    pub fn check_running(&self) -> Result<()> {
        if self.stopped.load(Ordering::Acquire) { Err(Error::Stopped) } else { Ok(()) }
    }

    /// A halted station still runs, to say why, but it does no work.
    pub fn check_working(&self) -> Result<()> {
        self.check_running()?;
        self.halted.get().map_or(Ok(()), |cause| Err(Error::Halted(*cause)))
    }

    pub fn status(&self) -> Result<Status> {
        self.check_running()?;
        let node = self.node.lock().status();
        let (activity, traffic) = (self.activity.lock(), &self.traffic);
        // Being turned away says more about what is wrong than a dial that failed.
        let failure = activity.turned_away.as_ref().or(activity.unreachable.as_ref());
        Ok(Status {
            sent_bytes: traffic.sent_bytes.load(Ordering::Relaxed),
            received_bytes: traffic.received_bytes.load(Ordering::Relaxed),
            steps: activity.steps,
            accepted: activity.accepted,
            rejected: activity.rejected,
            corruptions: activity.corruptions,
            trouble: activity.trouble.clone(),
            join_failure: failure.filter(|_| !node.rooted && !node.leading).cloned(),
            node,
        })
    }
}

/// Marks the station as stopped when its thread ends, even by a panic.
pub struct StopGuard(pub Arc<Shared>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.stopped.store(true, Ordering::Release);
        self.0.activity.lock().subscribers.clear();
    }
}
