//! Relaywood's protocol, with no I/O.
