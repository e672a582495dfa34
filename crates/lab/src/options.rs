//! What the command line adds to a scenario.

use std::path::PathBuf;

/// How to run a scenario.
#[derive(Clone, Debug)]
pub struct Options {
    /// The folder for the report, the models and the stations' disks.
    pub out: PathBuf,
    /// Whether the stations' records keep each accepted update's values.
    pub with_vectors: bool,
    /// Whether they note every parcel that arrives.
    pub with_heard: bool,
    /// Whether to run the two synchronous baselines.
    pub baseline: bool,
    /// Whether to run gossip too, which can take minutes.
    pub gossip: bool,
    /// The stations that serve a monitor. If none is named, the lab picks one.
    pub monitors: Vec<usize>,
}

impl Options {
    /// The usual options: lean records, and the synchronous baselines.
    pub fn new(out: PathBuf) -> Options {
        let monitors = Vec::new();
        Options {
            out,
            with_vectors: false,
            with_heard: false,
            baseline: true,
            gossip: false,
            monitors,
        }
    }
}
