//! The byte formats without sockets or files, for the targets in `fuzz/`. No other build has this.

use std::pin::pin;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;

use crate::frame::Header;
use crate::net::Assembler;

/// The messages in what a connection has carried, up to the first break in its framing.
pub fn deframe(mut stream: &[u8], max_len: usize) -> Vec<Vec<u8>> {
    let mut assembler = Assembler::new(max_len);
    let next =
        || match pin!(assembler.next(&mut stream)).poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(Ok(Ok(message))) => Some(message),
            _ => None,
        };
    std::iter::from_fn(next).collect()
}

/// Adds a frame, with sound checksums, to a file's bytes.
pub fn append_frame(file: &mut Vec<u8>, payload: &[u8], opens_commit: bool) {
    file.extend(Header::of(payload, opens_commit).encode(file.len() as u64));
    file.extend(payload);
}

/// The records that a station would take from a state file with these bytes.
pub fn state_records(file: Vec<u8>, placed_len: Option<u64>) -> Vec<Bytes> {
    crate::disk::scan(&file.into(), placed_len).0.records
}
