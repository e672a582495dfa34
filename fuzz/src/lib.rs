//! What the fuzz targets share. Random bytes seldom get past a signature or a checksum, so the targets
//! start from what a small, real cluster says and writes, and the fuzzer chooses how to spoil it.

mod cluster;

use arbitrary::Arbitrary;

pub use cluster::{Cluster, Disk, LEAF, PARAMETERS, STATIONS};

/// One change to some bytes.
#[derive(Arbitrary, Debug)]
pub struct Splice<'a> {
    at: u16,
    removed: u8,
    inserted: &'a [u8],
}

/// Makes the changes. Most remove a byte or two, so that one number turns into another.
pub fn spoil(bytes: &mut Vec<u8>, splices: &[Splice]) {
    for splice in splices {
        let start = usize::from(splice.at) % (bytes.len() + 1);
        let end = bytes.len().min(start + usize::from(splice.removed));
        bytes.splice(start..end, splice.inserted.iter().copied());
    }
}

/// The element that `choice` picks, going round.
pub fn pick<T>(items: &[T], choice: u16) -> Option<&T> {
    items.get(usize::from(choice).checked_rem(items.len())?)
}
