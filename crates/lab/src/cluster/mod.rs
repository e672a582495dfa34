//! The stations' processes: starting them, signalling them and asking them things.

mod usage;

use std::fs::{self, OpenOptions};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions, getrlimit, kill_process, setrlimit,
    waitid,
};

use crate::control::{Briefing, Reply, Request, receive, send};
use crate::folder::Folder;
use crate::panel::{Panel, Row};
use crate::scenario::Draw;
pub use usage::Usage;

/// Descriptors that a process needs besides one for each station.
const SPARE_DESCRIPTORS: u64 = 64;

/// Raises the limit on open files, for the lab and so for the stations, as far as it may go.
pub fn allow_descriptors(stations: usize) -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let needed = stations as u64 + SPARE_DESCRIPTORS;
    ensure!(
        allowed >= needed,
        "{stations} stations need {needed} file descriptors, and the hard limit is {allowed}; raise \
         it (`ulimit -Hn`, or LimitNOFILE), or lower `stations.count`"
    );
    Ok(())
}

struct Process {
    child: Child,
    socket: Arc<UnixStream>,
    paused: bool,
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Something heard from a station's process.
pub enum ProcessEvent {
    Reply(usize, Reply),
    /// The process ended, and the lab did not kill it.
    Ended {
        clean: bool,
        why: String,
    },
}

/// A station, its process's id, and a reply. There is none when the process has closed its socket.
type Heard = (usize, u32, Option<Reply>);

/// Every station's process. Dropping this kills them.
pub struct Cluster {
    briefing: Briefing,
    panel: Panel,
    processes: Vec<Option<Process>>,
    /// What each station's earlier processes used.
    spent: Vec<Usage>,
    training: bool,
    heard: (Sender<Heard>, Receiver<Heard>),
}

impl Cluster {
    /// A cluster with its links in place, and no process yet.
    pub fn new(briefing: Briefing, draws: &[Draw]) -> Result<Cluster> {
        let panel = Panel::open(&briefing.folder.panel(), draws.len())
            .context("cannot map a file in the output folder; choose one on a local disk")?;
        for (row, draw) in panel.rows().iter().zip(draws) {
            row.region.set(draw.region.into());
            row.set_link_mbit(draw.link_mbit);
        }
        let processes = draws.iter().map(|_| None).collect();
        let spent = vec![Usage::default(); draws.len()];
        Ok(Cluster { briefing, panel, processes, spent, training: false, heard: channel() })
    }

    pub fn folder(&self) -> &Folder {
        &self.briefing.folder
    }

    pub fn rows(&self) -> &[Row] {
        self.panel.rows()
    }

    /// Whether the station has a process, paused or not.
    pub fn is_up(&self, station: usize) -> bool {
        self.processes[station].is_some()
    }

    /// Whether the station has a process that is not paused.
    pub fn is_running(&self, station: usize) -> bool {
        self.processes[station].as_ref().is_some_and(|process| !process.paused)
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.processes.len()).filter(|station| self.is_running(*station)).collect()
    }

    /// Starts a station. Its process dies with the thread that calls this.
    pub fn start(&mut self, station: usize) -> Result<()> {
        let process = self.spawn(station).with_context(|| {
            format!("cannot start station {station}; raise `ulimit -u`, or lower `stations.count`")
        })?;
        // A process that dies at once is reported through `next_event`, with its reason.
        let _ = send(&process.socket, &self.briefing);
        self.processes[station] = Some(process);
        if self.training {
            self.request(station, &Request::Train(true));
        }
        Ok(())
    }

    fn spawn(&self, station: usize) -> Result<Process> {
        let (ours, theirs) = UnixStream::pair()?;
        let log = OpenOptions::new().create(true).append(true).open(self.folder().log(station))?;
        // This path still leads to the running program after it has been rebuilt.
        let child = Command::new("/proc/self/exe")
            .arg0("relaywood")
            .args(["lab", "station", &station.to_string()])
            .stdin(OwnedFd::from(theirs))
            .stdout(Stdio::null())
            .stderr(log)
            .spawn()?;
        let process = Process { child, socket: Arc::new(ours), paused: false };
        let (socket, pid, heard) =
            (process.socket.clone(), process.child.id(), self.heard.0.clone());
        thread::Builder::new().stack_size(64 << 10).spawn(move || {
            while let Ok(reply) = receive(&socket) {
                let _ = heard.send((station, pid, Some(reply)));
            }
            let _ = heard.send((station, pid, None));
        })?;
        Ok(process)
    }

    /// Kills these stations, all at once, and waits until they are gone.
    pub fn kill(&mut self, stations: &[usize]) {
        stations.iter().for_each(|station| self.spent[*station] = self.usage(*station));
        stations.iter().for_each(|station| self.signal(*station, Signal::KILL));
        stations.iter().for_each(|station| self.forget(*station));
    }

    fn forget(&mut self, station: usize) {
        self.processes[station] = None;
        self.rows()[station].set_parent(None);
        self.rows()[station].leading.set(0);
    }

    fn signal(&self, station: usize, signal: Signal) {
        if let Some(process) = &self.processes[station] {
            let _ = kill_process(Pid::from_child(&process.child), signal);
        }
    }

    pub fn set_paused(&mut self, station: usize, paused: bool) {
        if let Some(process) = self.processes[station].as_mut().filter(|p| p.paused != paused) {
            process.paused = paused;
            self.signal(station, if paused { Signal::STOP } else { Signal::CONT });
        }
    }

    /// Holds the station still while `work` runs, so that its disk is seen as of one moment.
    pub fn while_still<T>(&self, station: usize, work: impl FnOnce() -> T) -> T {
        let Some(process) = self.processes[station].as_ref().filter(|p| !p.paused) else {
            return work();
        };
        self.signal(station, Signal::STOP);
        let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        let _ = waitid(WaitId::Pid(Pid::from_child(&process.child)), until);
        let result = work();
        self.signal(station, Signal::CONT);
        result
    }

    /// Sends a request to a station, if it is up.
    pub fn request(&self, station: usize, request: &Request) {
        if let Some(process) = &self.processes[station] {
            let _ = send(&process.socket, request);
        }
    }

    /// Starts or stops every trainer, and those of stations that start later.
    pub fn set_training(&mut self, training: bool) {
        self.training = training;
        (0..self.processes.len())
            .for_each(|station| self.request(station, &Request::Train(training)));
    }

    /// Waits a while for a station to say something.
    pub fn next_event(&mut self, wait: Duration) -> Option<ProcessEvent> {
        let (station, pid, reply) = self.heard.1.recv_timeout(wait).ok()?;
        self.processes[station].as_ref().filter(|process| process.child.id() == pid)?;
        if let Some(reply) = reply {
            return Some(ProcessEvent::Reply(station, reply));
        }
        self.spent[station] = self.usage(station);
        let status = self.processes[station].as_mut()?.child.wait().ok()?;
        self.forget(station);
        let log = fs::read_to_string(self.folder().log(station)).unwrap_or_default();
        let mut last_lines: Vec<_> = log.lines().rev().take(3).collect();
        last_lines.reverse();
        let why = format!("station {station} ended by itself ({status}): {}", last_lines.join(" "));
        Some(ProcessEvent::Ended { clean: status.success(), why })
    }

    /// What the station has used so far, over all of its starts.
    pub fn usage(&self, station: usize) -> Usage {
        let now = self.processes[station].as_ref().map(|process| Usage::of(process.child.id()));
        self.spent[station].followed_by(now.unwrap_or_default())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        (0..self.processes.len()).for_each(|station| self.signal(station, Signal::KILL));
    }
}
