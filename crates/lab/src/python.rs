//! A user's Python script as the stations' trainer. `python/relaywood/_lab.py` is the other end, and
//! describes the messages.
//!
//! One host process imports torch, and forks a copy of the script for each connection. A copy lives
//! as long as its connection, so it dies and returns with its station.

use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use relaywood_station::deploy::Architecture;
use tempfile::TempDir;

use crate::folder::Folder;
use crate::scenario::Program;

const HOST: &str = "import sys, relaywood._lab as lab; lab.host(sys.argv[1], sys.argv[2:])";

/// A connection to one copy of the script.
pub struct Line(UnixStream);

impl Line {
    /// Starts a copy. It is the judge if it is given a `start` at which to write the model.
    fn open(
        door: &Path,
        [rank, stations]: [usize; 2],
        seed: u64,
        start: Option<&Path>,
    ) -> Result<Line> {
        let mut line = Line(UnixStream::connect(door)?);
        let briefing =
            serde_json::json!({ "rank": rank, "stations": stations, "seed": seed, "start": start });
        line.send(briefing.to_string().as_bytes()).map(|()| line)
    }

    /// Starts the trainer of a station, and checks that it has the run's model.
    pub fn trainer(door: &Path, place: [usize; 2], seed: u64, run: &Architecture) -> Result<Line> {
        let mut line = Line::open(door, place, seed, None)?;
        run.check(&serde_json::from_slice(&line.receive()?)?)?;
        Ok(line)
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
        let len = u32::try_from(message.len()).context("the model is too large for the lab")?;
        self.0.write_all(&[&len.to_le_bytes(), message].concat()).context(FAILED)
    }

    fn receive(&mut self) -> Result<Vec<u8>> {
        let mut len = [0; 4];
        self.0.read_exact(&mut len).context(FAILED)?;
        let mut message = vec![0; u32::from_le_bytes(len) as usize];
        self.0.read_exact(&mut message).context(FAILED).map(|()| message)
    }
}

const FAILED: &str = "the script has failed; see script.log in the output folder";

/// The host process, and the copy that scores models.
pub struct Host {
    judge: Mutex<Line>,
    /// The host ends when its standard input closes.
    _process: Child,
    /// Only this user may enter it.
    home: TempDir,
}

impl Host {
    /// Starts the host, and has the script write its model to the run's folder.
    pub fn start(program: &Program, folder: &Folder, stations: usize, seed: u64) -> Result<Host> {
        let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
        let home = tempfile::Builder::new().permissions(private).tempdir()?;
        let (door, log) = (home.path().join("door"), folder.file("script.log"));
        let mut process = spawn(program, &door, File::create(&log)?)?;
        let last_words = || std::fs::read_to_string(&log).unwrap_or_default();
        let start = std::path::absolute(folder.initial())?;
        // An earlier run's model must not pass for this script's.
        let _ = std::fs::remove_file(&start);
        let mut judge = loop {
            if let Ok(judge) = Line::open(&door, [0, stations], seed, Some(&start)) {
                break judge;
            } else if process.try_wait()?.is_some() {
                bail!("`{}` needs `pip install .` of Relaywood:\n{}", program.python, last_words());
            }
            std::thread::sleep(Duration::from_millis(50));
        };
        if judge.receive().is_err() || !start.exists() {
            bail!("the script ended before it made a `relaywood.Optimizer`:\n{}", last_words());
        }
        Ok(Host { judge: Mutex::new(judge), _process: process, home })
    }

    /// Where stations connect.
    pub fn door(&self) -> PathBuf {
        self.home.path().join("door")
    }

    /// What the script's `score` function makes of a model. Zero if it has none.
    pub fn score(&self, weights: &[f32]) -> Result<f32> {
        let mut judge = self.judge.lock().unwrap_or_else(|poisoned| poisoned.into_inner());
        Ok(judge.ask(weights)?.first().copied().filter(|score| score.is_finite()).unwrap_or(0.0))
    }
}

fn spawn(program: &Program, door: &Path, log: File) -> Result<Child> {
    Command::new(&program.python)
        .args(["-c", HOST])
        .arg(door)
        .args(&program.command)
        .current_dir(Path::new(".").join(&program.folder))
        // Thread pools do not survive a fork, and the stations already share the cores.
        .envs(["OMP_NUM_THREADS", "MKL_NUM_THREADS", "OPENBLAS_NUM_THREADS"].map(|key| (key, "1")))
        .stdin(Stdio::piped())
        .stdout(log.try_clone()?)
        .stderr(log)
        .process_group(0)
        .spawn()
        .with_context(|| format!("cannot run `{}`; set `script.python`", program.python))
}
