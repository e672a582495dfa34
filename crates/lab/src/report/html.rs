//! The report as one page, which needs no other file and runs no script.

use std::cmp::Reverse;

use anyhow::Result;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use plotters::style::RGBColor;

use super::Report;
use super::charts::{BLUE, GREEN, GREY, ORANGE, RED};
use crate::audit::{Check, Effect};
use crate::baselines::MARGIN;
use crate::stats::Spread;

/// The promises, each with the names of the checks that bear on it.
const PROMISES: [(&str, &[&str]); 5] = [
    (
        "An accepted update reaches every live station in time, and counts exactly once",
        &["exactly_once", "checksums", "identical_models", "delivery"],
    ),
    (
        "A cut-off branch is delayed, not dropped, and the rest keep their pace",
        &["exactly_once", "bystanders"],
    ),
    (
        "An update past the staleness bound is down-weighted or refused, on the record",
        &["staleness"],
    ),
    ("No message moves a model by more than the norm bound", &["norm_bound"]),
    ("The final accuracy is within 1 point of synchronous training", &["accuracy"]),
];
/// `refusals.jsonl` has the rest.
const SHOWN_ORIGINS: usize = 8;

pub fn page(report: &Report) -> Result<String> {
    let (accuracy, timeline) = (report.accuracy_chart()?, report.timeline_chart()?);
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            meta charset="utf-8";
            meta name="viewport" content="width=device-width, initial-scale=1";
            title { (report.name) " · Relaywood lab" }
            style { (PreEscaped(include_str!("report.css"))) }
            (report.heading())
            section { h2 { "The promises" } (report.promises_table()) }
            section { h2 { "Accuracy on the test set" } (report.accuracy_key()) (PreEscaped(accuracy)) }
            section {
                h2 { "Faults and repairs" }
                p {
                    @if !report.audit.faults.is_empty() { (key(GREY, "fault")) (key(BLUE, "repair")) }
                    span.key.faint { "updates sealed a second:" }
                    (key(GREEN, "in full")) (key(ORANGE, "down-weighted")) (key(RED, "refused"))
                }
                (PreEscaped(timeline))
                (report.faults_tables())
            }
            (report.refusals())
            section { h2 { "Times and costs" } (report.costs_table()) }
        }
    };
    Ok(page.into_string())
}

fn key(RGBColor(red, green, blue): RGBColor, text: &str) -> Markup {
    html! { span.key { i style=(format!("background: rgb({red} {green} {blue})")) {} (text) } " " }
}

fn verdict(held: Option<bool>) -> Markup {
    match held {
        Some(true) => html! { span.held { "✓ held" } },
        Some(false) => html! { span.broken { "✗ broken" } },
        None => html! { span.unchecked { "not checked" } },
    }
}

/// A figure with as many decimals as suit its size.
fn figure(value: f64) -> String {
    let decimals = if value == 0.0 { 0.0 } else { (2.0 - value.abs().log10().floor()).max(0.0) };
    format!("{value:.*}", decimals as usize)
}

impl Report {
    fn heading(&self) -> Markup {
        html! {
            h1 {
                (self.name) ": "
                @if !self.passed { span.broken { "a promise was broken" } }
                @else if self.audit.checks.iter().all(|check| check.held.is_some()) {
                    span.held { "every promise held" }
                } @else { span.held { "what was checked held" } }
            }
            p.faint {
                (self.stations) " stations · " (self.diameter) " hops across · " (self.parameters)
                " parameters · " (self.rounds) " rounds in " (self.scenario.duration_s)
                " s · seed " (self.scenario.seed)
            }
            @for warning in self.warnings.iter().take(10) { p.warning { (warning) } }
        }
    }

    fn promises_table(&self) -> Markup {
        let checks = |wanted: &dyn Fn(&str) -> bool| -> Vec<_> {
            self.audit.checks.iter().filter(|check| wanted(check.name)).collect()
        };
        let numbered = PROMISES.iter().zip(1..).map(|((promise, names), number)| {
            (format!("{number}. {promise}"), checks(&|name| names.contains(&name)))
        });
        let others = checks(&|name| PROMISES.iter().all(|(_, names)| !names.contains(&name)));
        html! {
            table {
                tr { th width="32%" { "promise" } th { "verdict" } th { "evidence" } }
                @for (promise, checks) in numbered.chain([("Besides".to_owned(), others)]) {
                    // One broken check breaks the promise, and one that was not made leaves it open.
                    @let is_broken = checks.iter().any(|check| check.held == Some(false));
                    @let all_made = checks.iter().all(|check| check.held.is_some());
                    tr {
                        td { (promise) }
                        td { (verdict((is_broken || all_made).then_some(!is_broken))) }
                        td { @for check in checks { (self.finding(check)) } }
                    }
                }
            }
        }
    }

    fn finding(&self, check: &Check) -> Markup {
        html! {
            div {
                @match check.held {
                    Some(true) => { span.held { "✓ " } }
                    Some(false) => { span.broken { "✗ " } }
                    None => { span.unchecked { "– " } }
                }
                (check.promise)
                @if let Some(measured) = check.note.clone().or_else(|| self.measured(check.name)).filter(|text| !check.examples.contains(text)) {
                    span.faint { ": " (measured) }
                }
                @if check.violations > 0 {
                    ul {
                        @for example in &check.examples { li { (example) } }
                        @if let more @ 1.. = check.violations - check.examples.len() { li { (more) " more" } }
                    }
                }
            }
        }
    }

    /// The figures behind a check.
    fn measured(&self, check: &str) -> Option<String> {
        let (audit, updates) = (&self.audit, &self.audit.updates);
        Some(match check {
            "exactly_once" => format!(
                "{} accepted, {} lost, {} duplicated; {} held by a dead origin, {} lost with a disk",
                updates.accepted,
                updates.lost,
                updates.duplicated,
                updates.held_by_dead_origin,
                updates.lost_with_disk
            ),
            "checksums" => format!("{} rounds", self.rounds),
            "identical_models" => format!("{} stations", self.live_stations),
            "delivery" => format!(
                "p99 {:.0} ms, worst {:.0} ms; the bound is {:.1} s, and {:.1} s more for each repair",
                audit.delivery_ms.p99,
                audit.delivery_ms.max,
                audit.delivery_bound.calm_s,
                audit.delivery_bound.per_repair_s
            ),
            "bystanders" => format!(
                "{:.1}% of their steps; sealed {}",
                100.0 * audit.bystander_step_rate,
                audit.bystander_update_rate
            ),
            "staleness" => {
                format!("{} down-weighted, {} refused", updates.down_weighted, updates.refused)
            }
            "norm_bound" => format!(
                "the largest move was {}, against {}; {} messages were rejected",
                figure(audit.max_move.into()),
                figure(self.norm_bound.into()),
                audit.rejected_messages
            ),
            "accuracy" => format!("{:.2}% against {:.2}%", self.accuracy, self.baseline_accuracy?),
            _ => return None,
        })
    }

    fn accuracy_key(&self) -> Markup {
        html! {
            p {
                (key(BLUE, &format!("Relaywood {:.2}%", self.accuracy)))
                @if let Some(baseline) = self.baseline_accuracy {
                    (key(ORANGE, &format!("synchronous {baseline:.2}%")))
                    (key(RED, &format!("pass mark {:.2}%", baseline - MARGIN)))
                }
                @if let Some(gossip) = self.gossip_accuracy { (key(GREY, &format!("gossip {gossip:.2}%"))) }
            }
            p.faint {
                @if let Some(at_s) = self.time_to_pass_mark_s { "Above the pass mark from " (figure(at_s)) " s. " }
                @if self.baseline.is_some() {
                    "The synchronous baseline meets no faults and no network; its steps are spread \
                     evenly over the run. "
                }
                "The right-hand chart is the top of the left."
            }
        }
    }

    fn faults_tables(&self) -> Markup {
        let (churn, faults): (Vec<_>, Vec<_>) = self.audit.faults.iter().partition(|f| f.is_churn);
        html! {
            @if !faults.is_empty() { (faults_table(&faults)) }
            @if !self.audit.quarantines.is_empty() {
                details {
                    summary { "Quarantines: " (self.audit.quarantines.len()) }
                    ul {
                        @for spell in &self.audit.quarantines {
                            li {
                                "station " (spell.station) ", from " (figure(spell.start_s)) " s"
                                @if let Some(end_s) = spell.end_s { " until " (figure(end_s)) " s" }
                                @if !spell.deserved { ", though it had not attacked" }
                            }
                        }
                    }
                }
            }
            @if !churn.is_empty() { details { summary { "The churn" } (faults_table(&churn)) } }
        }
    }

    fn refusals(&self) -> Markup {
        let mut refusals: Vec<_> = self.audit.refusals.iter().collect();
        refusals.sort_by_key(|refusal| (refusal.origin, Reverse(refusal.age_sweeps)));
        let mut origins: Vec<_> = refusals.chunk_by(|a, b| a.origin == b.origin).collect();
        origins.sort_by_key(|refused| Reverse(refused.len()));
        let headings = ["origin", "updates", "the oldest", "its round", "its age", "why"];
        html! {
            @if !refusals.is_empty() {
                section {
                    h2 { "Refusals" }
                    table {
                        tr { @for heading in headings { th { (heading) } } }
                        @for refused in origins.iter().take(SHOWN_ORIGINS) {
                            @let oldest = refused[0];
                            tr {
                                td { (oldest.origin.0) } td { (refused.len()) } td { (oldest.id) }
                                td { (oldest.round.0) } td { (oldest.age_sweeps) } td { (oldest.reason) }
                            }
                        }
                    }
                    p.faint { "refusals.jsonl lists all " (refusals.len()) ", from " (origins.len()) " origins." }
                }
            }
        }
    }

    fn costs_table(&self) -> Markup {
        let (audit, costs) = (&self.audit, &self.costs);
        let rows: [(&str, Spread, f64); 7] = [
            ("delivery to the last station, ms", audit.delivery_ms, 1.0),
            ("the same, as faults strike, ms", audit.delivery_in_faults_ms, 1.0),
            ("repair, ms", audit.repair_ms, 1.0),
            ("a station's traffic, kB/s", costs.bytes_per_station_per_s, 1e3),
            ("a leaf's traffic, kB a round", costs.leaf_bytes_per_round, 1e3),
            ("a station's processor time, s", costs.cpu_s, 1.0),
            ("a station's memory, MB", costs.max_rss_mb, 1.0),
        ];
        html! {
            table.figures {
                tr { th {} th { "median" } th { "p99" } th { "greatest" } th { "samples" } }
                @for (name, spread, unit) in rows.into_iter().filter(|row| row.1.count > 0) {
                    tr {
                        td { (name) }
                        @for value in [spread.p50, spread.p99, spread.max] { td { (figure(value / unit)) } }
                        td { (spread.count) }
                    }
                }
            }
        }
    }
}

fn faults_table(faults: &[&Effect]) -> Markup {
    let or_dash = |value: Option<f64>| value.map_or("–".to_owned(), figure);
    let headings =
        ["fault", "from, s", "until, s", "struck", "cut off", "repair, ms", "rounds a second"];
    html! {
        table.figures {
            tr { @for heading in headings { th { (heading) } } }
            @for fault in faults {
                tr {
                    td { (fault.title()) }
                    td { (format!("{:.1}", fault.start_s)) }
                    td { (format!("{:.1}", fault.end_s)) }
                    td {
                        @if let [only] = fault.stations[..] { "station " (only) }
                        @else { (fault.stations.len()) " stations" }
                    }
                    td { (fault.cut_off) }
                    td { (or_dash(fault.repair_ms)) }
                    td { (or_dash(fault.rounds_per_s)) }
                }
            }
        }
    }
}
