//! Making the [`Overview`] from what the node knows.

use relaywood_proto::{
    Account, Metadata, Micros, Percentiles, Repair, RunSummary, StationId, StationStatus,
};

use super::{Overview, Repairs, Row, Spread, Summary, Verdicts};
use crate::Result;
use crate::monitor::{Sources, seconds};

/// Repairs further apart than this had different causes, even if they left the same parent.
const SAME_CAUSE_S: f64 = 3.0;

impl Sources {
    pub(crate) fn overview(&self) -> Result<Overview> {
        self.shared.check_running()?;
        let mut node = self.shared.node.lock();
        let (now, complete) = (self.shared.now(), node.watch());
        let (status, head, chain) =
            (node.status(), node.monitor().path_head(), node.chain().clone());
        let station_statuses: Vec<_> =
            chain.roster().iter().map(|(id, _)| (id, node.monitor().station_status(id))).collect();
        let recent = node
            .monitor()
            .run_summaries()
            .map(|(at, run_summary)| summary(now - at, run_summary))
            .collect();
        let losses = node.monitor().losses().clone();
        drop(node);

        let stations: Vec<_> = station_statuses
            .iter()
            .map(|(id, station_status)| row(now, chain.metadata(), *id, station_status))
            .collect();
        let repairs = station_statuses
            .into_iter()
            .filter_map(|(id, station_status)| Some((id, station_status.repair?)));
        let round_params = chain.latest_round_params();
        Ok(Overview {
            run: self.genesis.name.clone(),
            station: self.me,
            incarnation: self.incarnation.to_string(),
            ailment: self.ailment(),
            diverging: status.diverging.map(|diverging| diverging.to_string()),
            overfitting: losses.overfitting().map(|overfitting| overfitting.to_string()),
            complete,
            leader: status.rooted.then_some(head),
            round: status.round,
            round_ms: 1e3 * seconds(status.period),
            elapsed_s: chain.elapsed_ms() as f64 / 1e3,
            planned_s: chain.planned_s(&self.genesis.settings),
            closed: status.closed,
            undrained: status.undrained,
            staleness_bound: round_params.map(|round_params| round_params.staleness_bound),
            refuse_after: round_params.map(|round_params| round_params.refuse_after),
            updates: Verdicts::in_metadata(chain.metadata()),
            curve: losses.training.points().to_vec(),
            validation_curve: losses.validation.points().to_vec(),
            logged_curves: losses
                .scalars
                .iter()
                .map(|(name, curve)| (name.clone(), curve.points().to_vec()))
                .collect(),
            recent,
            stations,
            repairs: group_by_cause(now, repairs.collect()),
            refusals: self.refusals.lock().list(now),
        })
    }
}

impl Verdicts {
    /// The totals of every origin, removed ones included.
    pub(crate) fn in_metadata(metadata: &Metadata) -> Verdicts {
        let ids = (0..metadata.roster.0.len() as u32).map(StationId);
        Verdicts::of(ids.filter_map(|id| metadata.ledger.account(id)))
    }

    /// The totals of some origins' accounts.
    pub fn of<'a>(accounts: impl IntoIterator<Item = &'a Account>) -> Verdicts {
        let mut total = Verdicts::default();
        for account in accounts {
            let sealed: u64 = account.spans.iter().map(|s| u64::from(s.last - s.first) + 1).sum();
            let (down_weighted, refused) = (account.down_weighted.into(), account.refused.into());
            total.full += sealed.saturating_sub(down_weighted).saturating_sub(refused);
            total.down_weighted += down_weighted;
            total.refused += refused;
        }
        total
    }
}

fn summary(ago: Micros, run_summary: &RunSummary) -> Summary {
    let spread = |[p50, p99, max]: Percentiles| Spread { p50, p99, max };
    Summary {
        ago_s: seconds(ago),
        loss: run_summary.loss,
        steps_per_s: run_summary.steps_per_s,
        staleness: spread(run_summary.staleness),
        delivery_ms: spread(run_summary.delivery_ms),
    }
}

fn row(now: Micros, metadata: &Metadata, id: StationId, station_status: &StationStatus) -> Row {
    let station = &metadata.roster.0[id.index()];
    Row {
        id,
        name: station.name.clone(),
        region: station.region,
        link_mbit: station.link_mbit,
        trusted: metadata.roster.is_trusted(id),
        council: metadata.council.contains(&id),
        condition: station_status.condition,
        planned_parent: station_status.planned_parent,
        updates: Verdicts::of(metadata.ledger.account(id)),
        heard_s: station_status.metrics.map(|(at, _)| seconds(now - at)),
        metrics: station_status.metrics.map(|(_, metrics)| metrics),
    }
}

/// Makes one line of all the children that a relay's failure moved.
fn group_by_cause(now: Micros, mut repairs: Vec<(StationId, (Micros, Repair))>) -> Vec<Repairs> {
    repairs.sort_by_key(|(_, (at, _))| -at);
    let mut lines: Vec<Repairs> = Vec::new();
    for (station, (at, Repair { from, to, reason, silence_ms })) in repairs {
        let ago_s = seconds(now - at);
        let mut close = lines.iter_mut().rev().take_while(|line| ago_s - line.ago_s < SAME_CAUSE_S);
        match close.find(|line| line.from == from) {
            Some(line) => {
                line.stations.push(station);
                line.to.extend(to.filter(|to| !line.to.contains(to)));
                line.silence_ms = line.silence_ms.max(silence_ms);
            }
            None => {
                let (stations, to) = (vec![station], Vec::from_iter(to));
                lines.push(Repairs {
                    ago_s,
                    from,
                    reason: reason.to_string(),
                    stations,
                    to,
                    silence_ms,
                });
            }
        }
    }
    lines.iter_mut().for_each(|line| line.stations.sort());
    lines
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn children_that_lost_one_parent_together_make_one_line() {
        let repair = |station, at_s, from, silence_ms| {
            let (from, to) = (StationId(from), Some(StationId(0)));
            let repair =
                Repair { from, to, reason: relaywood_proto::MoveReason::Silent, silence_ms };
            (StationId(station), (at_s * relaywood_proto::SECOND, repair))
        };
        let repairs = [
            repair(5, 10, 1, 300),
            repair(6, 11, 1, 200),
            repair(7, 11, 2, 100),
            repair(8, 2, 1, 900),
        ];
        let lines = group_by_cause(12 * relaywood_proto::SECOND, repairs.into());
        let brief = |line: &Repairs| {
            (line.from.0, Vec::from_iter(line.stations.iter().map(|id| id.0)), line.silence_ms)
        };
        let expected = [(1, vec![5, 6], 300), (2, vec![7], 100), (1, vec![8], 900)];
        assert_eq!(Vec::from_iter(lines.iter().map(brief)), expected);
    }
}
