//! Keeps tuned baselines in the user's cache folder, since tuning one can take minutes.

use std::fs;
use std::path::PathBuf;

use super::{Setup, Tuned};

/// The code that decides a baseline's result.
const SOURCE: [&str; 5] = [
    include_str!("../mlp.rs"),
    include_str!("mod.rs"),
    include_str!("gossip.rs"),
    include_str!("relay_sgd.rs"),
    include_str!("synchronous.rs"),
];

/// The result of `run`, which must depend on nothing but `name`, `setup` and this module's code.
pub fn cached(name: &str, setup: &Setup, run: impl FnOnce() -> Tuned) -> Tuned {
    let path = path(name, setup);
    let read = |path| serde_json::from_slice(&fs::read(path).ok()?).ok();
    path.as_ref().and_then(read).unwrap_or_else(|| {
        let tuned = run();
        if let (Some(path), Ok(json)) = (&path, serde_json::to_vec(&tuned)) {
            // A cache that cannot be written costs only time.
            let _ = fs::write(path, json);
        }
        tuned
    })
}

fn path(name: &str, setup: &Setup) -> Option<PathBuf> {
    let Setup { task, mlp, weights, batch, seed, learning_rate } = setup;
    let mut hasher = blake3::Hasher::new();
    hasher.update(format!("{name} {:?} {batch} {seed} {learning_rate}", mlp.shapes()).as_bytes());
    weights.iter().for_each(|weight| _ = hasher.update(&weight.to_le_bytes()));
    SOURCE.iter().for_each(|source| _ = hasher.update(source.as_bytes()));
    task.shards.iter().chain([&task.test]).for_each(|rows| _ = hasher.update(&rows.to_bytes()));
    let home = || Some(std::env::home_dir()?.join(".cache"));
    let folder = std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from).or_else(home)?;
    let folder = folder.join("relaywood/baselines");
    fs::create_dir_all(&folder).ok()?;
    Some(folder.join(format!("{}.json", hasher.finalize())))
}
