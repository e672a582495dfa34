//! Stations in one process, with real sockets and real files.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use relaywood_optim::Rate;
use relaywood_proto::{
    self as proto, Bottleneck, Flip, FragmentId, Genesis, Halt, Roster, Settings, StationId, Trust,
    UpdateId,
};
use relaywood_station::monitor::Monitoring;
use relaywood_station::record::{Fact, Reader};
use relaywood_station::{Config, Error, Identity, Station, prepare_state};

const PARAMETERS: usize = 300;

struct Run {
    folder: tempfile::TempDir,
    genesis: Arc<Genesis>,
}

fn identity(station: u32) -> Identity {
    Identity::from_seed([station as u8; 32])
}

impl Run {
    fn found(stations: u32) -> Run {
        Run::found_with(stations, |_| {})
    }

    fn found_with(stations: u32, adjust: impl FnOnce(&mut Settings)) -> Run {
        let ports: Vec<_> = (0..stations).map(|_| TcpListener::bind("127.0.0.1:0")).collect();
        let entries = (0..).zip(ports).map(|(i, port)| proto::Station {
            name: format!("station-{i}"),
            key: identity(i).public_key(),
            region: i,
            address: Some(port.unwrap().local_addr().unwrap().to_string()),
            link_mbit: 100.0,
            trust: Trust::Full,
        });
        let (roster, weights) = (Roster(entries.collect()), [1.0; PARAMETERS]);
        let mut settings =
            Settings::new(&weights, &[[weights.len(), 1]], &roster, Rate::Sgd(0.05), 600.0);
        adjust(&mut settings);
        let genesis = Genesis::new("test".to_owned(), settings, roster, &weights, |_| true);
        let run = Run { folder: tempfile::tempdir().unwrap(), genesis: Arc::new(genesis) };
        for i in 0..stations {
            prepare_state(&run.config(i).state, &run.genesis, StationId(i)).unwrap();
        }
        run
    }

    fn config(&self, station: u32) -> Config {
        let folder = |name| self.folder.path().join(format!("{name}-{station}"));
        let genesis = self.genesis.clone();
        let mut config = Config::new(genesis, identity(station), folder("state"), folder("record"));
        config.weights = Some(vec![1.0; PARAMETERS]);
        config
    }

    fn start(&self, station: u32) -> Station {
        Station::start(self.config(station)).unwrap()
    }

    fn facts(&self, station: u32) -> impl Iterator<Item = Fact> {
        Reader::open(&self.config(station).record).unwrap().map(|line| line.unwrap().fact)
    }
}

fn wait_for<T>(what: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// Descends |w|² until every station has had `updates` more accepted, and then lets them settle.
fn train(stations: &[Station], updates: u64) {
    let accepted = |station: &Station| station.status().unwrap().accepted;
    let goals: Vec<_> = stations.iter().map(|station| accepted(station) + updates).collect();
    let mut trainers: Vec<_> = stations.iter().map(|s| (s.trainer(), [0.0; PARAMETERS])).collect();
    wait_for("updates to be accepted", || {
        for (trainer, weights) in &mut trainers {
            if trainer.read(weights).unwrap() {
                trainer.submit(weights, 1.0).unwrap();
            }
        }
        stations.iter().zip(&goals).all(|(station, goal)| accepted(station) >= *goal).then_some(())
    });
}

fn accepted_ids(facts: impl Iterator<Item = Fact>) -> impl Iterator<Item = UpdateId> {
    facts.filter_map(|fact| if let Fact::Accepted(update) = fact { Some(update.id) } else { None })
}

#[test]
fn stations_train_one_model_through_a_restart_and_their_records_agree() {
    let run = Run::found(5);
    let mut stations: Vec<_> = (0..5).map(|i| run.start(i)).collect();
    train(&stations, 10);
    stations[4].stop().unwrap();
    stations[4] = run.start(4);
    train(&stations, 10);

    let accepted: BTreeSet<_> = (0..5).flat_map(|i| accepted_ids(run.facts(i))).collect();
    assert!(accepted.len() >= 100);
    let applied = wait_for("every accepted update to be applied", || {
        let seals =
            run.facts(0).filter_map(|f| if let Fact::Applied(a) = f { Some(a) } else { None });
        let applied: Vec<_> = seals.flat_map(|seal| seal.manifest).map(|entry| entry.id).collect();
        accepted.iter().all(|id| applied.contains(id)).then_some(applied)
    });
    assert_eq!(applied.iter().collect::<BTreeSet<_>>().len(), applied.len());

    let (ours, theirs) = wait_for("two stations at one round", || {
        let models = (stations[0].sealed_model().unwrap()?, stations[4].sealed_model().unwrap()?);
        (models.0.0 == models.1.0).then_some(models)
    });
    assert_eq!(ours, theirs);
    assert!(ours.1.iter().all(|weight| weight.abs() < 1.0));

    for line in Reader::open(&run.config(4).record).unwrap() {
        let json: serde_json::Value =
            serde_json::from_str(&line.unwrap().to_json(StationId(4))).unwrap();
        assert_eq!(json["station"], 4);
    }
}

#[test]
fn a_leader_whose_bits_flip_is_repaired_three_times_and_then_halts() {
    let run = Run::found(4);
    let stations: Vec<_> = (0..4).map(|i| run.start(i)).collect();
    train(&stations, 5);
    let faulty =
        wait_for("a leader", || stations.iter().find(|s| s.status().unwrap().node.leading));
    let places = [Flip::Fragment(FragmentId(0)), Flip::Ledger, Flip::Steps(1), Flip::Ledger];
    for (count, place) in (1..).zip(places) {
        assert!(faulty.flip_bit(place, 30));
        wait_for("a report", || (faulty.status().unwrap().corruptions == count).then_some(()));
        if count < 4 {
            train(&stations, 5);
        }
    }
    let halted = wait_for("a halt", || faulty.check_working().err());
    assert!(matches!(halted, Error::Halted(Halt::FaultyMachine(_))), "{halted}");
    let is_report = |fact: &Fact| matches!(fact, Fact::Trouble(what) if what.contains("flipped"));
    assert_eq!(run.facts(faulty.id().0).filter(is_report).count(), 4);

    let faulty = faulty.id();
    let healthy: Vec<_> = stations.into_iter().filter(|station| station.id() != faulty).collect();
    train(&healthy, 5);
    for station in &healthy {
        let status = station.status().unwrap();
        assert_eq!((status.corruptions, status.rejected), (0, 0));
        let (_, weights) = wait_for("the model", || station.sealed_model().unwrap());
        assert!(weights.iter().all(|weight| weight.abs() < 1.0));
    }
}

#[test]
fn a_gradient_that_is_not_finite_is_refused_whole() {
    let run = Run::found(1);
    let station = run.start(0);
    let (mut trainer, mut weights) = (station.trainer(), [0.0; PARAMETERS]);
    assert!(matches!(trainer.submit(&weights, 1.0), Err(Error::NoModel)));
    wait_for("the model", || trainer.read(&mut weights).unwrap().then_some(()));
    weights[PARAMETERS - 1] = f32::INFINITY;
    assert!(matches!(trainer.submit(&weights, 1.0), Err(Error::NotFinite)));
    assert!(matches!(trainer.submit(&weights[1..], 1.0), Err(Error::WrongLength { .. })));
    assert_eq!(station.status().unwrap().steps, 0);

    station.stop().unwrap();
    assert!(matches!(trainer.read(&mut weights), Err(Error::Stopped)));
}

#[test]
fn a_station_of_another_run_is_told_so() {
    let run = Run::found(3);
    let _others = [run.start(0), run.start(1)];
    let mut config = run.config(2);
    config.genesis = Arc::new(Genesis { name: "other".to_owned(), ..(*run.genesis).clone() });
    config.state = run.folder.path().join("other");
    let stranger = Station::start(config).unwrap();
    let reason = wait_for("a refusal", || stranger.status().unwrap().join_failure);
    assert!(reason.contains("you are in run"), "{reason}");
}

#[test]
fn idle_and_babbling_strangers_do_not_keep_stations_out() {
    let run = Run::found(3);
    let first = run.start(0);
    let address = run.genesis.roster.0[0].address.as_deref().unwrap();
    let mut strangers: Vec<_> = (0..300).map(|_| TcpStream::connect(address).unwrap()).collect();
    strangers[0].write_all(&[0xff; 1000]).unwrap();
    train(&[first, run.start(1), run.start(2)], 3);
}

#[test]
fn a_folder_or_a_port_in_use_is_named() {
    let run = Run::found(2);
    let _first = run.start(0);
    assert!(matches!(Station::start(run.config(0)), Err(Error::Locked(_))));

    let mut config = run.config(1);
    config.listen.clone_from(&run.genesis.roster.0[0].address);
    let error = Station::start(config).err().unwrap().to_string();
    assert!(error.contains("whatever uses that port"), "{error}");
}

/// Gives the payload of one of a state file's frames to `change`, and mends the frame's checksums.
fn rewrite_frame(path: &std::path::Path, frame: usize, change: impl FnOnce(&mut [u8])) {
    let mut bytes = std::fs::read(path).unwrap();
    let len = |at: usize| u32::from_le_bytes(bytes[at..at + 4].try_into().unwrap()) << 1 >> 1;
    let at = (0..frame).fold(0, |at, _| at + 12 + len(at) as usize);
    let payload = at + 12..at + 12 + len(at) as usize;
    change(&mut bytes[payload.clone()]);
    let checksum = crc32fast::hash(&bytes[payload]);
    bytes[at + 4..at + 8].copy_from_slice(&checksum.to_le_bytes());
    let checksum = crc32fast::hash(&[&(at as u64).to_le_bytes(), &bytes[at..at + 8]].concat());
    bytes[at + 8..at + 12].copy_from_slice(&checksum.to_le_bytes());
    std::fs::write(path, bytes).unwrap();
}

#[test]
fn a_file_of_another_version_or_of_nonsense_halts_the_station_and_is_left_alone() {
    let run = Run::found(1);
    train(&[run.start(0)], 3);
    let state = run.config(0).state;
    let names = ["outbox", "council", "metadata", "fragment-0000"];
    let files = || names.map(|name| std::fs::read(state.join(name)).unwrap());
    for (name, sound) in names.into_iter().zip(files()) {
        for cause in ["other_version", "undecodable"] {
            match cause {
                "other_version" => rewrite_frame(&state.join(name), 0, |label| label[7] += 1),
                _ => rewrite_frame(&state.join(name), 1, |record| record.fill(0xff)),
            }
            let (before, mut config) = (files(), run.config(0));
            config.monitor = Monitoring::At("127.0.0.1:0".to_owned());
            let station = Station::start(config).unwrap();
            let address = station.monitor_url().unwrap().replace("http://", "");

            let error = station.trainer().read(&mut [0.0; PARAMETERS]).unwrap_err().to_string();
            assert!(error.contains(name) && error.contains("the build that wrote it"), "{error}");
            assert!(ask(&address, "GET /health").contains(&error));
            let metric = format!("relaywood_halted{{cause=\"{cause}\"}} 1");
            assert!(ask(&address, "GET /metrics").contains(&metric));
            station.stop().unwrap();
            // The zeros that were written ahead of a log's end may have been cut off.
            let is_kept = |(old, new): (&Vec<u8>, Vec<u8>)| {
                old.strip_prefix(&*new).is_some_and(|rest| rest.iter().all(|byte| *byte == 0))
            };
            assert!(before.iter().zip(files()).all(is_kept), "{cause} in {name}");
            std::fs::write(state.join(name), &sound).unwrap();
        }
    }
    train(&[run.start(0)], 3);
}

fn ask(address: &str, request: &str) -> String {
    let (mut stream, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
    write!(stream, "{request} HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut answer).map(|_| answer).unwrap()
}

#[test]
fn the_health_check_says_why_a_station_is_alone_and_its_port_is_freed() {
    let run = Run::found(3);
    let mut config = run.config(0);
    config.monitor = Monitoring::At("127.0.0.1:0".to_owned());
    let first = Station::start(config).unwrap();
    let address = first.monitor_url().unwrap().replace("http://", "");
    let ask = |request: &str| ask(&address, request);
    let alone = ask("GET /health");
    assert!(alone.contains(" 503 ") && alone.contains("no path to a leader"), "{alone}");
    assert!(ask("POST /overview.json").contains(" 405 "));

    let _others = [run.start(1), run.start(2)];
    wait_for("good health", || ask("GET /health").contains(" 200 ").then_some(()));
    first.stop().unwrap();
    assert!(TcpListener::bind(&address).is_ok());
}

#[test]
fn the_health_check_fails_while_rounds_are_sealed_and_none_becomes_stable() {
    let run = Run::found_with(3, |settings| settings.council_size = Some(1));
    let leader = run.genesis.council[0].0;
    let mut config = run.config(leader);
    config.monitor = Monitoring::At("127.0.0.1:0".to_owned());
    let alone = [Station::start(config).unwrap()];
    let address = alone[0].monitor_url().unwrap().replace("http://", "");
    let says = |words| {
        train(&alone, 1);
        ask(&address, "GET /health").contains(words).then_some(())
    };
    wait_for("the alarm", || says("no round has become stable"));
    let _other = run.start((leader + 1) % 3);
    wait_for("good health", || says(" 200 "));
}

#[test]
fn a_leader_that_is_short_of_processor_time_says_so_and_makes_way() {
    let (run, is_slow) = (Run::found(3), Arc::new(AtomicBool::new(false)));
    let (mut config, switch) = (run.config(0), is_slow.clone());
    config.observer = Some(Box::new(move |event| {
        if switch.load(Ordering::Relaxed) && matches!(event, proto::Event::Applied { .. }) {
            std::thread::sleep(Duration::from_millis(110));
        }
    }));
    let stations = [Station::start(config).unwrap(), run.start(1), run.start(2)];
    train(&stations, 3);
    is_slow.store(true, Ordering::Relaxed);
    let status = |station: usize| stations[station].status().unwrap().node;
    wait_for("its status", || status(0).bottleneck.filter(|part| *part == Bottleneck::Processor));
    wait_for("another leader", || (status(1).leading || status(2).leading).then_some(()));
}
