//! A run as its operator and its stations see it: real processes, and only the public commands.

mod ten_days;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::Write;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use relaywood_proto::UpdateId;
use relaywood_station::record::{Fact, Reader};
use relaywood_task::{Dataset, Mlp};
use rustix::process::{Pid, Signal, kill_process};
use safetensors::{Dtype, tensor::TensorView};

/// A folder with an operator, `op`, and stations, each in a folder of its name.
struct Site {
    folder: tempfile::TempDir,
    running: BTreeMap<&'static str, Child>,
    /// The folders whose commands are run by the release before this one.
    older: BTreeSet<&'static str>,
}

impl Site {
    fn new() -> Site {
        let (running, older) = Default::default();
        let site = Site { folder: tempfile::tempdir().unwrap(), running, older };
        write_quadrants(4, &site.path("data"));
        site
    }

    /// Enrols `relays` with addresses and `leaves` without, and founds a run of them.
    fn found(relays: &[&str], leaves: &[&str], duration: &str) -> Site {
        let site = Site::new();
        relays.iter().for_each(|name| site.enrol(name, true));
        leaves.iter().for_each(|name| site.enrol(name, false));
        let cards: Vec<_> = relays.iter().chain(leaves).map(|s| format!("{s}/card.toml")).collect();
        site.ok(&format!("found op {} --mlp 4,16,4 --duration {duration}", cards.join(" ")));
        site
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = match line.split_whitespace().nth(1) {
            Some(folder) if self.older.contains(folder) => ten_days::older_build(),
            _ => Command::new(env!("CARGO_BIN_EXE_relaywood")),
        };
        command.current_dir(self.folder.path()).args(line.split_whitespace());
        command
    }

    fn output(&self, line: &str, succeeds: bool) -> String {
        let output = self.command(line).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.success(), succeeds, "relaywood {line}: {text}");
        text
    }

    fn ok(&self, line: &str) -> String {
        self.output(line, true)
    }

    fn fails(&self, line: &str, reason: &str) {
        let text = self.output(line, false);
        assert!(text.contains(reason), "relaywood {line}: {text}");
    }

    fn enrol(&self, name: &str, has_address: bool) {
        // On the usual address, anything might take the port before the station does.
        let host = Ipv4Addr::new(127, 3, rand::random(), rand::random_range(1..255));
        let port = TcpListener::bind((host, 0)).unwrap().local_addr().unwrap();
        let address = if has_address { format!("--address {port}") } else { String::new() };
        self.ok(&format!("enrol {name} --name {name} --region {} {address}", name.as_bytes()[0]));
    }

    fn start(&mut self, name: &'static str) {
        let line = format!("run {name} --invitation op/invitation --data data --steps-per-s 40");
        let log = fs::File::create(self.path(&format!("{name}.log"))).unwrap();
        let child = self.command(&line).stdout(log.try_clone().unwrap()).stderr(log).spawn();
        self.running.insert(name, child.unwrap());
    }

    fn kill(&mut self, name: &str) {
        let mut child = self.running.remove(name).unwrap();
        child.kill().unwrap();
        child.wait().unwrap();
    }

    /// Stops a station as systemd would, so that it leaves a checkpoint.
    fn stop(&mut self, name: &str) {
        let mut child = self.running.remove(name).unwrap();
        kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
        assert!(child.wait().unwrap().success(), "{}", self.log(name));
    }

    fn log(&self, name: &str) -> String {
        fs::read_to_string(self.path(&format!("{name}.log"))).unwrap()
    }

    fn facts(&self, name: &str) -> impl Iterator<Item = Fact> + use<> {
        let reader = Reader::open(&self.path(name).join("record")).ok();
        reader.into_iter().flatten().map(|line| line.unwrap().fact)
    }

    /// Waits until each of these stations has had ten more of its updates sealed.
    fn see_training(&self, names: &[&str]) {
        let settled = |name| {
            self.facts(name).filter(|f| matches!(f, Fact::Settled { outcome: Some(_), .. })).count()
        };
        let goals: Vec<_> = names.iter().map(|name| (*name, settled(name) + 10)).collect();
        for (name, goal) in goals {
            self.wait_for(&format!("{name}'s updates"), || settled(name) >= goal);
        }
    }

    fn wait_for(&self, what: &str, mut holds: impl FnMut() -> bool) {
        let deadline = Instant::now() + Duration::from_secs(90);
        while !holds() {
            let logs = || self.running.keys().map(|name| self.log(name)).collect::<Vec<_>>();
            assert!(Instant::now() < deadline, "gave up waiting for {what}: {:#?}", logs());
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// The stations whose line in `relaywood roster` has this in it.
    fn roster(&self, marked: &str) -> Vec<&'static str> {
        let roster = self.ok("roster op");
        let lines = roster.lines().filter(|line| line.contains(marked));
        let names: Vec<_> = lines.filter_map(|line| line.split_whitespace().nth(1)).collect();
        self.running.keys().copied().filter(|name| names.contains(name)).collect()
    }

    /// Waits for every station to end by itself. They must have the same good model, and every update
    /// that any of them accepted must have had its verdict.
    fn check_ending(&mut self) {
        let mut models = BTreeSet::new();
        for name in self.running.keys().copied().collect::<Vec<_>>() {
            self.wait_for("the run to close", || self.log(name).contains("The run has closed"));
            assert!(self.running.remove(name).unwrap().wait().unwrap().success());
            let (mut accepted, mut settled) = (BTreeSet::<UpdateId>::new(), BTreeSet::new());
            for fact in self.facts(name) {
                match fact {
                    Fact::Accepted(update) => drop(accepted.insert(update.id)),
                    Fact::Settled { id, .. } => drop(settled.insert(id)),
                    _ => {}
                }
            }
            assert!(!accepted.is_empty() && accepted.is_subset(&settled), "{name} lost updates");
            assert!(self.ok(&format!("export {name} exported")).contains("the final model"));
            models.insert(fs::read(self.path("exported")).unwrap());
            models.insert(fs::read(self.path(name).join("model.safetensors")).unwrap());
        }
        assert_eq!(models.len(), 1);
        let (mlp, data) = (Mlp::new(4, &[16], 4), Dataset::load(&self.path("data")).unwrap());
        let accuracy = mlp.accuracy(&mlp.import(&self.path("exported")).unwrap(), &data);
        assert!(accuracy > 90.0, "{accuracy}");
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.running.keys().copied().collect::<Vec<_>>().iter().for_each(|name| self.kill(name));
    }
}

/// Writes points whose class is the quadrant of their first two features.
fn write_quadrants(features: usize, path: &Path) {
    let x: Vec<f32> = (0..400 * features).map(|i| (i as f32 * 12.9898).powi(2).sin()).collect();
    write_data(x, features, path);
}

fn write_data(x: Vec<f32>, features: usize, path: &Path) {
    write_labelled(x, features, 0, path);
}

/// The bits of `flipped` are wrong in every label.
fn write_labelled(x: Vec<f32>, features: usize, flipped: i64, path: &Path) {
    let class = |row: &[f32]| (i64::from(row[0] > 0.0) * 2 + i64::from(row[1] > 0.0)) ^ flipped;
    let y: Vec<u8> = x.chunks(features).map(class).flat_map(i64::to_le_bytes).collect();
    let x: Vec<u8> = x.into_iter().flat_map(f32::to_le_bytes).collect();
    let x = TensorView::new(Dtype::F32, vec![400, features], &x).unwrap();
    let y = TensorView::new(Dtype::I64, vec![400], &y).unwrap();
    safetensors::serialize_to_file([("x", x), ("y", y)], None, path).unwrap();
}

#[test]
fn the_roster_changes_while_training_goes_on() {
    let mut site = Site::found(&["ash", "beech", "cedar", "damson"], &["nat"], "1h");
    for name in ["ash", "beech", "cedar", "damson", "nat"] {
        site.start(name);
    }
    site.see_training(&["ash", "nat"]);
    site.kill("nat");

    site.enrol("late", true);
    site.fails("join late op/invitation", "not on the roster");
    site.ok("add op --partly-trusted late/card.toml");
    site.ok("join late op/invitation");
    site.start("late");
    site.see_training(&["late"]);
    site.ok("trust op late full");

    let leader = site.roster("leading")[0];
    site.ok(&format!("remove op {leader}"));
    site.wait_for("the removed station to be told", || site.log(leader).contains("removed"));
    site.kill(leader);
    let member = site.roster("on the council")[0];
    site.ok(&format!("trust op {member} partial"));
    assert_eq!(site.roster("partial"), [member]);

    // This station has missed every command.
    site.start("nat");
    site.see_training(&["nat", "late", member]);
    site.fails("recover op", "needs no help");
    site.ok("finish op");
    site.check_ending();
}

#[test]
fn a_finish_names_the_station_that_was_away() {
    let mut site = Site::found(&["ash"], &["nat"], "1h");
    ["ash", "nat"].into_iter().for_each(|name| site.start(name));
    site.see_training(&["ash", "nat"]);
    site.kill("nat");
    let warning = "had not drained at the close: nat.";
    assert!(site.ok("finish op").contains(warning));
    site.check_ending();
    assert!(site.log("ash").contains(warning) && site.ok("ledger ash").contains(warning));
}

#[test]
fn a_command_that_the_run_has_abandoned_can_be_given_again() {
    let mut site = Site::found(&["ash"], &[], "1h");
    site.start("ash");
    site.see_training(&["ash"]);
    let files = fs::read_dir(site.path("ash/state")).unwrap().map(|entry| entry.unwrap().path());
    let old_disk: Vec<_> = files.filter_map(|path| Some((fs::read(&path).ok()?, path))).collect();
    site.enrol("late", false);
    site.ok("add op late/card.toml");
    site.kill("ash");
    fs::remove_dir_all(site.path("ash/state")).unwrap();
    fs::create_dir(site.path("ash/state")).unwrap();
    old_disk.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());

    site.start("ash");
    site.see_training(&["ash"]);
    site.ok("add op late/card.toml");
    site.start("late");
    site.see_training(&["late"]);
}

#[test]
fn a_new_council_carries_on_and_an_old_member_that_returns_follows_it() {
    let relays = ["ash", "beech", "cedar", "damson", "elm"];
    let mut site = Site::found(&relays, &["nat"], "1h");
    relays.into_iter().chain(["nat"]).for_each(|name| site.start(name));
    site.see_training(&["nat"]);
    let lost = [site.roster("leading")[0], site.roster("on the council")[0]];
    lost.iter().for_each(|name| site.kill(name));

    site.see_training(&site.running.keys().copied().collect::<Vec<_>>());
    site.fails("recover op", "needs no help");
    site.wait_for("a full council", || site.roster("on the council").len() == 2);
    lost.iter().for_each(|name| site.start(name));
    site.see_training(&lost);
    site.ok("finish op");
    site.check_ending();
}

#[test]
fn stations_that_went_further_than_the_survivor_come_back_to_its_model() {
    let mut names = vec!["ash", "beech", "cedar", "damson"];
    let mut site = Site::found(&names, &[], "1h");
    names.iter().for_each(|name| site.start(name));
    site.see_training(&names);
    let council = [site.roster("leading"), site.roster("on the council")].concat();
    let survivor = names.remove(names.iter().position(|name| !council.contains(name)).unwrap());
    site.stop(survivor);
    site.see_training(&names);
    site.see_training(&names);
    names.iter().for_each(|name| site.stop(name));

    site.start(survivor);
    // The three that are silent are a majority, and have given receipts for those rounds.
    site.fails("recover op", "--accept-loss");
    assert!(site.ok("recover op --accept-loss").contains("Epoch 1"));
    // The whole of the old council returns at once, and could go on by itself.
    names.iter().for_each(|name| site.start(name));
    for name in &names {
        site.wait_for("a step back", || {
            let restored =
                |fact| if let Fact::Restored { round, .. } = fact { Some(round) } else { None };
            !site.facts(name).filter_map(restored).is_sorted()
        });
    }
    site.see_training(&[survivor, names[0], names[1], names[2]]);
    site.ok("finish op");
    site.check_ending();
}

#[test]
fn a_run_closes_by_itself_and_says_what_is_wrong_on_the_way() {
    let mut site = Site::found(&["ash"], &["nat"], "5s");
    write_quadrants(5, &site.path("wide"));
    let difference = "layers.0.weight is [16, 4] in the run, but [16, 5] here";
    site.fails("run nat --invitation op/invitation --data wide", difference);
    site.ok("found other ash/card.toml nat/card.toml --mlp 4,16,4 --duration 5s --rate 0.5");
    site.fails("run nat --invitation other/invitation", "the rate is SGD's 0.5 in the run");

    site.start("nat");
    site.wait_for("a reason", || site.log("nat").contains("cannot reach ash"));
    site.start("ash");
    site.check_ending();
    assert!(site.ok("run nat").contains("The run has closed"));
}

#[test]
fn status_never_takes_another_station_for_one_that_was_killed() {
    let mut site = Site::found(&["ash", "beech"], &[], "1h");
    let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    for name in ["ash", "beech"] {
        fs::write(site.path(name).join("station.toml"), format!("monitor = '{port}'")).unwrap();
        site.start(name);
        site.wait_for("the monitor", || site.log(name).contains("live page"));
        let said = site.command(&format!("status {name}")).output().unwrap().stdout;
        assert!(String::from_utf8(said).unwrap().contains("1 silent"));
        if name == "ash" {
            site.kill(name);
            site.fails("status ash", "no station answers");
        }
    }
    site.fails("status ash", "is not running");
}

#[test]
fn a_gradient_that_overflows_is_left_out_and_its_station_carries_on() {
    let mut site = Site::found(&["ash"], &[], "1h");
    write_data(vec![f32::MAX; 400 * 4], 4, &site.path("data"));
    site.start("ash");
    site.wait_for("a warning", || site.log("ash").contains("this step was left out"));
    site.wait_for("its report of progress", || site.log("ash").contains("0 steps"));
    site.stop("ash");
}

#[test]
fn a_station_trains_and_stops_though_nobody_reads_its_log() {
    let mut site = Site::found(&["ash"], &[], "1h");
    let (_unread, pipe) = std::io::pipe().unwrap();
    let mut filler = pipe.try_clone().unwrap();
    std::thread::spawn(move || filler.write_all(&vec![b'\n'; 8 << 20]));
    let mut command = site.command("run ash --invitation op/invitation --data data --log debug");
    let child = command.stdout(pipe.try_clone().unwrap()).stderr(pipe).spawn();
    site.running.insert("ash", child.unwrap());
    fs::write(site.path("ash.log"), "").unwrap();
    site.see_training(&["ash"]);
    site.stop("ash");
}
