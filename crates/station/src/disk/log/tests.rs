//! Crash tests: every state in which a crash, or a bad disk, can leave a file.

use std::ops::Range;

use super::*;

const OWNER: Digest = Digest([7; 32]);

/// A file of three commits: a replacement with two records, one appended, and then two more.
struct Sample {
    _folder: tempfile::TempDir,
    path: PathBuf,
    bytes: Vec<u8>,
    records: Vec<Bytes>,
    last_commit: Range<usize>,
}

impl Sample {
    fn new() -> Sample {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("outbox");
        let lens = [40, 30, 50, 1200, 60];
        let records: Vec<_> = (1..).zip(lens).map(|(i, len)| Bytes::from(vec![i; len])).collect();
        let (mut log, _) = Log::open(path.clone(), OWNER).unwrap();
        log.replace(&records[..2]).unwrap();
        log.append(&records[2..3]).unwrap();
        let start = log.synced_len as usize;
        log.append(&records[3..]).unwrap();
        let last_commit = start..log.synced_len as usize;
        let mut bytes = fs::read(&path).unwrap();
        // Enough of the zeros to cover the next sector.
        bytes.truncate(last_commit.end + 600);
        Sample { _folder: folder, path, last_commit, bytes, records }
    }

    fn is_restored(&self) -> bool {
        let (contents, len) = Log::peek(&self.path, OWNER).unwrap();
        contents.damage.is_none()
            && contents.records == self.records
            && len as usize == self.last_commit.end
    }
}

fn read(bytes: &[u8]) -> Contents {
    let bytes = Bytes::copy_from_slice(bytes);
    let label = frame_at(&bytes, 0).and_then(|(_, label)| parse_label(&label));
    scan(&bytes, label.map(|(_, placed_len)| placed_len)).0
}

#[test]
fn a_last_commit_cut_at_any_byte_costs_only_itself() {
    let sample = Sample::new();
    for len in sample.last_commit.clone() {
        let contents = read(&sample.bytes[..len]);
        assert_eq!(contents.damage, None, "cut at {len}");
        assert!(contents.records.len() >= 3 && sample.records.starts_with(&contents.records));
    }
}

#[test]
fn any_sectors_of_the_last_commit_may_be_missing() {
    let sample = Sample::new();
    for missing in 1..1 << sample.bytes.len().div_ceil(512) {
        let mut bytes = sample.bytes.clone();
        let lost = sample.last_commit.clone().filter(|at| missing >> (at / 512) & 1 == 1);
        lost.for_each(|at| bytes[at] = 0);
        let contents = read(&bytes);
        assert_eq!(contents.damage, None, "sectors {missing:b}");
        assert!(contents.records.len() >= 3 && sample.records.starts_with(&contents.records));
    }
}

#[test]
fn a_flipped_bit_anywhere_is_damage_and_costs_at_most_its_own_record() {
    let sample = Sample::new();
    for at in 0..sample.last_commit.end {
        let mut bytes = sample.bytes.clone();
        bytes[at] ^= 0x10;
        let contents = read(&bytes);
        assert!(contents.damage.is_some(), "a flip at {at}");
        assert!(contents.records.len() >= 4);
        assert!(contents.records.iter().all(|record| sample.records.contains(record)));
    }
}

#[test]
fn a_hole_or_a_cut_in_what_was_synced_is_not_mistaken_for_a_torn_tail() {
    let sample = Sample::new();
    let mut holed = sample.bytes.clone();
    holed[sample.last_commit.start - 62..sample.last_commit.start].fill(0);
    assert!(read(&holed).damage.is_some());
    for len in 0..sample.last_commit.start - 62 {
        assert!(read(&sample.bytes[..len]).damage.is_some(), "cut at {len}");
    }
}

#[test]
fn appends_follow_on_from_a_repaired_tail() {
    let sample = Sample::new();
    fs::write(&sample.path, &sample.bytes[..sample.last_commit.start + 700]).unwrap();
    let (mut log, _) = Log::open(sample.path.clone(), OWNER).unwrap();
    log.append(&sample.records[3..]).unwrap();
    assert!(sample.is_restored());
}

#[test]
fn a_crash_during_a_replacement_leaves_the_old_contents() {
    let sample = Sample::new();
    fs::write(sample.path.with_extension("new"), b"half a draft").unwrap();
    let (mut log, contents) = Log::open(sample.path.clone(), OWNER).unwrap();
    assert_eq!(contents.records, sample.records);
    log.replace(&sample.records[..1]).unwrap();
    assert_eq!(Log::open(sample.path.clone(), OWNER).unwrap().1.records, sample.records[..1]);
}

#[cfg(target_os = "linux")]
#[test]
fn after_a_full_disk_the_commit_is_written_again_from_its_start() {
    let sample = Sample::new();
    fs::write(&sample.path, &sample.bytes[..sample.last_commit.start]).unwrap();
    let (mut log, _) = Log::open(sample.path.clone(), OWNER).unwrap();
    log.handle = Some(OpenOptions::new().write(true).open("/dev/full").unwrap());
    let error = log.append(&sample.records[3..]).unwrap_err();
    assert!(error.to_string().contains("make room"), "{error}");

    // What a failed write leaves behind is not to be relied on.
    let spoilt = [&sample.bytes[..sample.last_commit.start], &[0xff; 5000]].concat();
    fs::write(&sample.path, spoilt).unwrap();
    log.append(&sample.records[3..]).unwrap();
    assert!(sample.is_restored());
}

#[test]
fn another_stations_file_is_refused() {
    let sample = Sample::new();
    let error = Log::open(sample.path.clone(), Digest([8; 32])).err().unwrap();
    assert!(error.to_string().contains("another run or another station"));
}
