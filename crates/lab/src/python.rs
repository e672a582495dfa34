//! A user's Python script as the stations' trainer. `python/relaywood/_lab.py` is the other end, and
//! describes the messages.
//!
//! One host process imports torch, and forks a copy of the script for each connection. A copy lives
//! as long as its connection, so it dies and returns with its station.

use std::fs::File;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use relaywood_station::deploy::Architecture;
use tempfile::TempDir;

use crate::control::{receive_bytes, send_bytes};
use crate::folder::Folder;
use crate::scenario::Script;

const HOST: &str = "import sys, relaywood._lab as lab; lab.host(sys.argv[1], sys.argv[2:])";

/// A connection to one copy of the script.
pub struct Connection(UnixStream);

impl Connection {
    /// Starts a copy. It is the scorer if it is given a `start` at which to write the model.
    fn open(
        socket: &Path,
        [rank, stations]: [usize; 2],
        seed: u64,
        start: Option<&Path>,
    ) -> Result<Connection> {
        let mut connection = Connection(UnixStream::connect(socket)?);
        let briefing =
            serde_json::json!({ "rank": rank, "stations": stations, "seed": seed, "start": start });
        connection.send(briefing.to_string().as_bytes()).map(|()| connection)
    }

    /// Starts the trainer of a station, and checks that it has the run's model.
    pub fn trainer(
        socket: &Path,
        place: [usize; 2],
        seed: u64,
        run: &Architecture,
    ) -> Result<Connection> {
        let mut connection = Connection::open(socket, place, seed, None)?;
        run.check_so_far(&serde_json::from_slice(&connection.receive()?)?)?;
        Ok(connection)
    }

    /// Has the script take a gradient. Gives its loss and its number of rows, unless it has ended.
    pub fn gradient(&mut self, weights: &[f32], gradient: &mut [f32]) -> Result<Option<[f32; 2]>> {
        let answer = self.ask(weights)?;
        let Some((head, values)) = answer.split_first_chunk() else { return Ok(None) };
        ensure!(values.len() == gradient.len(), "the script's gradient has changed its size");
        gradient.copy_from_slice(values);
        Ok(Some(*head))
    }

    fn ask(&mut self, weights: &[f32]) -> Result<Vec<f32>> {
        self.send(bytemuck::cast_slice(weights))?;
        Ok(bytemuck::pod_collect_to_vec(&self.receive()?))
    }

    fn send(&mut self, message: &[u8]) -> Result<()> {
        ensure!(u32::try_from(message.len()).is_ok(), "the model is too large for the lab");
        send_bytes(&self.0, message).context(FAILED)
    }

    fn receive(&mut self) -> Result<Vec<u8>> {
        receive_bytes(&self.0).context(FAILED)
    }
}

const FAILED: &str = "the script has failed; see script.log in the output folder";

/// The host process, and the copy that scores models.
pub struct Host {
    scorer: Mutex<Connection>,
    /// The host ends when its standard input closes.
    _process: Child,
    /// Only this user may enter it.
    home: TempDir,
}

impl Host {
    /// Starts the host, and has the script write its model to the run's folder.
    pub fn start(script: &Script, folder: &Folder, stations: usize, seed: u64) -> Result<Host> {
        let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
        let home = tempfile::Builder::new().permissions(private).tempdir()?;
        let (socket, log) = (home.path().join("socket"), folder.file("script.log"));
        let mut process = spawn(script, &socket, File::create(&log)?)?;
        let log_text = || std::fs::read_to_string(&log).unwrap_or_default();
        let start = std::path::absolute(folder.initial())?;
        // An earlier run's model must not pass for this script's.
        let _ = std::fs::remove_file(&start);
        let mut scorer = loop {
            if let Ok(scorer) = Connection::open(&socket, [0, stations], seed, Some(&start)) {
                break scorer;
            } else if process.try_wait()?.is_some() {
                bail!("`{}` needs `pip install .` of Relaywood:\n{}", script.python, log_text());
            }
            std::thread::sleep(Duration::from_millis(50));
        };
        if scorer.receive().is_err() || !start.exists() {
            bail!(
                "the script ended before it trained with a `relaywood.Optimizer`:\n{}",
                log_text()
            );
        }
        Ok(Host { scorer: Mutex::new(scorer), _process: process, home })
    }

    /// Where stations connect.
    pub fn socket(&self) -> PathBuf {
        self.home.path().join("socket")
    }

    /// What the script's `score` function makes of a model. Zero if it has none.
    pub fn score(&self, weights: &[f32]) -> Result<f32> {
        let mut scorer = self.scorer.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
        Ok(scorer.ask(weights)?.first().copied().filter(|score| score.is_finite()).unwrap_or(0.0))
    }
}

/// The mean of the buffers that the trainers have last left beside the host's socket, as a flat list.
pub fn mean_statistics(socket: &Path) -> Result<Vec<f32>> {
    let entries = std::fs::read_dir(socket.with_file_name("."))?.flatten();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.path()));
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "statistics"));
    paths.sort();
    let mut sums = Vec::new();
    for path in &paths {
        let values: Vec<f32> = bytemuck::pod_collect_to_vec(&std::fs::read(path)?);
        sums.resize(values.len(), 0.0);
        sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += f64::from(value));
    }
    Ok(sums.iter().map(|sum| (sum / paths.len() as f64) as f32).collect())
}

fn spawn(script: &Script, socket: &Path, log: File) -> Result<Child> {
    Command::new(&script.python)
        .args(["-c", HOST])
        .arg(socket)
        .args(&script.command)
        .current_dir(Path::new(".").join(&script.folder))
        // Thread pools do not survive a fork, and the stations already share the cores.
        .envs(["OMP_NUM_THREADS", "MKL_NUM_THREADS", "OPENBLAS_NUM_THREADS"].map(|key| (key, "1")))
        .stdin(Stdio::piped())
        .stdout(log.try_clone()?)
        .stderr(log)
        .process_group(0)
        .spawn()
        .with_context(|| format!("cannot run `{}`; set `script.python`", script.python))
}
