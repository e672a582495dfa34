//! Bytes from the disk: the frames of a file, what a node makes of the records, and the record.

#![no_main]

use std::cell::LazyCell;

use arbitrary::Arbitrary;
use bytes::Bytes;
use relaywood_fuzz::{Cluster, Splice, pick, spoil};
use relaywood_proto::{MS, StationId};
use relaywood_station::fuzzing::{append_frame, state_records};
use relaywood_station::record::Reader;

/// The length of the payload of a state file's first frame.
const LABEL_LEN: usize = 48;

thread_local! {
    static CLUSTER: LazyCell<Cluster> = LazyCell::new(|| {
        let mut cluster = Cluster::new(40);
        cluster.checkpoint();
        (0..6).for_each(|_| cluster.tick());
        cluster
    });
    static FOLDER: tempfile::TempDir = tempfile::tempdir().expect("a temporary folder");
}

#[derive(Arbitrary, Debug)]
enum Input<'a> {
    /// Sound frames, and then damage that their checksums do not cover.
    Frames(Vec<(&'a [u8], bool)>, Option<u16>, Vec<Splice<'a>>),
    /// Damage beneath sound checksums, as another version's files might look.
    Records {
        on_council: bool,
        changes: Vec<(u16, u16, Splice<'a>)>,
    },
    Record(Vec<&'a [u8]>, Vec<Splice<'a>>),
}

fn start_on_damaged_records(cluster: &Cluster, me: StationId, changes: Vec<(u16, u16, Splice)>) {
    let mut disk = cluster.disks[me.index()].clone();
    let files: Vec<_> = disk.keys().copied().collect();
    for (file, record, splice) in changes {
        let records = disk.get_mut(pick(&files, file).expect("it has files")).expect("its key");
        let Some(place) = usize::from(record).checked_rem(records.len()) else { continue };
        let mut bytes = records[place].to_vec();
        spoil(&mut bytes, &[splice]);
        records[place] = Bytes::from(bytes);
    }
    let Some(mut node) = cluster.start(me, &disk) else { return };
    for tick in 0..4 {
        node.handle_timeout(3000 * MS + tick * 500 * MS);
        while let Some(output) = node.poll_output() {
            if let relaywood_proto::Output::Write(ticket, _) = output {
                node.handle_synced(0, ticket);
            }
        }
    }
}

libfuzzer_sys::fuzz_target!(|input: Input| match input {
    Input::Frames(frames, placed_len, splices) => {
        let mut file = Vec::new();
        append_frame(&mut file, &[0; LABEL_LEN], true);
        frames.iter().for_each(|(payload, opens)| append_frame(&mut file, payload, *opens));
        let label_end = file.len() - frames.iter().map(|(p, _)| 12 + p.len()).sum::<usize>();
        spoil(&mut file, &splices);
        // A length is known only if the label is there to be read.
        let placed_len = placed_len.filter(|_| file.len() >= label_end).map(u64::from);
        let records = state_records(file, placed_len);
        assert!(!splices.is_empty() || records.iter().eq(frames.iter().map(|(p, _)| p)));
    }
    Input::Records { on_council, changes } => CLUSTER.with(|cluster| {
        start_on_damaged_records(cluster, StationId(u32::from(!on_council)), changes);
    }),
    Input::Record(frames, splices) => FOLDER.with(|folder| {
        let mut file = Vec::new();
        frames.iter().for_each(|payload| append_frame(&mut file, payload, false));
        spoil(&mut file, &splices);
        std::fs::write(folder.path().join("0.rec"), file).expect("room for a small file");
        for line in Reader::open(folder.path()).expect("the folder is there").flatten() {
            line.to_json(StationId(0));
        }
    }),
});
