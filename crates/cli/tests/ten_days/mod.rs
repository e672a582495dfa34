//! What a long run needs of its operator: upgrades, another rate, a way back and a fresh start.

use relaywood_proto::{Amendment, Round, Verdict, Version};
use relaywood_station::record::Applied;

use super::*;

const NAMES: [&str; 4] = ["ash", "beech", "cedar", "nat"];

/// The command at `$RELAYWOOD_OLDER`, or else this build, held to the version before its newest.
pub fn older_build() -> Command {
    std::env::var_os("RELAYWOOD_OLDER").map(Command::new).unwrap_or_else(|| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_relaywood"));
        command.env("RELAYWOOD_SPEAK_UP_TO", Version::OLDEST.to_string());
        command
    })
}

impl Site {
    /// Founds a run of a council of three and a station that only dials out, and starts them.
    fn begin(&mut self, options: &str) {
        NAMES.into_iter().for_each(|name| self.enrol(name, name != "nat"));
        let cards = NAMES.map(|name| format!("{name}/card.toml")).join(" ");
        self.ok(&format!("found op {cards} --duration 1h {options}"));
        NAMES.into_iter().for_each(|name| self.start(name));
        self.see_training(&NAMES);
    }

    fn seals(&self, name: &str) -> Vec<Applied> {
        let seal = |fact| if let Fact::Applied(seal) = fact { Some(*seal) } else { None };
        self.facts(name).filter_map(seal).collect()
    }

    fn weights(&self, file: &str) -> Vec<f32> {
        Mlp::new(4, &[16], 4).import(&self.path(file)).unwrap()
    }

    fn accuracy(&self, file: &str) -> f32 {
        let data = Dataset::load(&self.path("data")).unwrap();
        Mlp::new(4, &[16], 4).accuracy(&self.weights(file), &data)
    }

    /// Exports a station's checkpoint, if it has one, and scores it.
    fn saved_accuracy(&self, name: &str, file: &str) -> Option<f32> {
        let export = self.command(&format!("export {name} {file}")).output().unwrap();
        export.status.success().then(|| self.accuracy(file))
    }
}

#[test]
fn stations_are_upgraded_one_at_a_time_while_training_goes_on() {
    let mut site = Site::new();
    site.older.extend(NAMES.into_iter().chain(["op"]));
    site.begin("--mlp 4,16,4");
    site.older.remove("op");
    site.fails("rate op 0.5", "`relaywood upgrade` the run first");
    // One station goes back to the older build, as it would if the new one gave trouble.
    for (name, is_older) in
        [("ash", false), ("beech", false), ("ash", true), ("cedar", false), ("ash", false)]
    {
        site.stop(name);
        if is_older {
            site.older.insert(name)
        } else {
            site.older.remove(name)
        };
        site.start(name);
        site.see_training(&NAMES);
    }
    site.fails("upgrade op", &format!("nat (up to {})", Version::OLDEST));
    site.ok("upgrade op --force");
    site.ok("rate op 0.5");
    site.see_training(&NAMES[..3]);

    let remedy = format!("speaks only up to {}: install a newer one", Version::OLDEST);
    site.wait_for("the older build to say why it has stopped", || {
        site.log("nat").contains(&remedy)
    });
    site.kill("nat");
    site.fails("run nat --invitation op/invitation", "install");
    site.older.clear();
    site.start("nat");
    site.see_training(&["nat"]);
    site.ok("finish op");
    site.check_ending();
}

#[test]
fn a_new_rate_outlasts_the_leader() {
    for stream in ["full", "coarse"] {
        let mut site = Site::new();
        site.begin(&format!("--mlp 4,16,4 --stream {stream}"));
        let longest_step_since = |site: &Site, seals| {
            site.see_training(&["nat"]);
            let steps = site.seals("nat").into_iter().skip(seals).filter_map(|seal| seal.step);
            steps.map(|step| step.length).reduce(f32::max).unwrap()
        };
        let before = longest_step_since(&site, 0);
        site.fails("rate op 0", "the rate can be multiplied by");
        site.ok("rate op 0.001");
        site.ok("rate op 0.001");
        let leader = site.roster("leading")[0];
        site.kill(leader);
        site.start(leader);
        let after = longest_step_since(&site, site.seals("nat").len());
        assert!(0.0 < after && after < 0.01 * before, "{before} became {after}");
        site.ok("rate op 1");
        assert!(longest_step_since(&site, site.seals("nat").len()) > 10.0 * after);
    }
}

#[test]
fn a_rollback_undoes_a_bad_spell_though_its_leader_dies_on_the_way() {
    roll_back_after_a_bad_spell("full");
}

#[test]
fn a_rollback_does_so_on_the_coarse_stream_too() {
    roll_back_after_a_bad_spell("coarse");
}

fn roll_back_after_a_bad_spell(stream: &str) {
    let mut site = Site::new();
    site.begin(&format!("--mlp 4,16,4 --stream {stream} --norm-bound 0.5"));
    site.wait_for("a good model", || site.saved_accuracy("nat", "good") > Some(92.0));
    // This is what a station does each hour.
    site.fails("export nat good --older 1", "until the station has run for 1 h");
    fs::create_dir(site.path("nat/state/older-1")).unwrap();
    for name in ["metadata", "fragment-0000"] {
        let [from, to] =
            ["state", "state/older-1"].map(|at| site.path(&format!("nat/{at}/{name}")));
        fs::hard_link(from, to).unwrap();
    }

    // The bad spell: every station is given the wrong labels.
    let x = (0..1600).map(|i| (i as f32 * 12.9898).powi(2).sin());
    write_labelled(x.collect(), 4, 3, &site.path("data"));
    for name in NAMES {
        site.stop(name);
        site.start(name);
        site.see_training(&[name]);
    }
    write_quadrants(4, &site.path("data"));
    site.wait_for("a bad model", || site.saved_accuracy("nat", "bad").is_some_and(|x| x < 30.0));
    // So that the model is still the checkpoint at the close.
    site.ok("rate op 0.0001");

    site.ok("export nat good --older 1");
    site.fails("roll-back op data", "it has no float layers.0.");
    let leader = site.roster("leading")[0];
    let operator = site.command("roll-back op good").stdout(Stdio::null()).spawn();
    let is_stride =
        |seal: &Applied| matches!(seal.amendments[..], [Amendment::RollBack { .. }, ..]);
    site.wait_for("the way back", || site.seals("nat").iter().any(is_stride));
    site.kill(leader);
    site.start(leader);
    assert!(operator.unwrap().wait().unwrap().success());
    site.see_training(&NAMES);
    site.ok("finish op");
    site.check_ending();

    let strides = Vec::from_iter(site.seals("nat").into_iter().filter(is_stride));
    assert!(strides[0].term < strides[strides.len() - 1].term, "one leader went all the way");
    let mut verdicts = strides.iter().flat_map(|seal| &seal.manifest).map(|entry| entry.verdict);
    assert!(verdicts.all(|verdict| verdict == Verdict::ROLLED_BACK));
    assert!(site.ok("ledger nat --verdict refused").contains("back to a checkpoint"));
    let from_good = |file| relaywood_optim::distance(&site.weights(file), &site.weights("good"));
    assert!(from_good("exported") < 0.01 * from_good("bad"));
}

/// The folder of a station that version 0.2.0 left when it was killed. `keep_an_old_run` made it.
fn old_run() -> Site {
    let site = Site::new();
    let kept = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/old-run/.");
    assert!(Command::new("cp").arg("-R").args([&kept, &site.path("")]).status().unwrap().success());
    // Git does not keep a key private.
    let chmod = Command::new("chmod").args(["-R", "go-rwx"]).arg(site.path("")).status();
    assert!(chmod.unwrap().success());
    site
}

#[test]
fn the_files_of_the_last_release_are_read_and_its_run_goes_on() {
    let mut site = old_run();
    let (old_seals, old_facts) = (site.seals("ash"), site.facts("ash").count());
    site.ok("export ash old");
    assert!(site.accuracy("old") > 90.0);
    // With nobody to fetch from, it must replay its own logs, bit for bit.
    site.start("ash");
    site.see_training(&["ash"]);
    let since = Vec::from_iter(site.facts("ash").skip(old_facts));
    let last: Round = old_seals[old_seals.len() - 1].round;
    let is_old = |seal: &Applied| old_seals.iter().any(|old| old.seal == seal.seal);
    let seals = Vec::from_iter(site.seals("ash").into_iter().skip(old_seals.len()));
    assert!(is_old(&seals[0]) && seals.iter().all(|seal| is_old(seal) || seal.round > last));
    assert!(since.iter().any(|fact| matches!(fact, Fact::Recovered(_))));
    site.ok("upgrade op");
    site.ok("finish op");
    site.check_ending();
}

#[test]
fn a_new_run_starts_from_an_old_ones_model() {
    let (mut old, mut site) = (Site::found(&["ash"], &[], "1h"), Site::new());
    old.start("ash");
    old.see_training(&["ash"]);
    old.stop("ash");
    old.ok("export ash old");
    site.begin(&format!("--from {} --stream coarse", old.path("ash").display()));
    assert_eq!(site.weights("op/invitation/start.safetensors"), old.weights("old"));
    assert!(site.ok("rate op 0.5").contains("founded as SGD's 0.1"));
    site.ok("finish op");
    site.check_ending();
}

#[test]
#[ignore = "it writes tests/old-run, which is done only for a release"]
fn keep_an_old_run() {
    let mut site = Site::new();
    // No other test's port is on this address.
    site.ok("enrol ash --name ash --address 127.2.0.0:27420");
    site.ok("found op ash/card.toml --mlp 4,16,4 --duration 1h");
    site.start("ash");
    site.wait_for("a good model", || site.saved_accuracy("ash", "good") > Some(92.0));
    site.see_training(&["ash"]);
    site.kill("ash");
    let kept = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/old-run");
    fs::remove_dir_all(&kept).ok();
    fs::create_dir(&kept).unwrap();
    let folders = [site.path("ash"), site.path("op"), kept];
    assert!(Command::new("cp").arg("-R").args(folders).status().unwrap().success());
}
