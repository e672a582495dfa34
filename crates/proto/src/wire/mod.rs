//! What stations say to each other, and how it is packed into bytes.

pub(crate) mod coder;
pub(crate) mod decoding;
pub(crate) mod ids;
pub(crate) mod manifest;
pub(crate) mod message;
pub(crate) mod schedule;
pub(crate) mod vector;
