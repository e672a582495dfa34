//! The commands given by a run's operator.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use relaywood_proto::{
    Change, Direction, Forecast, Genesis, Limit, Plan, Settings, Station, StationId, Stream, Trust,
};
use relaywood_station::Error;
use relaywood_station::deploy::{Card, Folder, Founding, Operator};
use relaywood_task::Mlp;

use crate::output::duration;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Found a run, and write the invitation for its stations
    Found(Found),
    /// List the run's stations, and bring the invitation up to date
    Roster(OperatorFolder),
    /// Add stations to a run, or take an old one's new address, region or link speed
    Add {
        #[command(flatten)]
        at: OperatorFolder,
        #[command(flatten)]
        cards: Cards,
    },
    /// Take a station off the roster for good
    Remove {
        #[command(flatten)]
        at: OperatorFolder,
        /// The station's name
        name: String,
    },
    /// Change how far a station is trusted
    Trust {
        #[command(flatten)]
        at: OperatorFolder,
        /// The station's name
        name: String,
        /// How far
        level: Level,
    },
    /// End training, and close the run without waiting for stations that are away
    Finish {
        #[command(flatten)]
        at: OperatorFolder,
        /// Train this much longer first, with the rate falling to match, as in "30m"
        #[arg(long, value_parser = humantime::parse_duration)]
        after: Option<Duration>,
    },
    /// Change the learning rate from now on
    Rate {
        #[command(flatten)]
        at: OperatorFolder,
        /// What the founding rate is multiplied by, as in 0.5. With 1 it is as it was at first
        factor: f32,
    },
    /// Take the model back to a checkpoint, and train on from there
    RollBack {
        #[command(flatten)]
        at: OperatorFolder,
        /// The checkpoint, as safetensors: see `relaywood export --older`
        checkpoint: PathBuf,
    },
    /// Move the run to this build's version of the protocol, once every station has the new build
    Upgrade {
        #[command(flatten)]
        at: OperatorFolder,
        /// Go on though some stations are away or have an older build. They wait until they have a newer one
        #[arg(long)]
        force: bool,
    },
    /// Found a new council, when a majority of the old one is gone for good
    Recover {
        #[command(flatten)]
        at: OperatorFolder,
        /// Go on even if updates that were reported as applied may be lost
        #[arg(long)]
        accept_loss: bool,
    },
}

#[derive(clap::Args)]
pub struct OperatorFolder {
    /// The operator's folder
    folder: PathBuf,
}

#[derive(clap::Args)]
#[group(required = true)]
pub struct Cards {
    /// The cards of fully trusted stations
    cards: Vec<PathBuf>,
    /// The cards of stations that may only be leaves, held to one station's allowance
    #[arg(long, value_name = "CARD", num_args = 1..)]
    partly_trusted: Vec<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Level {
    Full,
    Partial,
}

#[derive(clap::Args)]
pub struct Found {
    #[command(flatten)]
    at: OperatorFolder,
    #[command(flatten)]
    cards: Cards,
    /// The model's first weights, as safetensors
    #[arg(long, value_name = "FILE", required_unless_present_any = ["mlp", "from"])]
    weights: Option<PathBuf>,
    /// A station's folder in an old run, whose model and optimiser's settings the new run takes over.
    /// The weights are its latest, unless --weights gives others
    #[arg(long, value_name = "FOLDER")]
    from: Option<PathBuf>,
    /// Or the built-in MLP: its features, hidden widths and classes, as in 32,64,64,10
    #[arg(long, value_name = "WIDTHS", value_delimiter = ',', conflicts_with_all = ["weights", "from"])]
    mlp: Vec<NonZeroUsize>,
    /// How long training is meant to take, as in "10d" or "90s". The rate falls towards the end
    #[arg(long, value_parser = humantime::parse_duration, required_unless_present = "steps")]
    duration: Option<Duration>,
    /// Or how many steps the slow stations are to take. With both, whichever comes first
    #[arg(long)]
    steps: Option<NonZeroU32>,
    /// The learning rate, for the optimiser that the weights' file names, or else for synchronous SGD
    /// with momentum 0.9 [default: the file's own, or 0.1 for the built-in MLP]
    #[arg(long)]
    rate: Option<f32>,
    /// A name for people [default: the folder's]
    #[arg(long)]
    name: Option<String>,
    /// The L2 distance that one message can move the model [default: from the first weights]
    #[arg(long, value_parser = above_zero)]
    norm_bound: Option<f32>,
    /// Updates older than this many sweeps are down-weighted [default: from measured delays]
    #[arg(long)]
    staleness_bound: Option<u32>,
    /// Updates older than this many sweeps are refused [default: from measured delays]
    #[arg(long)]
    refuse_after: Option<u32>,
    /// The seats on the council [default: up to 7, by the roster's size]
    #[arg(long)]
    council_size: Option<u32>,
    /// What travels outward: `full` sums, or `coarse` changes of half a bit a parameter
    /// [default: coarse if the links or the model's size would make a sweep long]
    #[arg(long)]
    stream: Option<Stream>,
}

fn above_zero(text: &str) -> Result<f32, &'static str> {
    text.parse().ok().filter(|value| *value > 0.0).ok_or("it must be a number above zero")
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        match self {
            Command::Found(found) => found.run(),
            Command::Roster(at) => roster(at.open()?),
            Command::Add { at, cards } => add(at.open()?, cards.load()?),
            Command::Remove { at, name } => set_trust(at.open()?, &name, Trust::Removed),
            Command::Trust { at, name, level: Level::Full } => {
                set_trust(at.open()?, &name, Trust::Full)
            }
            Command::Trust { at, name, .. } => set_trust(at.open()?, &name, Trust::Partial),
            Command::Finish { at, after } => finish(at.open()?, after),
            Command::Rate { at, factor } => rate(at.open()?, factor),
            Command::RollBack { at, checkpoint } => roll_back(at.open()?, &checkpoint),
            Command::Upgrade { at, force } => upgrade(at.open()?, force),
            Command::Recover { at, accept_loss } => recover(at.open()?, accept_loss),
        }?;
        Ok(ExitCode::SUCCESS)
    }
}

impl OperatorFolder {
    fn open(&self) -> Result<Operator> {
        Ok(Operator::open(&self.folder)?)
    }
}

impl Cards {
    fn load(&self) -> Result<Vec<Station>> {
        let full = self.cards.iter().map(|path| (path, Trust::Full));
        let partial = self.partly_trusted.iter().map(|path| (path, Trust::Partial));
        full.chain(partial).map(|(path, trust)| Ok(Card::load(path)?.entry(trust))).collect()
    }
}

impl Found {
    fn run(self) -> Result<()> {
        let (folder, scratch) = (&self.at.folder, tempfile::tempdir()?);
        let folder_name = folder.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let founding = Founding {
            name: self.name.clone().unwrap_or(folder_name),
            stations: self.cards.load()?,
            weights: self.first_weights(scratch.path())?,
            rate: self.rate.or((!self.mlp.is_empty()).then_some(0.1)),
            planned_s: self.duration.map_or(Settings::NO_DEADLINE_S, |time| time.as_secs_f32()),
        };
        let operator = Operator::found(folder, founding, |settings| {
            settings.norm_bound = self.norm_bound.unwrap_or(settings.norm_bound);
            settings.planned_steps = self.steps.map(NonZeroU32::get);
            settings.staleness_bound = self.staleness_bound;
            settings.refuse_after = self.refuse_after;
            settings.council_size = self.council_size;
            settings.stream = self.stream.unwrap_or(settings.stream);
        })?;
        let genesis = operator.genesis();
        let (stations, parameters) = (genesis.roster.size(), genesis.settings.layout.parameters);
        println!("Founded '{}': {stations} stations, {parameters} parameters.", genesis.name);
        println!("{}", forecast(genesis));
        let council: Vec<_> = genesis.council.iter().map(|id| name_of(&operator, *id)).collect();
        println!("Training begins once the council is up: {}.", council.join(", "));
        println!("Send {} to every station.", operator.invitation().display());
        Ok(())
    }

    fn first_weights(&self, scratch: &Path) -> Result<PathBuf> {
        match (&self.from, &self.weights) {
            (Some(old), weights) => {
                let path = scratch.join("start.safetensors");
                Folder::open(old)?.export_start(weights.as_deref(), &path)?;
                Ok(path)
            }
            (None, Some(weights)) => Ok(weights.clone()),
            (None, None) => self.write_mlp(scratch),
        }
    }

    fn write_mlp(&self, folder: &Path) -> Result<PathBuf> {
        let widths: Vec<_> = self.mlp.iter().map(|width| width.get()).collect();
        let [features, hidden @ .., classes] = &widths[..] else {
            bail!("--mlp needs at least the features and the classes, as in 32,10");
        };
        let (mlp, path) = (Mlp::new(*features, hidden, *classes), folder.join("mlp.safetensors"));
        mlp.export(&mlp.init(rand::random()), &path)?;
        Ok(path)
    }
}

/// The sweep that a run can expect, and what limits it.
fn forecast(Genesis { settings, roster, council, .. }: &Genesis) -> String {
    let plan = Plan::new(settings, roster, council, &Default::default());
    let Forecast { sweep, limit, busiest } = plan.forecast(settings, roster);
    let Station { name, link_mbit, .. } = &roster.0[busiest.station.index()];
    let verb = if busiest.direction == Direction::Up { "send" } else { "receive" };
    let reason = match limit {
        Limit::Link => format!("what {name} must {verb} at {link_mbit} Mbit/s"),
        Limit::Arithmetic => "the arithmetic of a step".to_owned(),
        Limit::Settings => "the settings".to_owned(),
        Limit::Learning | Limit::Overload => "how fast the stations step".to_owned(),
    };
    let (about, sweep_s) =
        (if limit == Limit::Learning { "at least" } else { "about" }, sweep as f64 / 1e6);
    format!("Expect an optimiser step to take {about} {}, limited by {reason}.", duration(sweep_s))
}

fn name_of(operator: &Operator, id: StationId) -> String {
    operator.metadata().roster.0[id.index()].name.clone()
}

fn roster(mut operator: Operator) -> Result<()> {
    let statuses = operator.statuses()?;
    let metadata = operator.metadata();
    println!(
        "{:>4}  {:<20} {:>6} {:>6}  {:<8} {:<24} now",
        "id", "name", "region", "Mbit", "trust", "address"
    );
    for (id, station) in metadata.roster.iter() {
        let seat = if metadata.council.contains(&id) { "on the council, " } else { "" };
        let now = match statuses.iter().find(|(asked, _)| *asked == id).map(|(_, answer)| answer) {
            Some(Ok(status)) if status.leading => format!("leading, at round {}", status.round),
            Some(Ok(status)) => format!("{seat}at round {}", status.round),
            Some(Err(error)) => format!("{seat}{error}"),
            None => match metadata.ledger.account(id) {
                Some(account) => format!("last had an update in round {}", account.last_round),
                None => "has had no update sealed".to_owned(),
            },
        };
        let Station { name, region, link_mbit, .. } = station;
        let trust = if station.trust == Trust::Full { "full" } else { "partial" };
        let address = station.address.as_deref().unwrap_or("dials out");
        println!("{id:>4}  {name:<20} {region:>6} {link_mbit:>6}  {trust:<8} {address:<24} {now}");
    }
    Ok(())
}

fn add(mut operator: Operator, stations: Vec<Station>) -> Result<()> {
    operator.command(|operator| {
        let roster = operator.metadata().commanded_roster();
        let new: Vec<_> =
            stations.iter().filter(|s| roster.find(&s.key).is_none()).cloned().collect();
        Ok((!new.is_empty()).then_some(Change::Add(new)))
    })?;
    for station in stations {
        let roster = operator.metadata().commanded_roster();
        let id = roster.find(&station.key).context("the station has been removed meanwhile")?;
        // A fresh card never changes a station's trust.
        let entry = Station { trust: roster.0[id.index()].trust, ..station };
        if entry != roster.0[id.index()] {
            operator.command(|_| Ok(Some(Change::Amend(id, entry))))?;
        }
        println!("{} is station {id}.", name_of(&operator, id));
    }
    println!("Send {} to the new stations.", operator.invitation().display());
    Ok(())
}

fn set_trust(mut operator: Operator, name: &str, trust: Trust) -> Result<()> {
    operator.command(|operator| {
        let roster = operator.metadata().commanded_roster();
        let found = (0..).map(StationId).zip(roster.0).find(|(_, station)| station.name == name);
        let unknown =
            || Error::Refused(format!("no station is called {name}: see `relaywood roster`"));
        let (id, station) = found.ok_or_else(unknown)?;
        Ok((station.trust != trust).then_some(Change::Amend(id, Station { trust, ..station })))
    })?;
    let is_leaving = |operator: &Operator| {
        operator.metadata().admin.leaving.values().any(|station| station.name == name)
    };
    if is_leaving(&operator) {
        println!("The command is sealed. Waiting for {name} to give up its seat on the council.");
    }
    while is_leaving(&operator) {
        std::thread::sleep(Duration::from_millis(250));
        operator.refresh()?;
    }
    match trust {
        Trust::Full => println!("{name} is fully trusted."),
        Trust::Partial => println!("{name} is partly trusted."),
        Trust::Removed => println!("{name} is off the roster."),
    }
    Ok(())
}

fn finish(mut operator: Operator, after: Option<Duration>) -> Result<()> {
    if !operator.metadata().admin.closed {
        operator.command(|operator| {
            let at_s = operator.elapsed_s() + after.unwrap_or_default().as_secs_f32();
            Ok((!operator.metadata().admin.closed).then_some(Change::Finish { at_s }))
        })?;
    }
    if let Some(after) = after.filter(|_| !operator.metadata().admin.closed) {
        println!(
            "Training ends in {}, and then the run closes.",
            humantime::format_duration(after)
        );
        return Ok(());
    }
    println!("Training has ended. Waiting for the last updates to be sealed.");
    while !operator.metadata().admin.closed {
        std::thread::sleep(Duration::from_millis(250));
        operator.refresh()?;
    }
    println!(
        "The run has closed. `relaywood run` writes model.safetensors in each station's folder."
    );
    crate::output::undrained_in(&operator.metadata()).inspect(|warning| println!("{warning}"));
    Ok(())
}

fn rate(mut operator: Operator, factor: f32) -> Result<()> {
    operator.command(|operator| {
        Ok((operator.metadata().admin.rate_factor != Some(factor)).then_some(Change::Rate(factor)))
    })?;
    let rate = operator.genesis().settings.optimizer.rate;
    println!(
        "The rate is now {}, before the schedule. It was founded as {rate}.",
        rate.times(factor)
    );
    Ok(())
}

fn roll_back(mut operator: Operator, checkpoint: &Path) -> Result<()> {
    println!("Rolling back. If this is cut short, give the same command again.");
    let round = operator.roll_back(checkpoint)?;
    println!(
        "The model was {} after round {round}, and trains on from there.",
        checkpoint.display()
    );
    println!("The clock has not gone back: `relaywood finish --after` can give the run more time.");
    Ok(())
}

fn upgrade(mut operator: Operator, force: bool) -> Result<()> {
    operator.upgrade(force)?;
    println!("The run is at version {} of the protocol.", operator.metadata().admin.version);
    Ok(())
}

fn recover(mut operator: Operator, accept_loss: bool) -> Result<()> {
    println!("Making sure that the council has no leader.");
    let recovery = operator.recover(accept_loss)?;
    let (epoch, round, founder) =
        (recovery.epoch, recovery.round, name_of(&operator, recovery.founder));
    println!(
        "Epoch {epoch} goes on from round {round}. {founder} leads, and will fill the council."
    );
    if let given_up @ 1.. = recovery.newest_seen.since(round) {
        println!(
            "{given_up} later rounds were abandoned. Their origins will offer those updates again."
        );
    }
    println!("{} stations have been told, and will tell the rest.", recovery.told);
    Ok(())
}
