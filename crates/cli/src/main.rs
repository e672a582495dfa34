//! The `relaywood` command.

mod lab;

use std::process::ExitCode;

use clap::Parser;

/// Train one model on many uneven, unreliable machines, with no central server.
#[derive(Parser)]
#[command(name = "relaywood", version)]
enum Command {
    /// Run and audit a whole cluster on this machine
    #[command(subcommand)]
    Lab(lab::Command),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Lab(command) => command.run(),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {}", format!("{error:#}").trim_end());
        ExitCode::from(2)
    })
}
