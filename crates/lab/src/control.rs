//! What the lab and a station's process say to each other, over a socket that is its standard input.

use std::io::{self, Read, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::Arc;

use relaywood_proto::{Genesis, Round};
use relaywood_task::Mlp;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::folder::Folder;
use crate::network::Addresses;
use crate::scenario::Attack;

/// The shape of the model.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Shape {
    pub features: usize,
    pub hidden: Vec<usize>,
    pub classes: usize,
}

impl Shape {
    pub fn mlp(&self) -> Mlp {
        Mlp::new(self.features, &self.hidden, self.classes)
    }
}

/// The workload, as a station's process is told of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Assignment {
    BuiltIn { shape: Shape, data: PathBuf, batch: usize },
    Script { socket: PathBuf },
}

/// The first thing that a station's process is told. It is the same for all of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Briefing {
    pub lab_pid: u32,
    pub genesis: Arc<Genesis>,
    pub folder: Folder,
    pub assignment: Assignment,
    pub seed: u64,
    pub steps_per_s: Vec<f64>,
    pub addresses: Addresses,
    pub rtt_ms: [f64; 2],
    pub with_vectors: bool,
    pub with_heard: bool,
    /// The stations that serve a monitor.
    pub monitors: Vec<usize>,
}

impl Briefing {
    /// A station that restarts after `steps` must not go through the same minibatches again.
    pub fn minibatch_seed(&self, station: usize, steps: u64) -> u64 {
        self.seed.rotate_left(48) ^ steps << 16 ^ station as u64
    }
}

/// From the lab.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Start or stop taking steps.
    Train(bool),
    /// Start, change or end an attack.
    Attack(Option<Attack>),
    /// Flip a bit in your weights.
    FlipBit,
    /// Answer with your readiness. The number comes back too, so that a late answer can be ignored.
    Readiness(u64),
    /// Answer with your sealed model, and this number.
    Model(u64),
    /// Export your sealed model, and answer when that is done.
    Export,
    /// Stop cleanly.
    Stop,
}

/// To the lab.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Readiness(u64, Readiness),
    /// A station with a fragment behind has no model.
    Model(u64, Option<Vec<f32>>),
    Exported,
}

/// What the lab needs to know to start a run, and to end it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Readiness {
    pub round: Round,
    /// It has the whole model, and a path to the leader.
    pub joined: bool,
    /// None of its updates is waiting, and its model has stopped moving.
    pub drained: bool,
    /// Updates accepted since its start.
    pub accepted: u64,
}

pub fn send(socket: &UnixStream, value: &impl Serialize) -> io::Result<()> {
    send_bytes(socket, &postcard::to_stdvec(value).map_err(io::Error::other)?)
}

pub fn receive<T: DeserializeOwned>(socket: &UnixStream) -> io::Result<T> {
    postcard::from_bytes(&receive_bytes(socket)?).map_err(io::Error::other)
}

/// Sends a message after its length, which is a little-endian `u32`.
pub fn send_bytes(mut socket: &UnixStream, message: &[u8]) -> io::Result<()> {
    socket.write_all(&[&(message.len() as u32).to_le_bytes(), message].concat())
}

pub fn receive_bytes(mut socket: &UnixStream) -> io::Result<Vec<u8>> {
    let mut len = [0; 4];
    socket.read_exact(&mut len)?;
    let mut message = vec![0; u32::from_le_bytes(len) as usize];
    socket.read_exact(&mut message).map(|()| message)
}
