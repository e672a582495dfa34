//! The `relaywood` command.

mod builtin;
mod history;
mod lab;
mod launch;
mod ledger;
mod logging;
mod operator;
mod output;
mod station;
mod status;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use relaywood_station::monitor::{STDERR, STDOUT};

/// Train one model on many uneven, unreliable machines, with no central server.
#[derive(Parser)]
#[command(name = "relaywood", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logging: logging::Logging,
}

#[derive(Subcommand)]
enum Command {
    /// Train a Python script as several stations on this machine. The same command resumes
    Launch(launch::Launch),
    /// Run and audit a whole cluster on this machine
    #[command(subcommand)]
    Lab(lab::Command),
    #[command(flatten)]
    Station(station::Command),
    #[command(flatten)]
    Operator(operator::Command),
    /// Show how the run is going, as any running station sees it
    ///
    /// The exit status is 0 if that station is well, 1 if it is not, and 2 if it does not answer.
    Status(status::Status),
    /// Show what became of updates, by station, update, round or verdict
    Ledger(ledger::Ledger),
    /// Print one station's own record, as JSON lines
    History(history::History),
}

fn main() -> ExitCode {
    let Arguments { command, logging } = Arguments::parse();
    logging.start();
    let outcome = match command {
        Command::Launch(command) => command.run(),
        Command::Lab(command) => command.run(),
        Command::Station(command) => command.run(),
        Command::Operator(command) => command.run(),
        Command::Status(command) => command.run(),
        Command::Ledger(command) => command.run(),
        Command::History(command) => command.run(),
    };
    STDOUT.flush();
    STDERR.flush();
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {}", format!("{error:#}").trim_end());
        ExitCode::from(2)
    })
}
