//! `relaywood launch`: a training script as several real stations on this machine.
//!
//! `python/relaywood/_launch.py` is the script's side of it.

mod copies;
mod display;

use std::ffi::OsString;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use relaywood_station::deploy::{Folder, Operator};
use signal_hook::consts::{SIGINT, SIGTERM};

use self::copies::Copies;
use self::display::Display;

const DEFAULT_DURATION: Duration = Duration::from_secs(120);
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// What a shell reports for a program that Ctrl-C has ended.
const INTERRUPTED: u8 = 130;

#[derive(clap::Args)]
pub struct Launch {
    /// How many stations to start. Each copy of the script gets RANK and WORLD_SIZE, as from torchrun
    #[arg(long)]
    stations: NonZeroUsize,
    /// How long to train, as in "10m" [default: 2m, unless --steps is given]
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    /// How many steps the slow stations are to take. With --duration, whichever comes first
    #[arg(long)]
    steps: Option<NonZeroU32>,
    /// The run's folder [default: runs/ and the script's name]
    #[arg(long)]
    folder: Option<PathBuf>,
    /// The interpreter [default: the one beside this command, or else python3]
    #[arg(long)]
    python: Option<PathBuf>,
    /// The script, and its own arguments
    #[arg(required = true, trailing_var_arg = true, allow_hyphen_values = true)]
    script: Vec<OsString>,
}

impl Launch {
    pub fn run(self) -> Result<ExitCode> {
        let name = Path::new(&self.script[0]).file_stem().unwrap_or_default();
        let folder = self.folder.clone().unwrap_or_else(|| Path::new("runs").join(name));
        let folder = std::path::absolute(folder)?;
        if Operator::check_unused(&folder.join("operator")).is_ok() {
            self.found(&folder)?;
        } else {
            println!("Resuming the run in {}. Delete that to start afresh.", folder.display());
        }
        let homes = self.homes(&folder)?;

        let interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            // A second signal does not wait. The stations notice, and stop by themselves.
            let status = INTERRUPTED.into();
            signal_hook::flag::register_conditional_shutdown(signal, status, interrupted.clone())?;
            signal_hook::flag::register(signal, interrupted.clone())?;
        }
        let mut display = Display::new(&homes)?;
        let mut copies = Copies::start(&homes, |rank| self.command(rank))?;
        while !interrupted.load(Ordering::Relaxed) && copies.tend(&mut display)? {
            display.refresh();
            std::thread::sleep(LOOK_EVERY);
        }
        drop((copies, display));

        if interrupted.load(Ordering::Relaxed) {
            println!("Stopped. The same command resumes.");
            return Ok(INTERRUPTED.into());
        }
        let model = folder.join("model.safetensors");
        let exported = Folder::open(&homes[0])?.export(&model)?;
        ensure!(
            exported.is_final,
            "the script ended before its run did: loop over `optimizer.repeat(loader)`, and then \
             call `optimizer.finish()`. The same command resumes"
        );
        println!("The run has closed. Its final model is in {}", model.display());
        Ok(ExitCode::SUCCESS)
    }

    fn planned_s(&self) -> Option<f32> {
        let default = self.steps.is_none().then_some(DEFAULT_DURATION);
        self.duration.or(default).map(|duration| duration.as_secs_f32())
    }

    /// Runs the script as far as its training loop, where it founds the run and ends.
    fn found(&self, folder: &Path) -> Result<()> {
        println!("Founding a run of {} stations in {}", self.stations, folder.display());
        let plan = serde_json::json!({
            "folder": folder,
            "stations": self.stations,
            "planned_s": self.planned_s(),
            "planned_steps": self.steps,
        });
        let mut command = self.command(0);
        let output = command.env("RELAYWOOD_FOUND", plan.to_string()).output();
        let output = output.with_context(|| {
            format!("cannot run {}: give --python", command.get_program().display())
        })?;
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        ensure!(output.status.success(), "the script has failed:\n{said}");
        ensure!(
            Operator::check_unused(&folder.join("operator")).is_err(),
            "the script ended before it trained with a `relaywood.Optimizer`:\n{said}"
        );
        Ok(())
    }

    /// The stations' folders, if the run is the one that this command would found.
    fn homes(&self, folder: &Path) -> Result<Vec<PathBuf>> {
        let operator = Operator::open(&folder.join("operator"))?;
        let (genesis, planned_s) = (operator.genesis(), self.planned_s());
        ensure!(
            genesis.roster.0.len() == self.stations.get()
                && genesis.settings.planned_steps == self.steps.map(NonZeroU32::get)
                && planned_s.is_none_or(|planned_s| planned_s == genesis.settings.planned_s),
            "that run has other --stations, --duration or --steps: give the same, or another --folder"
        );
        let home = |station: &relaywood_proto::Station| {
            // A founding that was interrupted may not have come this far.
            let home = folder.join(&station.name);
            Folder::join(&home, &operator.invitation())?;
            Ok(home)
        };
        genesis.roster.0.iter().map(home).collect()
    }

    fn command(&self, rank: usize) -> Command {
        let beside = std::env::current_exe().map(|exe| exe.with_file_name("python")).ok();
        let python = self.python.clone().or(beside.filter(|python| python.exists()));
        let mut command = Command::new(python.unwrap_or_else(|| "python3".into()));
        command.args(&self.script).env("PYTHONUNBUFFERED", "1");
        for (key, value) in
            [("RANK", rank), ("LOCAL_RANK", rank), ("WORLD_SIZE", self.stations.get())]
        {
            command.env(key, value.to_string());
        }
        let cores = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        let threads = (cores / self.stations).max(1).to_string();
        let defaults = [("OMP_NUM_THREADS", &*threads), ("RELAYWOOD_LOG", "warn")];
        command.envs(defaults.into_iter().filter(|(key, _)| std::env::var_os(key).is_none()));
        command
    }
}

/// Where a copy's standard output and standard error go.
fn output_of(home: &Path) -> PathBuf {
    home.join("output.log")
}
