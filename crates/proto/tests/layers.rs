//! Safety code imports nothing from policy code, so that policy can change without risk to an update.

use std::fs;
use std::path::{Path, PathBuf};

/// The modules that decide how fast things go, and the one that joins them to the rest.
const POLICY: [&str; 3] = ["tree", "pacing", "node"];
/// What may use them: themselves, the crate's root, and what only operators read.
const OUTSIDE_SAFETY: [&str; 5] = ["tree", "pacing", "node.rs", "lib.rs", "telemetry"];

fn source() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("src")
}

fn files_under(path: PathBuf) -> Vec<PathBuf> {
    match fs::read_dir(&path) {
        Ok(entries) => entries.flat_map(|entry| files_under(entry.unwrap().path())).collect(),
        Err(_) => vec![path],
    }
}

/// Every file that is not known to be policy counts as safety code.
fn safety_files() -> Vec<PathBuf> {
    let is_safety =
        |file: &PathBuf| !OUTSIDE_SAFETY.iter().any(|x| file.starts_with(source().join(x)));
    files_under(source()).into_iter().filter(is_safety).collect()
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|c: char| !c.is_alphanumeric() && c != '_').filter(|word| !word.is_empty())
}

/// The policy modules, and the names under which the crate's root exports their items.
fn policy_names() -> Vec<String> {
    let root = fs::read_to_string(source().join("lib.rs")).unwrap();
    let exports = root.split("pub use ").skip(1).filter_map(|rest| rest.split(';').next());
    let exports =
        exports.filter(|path| words(path).next().is_some_and(|top| POLICY.contains(&top)));
    let items = exports.flat_map(words).filter(|word| word.starts_with(char::is_uppercase));
    items.chain(POLICY).map(str::to_owned).collect()
}

/// The `names` that `code` reaches by a path through `crate` or `super`.
fn named_in(code: &str, names: &[String]) -> Vec<String> {
    let lines = code.lines().map(|line| line.split("//").next().unwrap_or_default());
    let code = lines.collect::<Vec<_>>().join("\n").replace("super::", "crate::");
    let first_segments =
        code.split("crate::").skip(1).flat_map(|rest| match rest.starts_with('{') {
            true => words(rest.split(';').next().unwrap_or_default()).collect::<Vec<_>>(),
            false => words(rest).take(1).collect(),
        });
    first_segments.map(str::to_owned).filter(|word| names.contains(word)).collect()
}

#[test]
fn safety_code_imports_nothing_from_policy_code() {
    let (names, files) = (policy_names(), safety_files());
    assert!(files.contains(&source().join("state/chain.rs")));
    for file in files {
        let code = fs::read_to_string(&file).unwrap();
        assert_eq!(named_in(&code, &names), [""; 0], "in {}", file.display());
        assert!(!code.contains("crate::*"), "{} imports everything", file.display());
    }
}

#[test]
fn every_way_to_import_policy_is_noticed() {
    let found = |code| named_in(code, &policy_names());
    assert_eq!(found("use crate::tree::links::Links;"), ["tree"]);
    assert_eq!(found("use crate::{\n    Chain,\n    Plan,\n};"), ["Plan"]);
    assert_eq!(found("fn f(_: &super::super::pacing::Pacing) {}"), ["pacing"]);
    assert_eq!(found("use crate::Chain; // Not [`crate::Plan`]."), [""; 0]);
}

#[test]
fn the_top_of_the_crate_stays_short() {
    assert!(fs::read_dir(source()).unwrap().count() <= 15);
}

#[test]
fn one_file_alone_names_the_raft_library() {
    let names_it = |file: &PathBuf| {
        let code = fs::read_to_string(file).unwrap();
        let code = code.replace("super::raft::", "").replace("self::raft::", "");
        ["raft::", "protobuf::", "slog::"].iter().any(|library| code.contains(library))
    };
    let files: Vec<_> = files_under(source()).into_iter().filter(names_it).collect();
    assert_eq!(files, [source().join("council/raft.rs")]);
}
