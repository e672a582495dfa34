//! What a run is to do: its stations, its task and its faults. See `docs/lab.md`.

mod check;
mod draw;
mod fault;

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail};
use relaywood_proto::{Lockstep, Relaying, Stream};
use serde::{Deserialize, Serialize};

pub use draw::{Draw, Purpose};
pub use fault::{Attack, Fault, Kind, Target};

/// A scenario file. Only `duration_s` and `stations.count` have no default.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// A name for people.
    #[serde(default = "default_name")]
    pub name: String,
    /// Fixes speeds, links, data and fault targets.
    #[serde(default = "one")]
    pub seed: u64,
    /// How long the stations train, by the wall clock.
    pub duration_s: f64,
    /// Multiplies every station's speed, and nothing else.
    #[serde(default = "one")]
    pub speedup: f64,
    /// The stations.
    pub stations: Stations,
    /// The tree.
    #[serde(default)]
    pub tree: Tree,
    /// The data.
    #[serde(default)]
    pub data: Data,
    /// The model.
    #[serde(default)]
    pub model: Model,
    /// A Python script that takes the place of `data` and `model`.
    pub script: Option<Script>,
    /// Limits on updates.
    #[serde(default)]
    pub limits: Limits,
    /// Choices that the cluster otherwise makes for itself.
    #[serde(default)]
    pub protocol: Protocol,
    /// The synchronous baseline.
    #[serde(default)]
    pub baseline: Baseline,
    /// Crashes at random.
    #[serde(default)]
    pub churn: Churn,
    /// Faults at set times.
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
}

/// The `[stations]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stations {
    /// How many there are.
    pub count: usize,
    /// Station `i` is in region `i * regions / count`.
    #[serde(default = "default_regions")]
    pub regions: usize,
    /// The range of speeds, drawn log-uniformly.
    #[serde(default = "default_steps_per_s")]
    pub steps_per_s: [f64; 2],
    /// Whether the draws are sorted, so that region 0 has the slowest stations.
    #[serde(default)]
    pub speed_follows_region: bool,
    /// The range of link speeds, drawn log-uniformly.
    #[serde(default = "default_link_mbit")]
    pub link_mbit: [f64; 2],
    /// The round trip within a region, and between two.
    #[serde(default = "default_rtt_ms")]
    pub rtt_ms: [f64; 2],
    /// The share that the roster marks as partly trusted.
    #[serde(default)]
    pub partly_trusted: f64,
}

/// The `[tree]` table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Tree {
    /// If not zero, the tree is kept at least this many hops across.
    pub min_diameter: u32,
}

/// The `[data]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Data {
    /// A data folder. Without one, the built-in task is used.
    pub path: Option<PathBuf>,
    /// The built-in task's Dirichlet label skew between regions.
    pub alpha: f64,
}

/// The `[model]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Model {
    /// The widths of the hidden layers.
    pub hidden: Vec<usize>,
    /// Rows in a minibatch.
    pub batch: usize,
    /// The rate that suits synchronous SGD with momentum 0.9.
    pub lr: f32,
}

/// The `[script]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Script {
    /// The script and its arguments.
    pub command: Vec<String>,
    /// An interpreter that has the `relaywood` package.
    #[serde(default = "default_python")]
    pub python: String,
    /// The score of synchronous training. Without it, accuracy is not checked.
    pub baseline: Option<f32>,
    /// Where the script runs: the scenario's own folder.
    #[serde(skip)]
    pub folder: PathBuf,
}

/// The `[limits]` table. What is absent is left to the product.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Limits {
    /// Updates older than this many sweeps are down-weighted.
    pub staleness_bound: Option<u32>,
    /// Updates older than this many sweeps are refused.
    pub refuse_after: Option<u32>,
    /// The L2 distance that one message can move the model.
    pub norm_bound: Option<f32>,
}

/// The `[protocol]` table, for experiments.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Protocol {
    /// When unsealed sums are passed on.
    pub relaying: Relaying,
    /// What travels outward with a seal. By default that follows from the model and the links.
    pub stream: Option<Stream>,
    /// The quantisation step, against the root mean square of an update.
    pub quant_step: Option<f32>,
    /// The length of a round.
    pub round_ms: Option<u32>,
    /// The number of fragments.
    pub fragments: Option<u32>,
    /// The size of the council.
    pub council_size: Option<u32>,
    /// If set, the cluster trains synchronously.
    pub lockstep: Option<Lockstep>,
}

/// The `[baseline]` table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Baseline {
    /// Its number of steps. By default, all that the slowest speed allows.
    pub steps: Option<usize>,
}

/// The `[churn]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Churn {
    /// The share of the stations that is killed in an hour.
    pub percent_per_hour: f64,
    /// The range of downtimes, drawn uniformly.
    pub down_s: [f64; 2],
}

fn one<T: From<u8>>() -> T {
    T::from(1)
}

fn default_name() -> String {
    "example".into()
}

fn default_python() -> String {
    "python3".into()
}

fn default_regions() -> usize {
    8
}

fn default_steps_per_s() -> [f64; 2] {
    [0.3, 4.0]
}

fn default_link_mbit() -> [f64; 2] {
    [20.0, 500.0]
}

fn default_rtt_ms() -> [f64; 2] {
    [10.0, 80.0]
}

impl Default for Data {
    fn default() -> Self {
        Data { path: None, alpha: 0.05 }
    }
}

impl Default for Model {
    fn default() -> Self {
        Model { hidden: vec![64, 64], batch: 32, lr: 0.1 }
    }
}

impl Default for Churn {
    fn default() -> Self {
        Churn { percent_per_hour: 0.0, down_s: [5.0, 30.0] }
    }
}

impl Scenario {
    /// Reads and checks a scenario file, after applying `overrides` such as `stations.count=32`.
    pub fn load(path: &Path, overrides: &[String]) -> Result<Scenario> {
        let text = fs::read_to_string(path)
            .with_context(|| format!("cannot read the scenario {}", path.display()))?;
        let mut scenario = Scenario::parse(&text, overrides)
            .with_context(|| format!("the scenario {} is not valid", path.display()))?;
        if let (Some(data), Some(folder)) = (&mut scenario.data.path, path.parent()) {
            *data = folder.join(&data);
        }
        if let (Some(script), Some(folder)) = (&mut scenario.script, path.parent()) {
            script.folder = folder.to_owned();
        }
        Ok(scenario)
    }

    /// Parses and checks a scenario's text.
    pub fn parse(text: &str, overrides: &[String]) -> Result<Scenario> {
        // Only the file's own text can give an error its line.
        let scenario: Scenario = if overrides.is_empty() {
            toml::from_str(text)?
        } else {
            let mut table: toml::Table = text.parse()?;
            overrides.iter().try_for_each(|setting| set(&mut table, setting))?;
            table.try_into()?
        };
        scenario.check()?;
        Ok(scenario)
    }

    /// The same scenario with no faults and no churn.
    pub fn without_faults(self) -> Scenario {
        Scenario { faults: Vec::new(), churn: Churn::default(), ..self }
    }

    /// The region of a station.
    pub fn region(&self, station: usize) -> usize {
        station * self.stations.regions / self.stations.count
    }

    /// How often churn kills a station.
    pub fn kills_per_s(&self) -> f64 {
        self.stations.count as f64 * self.churn.percent_per_hour / 100.0 / 3600.0
    }

    /// The number of steps that the synchronous baseline takes.
    pub fn baseline_steps(&self) -> usize {
        let allowed = self.duration_s * self.speedup * self.stations.steps_per_s[0];
        // 300 × 4 × 0.3 is a hair under 360 in floating point.
        self.baseline.steps.unwrap_or((allowed + 1e-6) as usize).max(1)
    }
}

/// Applies one `key=value`. A value that is not TOML is taken as a string.
fn set(table: &mut toml::Table, setting: &str) -> Result<()> {
    let Some((key, value)) = setting.split_once('=') else {
        bail!("`--set {setting}` has no value; write it like `--set stations.count=32`");
    };
    let value = value.trim().parse().unwrap_or_else(|_| toml::Value::String(value.into()));
    let (table, key) = match key.trim().split_once('.') {
        None => (table, key.trim()),
        Some((name, key)) => {
            let inner = table.entry(name).or_insert_with(|| toml::Table::new().into());
            let refusal = || anyhow!("`--set {setting}`: `{name}` is not a table; edit the file");
            (inner.as_table_mut().ok_or_else(refusal)?, key)
        }
    };
    table.insert(key.into(), value);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SMALLEST: &str = "duration_s = 10\n[stations]\ncount = 4\n";

    fn error(more: &str) -> String {
        format!("{:#}", Scenario::parse(&format!("{SMALLEST}{more}"), &[]).unwrap_err())
    }

    #[test]
    fn every_shipped_scenario_is_valid() {
        let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
        for entry in fs::read_dir(folder).unwrap() {
            Scenario::load(&entry.unwrap().path(), &[]).unwrap();
        }
    }

    #[test]
    fn an_error_names_the_key() {
        let fault = "[[fault]]\nat_s = 1\nkind = ";
        let cases = [
            ("colour = 3".to_owned(), "colour"),
            ("[model]\nwidth = 3".into(), "width"),
            ("steps_per_s = [4, 0.3]".into(), "stations.steps_per_s"),
            ("rtt_ms = [nan, 1]".into(), "stations.rtt_ms"),
            ("partly_trusted = 1".into(), "stations.partly_trusted"),
            ("[limits]\nstaleness_bound = 9\nrefuse_after = 3".into(), "limits.refuse_after"),
            (format!("{fault}'kill'\ntarget = [4]"), "station 4"),
            (format!("{fault}'kill'\ntarget = 'middle'"), "middle"),
            (format!("{fault}'kill'\ntarget = 'all'\nmbit = 3"), "mbit"),
            (format!("{fault}'rollback'\ntarget = 'all'"), "age_s"),
            (format!("{fault}'melt'\ntarget = 'all'"), "melt"),
        ];
        for (more, key) in cases {
            assert!(error(&more).contains(key), "{}", error(&more));
        }
    }

    #[test]
    fn overrides_reach_tables_that_the_file_lacks() {
        let overrides = ["seed=2", "protocol.relaying=once", "model.hidden=[8]"].map(String::from);
        let scenario = Scenario::parse(SMALLEST, &overrides).unwrap();
        assert_eq!((scenario.seed, scenario.protocol.relaying), (2, Relaying::Once));
        assert_eq!(scenario.model.hidden, [8]);
        let error = Scenario::parse(SMALLEST, &["stations.cuont=3".into()]).unwrap_err();
        assert!(error.to_string().contains("cuont"));
    }
}
