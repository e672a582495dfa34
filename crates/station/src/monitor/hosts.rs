//! The names under which the monitor answers.
//!
//! A web page can point its own domain at this machine, and so have a visitor's browser read a monitor
//! that is open only to loopback (DNS rebinding). Such a request still carries that domain as its `Host`.

use std::net::IpAddr;

use hyper::http::uri::Authority;
use relaywood_proto::StationId;

use super::Monitoring;
use crate::Config;

pub(super) struct Hosts(Vec<String>);

impl Hosts {
    /// `localhost`, and whatever the station's owner has called it.
    pub fn new(config: &Config, me: StationId) -> Hosts {
        let roster =
            config.sealed_metadata.as_ref().map_or(&config.genesis.roster, |e| &e.metadata.roster);
        let mut names = config.monitor_hosts.clone();
        names.push("localhost".to_owned());
        names.extend(roster.get(me).and_then(|station| station.address.clone()));
        if let Monitoring::At(address) = &config.monitor {
            names.push(address.clone());
        }
        Hosts(names.iter().filter_map(|name| without_port(name.as_bytes())).collect())
    }

    /// Whether to answer a request with this `Host`. An IP address cannot be rebound, so any will do.
    pub fn allow(&self, header: &[u8]) -> bool {
        without_port(header).is_some_and(|host| {
            self.0.contains(&host) || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
        })
    }
}

fn without_port(authority: &[u8]) -> Option<String> {
    Some(Authority::try_from(authority).ok()?.host().to_ascii_lowercase())
}
