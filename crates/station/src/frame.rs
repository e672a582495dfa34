//! The checksummed frames of which every file is made. See `docs/disk.md`.

/// The bytes before a frame's payload.
pub const HEADER_LEN: usize = 12;
const OPENS_COMMIT: u32 = 1 << 31;
const SECTOR_LEN: usize = 512;

/// What precedes a payload.
#[derive(Clone, Copy)]
pub struct Header {
    /// The payload's length.
    pub len: usize,
    /// Whether everything before this frame had been synced when it was written.
    pub opens_commit: bool,
    payload_crc: u32,
}

impl Header {
    pub fn of(payload: &[u8], opens_commit: bool) -> Header {
        Header { len: payload.len(), opens_commit, payload_crc: crc32fast::hash(payload) }
    }

    /// The header's own checksum covers its place in the file, so that a frame means nothing anywhere
    /// else, such as inside another's payload.
    pub fn encode(self, offset: u64) -> [u8; HEADER_LEN] {
        let word = self.len as u32 | if self.opens_commit { OPENS_COMMIT } else { 0 };
        let mut bytes = [0; HEADER_LEN];
        bytes[..4].copy_from_slice(&word.to_le_bytes());
        bytes[4..8].copy_from_slice(&self.payload_crc.to_le_bytes());
        let mut crc = crc32fast::Hasher::new();
        crc.update(&offset.to_le_bytes());
        crc.update(&bytes[..8]);
        bytes[8..].copy_from_slice(&crc.finalize().to_le_bytes());
        bytes
    }

    /// The header at the start of `bytes`, if a sound one was written at `offset`.
    pub fn decode(bytes: &[u8], offset: u64) -> Option<Header> {
        let (word, rest) = bytes.split_first_chunk()?;
        let word = u32::from_le_bytes(*word);
        let header = Header {
            len: (word & !OPENS_COMMIT) as usize,
            opens_commit: word & OPENS_COMMIT != 0,
            payload_crc: u32::from_le_bytes(*rest.first_chunk()?),
        };
        bytes.starts_with(&header.encode(offset)).then_some(header)
    }

    pub fn matches(&self, payload: &[u8]) -> bool {
        payload.len() == self.len && crc32fast::hash(payload) == self.payload_crc
    }
}

/// Whether the part of some sector that `bytes` cover is all zeros. That is how a write that never
/// reached the disk reads back.
pub fn has_unwritten_sector(bytes: &[u8], offset: u64) -> bool {
    let to_boundary = SECTOR_LEN - (offset % SECTOR_LEN as u64) as usize;
    let (first, rest) = bytes.split_at(to_boundary.min(bytes.len()));
    let blank = |part: &[u8]| part.iter().all(|byte| *byte == 0);
    blank(first) || rest.chunks(SECTOR_LEN).any(blank)
}
