//! Safety: what follows from the seals alone, and how it is checked and kept on disk.

pub(crate) mod absent;
pub(crate) mod admin;
pub(crate) mod bound;
pub(crate) mod certificates;
pub(crate) mod chain;
pub(crate) mod checkpoint;
#[cfg(test)]
pub(crate) mod fixtures;
pub(crate) mod flips;
pub(crate) mod follower;
pub(crate) mod genesis;
pub(crate) mod halt;
pub(crate) mod layout;
pub(crate) mod ledger;
pub(crate) mod quorum;
pub(crate) mod replay;
pub(crate) mod replica;
pub(crate) mod rollback;
pub(crate) mod roster;
pub(crate) mod seal;
pub(crate) mod seal_log;
pub(crate) mod storage;
pub(crate) mod term;
pub(crate) mod update;
pub(crate) mod version;
