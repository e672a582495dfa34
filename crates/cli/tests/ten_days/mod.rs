//! What a long run needs of its operator: upgrades, another rate, a way back and a fresh start.

use relaywood_proto::Version;

use super::*;

/// The command at `$RELAYWOOD_OLDER`, or else this build, held to the version before its newest.
pub fn older_build() -> Command {
    std::env::var_os("RELAYWOOD_OLDER").map(Command::new).unwrap_or_else(|| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_relaywood"));
        command.env("RELAYWOOD_SPEAK_UP_TO", Version::OLDEST.to_string());
        command
    })
}
