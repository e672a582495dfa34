//! Policy: the tree that stations aim for, and each one's choice of a parent. A mistake here costs time.

pub(crate) mod backoff;
pub(crate) mod congestion;
mod founding;
pub(crate) mod link_gauge;
pub(crate) mod links;
pub(crate) mod plan;
pub(crate) mod rebalancer;
pub(crate) mod uplink;
