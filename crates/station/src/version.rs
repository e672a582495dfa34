//! The versions of the protocol that this process speaks.

use relaywood_proto::Version;

/// This build's newest. `RELAYWOOD_SPEAK_UP_TO` makes it pass for an older build, to rehearse an upgrade.
pub fn newest_version() -> Version {
    let held = std::env::var("RELAYWOOD_SPEAK_UP_TO").ok().and_then(|text| text.parse().ok());
    held.map_or(Version::NEWEST, |held| Version(held).min(Version::NEWEST))
}
