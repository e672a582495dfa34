//! Prometheus metrics. `docs/monitoring.md` lists them.
//!
//! No metric has a label for each station, so scraping every station costs in proportion to their
//! number. The run's own figures come from the run summary, and a scrape adds no traffic to the tree.

use parking_lot::Mutex;
use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use prometheus::{CounterVec, GaugeVec, Histogram, HistogramOpts, Opts, TextEncoder};
use relaywood_proto::{Condition, Event, Micros, RunSummary, Stopwatch, Verdict};

use super::{Sources, Verdicts, seconds};
use crate::{Result, Status};

const VALID: &str = "the metrics' names and labels are constants";

/// What is counted event by event. Everything else is read when a scrape comes.
pub(super) struct Meters {
    fragments: u32,
    stopwatch: Mutex<Stopwatch>,
    delivery: Histogram,
    staleness: Histogram,
    settled: CounterVec,
    parent_changes: CounterVec,
}

impl Meters {
    pub fn new(fragments: u32) -> Meters {
        let histogram = |name, help, first, count| {
            let buckets = prometheus::exponential_buckets(first, 2.0, count).expect(VALID);
            Histogram::with_opts(HistogramOpts::from(opts(name, help)).buckets(buckets))
                .expect(VALID)
        };
        let counters =
            |name, help, label| CounterVec::new(opts(name, help), &[label]).expect(VALID);
        let meters = Meters {
            fragments,
            stopwatch: Mutex::default(),
            delivery: histogram(
                "update_delivery_seconds",
                "From an own update's acceptance to its seal's arrival here.",
                0.03125,
                18,
            ),
            staleness: histogram("update_age_sweeps", "Own updates' ages when sealed.", 1.0, 13),
            settled: counters("updates_settled_total", "Own updates sealed.", "verdict"),
            parent_changes: counters("parent_changes_total", "Changes of parent.", "reason"),
        };
        Verdict::NAMES
            .iter()
            .for_each(|verdict| meters.settled.with_label_values(&[verdict]).reset());
        meters
    }

    pub fn note(&self, now: Micros, event: &Event) {
        if let Some(timing) = self.stopwatch.lock().note(now, event) {
            self.delivery.observe(f64::from(timing.delivery_ms) / 1e3);
            self.staleness.observe((timing.age_rounds / u64::from(self.fragments)) as f64);
        }
        match event {
            Event::Settled { outcome: Some((_, verdict)), .. } => {
                self.settled.with_label_values(&[verdict.name()]).inc();
            }
            Event::Parent { reason, .. } => {
                self.parent_changes.with_label_values(&[reason.to_string()]).inc()
            }
            _ => {}
        }
    }
}

fn opts(name: &str, help: &str) -> Opts {
    Opts::new(name, help).namespace("relaywood")
}

/// One scrape's answer. A name that ends in `_total` is a counter's, and any other a gauge's.
#[derive(Default)]
struct Scrape(Vec<MetricFamily>);

impl Scrape {
    fn put(&mut self, name: &str, help: &str, value: impl Into<f64>) {
        self.put_all(name, help, [], [([], value.into())]);
    }

    fn put_all<'a, const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        labels: [&str; N],
        series: impl IntoIterator<Item = ([&'a str; N], f64)>,
    ) {
        let series = series.into_iter();
        if name.ends_with("_total") {
            let counters = CounterVec::new(opts(name, help), &labels).expect(VALID);
            series.for_each(|(labels, value)| counters.with_label_values(&labels).inc_by(value));
            self.0.extend(counters.collect());
        } else {
            let gauges = GaugeVec::new(opts(name, help), &labels).expect(VALID);
            series.for_each(|(labels, value)| gauges.with_label_values(&labels).set(value));
            self.0.extend(gauges.collect());
        }
    }

    fn put_status(&mut self, status: &Status) {
        let node = &status.node;
        self.put("sealed_round", "The newest round sealed here.", node.round.0 as f64);
        self.put("stable_round", "The newest that most stations have saved.", node.stable.0 as f64);
        self.put("round_duration_seconds", "The length of a round.", seconds(node.period));
        self.put("leading", "Whether this station leads the council.", node.leading);
        self.put("council_voting", "Whether it has a seat and a vote.", node.voting);
        self.put(
            "council_missing_optimisers",
            "Fragments whose optimiser state it has yet to fetch.",
            node.missing_optimisers,
        );
        self.put("tree_depth", "Its hops to the leader.", node.depth);
        self.put("tree_children", "Its children.", node.children);
        self.put("updates_waiting", "Own updates that have had no verdict yet.", node.waiting);
        self.put("disk_failing", "Whether its disk refuses writes.", status.trouble.is_some());
        let (cause, halted) = node.halted.map_or(("", 0.0), |cause| (cause.name(), 1.0));
        self.put_all("halted", "Whether bad state has stopped it.", ["cause"], [([cause], halted)]);
        self.put("corruptions_total", "Flipped bits found here.", status.corruptions as f64);
        let diverging = node.diverging.is_some();
        self.put(
            "run_diverging",
            "Whether the loss has exploded or is well above its start.",
            diverging,
        );
        self.put(
            "run_rate_share",
            "The share of its learning rate that the run uses.",
            node.rate_share,
        );
        self.put("trainer_steps_total", "Gradients submitted.", status.steps as f64);
        self.put("updates_accepted_total", "Own updates made durable.", status.accepted as f64);
        self.put(
            "messages_rejected_total",
            "Messages that broke the protocol.",
            status.rejected as f64,
        );
        self.put("sent_bytes_total", "Bytes sent to stations.", status.sent_bytes as f64);
        self.put("received_bytes_total", "Bytes received from them.", status.received_bytes as f64);
    }

    fn put_run_summary(&mut self, run_summary: &RunSummary) {
        let conditions = Condition::ALL.iter().zip(run_summary.conditions);
        let conditions = conditions.map(|(condition, count)| ([condition.name()], count.into()));
        self.put_all("run_stations", "The run's stations.", ["condition"], conditions);
        self.put("run_steps_per_second", "All the trainers' steps.", run_summary.steps_per_s);
        let help = "The stations' trimmed mean validation loss, or NaN if none has been reported.";
        self.put("run_validation_loss", help, run_summary.validation_loss.unwrap_or(f32::NAN));
        if run_summary.steps_per_s == 0.0 {
            return;
        }
        if run_summary.loss != 0.0 {
            self.put("run_loss", "The stations' trimmed mean training loss.", run_summary.loss);
        }
        let spread = |values: [u32; 3], unit: f64| {
            let stations = ["median", "p99", "worst"].into_iter().zip(values);
            stations.map(move |(station, value)| ([station], f64::from(value) * unit))
        };
        let (ages, deliveries) =
            (spread(run_summary.staleness, 1.0), spread(run_summary.delivery_ms, 1e-3));
        self.put_all("run_update_age_sweeps", "Updates' ages when sealed.", ["over"], ages);
        self.put_all("run_delivery_seconds", "From acceptance to seal.", ["over"], deliveries);
    }
}

impl Sources {
    /// Every metric, in Prometheus's text format.
    pub(super) fn metrics(&self) -> Result<String> {
        let mut scrape = Scrape::default();
        scrape.put_status(&self.shared.status()?);
        scrape.put("healthy", "Whether /health answers ok.", self.ailment().is_none());

        let node = self.shared.node.lock();
        let (now, sealed_at, chain) =
            (self.shared.now(), node.monitor().sealed_at(), node.chain().clone());
        let run_summary = node
            .monitor()
            .run_summaries()
            .next_back()
            .filter(|(at, _)| now - at < node.monitor().silence_limit())
            .cloned();
        drop(node);

        // A station that has halted on its metadata may have only the genesis, and not be in that.
        let (id, version) = (self.me.to_string(), env!("CARGO_PKG_VERSION"));
        let me = chain.roster().0.get(self.me.index());
        let (name, region) = me.map(|me| (&*me.name, me.region.to_string())).unwrap_or_default();
        let info = [([&*self.genesis.name, &*id, name, &*region, version], 1.0)];
        scrape.put_all(
            "station_info",
            "Who this is.",
            ["run", "id", "name", "region", "version"],
            info,
        );
        scrape.put("seal_age_seconds", "Time since a seal last arrived.", seconds(now - sealed_at));
        let Verdicts { full, down_weighted, refused } = Verdicts::in_metadata(chain.metadata());
        let counts = Verdict::NAMES.into_iter().zip([full, down_weighted, refused]);
        let counts = counts.map(|(verdict, count)| ([verdict], count as f64));
        // A gauge, because a restarted station goes back to its checkpoint's count, and not to zero.
        scrape.put_all("run_sealed_updates", "All updates in the ledger.", ["verdict"], counts);
        if let Some(round_params) = chain.latest_round_params() {
            let help = "Older updates are down-weighted.";
            scrape.put("run_staleness_bound_sweeps", help, round_params.staleness_bound);
        }
        run_summary.inspect(|(_, run_summary)| scrape.put_run_summary(run_summary));

        let Meters { delivery, staleness, settled, parent_changes, .. } = &self.meters;
        let counted: [&dyn Collector; 4] = [delivery, staleness, settled, parent_changes];
        scrape.0.extend(counted.into_iter().flat_map(Collector::collect));
        scrape.0.retain(|family| !family.get_metric().is_empty());
        Ok(TextEncoder::new().encode_to_string(&scrape.0).expect(VALID))
    }
}
