//! Small clusters of real processes. Nothing here depends on how fast the machine is, so the checks
//! of delivery time and pace are left to the scenarios.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const RELAYWOOD: &str = env!("CARGO_BIN_EXE_relaywood");
const UNTIMED_CHECKS: [&str; 6] =
    ["exactly_once", "checksums", "identical_models", "staleness", "norm_bound", "no_crashes"];

struct Lab(TempDir);

impl Lab {
    fn new(duration_s: u32, stations: u32, more: &str) -> Lab {
        let folder = tempfile::tempdir().unwrap();
        let head = format!("duration_s = {duration_s}\nspeedup = 10\nmodel.hidden = [16]\n");
        let stations = format!("[stations]\ncount = {stations}\nregions = 4\n");
        fs::write(folder.path().join("scenario.toml"), head + &stations + more).unwrap();
        Lab(folder)
    }

    fn out(&self) -> PathBuf {
        self.0.path().join("out")
    }

    fn command(&self) -> Command {
        let mut command = Command::new(RELAYWOOD);
        command.current_dir(&self.0).args(["lab", "run", "scenario.toml", "--out", "out"]);
        command.env("XDG_CACHE_HOME", self.0.path());
        command
    }

    /// Runs it, and gives the report once the checks that do not depend on time have held.
    fn run(&self, flags: &[&str]) -> Value {
        let output = self.command().args(flags).output().unwrap();
        let said = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        let report = fs::read(self.out().join("report.json")).unwrap_or_else(|_| panic!("{said}"));
        let report: Value = serde_json::from_slice(&report).unwrap();
        let checks = report["checks"].as_array().unwrap();
        for name in UNTIMED_CHECKS {
            let check = checks.iter().find(|check| check["name"] == name).unwrap();
            assert_eq!(check["held"], true, "{said}");
        }
        assert_eq!(output.status.success(), checks.iter().all(|check| check["held"] != false));
        report
    }

    fn history(&self) -> Command {
        let mut command = Command::new(RELAYWOOD);
        command.args(["lab", "history"]).arg(self.out());
        command
    }

    fn events(&self) -> Vec<Value> {
        let lines = String::from_utf8(self.history().output().unwrap().stdout).unwrap();
        lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

fn fault(at_s: f64, for_s: f64, kind: &str, target: &str, more: &str) -> String {
    format!(
        "[[fault]]\nat_s = {at_s}\nfor_s = {for_s}\nkind = '{kind}'\ntarget = {target}\n{more}\n"
    )
}

#[test]
fn a_run_reports_every_key_and_its_history_bears_it_out() {
    let lab = Lab::new(4, 6, "");
    let report = lab.run(&[]);
    let numbers = "stations diameter rounds accuracy worst_station_accuracy baseline_accuracy \
        curve/0/1 updates/lost_with_disk delivery_ms/p99 delivery_in_faults_ms/p99 repair_ms/max \
        bystander_step_rate norm_bound max_move rejected_messages bytes_per_station_per_s/p50 \
        cpu_s/max max_rss_mb/max";
    for key in numbers.split_whitespace() {
        assert!(report.pointer(&format!("/{key}")).is_some_and(Value::is_number), "{key}");
    }
    let accepted = lab.events().iter().filter(|event| event["event"] == "accepted").count();
    assert!(accepted > 0);
    assert_eq!(report["updates"]["accepted"], accepted);
    let model =
        |station| fs::read(lab.out().join(format!("models/station-{station:04}.safetensors")));
    assert_eq!(model(0).unwrap(), model(5).unwrap());
    assert_ne!(model(0).unwrap(), fs::read(lab.out().join("initial.safetensors")).unwrap());
    assert!(lab.out().join("report.html").exists() && lab.out().join("data").is_dir());
}

/// Ten stations, of which 1, 2, 4, 7 and 8 found the council, meet overlapping faults of every kind.
/// The leader's disk is wiped, so the council can lose only one more without needing an operator.
fn survives_overlapping_faults(rolled_back: &str, dead_for_good: usize) -> Lab {
    let faults = [
        fault(2.0, 0.0, "late-join", "[9]", ""),
        fault(1.0, 3.0, "pause", "'mid-tree'", ""),
        fault(1.5, 6.0, "slow-link", "'random:2'", "mbit = 0.5"),
        fault(3.0, 99.0, "partition", "[1, 2]", ""),
        fault(4.0, 1.0, "rollback", rolled_back, "age_s = 2"),
        fault(4.5, 1.0, "kill", "[3]", ""),
        fault(7.0, 99.0, "wipe", "'leader'", ""),
        format!("[[fault]]\nat_s = 8\nkind = 'kill'\ntarget = [{dead_for_good}]"),
    ];
    let lab = Lab::new(10, 10, &faults.concat());
    let report = lab.run(&["--no-baseline"]);
    assert_eq!(report["founding_council"], serde_json::json!([1, 2, 4, 7, 8]));
    assert_eq!((&report["stations"], &report["live_stations"]), (&10.into(), &9.into()));
    assert!(!lab.out().join(format!("models/station-{dead_for_good:04}.safetensors")).exists());
    let starts = |event: &&Value| event["event"] == "start" && event["station"] == 3;
    assert!(lab.events().iter().filter(starts).count() >= 2);
    lab
}

#[test]
fn overlapping_faults_lose_nothing_when_a_member_returns_with_an_old_disk() {
    survives_overlapping_faults("[2, 3]", 9);
}

#[test]
fn overlapping_faults_lose_nothing_when_a_member_never_returns() {
    let events = survives_overlapping_faults("[3, 5]", 4).events();
    let seen_by_4 = events.iter().filter(|event| event["station"] == 4);
    let amendments = seen_by_4.filter_map(|event| event["amendments"].as_array()).flatten();
    let mut councils = amendments.filter_map(|amendment| amendment["Council"].as_array());
    assert!(councils.all(|seats| seats.contains(&4.into())), "station 4 had lost its seat");
}

#[test]
fn the_ledger_agrees_with_the_audit_even_at_a_station_that_restarted() {
    let limits = "[limits]\nstaleness_bound = 8\nrefuse_after = 16\n[protocol]\nround_ms = 100\n";
    let faults = fault(1.0, 4.0, "partition", "[5]", "") + &fault(6.0, 0.2, "kill", "[4]", "");
    let lab = Lab::new(7, 6, &format!("{limits}{faults}"));
    let report = lab.run(&["--no-baseline"]);
    let objects = |text: Vec<u8>| -> Vec<Value> {
        serde_json::Deserializer::from_slice(&text).into_iter().map(Result::unwrap).collect()
    };
    let ledger = |options: &str| {
        let mut command = Command::new(RELAYWOOD);
        command.arg("ledger").arg(lab.out().join("stations/0004")).arg("--json");
        objects(command.args(options.split_whitespace()).output().unwrap().stdout)
    };
    let own = Command::new(RELAYWOOD).arg("history").arg(lab.out().join("stations/0004")).output();
    assert_eq!(
        own.unwrap().stdout,
        lab.history().args(["--station", "4"]).output().unwrap().stdout
    );
    let accounts = ledger("");
    let total =
        |key| accounts.iter().map(|line| line["updates"][key].as_u64().unwrap()).sum::<u64>();
    assert_eq!(report["updates"]["applied"], total("full"));
    assert_eq!(report["updates"]["refused"], total("refused"));

    let mut verdicts = ledger("--verdict any");
    let listed = verdicts.len();
    verdicts.sort_by_key(|line| line["id"].to_string());
    verdicts.dedup_by_key(|line| line["id"].to_string());
    assert_eq!(verdicts.len(), listed);

    let refusal = &objects(fs::read(lab.out().join("refusals.jsonl")).unwrap())[0];
    let answer = &ledger(&format!("--update {}", refusal["id"].as_str().unwrap()))[0];
    assert_eq!((&answer["round"], &answer["age"]), (&refusal["round"], &refusal["age_sweeps"]));
    assert_eq!(ledger("--update 5/0/99999")[0]["verdict"], "unknown");
    let page = fs::read_to_string(lab.out().join("report.html")).unwrap();
    assert!(page.contains("older than") && page.contains("partition: [5]"));
}

#[test]
fn a_synchronous_step_waits_for_every_station_and_outlives_a_dead_one() {
    let plan = "[protocol]\nfragments = 2\nlockstep = { steps = 20, speed = 1, memory = 1 }\n";
    let lab = Lab::new(8, 8, &format!("{plan}{}", fault(3.0, 99.0, "kill", "'mid-tree'", "")));
    lab.run(&["--no-baseline"]);
    let events = lab.events();
    let named = |seal: &Value| seal["full"].as_array().unwrap().len();
    let sizes: Vec<_> = events.iter().filter(|e| e["event"] == "applied").map(named).collect();
    assert!(sizes.contains(&8) && sizes.contains(&7), "{sizes:?}");
    // The speeds differ tenfold, and yet nobody makes more than one update to a fragment a sweep.
    for station in 0..8 {
        let own = events.iter().filter(|e| e["event"] == "accepted" && e["station"] == station);
        let mut bases: Vec<_> = own.map(|e| (e["base"].as_u64(), e["fragment"].as_u64())).collect();
        let updates = bases.len();
        bases.sort_unstable();
        bases.dedup();
        assert_eq!(bases.len(), updates);
    }
}

#[test]
#[ignore = "needs python3 with numpy; scripts/test runs it"]
fn a_checker_in_another_language_rebuilds_the_model() {
    let limits = "[limits]\nstaleness_bound = 8\nrefuse_after = 24\n[protocol]\nfragments = 2\n";
    let faults = fault(2.0, 5.0, "partition", "[6, 7]", "") + &fault(3.0, 1.0, "kill", "[7]", "");
    let lab = Lab::new(8, 8, &format!("{limits}{faults}"));
    assert_rebuilds(&lab);
}

#[test]
#[ignore = "needs python3 with numpy; scripts/test runs it"]
fn it_rebuilds_rounded_weights_too_across_a_restart_of_the_optimiser() {
    let protocol = "[protocol]\nfragments = 2\nstream = \"coarse\"\ncouncil_size = 1\n";
    let lab = Lab::new(10, 4, &format!("{protocol}{}", fault(5.0, 0.5, "kill", "\"leader\"", "")));
    assert_rebuilds(&lab);
    assert!(lab.events().iter().any(|event| event["coarse"]["start"] == "restarted"));
}

/// Runs the lab. The checker must rebuild its model, and must not once the updates have been altered.
fn assert_rebuilds(lab: &Lab) {
    lab.run(&["--no-baseline", "--with-vectors"]);
    let rebuilds = |events: &[Value]| {
        let history = lab.0.path().join("history.jsonl");
        fs::write(&history, events.iter().map(|e| format!("{e}\n")).collect::<String>()).unwrap();
        let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/rebuild_model.py");
        let mut python = Command::new("python3");
        python.arg(script).arg(lab.out()).stdin(fs::File::open(history).unwrap());
        python.status().unwrap().success()
    };
    let mut events = lab.events();
    assert!(rebuilds(&events));
    events
        .iter_mut()
        .filter(|e| e["event"] == "accepted")
        .for_each(|e| e["values"][0] = 1000.into());
    assert!(!rebuilds(&events));
}

/// The state of a process, unless it is gone or a zombie.
fn state(pid: &str) -> Option<char> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    stat.rsplit(") ").next()?.chars().next().filter(|state| *state != 'Z')
}

fn children(lab: &Child) -> Vec<String> {
    let is_ours = |pid: &String| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        status.contains(&format!("\nPPid:\t{}\n", lab.id()))
    };
    let pids = fs::read_dir("/proc").unwrap().flatten().flat_map(|e| e.file_name().into_string());
    pids.filter(is_ours).collect()
}

fn wait_until(what: &str, holds: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !holds() {
        assert!(Instant::now() < deadline, "it never happened that {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn no_station_outlives_the_lab_even_if_it_is_paused() {
    for signal in [Signal::INT, Signal::KILL] {
        let lab = Lab::new(600, 3, &fault(0.0, 600.0, "pause", "[0]", ""));
        let mut running =
            lab.command().stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        wait_until("one was paused", || {
            children(&running).iter().any(|pid| state(pid) == Some('T'))
        });
        let stations = children(&running);
        assert_eq!(stations.len(), 3);
        kill_process(Pid::from_child(&running), signal).unwrap();
        assert!(!running.wait().unwrap().success());
        wait_until("all were gone", || stations.iter().all(|pid| state(pid).is_none()));
    }
}

#[test]
fn bad_input_gets_one_error_with_its_cause() {
    let refusal = |command: &mut Command| {
        let output = command.output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(refusal(&mut Lab::new(1, 3, "colour = 1").command()).contains("`colour`"));
    let lab = Lab::new(1, 3, "[data]\npath = 'nowhere'");
    assert!(refusal(&mut lab.command()).contains("nowhere/test.safetensors"));
    assert!(refusal(&mut lab.history()).contains("holds no run"));

    let lab = Lab::new(1, 100, "");
    fs::create_dir_all(lab.out().join("models")).unwrap();
    assert!(refusal(&mut lab.command()).contains("is not from a lab run"));
    let mut limited = Command::new("sh");
    limited.current_dir(&lab.0).args(["-c", "ulimit -n 64; exec \"$@\"", "sh", RELAYWOOD]);
    assert!(refusal(limited.args(lab.command().get_args())).contains("file descriptors"));
}

#[test]
fn every_attack_by_a_leaf_leaves_the_promises_standing() {
    let attacks = ["scale", "nan", "flip", "replay", "forge", "garbage", "drop"];
    let attack =
        |name| fault(1.0, 99.0, "hostile", "'partly-trusted:1'", &format!("attack = '{name}'"));
    let lab = Lab::new(8, 14, &format!("partly_trusted = 0.5\n{}", attacks.map(attack).concat()));
    let report = lab.run(&["--no-baseline"]);
    let quarantines = report["quarantines"].as_array().unwrap();
    assert!(quarantines.iter().all(|spell| spell["deserved"] == true));
    for fault in report["faults"].as_array().unwrap() {
        // Flipping is within the rules, and a leaf that drops only silences itself.
        let breaks_rules = fault["attack"] != "flip" && fault["attack"] != "drop";
        let caught = quarantines.iter().any(|spell| spell["station"] == fault["stations"][0]);
        assert!(caught || !breaks_rules, "{fault}");
    }
}
