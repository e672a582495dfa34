//! The commands given on a station's own machine.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use relaywood_station::deploy::{Card, Folder, Local};
use relaywood_station::monitor::STDOUT;
use relaywood_station::{Error, Station, Status};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::builtin::{Builtin, Training};

const LOOK_EVERY: Duration = Duration::from_millis(50);
const PROGRESS_EVERY: Duration = Duration::from_secs(10);
/// Stations start in any order, so a failure to join is news only after this long.
const COMPLAIN_AFTER: Duration = Duration::from_secs(3);

/// `println!` for a running station, which must not stop for a pipe that nobody reads.
macro_rules! say {
    ($($words:tt)*) => { STDOUT.put((format!($($words)*) + "\n").as_bytes()) };
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a station's folder and key, and a card to send to the operator
    Enrol(Enrol),
    /// Take up the operator's invitation, for a station that a script will run
    Join {
        /// The station's folder
        folder: PathBuf,
        /// The operator's invitation
        invitation: PathBuf,
    },
    /// Run a station until its run closes. The same command resumes it
    Run(Run),
    /// Write a station's copy of the model as safetensors
    Export {
        /// The station's folder
        folder: PathBuf,
        /// The file to write
        to: PathBuf,
        /// Take the checkpoint of up to one or two hours ago
        #[arg(long, value_name = "HOURS", value_parser = clap::value_parser!(u8).range(1..=2))]
        older: Option<u8>,
    },
}

#[derive(clap::Args)]
pub struct Enrol {
    /// The station's folder
    folder: PathBuf,
    /// A name for people, unique in the run
    #[arg(long)]
    name: String,
    /// Stations with the same number are near each other, and may fail together
    #[arg(long, default_value_t = 0)]
    region: u32,
    /// Where the others can reach it. Without this it only dials out, as from behind NAT
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    /// Where it listens [default: the address's port, on every interface]
    #[arg(long, value_name = "HOST:PORT", requires = "address")]
    listen: Option<String>,
    /// Where it serves its live page and metrics, or `off` [default: 127.0.0.1:7480, or a free port]
    #[arg(long, value_name = "HOST:PORT")]
    monitor: Option<String>,
    /// The speed of its link, in the slower direction
    #[arg(long, default_value_t = 100.0)]
    link_mbit: f32,
}

#[derive(clap::Args)]
pub struct Run {
    /// The station's folder
    folder: PathBuf,
    /// The operator's invitation. It is needed only the first time
    #[arg(long, value_name = "FOLDER")]
    invitation: Option<PathBuf>,
    #[command(flatten)]
    training: Training,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Command::Enrol(Enrol { folder, name, region, address, listen, monitor, link_mbit }) => {
                let card = Card { name, key: [0; 32], region, address, link_mbit };
                let local = Local { listen, monitor, ..Local::default() };
                let card = Folder::enrol(&folder, card, &local)?;
                println!("Send {} to the operator. It holds nothing secret.", card.display());
            }
            Command::Join { folder, invitation } => {
                let folder = Folder::join(&folder, &invitation)?;
                println!(
                    "The station has joined run '{}', and can be started.",
                    folder.genesis().name
                );
            }
            Command::Run(run) => run.run()?,
            Command::Export { folder, to, older } => {
                let folder = Folder::open(&folder)?;
                let (exported, what) = match older {
                    Some(hours) => (folder.export_older(hours, &to)?, "an older checkpoint"),
                    None => (folder.export(&to)?, "the latest checkpoint"),
                };
                let what = if exported.is_final { "the final model" } else { what };
                println!("Wrote {what}, of round {}, to {}", exported.round, to.display());
                if !exported.is_final && exported.whole_until < exported.round {
                    println!(
                        "Its fragments were saved at different times. It has every step up to \
                         round {}, and only some of the later ones.",
                        exported.whole_until
                    );
                }
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

impl Run {
    fn run(self) -> Result<()> {
        let folder = match &self.invitation {
            Some(invitation) => Folder::join(&self.folder, invitation)?,
            None => Folder::open(&self.folder)?,
        };
        let mut builtin = Builtin::load(&self.training, &folder.architecture())?;
        let interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            // A second signal does not wait for the checkpoint. Nothing accepted depends on it.
            signal_hook::flag::register_conditional_shutdown(signal, 1, interrupted.clone())?;
            signal_hook::flag::register(signal, interrupted.clone())?;
        }
        let is_interrupted = || interrupted.load(Ordering::Relaxed);
        let station = Station::start(folder.config()?)?;
        say!("Station {} of run '{}' has started.", station.id(), folder.genesis().name);

        let (mut trainer, mut progress) = (station.trainer(), Progress::new());
        while !is_interrupted() {
            let status = station.status()?;
            // A halted station has logged why. It stays up, so that its monitor can say so too.
            if status.node.halted.is_some() {
                std::thread::sleep(LOOK_EVERY);
                continue;
            }
            progress.show(&status);
            if station.inspect(|node| node.chain().roster().get(station.id()).is_none())? {
                bail!("the operator has removed this station from the roster");
            }
            if status.node.closed && status.node.whole {
                return conclude(&folder, &station, &status, is_interrupted);
            }
            let until = Instant::now() + LOOK_EVERY;
            if let Some(builtin) = builtin.as_mut().filter(|_| !status.node.over) {
                let trained = builtin.train(&mut trainer, until);
                if station.check_working().is_ok() {
                    trained?;
                }
            }
            std::thread::sleep(until.saturating_duration_since(Instant::now()));
        }
        let halted = station.status()?.node.halted;
        station.stop()?;
        halted.map_or(Ok(()), |cause| Err(Error::Halted(cause)))?;
        say!("Stopped. The same command resumes.");
        Ok(())
    }
}

fn conclude(
    folder: &Folder,
    station: &Station,
    status: &Status,
    is_interrupted: impl Fn() -> bool,
) -> Result<()> {
    let undrained = station.inspect(|node| crate::output::undrained_in(node.chain().metadata()))?;
    let model = folder.conclude(station, is_interrupted)?;
    undrained.inspect(|warning| say!("{warning}"));
    if let waiting @ 1.. = status.node.waiting {
        say!("The run closed before {waiting} of this station's updates could be sealed.");
    }
    if let unstable @ 1.. = status.node.unstable {
        say!("The model has {unstable} of this station's updates that got no receipt in time.");
    }
    say!("The run has closed. Its final model is in {}", model.display());
    Ok(())
}

/// Tells whoever is watching how the station does, and why it cannot join.
struct Progress {
    shown_at: Instant,
    failing_since: Option<Instant>,
}

impl Progress {
    fn new() -> Progress {
        Progress { shown_at: Instant::now(), failing_since: None }
    }

    fn show(&mut self, status: &Status) {
        let now = Instant::now();
        if let Some(failure) = &status.join_failure {
            if now >= *self.failing_since.get_or_insert(now) + COMPLAIN_AFTER {
                tracing::warn!("Not joined, and still trying: {failure}");
                self.failing_since = Some(now + PROGRESS_EVERY);
            }
            return;
        }
        self.failing_since = None;
        if now >= self.shown_at + PROGRESS_EVERY {
            self.shown_at = now;
            let Status { node, steps, accepted, .. } = status;
            let doing = match () {
                () if !node.rooted => "looking for the council's leader",
                () if !node.whole => "fetching the model",
                () if node.over => "waiting for the run to close",
                () => "in step",
            };
            say!("Round {}: {doing}; {steps} steps, {accepted} updates accepted", node.round);
        }
    }
}
