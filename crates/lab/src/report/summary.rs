//! The few lines that a run ends with.

use std::collections::BTreeSet;
use std::fmt::{Display, Formatter, Result};

use super::Report;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> Result {
        let Report { name, stations, diameter, rounds, startup_s, drain_s, .. } = self;
        writeln!(
            f,
            "{name}: {stations} stations, {diameter} hops across, {rounds} rounds \
             (started in {startup_s:.1} s, drained in {drain_s:.1} s)"
        )?;
        self.learning(f)?;
        self.delivery(f)?;
        self.warnings.iter().try_for_each(|warning| writeln!(f, "warning    {warning}"))?;
        self.promises(f)
    }
}

impl Report {
    fn learning(&self, f: &mut Formatter) -> Result {
        write!(f, "accuracy   {:.2}%", self.accuracy)?;
        for (name, accuracy) in [
            ("baseline", self.baseline_accuracy),
            ("our optimiser in lock-step", self.second_baseline_accuracy),
            ("gossip", self.gossip_accuracy),
        ] {
            accuracy.map_or(Ok(()), |accuracy| write!(f, ", {name} {accuracy:.2}%"))?;
        }
        match self.time_to_pass_mark_s {
            Some(at_s) => writeln!(f, "; within a point of the baseline from {at_s:.1} s"),
            None => writeln!(f),
        }
    }

    fn delivery(&self, f: &mut Formatter) -> Result {
        let (audit, costs, u) = (&self.audit, &self.costs, &self.audit.updates);
        write!(f, "updates    {} accepted: {} applied", u.accepted, u.applied)?;
        let rarer = [
            (u.down_weighted, "down-weighted"),
            (u.refused, "refused"),
            (u.held_by_dead_origin, "held by a dead origin"),
            (u.lost_with_disk, "lost with a disk"),
        ];
        for (count, fate) in rarer.into_iter().filter(|(count, _)| *count > 0) {
            write!(f, ", {count} {fate}")?;
        }
        writeln!(f, ", {} lost, {} duplicated", u.lost, u.duplicated)?;
        let ms = audit.delivery_ms;
        writeln!(f, "delivery   p50 {:.0} ms, p99 {:.0} ms, max {:.0} ms", ms.p50, ms.p99, ms.max)?;
        if !audit.faults.is_empty() {
            writeln!(
                f,
                "in faults  delivery p99 {:.0} ms, longest repair {:.0} ms, bystanders at {:.1}%",
                audit.delivery_in_faults_ms.p99,
                audit.repair_ms.max,
                100.0 * audit.bystander_step_rate
            )?;
        }
        writeln!(f, "sealed     {}", audit.bystander_update_rate)?;
        if audit.rejected_messages > 0 || !audit.quarantines.is_empty() {
            let stations = BTreeSet::from_iter(audit.quarantines.iter().map(|spell| spell.station));
            writeln!(
                f,
                "defence    {} messages rejected, {} stations quarantined, largest move {:.3} of {:.3}",
                audit.rejected_messages,
                stations.len(),
                audit.max_move,
                self.norm_bound
            )?;
        }
        writeln!(
            f,
            "a station  {:.1} kB/s, {:.1} s of CPU, {:.1} MB (medians)",
            costs.bytes_per_station_per_s.p50 / 1e3,
            costs.cpu_s.p50,
            costs.max_rss_mb.p50
        )
    }

    fn promises(&self, f: &mut Formatter) -> Result {
        let checks = &self.audit.checks;
        for check in checks.iter().filter(|check| check.held == Some(false)) {
            writeln!(f, "BROKEN     {} ({} times)", check.promise, check.violations)?;
            check
                .examples
                .iter()
                .take(3)
                .try_for_each(|example| writeln!(f, "{:13}{example}", ""))?;
        }
        let held = checks.iter().filter(|check| check.held == Some(true)).count();
        let checked = checks.iter().filter(|check| check.held.is_some()).count();
        write!(f, "audit      {held} of {checked} checks held")
    }
}
