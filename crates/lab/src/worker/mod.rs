//! One station's process: a real station on the lab's network, with a paced trainer.

mod false_gradients;
mod hostile;
mod pace;
mod priority;

use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread;

use anyhow::{Context, Result, ensure};
use relaywood_proto::{Event, Flip, FragmentId, StationId};
use relaywood_station::monitor::Monitoring;
use relaywood_station::{Config, Identity, Station};
use rustix::process::{Signal, set_parent_process_death_signal, setsid};

use crate::control::{Briefing, Readiness, Reply, Request, receive, send};
use crate::network::Network;
use crate::panel::{Panel, Row};
use hostile::{Attacker, Switch};
use pace::{PacedTrainer, Turns};

/// Runs station number `me` of the lab that started this process, until the lab stops it.
pub fn run_station(me: usize) -> Result<()> {
    // The kernel then kills this process when the lab dies, even if it is paused.
    set_parent_process_death_signal(Some(Signal::KILL))?;
    // Ctrl-C is for the lab alone. And Linux shares the processors out by session, so that in the
    // lab's session a thousand stations would get no more of a busy machine than one compiler.
    setsid().context("only `relaywood lab run` starts stations")?;
    let lab = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    let briefing: Briefing = receive(&lab).context("only `relaywood lab run` starts stations")?;
    ensure!(std::os::unix::process::parent_id() == briefing.lab_pid, "the lab has gone");
    priority::claim_share(&briefing.genesis, StationId(me as u32));

    let panel = Arc::new(Panel::open(&briefing.folder.panel(), briefing.steps_per_s.len())?);
    let (sealed, seals) = sync_channel(1);
    let (mut config, attack) = (configure(&briefing, me, &panel, sealed)?, Switch::default());
    config.tap = Some(Box::new(Attacker::new(StationId(me as u32), briefing.seed, attack.clone())));
    let station = Arc::new(Station::start(config)?);
    let lockstep = briefing.genesis.settings.lockstep;
    let turns = lockstep.map(|_| Turns { station: station.clone(), seals });
    let training = Arc::new(AtomicBool::new(false));
    let trainer =
        PacedTrainer::new(&briefing, me, station.trainer(), turns, panel, attack.clone())?
            .spawn(training.clone())?;
    loop {
        ensure!(!trainer.is_finished(), "the trainer has stopped");
        match receive(&lab)? {
            Request::Train(on) => {
                training.store(on, Ordering::Relaxed);
                thread::Thread::unpark(trainer.thread());
            }
            Request::Attack(kind) => attack.set(kind),
            // This is the top bit of the first weight's exponent.
            Request::FlipBit => _ = station.flip_bit(Flip::Fragment(FragmentId(0)), 30),
            Request::Readiness(number) => {
                send(&lab, &Reply::Readiness(number, readiness(&station)?))?
            }
            Request::Model(number) => {
                let weights = station.sealed_model()?.map(|(_, weights)| weights);
                send(&lab, &Reply::Model(number, weights))?;
            }
            Request::Export => {
                if let Some((_, weights)) = station.sealed_model()? {
                    briefing.export(&weights, me)?;
                }
                send(&lab, &Reply::Exported)?;
            }
            Request::Stop => return Ok(station.stop()?),
        }
    }
}

fn configure(
    briefing: &Briefing,
    me: usize,
    panel: &Arc<Panel>,
    sealed: SyncSender<()>,
) -> Result<Config> {
    let Briefing { folder, addresses, rtt_ms, .. } = briefing;
    let identity = Identity::load(&folder.key(me))?;
    let mut config =
        Config::new(briefing.genesis.clone(), identity, folder.state(me), folder.record(me));
    config.weights = Some(briefing.first_weights()?);
    config.transport =
        Arc::new(Network { panel: panel.clone(), addresses: *addresses, me, rtt_ms: *rtt_ms });
    if briefing.monitors.contains(&me) {
        config.monitor = Monitoring::At(addresses.monitor_of(me).to_string());
    }
    // The audit needs every line.
    config.record_limit = u64::MAX;
    config.record_vectors = briefing.with_vectors;
    config.record_heard = briefing.with_heard;
    let panel = panel.clone();
    config.observer = Some(Box::new(move |event| {
        show(event, &panel.rows()[me]);
        if let Event::Applied { .. } = event {
            let _ = sealed.try_send(());
        }
    }));
    Ok(config)
}

/// Keeps the station's place in the tree where the lab can see it.
fn show(event: &Event, row: &Row) {
    match event {
        Event::Parent { parent, .. } => row.set_parent(*parent),
        Event::Leading(leading) => row.leading.set(u64::from(*leading)),
        Event::Applied { seal, .. } => row.round.set(seal.round.0),
        Event::Restored { round, .. } => row.round.set(round.0),
        _ => {}
    }
}

fn readiness(station: &Station) -> Result<Readiness> {
    let status = station.status()?;
    let node = status.node;
    Ok(Readiness {
        round: node.round,
        joined: node.rooted && node.whole,
        drained: node.whole && node.waiting + node.unstable == 0 && node.at_rest,
        accepted: status.accepted,
    })
}
