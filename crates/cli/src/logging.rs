//! Log lines on standard error.

use std::io::{IsTerminal, stderr};

use clap::{Args, ValueEnum};
use tracing_subscriber::filter::LevelFilter;

#[derive(Args)]
#[command(next_help_heading = "Logging")]
pub struct Logging {
    /// The least important lines to log: error, warn, info or debug
    #[arg(
        long,
        global = true,
        env = "RELAYWOOD_LOG",
        default_value = "info",
        value_name = "LEVEL"
    )]
    log: LevelFilter,
    /// How to write them
    #[arg(
        long,
        global = true,
        env = "RELAYWOOD_LOG_FORMAT",
        default_value = "text",
        value_name = "FORMAT"
    )]
    log_format: Format,
}

#[derive(Clone, Copy, ValueEnum)]
enum Format {
    Text,
    Json,
}

impl Logging {
    pub fn start(&self) {
        let lines = tracing_subscriber::fmt().with_writer(stderr).with_max_level(self.log);
        // A log that cannot be written must not stop a station.
        let lines = lines.with_target(false).log_internal_errors(false);
        match self.log_format {
            Format::Text => lines.with_ansi(stderr().is_terminal()).init(),
            Format::Json => lines.json().flatten_event(true).init(),
        }
    }
}
