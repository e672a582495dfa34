//! What the terminal shows: station 0's output, and under it a progress bar.

use std::fs::File;
use std::io::{self, IsTerminal, Read, Seek, SeekFrom, Write};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use relaywood_proto::Condition;
use relaywood_station::monitor::{ADDRESS_FILE, Overview};

use super::output_of;
use crate::output::duration;
use crate::status::fetch_once;

const BAR_WIDTH: usize = 16;
/// How often the bar is drawn on a terminal, and how often it is a line of a log.
const DRAW_EVERY: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];
const CLEAR_LINE: &str = "\r\x1b[K";

pub struct Display {
    /// Where station 0 leaves the address of its live page, and the address that has been shown.
    address_file: PathBuf,
    page: Option<String>,
    output: File,
    /// The start of a line of the output.
    unfinished: Vec<u8>,
    is_terminal: bool,
    bar: String,
    next_bar: Instant,
}

impl Display {
    pub fn new(homes: &[PathBuf]) -> io::Result<Display> {
        let mut output =
            File::options().create(true).append(true).read(true).open(output_of(&homes[0]))?;
        output.seek(SeekFrom::End(0))?;
        Ok(Display {
            address_file: homes[0].join("state").join(ADDRESS_FILE),
            page: None,
            output,
            unfinished: Vec::new(),
            is_terminal: io::stdout().is_terminal(),
            bar: String::new(),
            next_bar: Instant::now(),
        })
    }

    pub fn refresh(&mut self) {
        self.copy_output();
        if Instant::now() < self.next_bar {
            return;
        }
        let address = std::fs::read_to_string(&self.address_file).unwrap_or_default();
        let mut lines = address.lines();
        let (Some(url), Some(incarnation)) = (lines.next(), lines.next()) else { return };
        // A station that was killed leaves its address behind, and another may have taken it.
        let overview = fetch_once(url).ok().filter(|overview| overview.incarnation == incarnation);
        let Some(overview) = overview else { return };
        if self.page.replace(url.to_owned()).as_deref() != Some(url) {
            self.say(&format!("The live page is at {url}\n"));
        }
        self.next_bar = Instant::now() + DRAW_EVERY[usize::from(!self.is_terminal)];
        if self.is_terminal {
            self.bar = bar(&overview);
            self.say("");
        } else {
            self.say(&(bar(&overview) + "\n"));
        }
    }

    /// Prints whole lines above the bar. A terminal that has gone is no reason to stop training.
    pub fn say(&self, lines: &str) {
        let (mut out, clear) = (io::stdout(), if self.is_terminal { CLEAR_LINE } else { "" });
        write!(out, "{clear}{lines}{}", self.bar).and_then(|()| out.flush()).ok();
    }

    fn copy_output(&mut self) {
        self.output.read_to_end(&mut self.unfinished).ok();
        if let Some(last) = self.unfinished.iter().rposition(|byte| *byte == b'\n') {
            let lines: Vec<_> = self.unfinished.drain(..=last).collect();
            self.say(&String::from_utf8_lossy(&lines));
        }
    }
}

impl Drop for Display {
    fn drop(&mut self) {
        self.bar.clear();
        self.copy_output();
        self.say("");
    }
}

/// It is kept under 80 columns, since a line that wraps cannot be drawn over.
fn bar(overview: &Overview) -> String {
    let done = (overview.elapsed_s / f64::from(overview.planned_s)).clamp(0.0, 1.0);
    let filled = "#".repeat((done * BAR_WIDTH as f64) as usize);
    let mut line = format!("[{filled:.<BAR_WIDTH$}] {:3.0}%", 100.0 * done);
    if done > 0.001 {
        line += &format!("  {} left", duration((1.0 - done) * f64::from(overview.planned_s)));
    }
    for (name, curve) in [("loss", &overview.curve), ("val", &overview.validation_curve)] {
        curve.last().inspect(|(_, loss)| line += &format!("  {name} {loss:.3}"));
    }
    let up = overview.stations.iter().filter(|row| row.condition <= Condition::Slow).count();
    if overview.complete {
        line += &format!("  {up} of {} up", overview.stations.len());
    }
    line
}
