//! A manifest in about a byte an update.
//!
//! Nearly every update is its origin's next one, at full weight, so only the origin needs saying.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Entry, Incarnation, Rejection, StationId, UpdateId, Verdict};

/// A sorted manifest, packed against each origin's latest update.
///
/// An entry is a varint: twice the distance from the previous entry's origin, plus one if the entry is
/// unusual. An unusual one is followed by its incarnation, sequence and verdict.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedManifest(pub Bytes);

/// The id expected of `origin`, given the entry before and the latest id known beforehand.
fn expected(
    origin: StationId,
    before: Option<&Entry>,
    latest: &impl Fn(StationId) -> Option<UpdateId>,
) -> Option<UpdateId> {
    let last = before.map(|entry| entry.id).filter(|id| id.origin == origin);
    let last = last.or_else(|| latest(origin))?;
    Some(UpdateId { sequence: last.sequence.wrapping_add(1), ..last })
}

impl PackedManifest {
    /// Packs `entries`, which are sorted. `latest` gives an origin's last id from earlier manifests.
    pub fn pack(entries: &[Entry], latest: impl Fn(StationId) -> Option<UpdateId>) -> Self {
        let mut bytes = Vec::with_capacity(entries.len() + 16);
        let mut before: Option<&Entry> = None;
        for entry in entries {
            let id = entry.id;
            let gap = u64::from(id.origin.0 - before.map_or(0, |entry| entry.id.origin.0));
            let usual =
                entry.verdict == Verdict::Full && expected(id.origin, before, &latest) == Some(id);
            let written = if usual {
                postcard::to_io(&(gap * 2), &mut bytes)
            } else {
                postcard::to_io(
                    &(gap * 2 + 1, id.incarnation, id.sequence, entry.verdict),
                    &mut bytes,
                )
            };
            written.expect("a vector takes any write");
            before = Some(entry);
        }
        PackedManifest(bytes.into())
    }

    /// Reverses [`pack`](Self::pack), given the same `latest`.
    pub fn unpack(
        &self,
        latest: impl Fn(StationId) -> Option<UpdateId>,
    ) -> Result<Vec<Entry>, Rejection> {
        let mut entries: Vec<Entry> = Vec::with_capacity(self.0.len());
        let mut rest = &self.0[..];
        while !rest.is_empty() {
            let entry = take_entry(&mut rest, entries.last(), &latest);
            entries.push(entry.ok_or(Rejection::Malformed("a manifest that does not decode"))?);
        }
        Ok(entries)
    }
}

fn take_entry(
    rest: &mut &[u8],
    before: Option<&Entry>,
    latest: &impl Fn(StationId) -> Option<UpdateId>,
) -> Option<Entry> {
    let head: u64;
    (head, *rest) = postcard::take_from_bytes(rest).ok()?;
    let gap = u32::try_from(head / 2).ok()?;
    let origin = StationId(before.map_or(0, |entry| entry.id.origin.0).checked_add(gap)?);
    if head.is_multiple_of(2) {
        return Some(Entry { id: expected(origin, before, latest)?, verdict: Verdict::Full });
    }
    let unusual: (Incarnation, u32, Verdict);
    (unusual, *rest) = postcard::take_from_bytes(rest).ok()?;
    let (incarnation, sequence, verdict) = unusual;
    Some(Entry { id: UpdateId { origin, incarnation, sequence }, verdict })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(origin: u32, sequence: u32) -> UpdateId {
        UpdateId { origin: StationId(origin), incarnation: Incarnation(7), sequence }
    }

    #[test]
    fn a_usual_entry_takes_one_byte_and_any_entry_round_trips() {
        let latest = |origin: StationId| Some(id(origin.0, 4));
        let full = |id| Entry { id, verdict: Verdict::Full };
        let mut entries = vec![full(id(0, 5)), full(id(3, 5)), full(id(3, 6)), full(id(60, 5))];
        assert_eq!(PackedManifest::pack(&entries, latest).0.len(), 4);

        entries.push(Entry { id: id(60, 6), verdict: Verdict::Refused { age: 900 } });
        entries.push(full(id(999, 2)));
        assert_eq!(PackedManifest::pack(&entries, latest).unpack(latest), Ok(entries));
    }
}
