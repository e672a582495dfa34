//! Callers that hold the wrong key, against a real station.

use std::sync::Arc;

use relaywood_optim::Rate;
use relaywood_proto::{self as proto, Digest, Genesis, Roster, Settings, StationId, Trust};

use super::greeting::{self, Answer, Hello, MAX_GREETING_LEN};
use super::{Tcp, Tls, Transport};
use crate::{Config, Identity, Station, prepare_state};

const HOST: u8 = 0;
const WELCOME: u8 = 1;
const REMOVED: u8 = 2;
const STRANGER: u8 = 3;

fn identity(who: u8) -> Identity {
    Identity::from_seed([who; 32])
}

fn genesis() -> Arc<Genesis> {
    let station = |(who, trust): (u8, Trust)| {
        let port = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (key, address) = (identity(who).public_key(), port.local_addr().unwrap().to_string());
        let (name, address) = (who.to_string(), Some(address));
        proto::Station { name, key, region: 0, address, link_mbit: 100.0, trust }
    };
    let entries = [(HOST, Trust::Full), (WELCOME, Trust::Partial), (REMOVED, Trust::Removed)];
    let roster = Roster(entries.map(station).into());
    let settings = Settings::new(&[1.0; 8], &[[8, 1]], &roster, Rate::Sgd(0.1), 600.0);
    Arc::new(Genesis::new("door".to_owned(), settings, roster, &[1.0; 8], |_| true))
}

fn config(genesis: &Arc<Genesis>, who: u8, folder: &tempfile::TempDir) -> Config {
    let [state, record] =
        ["state", "record"].map(|name| folder.path().join(format!("{name}{who}")));
    prepare_state(&state, genesis, StationId(who.into())).unwrap();
    Config::new(genesis.clone(), identity(who), state, record)
}

async fn call(genesis: &Genesis, who: u8, run: Digest) -> Answer {
    let address = genesis.roster.0[0].address.as_deref().unwrap();
    let stream = Tcp.dial(StationId(0), address).await.unwrap();
    let tls = Tls::new(&identity(who), Arc::default());
    let mut stream = tls.connect(stream, &identity(HOST).public_key()).await.unwrap();
    greeting::send(&mut stream, &Hello::new(run, genesis.settings.version)).await.unwrap();
    greeting::receive(&mut stream, MAX_GREETING_LEN).await.unwrap()
}

#[tokio::test]
async fn only_a_key_on_this_run_s_roster_gets_in() {
    let (genesis, folder) = (genesis(), tempfile::tempdir().unwrap());
    let _host = Station::start(config(&genesis, HOST, &folder)).unwrap();
    let (run, other_run) = (genesis.digest(), Digest::of_bytes(b"another run"));
    assert_eq!(call(&genesis, WELCOME, run).await, Ok(()));
    for (who, run, reason) in [
        (STRANGER, run, "not on the roster"),
        (REMOVED, run, "removed"),
        (WELCOME, other_run, "you are in run"),
    ] {
        let answer = call(&genesis, who, run).await;
        assert!(answer.as_ref().is_err_and(|said| said.contains(reason)), "{answer:?}");
    }
}

#[test]
fn a_station_at_another_s_address_is_not_taken_for_it() {
    let (ours, folder) = (genesis(), tempfile::tempdir().unwrap());
    let mut theirs = Genesis::clone(&ours);
    theirs.roster.0[0].key = identity(STRANGER).public_key();
    let [state, record] = ["a", "b"].map(|name| folder.path().join(name));
    let _impostor = Station::start(Config::new(theirs.into(), identity(STRANGER), state, record));

    let leaf = Station::start(config(&ours, WELCOME, &folder)).unwrap();
    let mut failures = (0..6000).filter_map(|_| {
        std::thread::sleep(std::time::Duration::from_millis(10));
        leaf.status().unwrap().join_failure
    });
    assert!(failures.any(|reason| reason.contains("does not hold the key on the roster")));
}
