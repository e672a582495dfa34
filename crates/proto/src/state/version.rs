//! Versions of the protocol, and how a run moves from one to the next without stopping.
//!
//! A *run* is at one version, which is in its metadata. A *build* speaks a range of them, and always
//! behaves as the run's version says: the same messages, the same seals and the same arithmetic. So
//! builds can be swapped one station at a time. Only then does the operator raise the run's version,
//! by a seal, and only after that seal may anything new be used.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A version of the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u8);

impl Version {
    /// The oldest that this build speaks. It is never later than the last release's newest.
    pub const OLDEST: Version = Version(7);
    /// The newest. Raise it for anything that the last release could not decode, or would work out
    /// differently, and use that thing only in runs that have reached it.
    pub const NEWEST: Version = Version(8);
    /// It added the operator's commands to change the rate and to roll back.
    pub(crate) const STEERING: Version = Version(8);

    /// Checks that a build whose newest version is this one can take part in a run that is at `run`.
    pub fn check(self, run: Version) -> Result<(), WrongBuild> {
        let is_spoken = (Version::OLDEST..=self).contains(&run);
        if is_spoken { Ok(()) } else { Err(WrongBuild { run, newest: self }) }
    }
}

impl Default for Version {
    fn default() -> Version {
        Version::NEWEST
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A build does not speak its run's version.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "the run is at version {run} of the protocol, and this build of Relaywood {}",
    if run > newest {
        format!("speaks only up to {newest}: install a newer one, and start it again")
    } else {
        "no longer speaks that: go back to the last one, and `relaywood upgrade` the run first".into()
    }
)]
pub struct WrongBuild {
    /// The run's version.
    pub run: Version,
    /// The build's newest.
    pub newest: Version,
}
