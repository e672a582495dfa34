//! Refuses a scenario that cannot be run, naming the key and what it should be.

use std::fmt::Debug;

use anyhow::{Context, Result, ensure};

use super::{Fault, Kind, Scenario, Target};

/// One process each, on one machine.
const MAX_STATIONS: usize = 10_000;
/// A year. It keeps every time well inside what a clock can hold.
const MAX_S: f64 = 365.0 * 86_400.0;

fn need(holds: bool, key: &str, value: impl Debug, remedy: &str) -> Result<()> {
    ensure!(holds, "`{key}` is {value:?}; make it {remedy}");
    Ok(())
}

fn positive(key: &str, value: f64) -> Result<()> {
    need(value > 0.0 && value <= MAX_S, key, value, "a number above 0, and not enormous")
}

fn not_negative(key: &str, value: f64) -> Result<()> {
    need((0.0..=MAX_S).contains(&value), key, value, "0 or more, and not enormous")
}

fn range(key: &str, ends: [f64; 2], end: fn(&str, f64) -> Result<()>) -> Result<()> {
    ends.iter().try_for_each(|value| end(key, *value))?;
    need(ends[0] <= ends[1], key, ends, "[low, high], in that order")
}

impl Scenario {
    pub(super) fn check(&self) -> Result<()> {
        positive("duration_s", self.duration_s)?;
        positive("speedup", self.speedup)?;
        self.check_stations()?;
        self.check_learning()?;
        self.check_protocol()?;
        not_negative("churn.percent_per_hour", self.churn.percent_per_hour)?;
        let (rate, kills) = (self.churn.percent_per_hour, self.kills_per_s() * self.duration_s);
        need(
            kills <= 1e5,
            "churn.percent_per_hour",
            rate,
            "give at most 100,000 kills in the run",
        )?;
        range("churn.down_s", self.churn.down_s, not_negative)?;
        for (number, fault) in (1..).zip(&self.faults) {
            self.check_fault(fault).with_context(|| format!("in fault {number}"))?;
        }
        Ok(())
    }

    fn check_stations(&self) -> Result<()> {
        let stations = &self.stations;
        let (count, regions) = (stations.count, stations.regions);
        let sizes = format!("1 to {MAX_STATIONS}");
        need((1..=MAX_STATIONS).contains(&count), "stations.count", count, &sizes)?;
        need((1..=MAX_STATIONS).contains(&regions), "stations.regions", regions, &sizes)?;
        range("stations.steps_per_s", stations.steps_per_s, positive)?;
        let slowest = stations.steps_per_s[0] * self.speedup;
        need(slowest * MAX_S >= 1.0, "stations.steps_per_s", stations.steps_per_s, "faster")?;
        range("stations.link_mbit", stations.link_mbit, link)?;
        stations.rtt_ms.iter().try_for_each(|rtt| not_negative("stations.rtt_ms", *rtt))?;
        let share = stations.partly_trusted;
        let holds = (0.0..1.0).contains(&share) && self.partly_trusted_count() < count;
        need(holds, "stations.partly_trusted", share, "a share that leaves a station trusted")?;
        let relays = count - self.partly_trusted_count();
        let diameter = self.tree.min_diameter as usize;
        let holds = diameter < count && diameter <= relays + 1;
        need(holds, "tree.min_diameter", diameter, "smaller, or add trusted stations")
    }

    fn check_learning(&self) -> Result<()> {
        let model = &self.model;
        if let Some(script) = &self.script {
            let command = &script.command;
            need(!command.is_empty(), "script.command", command, "a script and its arguments")?;
        }
        positive("data.alpha", self.data.alpha)?;
        let holds = model.hidden.iter().all(|width| (1..=1 << 16).contains(width));
        need(holds, "model.hidden", &model.hidden, "a list of widths from 1 to 65536")?;
        need((1..=1 << 20).contains(&model.batch), "model.batch", model.batch, "1 to 1048576")?;
        positive("model.lr", model.lr.into())?;
        need(self.baseline.steps != Some(0), "baseline.steps", 0, "1 or more")
    }

    fn check_protocol(&self) -> Result<()> {
        let (limits, protocol) = (&self.limits, &self.protocol);
        let counts = [
            ("limits.staleness_bound", limits.staleness_bound, 1 << 30),
            ("limits.refuse_after", limits.refuse_after, 1 << 30),
            ("protocol.round_ms", protocol.round_ms, 600_000),
            ("protocol.fragments", protocol.fragments, 4096),
            ("protocol.lockstep.steps", protocol.lockstep.map(|plan| plan.steps), 1 << 24),
            ("protocol.council_size", protocol.council_size, 7),
        ];
        for (key, value, most) in counts {
            let value = value.unwrap_or(1);
            need((1..=most).contains(&value), key, value, &format!("1 to {most}"))?;
        }
        if let (Some(bound), Some(after)) = (limits.staleness_bound, limits.refuse_after) {
            need(bound <= after, "limits.refuse_after", after, "at least `staleness_bound`")?;
        }
        if let Some(plan) = protocol.lockstep {
            positive("protocol.lockstep.speed", plan.speed.into())?;
            positive("protocol.lockstep.memory", plan.memory.into())?;
        }
        let bound = limits.norm_bound.unwrap_or(1.0);
        need(bound > 0.0, "limits.norm_bound", bound, "above 0")
    }

    fn check_fault(&self, fault: &Fault) -> Result<()> {
        not_negative("at_s", fault.at_s)?;
        fault.for_s.map_or(Ok(()), |for_s| not_negative("for_s", for_s))?;
        fault.age_s.map_or(Ok(()), |age_s| not_negative("age_s", age_s))?;
        fault.mbit.map_or(Ok(()), |mbit| link("mbit", mbit))?;
        let extras = [
            ("age_s", fault.age_s.is_some(), Kind::Rollback),
            ("mbit", fault.mbit.is_some(), Kind::SlowLink),
            ("attack", fault.attack.is_some(), Kind::Hostile),
        ];
        for (key, given, kind) in extras {
            ensure!(given || fault.kind != kind, "a `{kind}` fault needs `{key}`; add it");
            ensure!(!given || fault.kind == kind, "`{key}` is for `{kind}` faults; remove it");
        }
        self.check_target(&fault.target)
    }

    fn check_target(&self, target: &Target) -> Result<()> {
        let count = self.stations.count;
        let within = |value: usize, low: usize, high: usize| {
            let holds = (low..=high).contains(&value);
            ensure!(holds, "the target \"{target}\" is out of range; use {low} to {high}");
            Ok(())
        };
        match *target {
            Target::Stations(ref stations) => match stations.iter().max() {
                Some(&last) if (last as usize) < count => Ok(()),
                Some(last) => anyhow::bail!("there is no station {last}; use 0 to {}", count - 1),
                None => need(false, "target", stations, "a list of at least one station"),
            },
            Target::Region(region) => within(region, 0, self.stations.regions - 1),
            Target::Random(number) | Target::Path(number) => within(number, 1, count),
            Target::PartlyTrusted(number) => within(number, 1, self.partly_trusted_count())
                .context("`stations.partly_trusted` decides how many there are"),
            Target::Subtree(share) => {
                need(share > 0.0 && share < 1.0, "target", target, "a share between 0 and 1")
            }
            Target::All | Target::MidTree | Target::Leader | Target::Founders => Ok(()),
        }
    }
}

fn link(key: &str, mbit: f64) -> Result<()> {
    need((0.001..=1e7).contains(&mbit), key, mbit, "0.001 or more, in Mbit/s")
}
