//! A station's share of the machine.
//!
//! Real stations have a machine each. Here hundreds share one, and the kernel gives each an equal part
//! of it. When it is full, the leader then gets as little as an idle leaf though it has a hundred times
//! the work, and the whole run stalls. So a station's share follows the number that it serves.

use relaywood_proto::{Genesis, Plan, StationId};

/// Each step down in niceness is worth this much more of a busy processor.
const NICENESS_RATIO: f32 = 1.25;
/// A member of the council may have to serve anyone, and counts as having this many more children.
const SEAT: usize = 32;

/// Asks for the station's share. Call it before starting threads. Only a privileged user can have more
/// than the usual, and the lab runs without it otherwise.
pub fn claim_share(genesis: &Genesis, me: StationId) {
    let Genesis { settings, roster, council, .. } = genesis;
    let plan = Plan::new(settings, roster, council, &Default::default());
    let children = roster.iter().filter(|(id, _)| plan.parent(*id) == Some(me)).count();
    let served = 1 + children + if council.contains(&me) { SEAT } else { 0 };
    let niceness = -((served as f32).log(NICENESS_RATIO) as i32).min(19);
    if niceness < 0 {
        // The first counts where Linux shares by process, and the second where it shares by session.
        let _ = rustix::process::setpriority_process(None, niceness);
        let _ = std::fs::write("/proc/self/autogroup", niceness.to_string());
    }
}
