//! Policy: when rounds close. A mistake here costs time.

pub(crate) mod latency_gauge;
pub(crate) mod schedule;
