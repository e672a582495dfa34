//! Callers with no key, against a real station's two ports. They share the honest callers' address.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use relaywood_optim::Rate;
use relaywood_proto::{self as proto, Genesis, Roster, Settings, StationId, Trust};
use relaywood_station::monitor::Monitoring;
use relaywood_station::{Config, Identity, Station, prepare_state};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Nothing, and the first byte of a TLS handshake or of a request.
const SAYINGS: [&[u8]; 3] = [b"", b"\x16", b"G"];

struct Run {
    genesis: Arc<Genesis>,
    folder: tempfile::TempDir,
}

impl Run {
    /// Station 0 leads, and station 1 is its leaf.
    fn new() -> Run {
        let hard = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: hard, maximum: hard }).ok();
        let station = |(who, trust): (u8, Trust)| {
            let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
            let (name, address) = (who.to_string(), Some(address.to_string()));
            let key = Identity::from_seed([who; 32]).public_key();
            proto::Station { name, key, region: 0, address, link_mbit: 100.0, trust }
        };
        let roster = Roster([(0, Trust::Full), (1, Trust::Partial)].map(station).into());
        let settings = Settings::new(&[1.0; 8], &[[8, 1]], &roster, Rate::Sgd(0.1), 600.0);
        let genesis = Genesis::new("door".to_owned(), settings, roster, &[1.0; 8], |_| true);
        Run { genesis: genesis.into(), folder: tempfile::tempdir().unwrap() }
    }

    fn start(&self, who: u8) -> Station {
        let [state, record] =
            ["state", "record"].map(|name| self.folder.path().join(format!("{name}{who}")));
        prepare_state(&state, &self.genesis, StationId(who.into())).unwrap();
        let identity = Identity::from_seed([who; 32]);
        let mut config = Config::new(self.genesis.clone(), identity, state, record);
        config.weights = Some(vec![1.0; 8]);
        config.monitor = Monitoring::At("127.0.0.1:0".to_owned());
        Station::start(config).unwrap()
    }
}

/// Opens `count` connections that each say `saying`, and then nothing more.
fn loiter(address: &str, count: usize, saying: &[u8]) -> Vec<TcpStream> {
    let connect = |_| {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(saying).ok();
        stream
    };
    (0..count).map(connect).collect()
}

/// The status line of the answer to a request for the page.
fn get(monitor: &str, host: &str) -> String {
    let mut stream = TcpStream::connect(monitor).unwrap();
    // Half the time for which the monitor bears with a silent caller.
    stream.set_read_timeout(Some(Duration::from_secs(5))).unwrap();
    write!(stream, "GET / HTTP/1.1\r\nHost: {host}\r\n\r\n").unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).expect("the monitor answers");
    answer.lines().next().unwrap().to_owned()
}

#[test]
fn strangers_who_say_little_or_nothing_do_not_keep_a_station_out() {
    for saying in &SAYINGS[..2] {
        let run = Run::new();
        let _host = run.start(0);
        let address = run.genesis.roster.0[0].address.as_ref().unwrap();
        let (mut strangers, began) = (loiter(address, 2500, saying), Instant::now());
        let leaf = run.start(1);
        while !leaf.status().unwrap().node.rooted {
            // A stranger is dropped after 20 s anyway, so it must not come to that.
            assert!(began.elapsed() < Duration::from_secs(10), "the leaf was kept out");
            strangers.drain(..10);
            strangers.extend(loiter(address, 10, saying));
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}

#[test]
fn idle_viewers_do_not_block_the_monitor() {
    let run = Run::new();
    let station = run.start(0);
    let monitor = station.monitor_url().unwrap().replace("http://", "");
    for saying in SAYINGS {
        let _idle = loiter(&monitor, 100, saying);
        assert_eq!(get(&monitor, &monitor), "HTTP/1.1 200 OK");
    }
}

#[test]
fn the_monitor_does_not_answer_under_somebody_else_s_name() {
    let run = Run::new();
    let station = run.start(0);
    let monitor = station.monitor_url().unwrap().replace("http://", "");
    for host in ["LocalHost:7480", "10.0.0.7", "[::1]:7480"] {
        assert_eq!(get(&monitor, host), "HTTP/1.1 200 OK");
    }
    for host in ["evil.example:7480", "127.0.0.1.evil.example", "localhost.evil.example"] {
        assert_eq!(get(&monitor, host), "HTTP/1.1 421 Misdirected Request");
    }
}
