//! The wall clock, which the lab and every station's record share.

use std::time::{SystemTime, UNIX_EPOCH};

/// One second.
pub const SECOND_US: u64 = 1_000_000;

pub fn now_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_micros() as u64)
}

/// The seconds from one moment to another, or zero if it is not later.
pub fn seconds(from_us: u64, to_us: u64) -> f64 {
    to_us.saturating_sub(from_us) as f64 / SECOND_US as f64
}
