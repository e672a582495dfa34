//! The script's processes.

use std::fs::{self, File};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use super::display::Display;
use super::output_of;

/// A copy that is killed more often than this is not just unlucky.
const MOST_RESTARTS: u32 = 3;
/// How long the copies get to save their state. Nothing accepted depends on that.
const STOP_LIMIT: Duration = Duration::from_secs(30);
const SHOWN_LINES: usize = 30;

struct Copy {
    home: PathBuf,
    command: Command,
    /// None once it has ended.
    process: Option<Child>,
    restarts: u32,
}

/// Dropping it stops them.
pub struct Copies(Vec<Copy>);

impl Copies {
    pub fn start(homes: &[PathBuf], command: impl Fn(usize) -> Command) -> Result<Copies> {
        let mut copies = Copies(Vec::new());
        for (rank, home) in homes.iter().enumerate() {
            let output = File::options().create(true).append(true).open(output_of(home))?;
            let mut command = command(rank);
            command.env("RELAYWOOD_STATION", home);
            command.env("RELAYWOOD_LAUNCHER", std::process::id().to_string());
            command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
            // Out of the terminal's group, a copy gets one signal from Ctrl-C and not two.
            let process = Some(command.process_group(0).spawn()?);
            copies.0.push(Copy { home: home.clone(), command, process, restarts: 0 });
        }
        Ok(copies)
    }

    /// Starts again any copy that was killed, and says whether any is running. It fails if a script has.
    pub fn tend(&mut self, display: &mut Display) -> Result<bool> {
        for (rank, copy) in self.0.iter_mut().enumerate() {
            let Some(process) = &mut copy.process else { continue };
            let Some(status) = process.try_wait()? else { continue };
            copy.process = None;
            if status.signal().is_some() && copy.restarts < MOST_RESTARTS {
                display.say(&format!("Station {rank} ended with {status}. Starting it again.\n"));
                copy.restarts += 1;
                copy.process = Some(copy.command.spawn()?);
            } else if !status.success() {
                let output = output_of(&copy.home);
                // Station 0's has been on the terminal all along.
                let lines = if rank == 0 { String::new() } else { last_lines(&output) };
                bail!("station {rank} ended with {status}; see {}\n{lines}", output.display());
            }
        }
        Ok(self.0.iter().any(|copy| copy.process.is_some()))
    }
}

impl Drop for Copies {
    fn drop(&mut self) {
        let processes: Vec<_> = self.0.iter_mut().filter_map(|copy| copy.process.take()).collect();
        for process in &processes {
            kill_process(Pid::from_child(process), Signal::TERM).ok();
        }
        let began = Instant::now();
        for mut process in processes {
            while let Ok(None) = process.try_wait() {
                if began.elapsed() > STOP_LIMIT {
                    kill_process_group(Pid::from_child(&process), Signal::KILL).ok();
                }
                std::thread::sleep(Duration::from_millis(20));
            }
        }
    }
}

fn last_lines(path: &Path) -> String {
    let text = String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned();
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(SHOWN_LINES)..].join("\n")
}
