//! What limits a station that does not keep the rules. `docs/threats.md` says what is left open.
//!
//! Every check is made by the receiver. One that an honest station could fail by bad luck only
//! delays it: the parcel is dropped, and its origins offer again. One that no honest station can fail
//! is an offence, and repeated offences lead to quarantine.

mod budget;
mod poisoning_detector;
mod quarantine;
mod rate_limiter;
mod sponsors;

pub(crate) use budget::{Budgets, Opening};
pub(crate) use poisoning_detector::Offer;
pub(crate) use quarantine::Quarantines;
pub(crate) use rate_limiter::{RateLimiter, Request};
pub use sponsors::Sponsors;
