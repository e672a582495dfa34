//! The `relaywood` command.

mod builtin;
mod lab;
mod operator;
mod station;

use std::process::ExitCode;

use clap::Parser;

/// Train one model on many uneven, unreliable machines, with no central server.
#[derive(Parser)]
#[command(name = "relaywood", version)]
enum Command {
    /// Run and audit a whole cluster on this machine
    #[command(subcommand)]
    Lab(lab::Command),
    #[command(flatten)]
    Station(station::Command),
    #[command(flatten)]
    Operator(operator::Command),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Lab(command) => command.run(),
        Command::Station(command) => command.run(),
        Command::Operator(command) => command.run(),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {}", format!("{error:#}").trim_end());
        ExitCode::from(2)
    })
}
