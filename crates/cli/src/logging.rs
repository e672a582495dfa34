//! Log lines on standard error.

use clap::{Args, ValueEnum};
use relaywood_station::monitor::{LevelFilter, log_to_stderr};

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
        log_to_stderr(self.log, matches!(self.log_format, Format::Json));
    }
}
