//! Everything that is settled before the first process starts.

use std::net::TcpListener;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use relaywood_proto::{Genesis, Roster, Settings, Station, StationId, Stream, Trust};
use relaywood_station::{Identity, prepare_state};

use crate::cluster;
use crate::control::Briefing;
use crate::faults::Timetable;
use crate::folder::Folder;
use crate::network::Addresses;
use crate::options::Options;
use crate::scenario::{Draw, Scenario};
use crate::workload::Workload;

/// A run that is ready to start.
pub struct Founding {
    pub briefing: Briefing,
    pub workload: Workload,
    pub draws: Vec<Draw>,
    pub timetable: Timetable,
    /// These keep other labs off the run's addresses and out of its folder.
    _leases: (TcpListener, std::fs::File),
}

impl Founding {
    /// Makes the data, the keys, the genesis and every station's first disk.
    pub fn new(scenario: &Scenario, options: &Options) -> Result<Founding> {
        cluster::allow_descriptors(scenario.stations.count)?;
        let folder = Folder(options.out.clone());
        let claim = folder.claim(scenario.data.path.is_none() && scenario.script.is_none())?;
        let (workload, weights) = Workload::new(scenario, &folder)?;
        let (addresses, lease) = Addresses::lease()?;
        let draws = scenario.draws();
        let identities: Vec<_> = draws.iter().map(|_| Identity::generate()).collect();
        let roster = roster(&draws, &identities, addresses);
        let settings = adjusted(workload.settings(scenario, &weights, &roster)?, scenario);

        let found = |absent: &[usize]| {
            let present = |id: StationId| !absent.contains(&id.index());
            Genesis::new(scenario.name.clone(), settings.clone(), roster.clone(), &weights, present)
        };
        let timetable = Timetable::new(scenario, &draws, &found(&[]));
        let genesis = Some(found(&timetable.late_joiners())).filter(|run| !run.council.is_empty());
        let genesis = Arc::new(genesis.unwrap_or_else(|| found(&[])));
        prepare_disks(&folder, &genesis, &identities)?;

        let monitors = match options.monitors.iter().find(|station| **station >= draws.len()) {
            Some(station) => bail!("`--monitor {station}` is beyond the scenario's stations"),
            None if options.monitors.is_empty() => vec![timetable.safest_station(&genesis)],
            None => options.monitors.clone(),
        };

        let briefing = Briefing {
            lab_pid: std::process::id(),
            genesis,
            folder,
            assignment: workload.assignment(scenario),
            seed: scenario.seed,
            steps_per_s: draws.iter().map(|draw| draw.steps_per_s).collect(),
            addresses,
            rtt_ms: scenario.stations.rtt_ms,
            with_vectors: options.with_vectors,
            with_heard: options.with_heard,
            monitors,
        };
        Ok(Founding { briefing, workload, draws, timetable, _leases: (lease, claim) })
    }
}

fn roster(draws: &[Draw], identities: &[Identity], addresses: Addresses) -> Roster {
    let station = |(index, draw): (usize, &Draw)| Station {
        name: format!("station-{index:04}"),
        key: identities[index].public_key(),
        region: draw.region,
        address: Some(addresses.of(index).to_string()),
        link_mbit: draw.link_mbit as f32,
        trust: if draw.partly_trusted { Trust::Partial } else { Trust::Full },
    };
    Roster(draws.iter().enumerate().map(station).collect())
}

/// The product's settings, with what the scenario changes.
fn adjusted(mut settings: Settings, scenario: &Scenario) -> Settings {
    let Scenario { limits, protocol, .. } = scenario;
    if let Some(fragments) = protocol.fragments {
        settings.layout = relaywood_proto::Layout::new(settings.layout.shapes(), fragments);
    }
    settings.norm_bound = limits.norm_bound.unwrap_or(settings.norm_bound);
    settings.staleness_bound = limits.staleness_bound;
    settings.refuse_after = limits.refuse_after;
    settings.round_ms = protocol.round_ms;
    settings.council_size = protocol.council_size;
    settings.lockstep = protocol.lockstep;
    settings.relaying = protocol.relaying;
    // A synchronous run is a rival, and takes its steps exactly unless it is told otherwise.
    let usual = if protocol.lockstep.is_some() { Stream::Full } else { settings.stream };
    settings.stream = protocol.stream.unwrap_or(usual);
    settings.quant_step = protocol.quant_step;
    settings.min_diameter = scenario.tree.min_diameter;
    settings
}

fn prepare_disks(folder: &Folder, genesis: &Genesis, identities: &[Identity]) -> Result<()> {
    use rayon::prelude::*;
    identities.par_iter().enumerate().try_for_each(|(station, identity)| {
        let home = folder.station(station);
        std::fs::create_dir_all(&home)
            .with_context(|| format!("cannot make {}", home.display()))?;
        identity.save(&folder.key(station))?;
        Ok(prepare_state(&folder.state(station), genesis, StationId(station as u32))?)
    })
}
