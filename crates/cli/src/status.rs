//! `relaywood status`.

use std::cmp::Reverse;
use std::io::{self, Write};
use std::path::Path;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use relaywood_proto::Condition;
use relaywood_station::monitor::{ADDRESS_FILE, DEFAULT_ADDRESS, Overview, Row};

use crate::output::{duration, first_few, station_folder, undrained_warning, with_columns};

/// How long to wait for the other stations' notes.
const PATIENCE: Duration = Duration::from_secs(30);
const SHOWN_EVENTS: usize = 5;
const SHOWN_STATIONS: usize = 20;

#[derive(Args)]
pub struct Status {
    /// Whom to ask: a running station's folder, a running lab's folder, or a monitor's address
    #[arg(default_value = DEFAULT_ADDRESS, value_name = "DIR|ADDRESS")]
    station: String,
    /// List every station, and not only those that need attention
    #[arg(long)]
    all: bool,
    /// Print everything as one JSON object
    #[arg(long)]
    json: bool,
}

impl Status {
    pub fn run(self) -> Result<ExitCode> {
        let (url, incarnation) = self.locate()?;
        let overview = fetch(&url).with_context(|| {
            format!("no station answers at {url}; ask any other that is running")
        })?;
        ensure!(
            incarnation.is_none_or(|expected| expected == overview.incarnation),
            "the station in {} is not running; another now answers at {url}",
            self.station
        );
        with_columns(|out| {
            if self.json {
                return Ok(writeln!(out, "{}", serde_json::to_string(&overview)?)?);
            }
            summary(out, &overview, &url)?;
            stations(out, &overview, self.all)?;
            Ok(events(out, &overview)?)
        })?;
        Ok(ExitCode::from(u8::from(overview.ailment.is_some())))
    }

    /// The monitor's URL, and if a folder named it, the incarnation that should answer there.
    fn locate(&self) -> Result<(String, Option<String>)> {
        let (given, file) = (&self.station, Path::new("state").join(ADDRESS_FILE));
        if given.contains(':') && !Path::new(given).is_dir() {
            let address = given.trim_start_matches("http://").trim_end_matches('/');
            return Ok((format!("http://{address}"), None));
        }
        let folder = station_folder(given.as_ref(), &file);
        let folder =
            folder.with_context(|| format!("no station with a monitor is running in {given}"))?;
        let text = std::fs::read_to_string(folder.join(file))?;
        let (url, incarnation) = text.split_once('\n').unwrap_or_default();
        Ok((url.to_owned(), Some(incarnation.trim().to_owned())))
    }
}

/// The first request makes the station send for the others' notes, so ask until they have come.
fn fetch(url: &str) -> Result<Overview> {
    let deadline = Instant::now() + PATIENCE;
    loop {
        let overview = fetch_once(url)?;
        if overview.complete || Instant::now() > deadline {
            return Ok(overview);
        }
        std::thread::sleep(Duration::from_millis(150));
    }
}

pub fn fetch_once(url: &str) -> Result<Overview> {
    let request = ureq::get(format!("{url}/overview.json")).config().proxy(None);
    let mut response = request.timeout_global(Some(Duration::from_secs(5))).build().call()?;
    Ok(serde_json::from_reader(io::BufReader::new(response.body_mut().as_reader()))?)
}

fn words(condition: Condition) -> String {
    condition.name().replace('_', " ")
}

fn millis(ms: u32) -> String {
    duration(f64::from(ms) / 1e3)
}

fn summary(out: &mut dyn Write, overview: &Overview, url: &str) -> io::Result<()> {
    let Overview { run, station, round, updates, .. } = overview;
    let (elapsed, planned) = (duration(overview.elapsed_s), duration(overview.planned_s.into()));
    writeln!(out, "run\t{run}: {elapsed} of {planned}, as seen from station {station} ({url})")?;
    overview.ailment.iter().try_for_each(|why| writeln!(out, "WARNING\tthere, {why}"))?;
    overview.diverging.iter().try_for_each(|how| writeln!(out, "WARNING\t{how}"))?;
    overview.overfitting.iter().try_for_each(|how| writeln!(out, "WARNING\t{how}"))?;
    if !overview.complete {
        writeln!(out, "WARNING\tsome stations' notes have yet to arrive, so they seem silent")?;
    }
    if overview.closed {
        writeln!(out, "closed\tthe model is final")?;
    }
    let undrained = overview.stations.iter().filter(|row| overview.undrained.contains(&row.id));
    if let Some(warning) = undrained_warning(undrained.map(|row| &*row.name)) {
        writeln!(out, "WARNING\t{warning}")?;
    }
    let leader = overview.leader.map_or("nobody in reach".into(), |id| format!("station {id}"));
    let period = duration(overview.round_ms / 1e3);
    writeln!(out, "round\t{round}, one every {period}, led by {leader}")?;
    let counts = Condition::ALL.into_iter().filter_map(|condition| {
        let count = overview.stations.iter().filter(|row| row.condition == condition).count();
        (count > 0).then(|| format!("{count} {}", words(condition)))
    });
    writeln!(out, "stations\t{}", counts.collect::<Vec<_>>().join(", "))?;
    let (full, down_weighted, refused) = (updates.full, updates.down_weighted, updates.refused);
    writeln!(out, "updates\t{full} in full, {down_weighted} down-weighted, {refused} refused")?;

    let latest = overview.recent.last().filter(|latest| latest.steps_per_s > 0.0);
    let Some(latest) = latest.filter(|_| overview.leader.is_some()) else { return Ok(()) };
    let first = overview.curve.first().map_or(latest.loss, |(_, loss)| *loss);
    let (loss, steps_per_s) = (latest.loss, latest.steps_per_s);
    writeln!(out, "steps\t{steps_per_s:.0} a second")?;
    if loss != 0.0 {
        writeln!(out, "loss\t{loss:.4}, from {first:.4}")?;
    }
    if let Some((_, now)) = overview.validation_curve.last() {
        let best = overview.validation_curve.iter().fold(*now, |best, (_, loss)| best.min(*loss));
        writeln!(out, "validation\t{now:.4}, and at best {best:.4}")?;
    }
    let (age, delivery) = (latest.staleness, latest.delivery_ms);
    let bound = overview.staleness_bound.unwrap_or(0);
    writeln!(out, "staleness\tmedian {} sweeps, worst {}, bound {bound}", age.p50, age.max)?;
    writeln!(out, "delivery\tmedian {}, worst {}", millis(delivery.p50), millis(delivery.max))
}

fn stations(out: &mut dyn Write, overview: &Overview, all: bool) -> io::Result<()> {
    let mut rows: Vec<_> = overview.stations.iter().collect();
    let mut left_out = 0;
    if !all {
        rows.retain(|row| row.condition != Condition::Well);
        rows.sort_by_key(|row| Reverse(row.condition));
        left_out = rows.drain(SHOWN_STATIONS.min(rows.len())..).count();
    }
    if !rows.is_empty() {
        let metrics = "HEARD\tPARENT\tSTEP\tLOSS\tLAG\tSTALENESS\tDELIVERY\tWAITING";
        writeln!(out, "\nID\tNAME\tREGION\tCONDITION\tREFUSED\t{metrics}")?;
    }
    rows.into_iter().try_for_each(|row| station(out, row))?;
    if left_out > 0 {
        writeln!(out, "and {left_out} more that need attention: use --all")?;
    }
    Ok(())
}

fn station(out: &mut dyn Write, row: &Row) -> io::Result<()> {
    let Row { id, name, region, updates, .. } = row;
    let part = row.metrics.and_then(|metrics| metrics.bottleneck);
    let part = part.filter(|_| row.condition != Condition::Silent);
    let condition =
        words(row.condition) + &part.map_or(String::new(), |part| format!(" ({})", part.name()));
    write!(out, "{id}\t{name}\t{region}\t{condition}\t{}\t", updates.refused)?;
    let Some((heard_s, metrics)) = row.heard_s.zip(row.metrics) else {
        return writeln!(out, "never{}", "\t-".repeat(7));
    };
    writeln!(
        out,
        "{} ago\t{}\t{}\t{:.4}\t{}\t{}\t{}\t{}",
        duration(heard_s),
        first_few(metrics.parent.as_slice()),
        millis(metrics.step_ms),
        metrics.loss,
        metrics.lag_rounds,
        metrics.staleness,
        millis(metrics.delivery_ms),
        metrics.waiting
    )
}

fn events(out: &mut dyn Write, overview: &Overview) -> io::Result<()> {
    if !overview.repairs.is_empty() {
        writeln!(out, "\nREPAIRED\tSTATIONS\tLOST PARENT\tWENT TO\tNO SEALS FOR\tWHY")?;
    }
    for line in overview.repairs.iter().take(SHOWN_EVENTS) {
        let (ago, who, to) = (duration(line.ago_s), first_few(&line.stations), first_few(&line.to));
        let silence = millis(line.silence_ms);
        writeln!(out, "{ago} ago\t{who}\t{}\t{to}\t{silence}\t{}", line.from, line.reason)?;
    }
    if !overview.refusals.is_empty() {
        writeln!(out, "\nREFUSED\tORIGIN\tUPDATES\tTHE OLDEST\tAGE\tWHY")?;
    }
    for line in overview.refusals.iter().take(SHOWN_EVENTS) {
        let (ago, origin, count) = (duration(line.ago_s), line.origin, line.count);
        writeln!(out, "{ago} ago\t{origin}\t{count}\t{}\t{}\t{}", line.id, line.age, line.reason)?;
    }
    Ok(())
}
