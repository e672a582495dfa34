//! Records that are written, harmed and read back.

use std::fs;

use relaywood_optim::Rate;
use relaywood_proto::{self as proto, Event, Genesis, Roster, Seal, Settings, Signature, Trust};

use super::*;
use crate::{Config, Identity};

fn config(folder: &tempfile::TempDir) -> Config {
    let identity = Identity::generate();
    let roster = Roster(vec![proto::Station {
        name: "ash".to_owned(),
        key: identity.public_key(),
        region: 0,
        address: Some("127.0.0.1:1".to_owned()),
        link_mbit: 100.0,
        trust: Trust::Full,
    }]);
    let settings = Settings::new(&[1.0; 8], &[[8, 1]], &roster, Rate::Sgd(0.1), 600.0);
    let genesis = Genesis::new("record".to_owned(), settings, roster, &[1.0; 8], |_| true);
    let [state, record] = ["state", "record"].map(|name| folder.path().join(name));
    Config::new(genesis.into(), identity, state, record)
}

/// Writes one start's file, with a frame for each round's step, and gives its path.
fn write_steps(config: &Config, rounds: std::ops::Range<u64>) -> PathBuf {
    let mut recorder = Recorder::start(config, StationId(0), Incarnation(1)).unwrap();
    for round in rounds {
        recorder.add(&Event::Stepped { round: Round(round), moved: 1.0 });
        recorder.flush().unwrap();
    }
    files(&config.record).unwrap().pop().unwrap().1
}

/// The round of each step that is read, and none for each error.
fn read_steps(config: &Config) -> Vec<Option<u64>> {
    let step = |line: Result<Line>| match line.map(|line| line.fact) {
        Ok(Fact::Stepped { round, .. }) => Some(Some(round.0)),
        Ok(_) => None,
        Err(_) => Some(None),
    };
    Reader::open(&config.record).unwrap().filter_map(step).collect()
}

#[test]
fn an_unfinished_write_ends_its_file_without_an_error() {
    let folder = tempfile::tempdir().unwrap();
    let config = config(&folder);
    let path = write_steps(&config, 1..4);
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    write_steps(&config, 4..5);
    assert_eq!(read_steps(&config), [Some(1), Some(2), Some(4)]);
}

#[test]
fn damage_is_reported_once_and_the_next_file_is_still_read() {
    let folder = tempfile::tempdir().unwrap();
    let config = config(&folder);
    let path = write_steps(&config, 1..4);
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&path, bytes).unwrap();
    write_steps(&config, 4..5);
    assert_eq!(read_steps(&config), [Some(1), Some(2), None, Some(4)]);
}

#[test]
fn a_flood_of_rejections_takes_few_lines_and_is_counted_in_full() {
    let folder = tempfile::tempdir().unwrap();
    let config = config(&folder);
    let began = std::time::Instant::now();
    let mut recorder = Recorder::start(&config, StationId(0), Incarnation(1)).unwrap();
    for _ in 0..10_000 {
        let reason = Rejection::Malformed("noise");
        recorder.add(&Event::Rejected { peer: StationId(1), reason });
        recorder.flush().unwrap();
    }
    recorder.stop().unwrap();
    // Ten a second, besides the first and the one at the stop.
    let most_lines = 2 + began.elapsed().as_millis() as usize / 100;

    let count = |line: Result<Line>| match line.unwrap().fact {
        Fact::Rejected { count, .. } => Some(count),
        _ => None,
    };
    let counts: Vec<u32> = Reader::open(&config.record).unwrap().filter_map(count).collect();
    assert_eq!(counts.iter().sum::<u32>(), 10_000);
    assert!(counts.len() <= most_lines, "{counts:?}");
}

#[test]
fn a_refusal_of_our_own_update_is_synced_without_a_compaction() {
    let folder = tempfile::tempdir().unwrap();
    let mut recorder = Recorder::start(&config(&folder), StationId(0), Incarnation(1)).unwrap();
    let id = UpdateId { origin: StationId(0), incarnation: Incarnation(1), sequence: 0 };
    let mut is_synced_after = |verdict| {
        recorder.add(&Event::Settled { id, outcome: Some((Round(1), verdict)) });
        recorder.flush().unwrap();
        recorder.refusal_sync.take().into_iter().for_each(|sync| sync.join().unwrap());
        recorder.unsynced.is_empty()
    };
    assert!(!is_synced_after(Verdict::Full));
    assert!(is_synced_after(Verdict::Refused { age: 999 }));
}

/// The event of a round whose one update is refused if the round is a multiple of 100.
fn applied(round: u64) -> Event {
    let id = UpdateId { origin: StationId(0), incarnation: Incarnation(1), sequence: round as u32 };
    let is_refused = round.is_multiple_of(100);
    let verdict = if is_refused { Verdict::Refused { age: 999 } } else { Verdict::Full };
    let seal = Seal {
        round: Round(round),
        previous: Digest::default(),
        manifest: PackedManifest::pack(&[], |_| None),
        stations: 1,
        round_params: None,
        step: None,
        sum: Digest::default(),
        coarse: None,
        checksum: 0,
        state: Digest::default(),
        metadata: Digest::default(),
        horizon: Round(round),
        stable: Round(0),
        term: 1,
        elapsed_ms: 0,
        period_us: 0,
        amendments: Vec::new(),
        signer: StationId(0),
        signature: Signature::default(),
    };
    Event::Applied { seal: seal.into(), manifest: [Entry { id, verdict }].into(), sum_bytes: None }
}

#[test]
fn verdicts_in_abandoned_seals_are_not_listed() {
    let folder = tempfile::tempdir().unwrap();
    let config = config(&folder);
    let mut recorder = Recorder::start(&config, StationId(0), Incarnation(1)).unwrap();
    (98..=101).for_each(|round| recorder.add(&applied(round)));
    recorder.add(&Event::Abandoned { stable: Round(98) });
    (105..=107).for_each(|round| recorder.add(&applied(round)));
    // After a restart, round 106 comes again with the update that 107 had.
    let Event::Applied { seal, manifest, .. } = applied(107) else { unreachable!() };
    let seal = Seal { round: Round(106), term: 2, ..Seal::clone(&seal) }.into();
    recorder.add(&Event::Applied { seal, manifest, sum_bytes: None });
    recorder.stop().unwrap();

    let mut listed = Vec::new();
    let list = |Ruling { round, entry, .. }| -> Result<()> {
        listed.push((round.0, entry.id.sequence));
        Ok(())
    };
    each_verdict(&config.record, list).unwrap();
    assert_eq!(listed, [(98, 98), (105, 105), (106, 107)]);
}

#[test]
fn a_long_record_keeps_to_its_limit_and_still_lists_every_refusal_once() {
    let folder = tempfile::tempdir().unwrap();
    let config = Config { record_limit: 100_000, ..config(&folder) };
    let mut recorder = Recorder::start(&config, StationId(0), Incarnation(1)).unwrap();
    for round in 1..=5000 {
        recorder.add(&applied(round));
        recorder.flush().unwrap();
    }
    recorder.stop().unwrap();
    let all_files =
        [config.record.clone(), config.record.join(REFUSALS)].map(|f| files(&f).unwrap());
    let len: u64 = all_files.iter().flatten().map(|(_, path)| path.metadata().unwrap().len()).sum();
    assert!((60_000..=100_000).contains(&len), "{len}");

    let (mut full, mut refused) = (Vec::new(), Vec::new());
    let list = |Ruling { round, entry, .. }| -> Result<()> {
        assert_eq!(u64::from(entry.id.sequence), round.0);
        if entry.verdict == Verdict::Full { &mut full } else { &mut refused }.push(round.0);
        Ok(())
    };
    let coverage = each_verdict(&config.record, list).unwrap();
    refused.sort_unstable();
    assert_eq!(refused, Vec::from_iter((100..=5000).step_by(100)));
    let first_kept = coverage.skipped()[0].end() + 1;
    assert_eq!(full, Vec::from_iter((first_kept..=5000).filter(|round| round % 100 != 0)));

    let mut reader = Reader::open(&config.record).unwrap();
    assert!(reader.lacks_its_beginning() && coverage.damage.is_empty());
    assert!(matches!(reader.next().unwrap().unwrap().fact, Fact::Continued { .. }));
}
