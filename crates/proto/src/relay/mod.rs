//! Adding up the sums of open rounds, and passing them along the tree.

pub(crate) mod children;
pub(crate) mod sums;
