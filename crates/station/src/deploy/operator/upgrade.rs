//! Raising the run's version, once its stations have builds that speak the new one.

use std::time::Instant;

use relaywood_proto::{Change, Station, StationId};

use super::{LEADERLESS_LIMIT, Operator, RETRY_AFTER};
use crate::net::{Found, Request};
use crate::{Error, Result, newest_version};

impl Operator {
    /// Moves the run to this build's newest version. Unless it is forced, every station must speak that.
    pub fn upgrade(&mut self, force: bool) -> Result<()> {
        let is_due = |operator: &Operator| operator.metadata().admin.version < newest_version();
        let began = Instant::now();
        loop {
            let leader = self.refresh()?;
            let unready = self.unready(leader)?;
            if unready.is_empty() || !is_due(self) {
                break;
            }
            // Without a majority of the council, nothing would be sealed until they had been upgraded.
            if force && 2 * self.seats_among(&unready) < self.metadata().council.len() {
                break;
            }
            // A station that has just started, or a new leader, takes a moment to be heard or to hear.
            if began.elapsed() > LEADERLESS_LIMIT {
                let names: Vec<_> = unready.into_iter().map(|(_, why)| why).collect();
                let remedy = match force {
                    true => "Too many of them sit on the council",
                    false => "Upgrade them first, or add --force",
                };
                let (version, names) = (newest_version(), names.join(", "));
                return Err(Error::Refused(format!(
                    "these stations may not speak version {version}: {names}. {remedy}"
                )));
            }
            std::thread::sleep(RETRY_AFTER);
        }
        self.command(|operator| Ok(is_due(operator).then_some(Change::Upgrade(newest_version()))))
    }

    /// The stations that the leader does not know to speak the newest version, each with its name and why.
    fn unready(&self, leader: StationId) -> Result<Vec<(StationId, String)>> {
        let builds = match self.find(leader, Request::Builds)? {
            Found::Builds(builds) => builds,
            _ => Vec::new(),
        };
        let unready = |(id, Station { name, .. }): (StationId, &Station)| match builds
            .iter()
            .find(|(station, _)| *station == id)
        {
            Some((_, newest)) if *newest >= newest_version() => None,
            Some((_, newest)) => Some((id, format!("{name} (up to {newest})"))),
            None => Some((id, format!("{name} (away)"))),
        };
        Ok(self.metadata().roster.iter().filter_map(unready).collect())
    }

    fn seats_among(&self, stations: &[(StationId, String)]) -> usize {
        let council = self.metadata().council;
        stations.iter().filter(|(id, _)| council.contains(id)).count()
    }
}
