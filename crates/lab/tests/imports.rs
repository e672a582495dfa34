//! The lab's modules can be read one at a time, from the bottom up, because their imports form no circle.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// The names that each top-level module takes from the crate's root.
type Imports = BTreeMap<String, BTreeSet<String>>;

/// The text of a file, or of all the Rust files under a folder.
fn source(path: &Path) -> String {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| source(&entry.unwrap().path())).collect(),
        Err(_) if path.extension() == Some("rs".as_ref()) => fs::read_to_string(path).unwrap(),
        Err(_) => String::new(),
    }
}

/// The first name of each path that starts with `crate::`. A group in braces has none, and so gives "".
fn imported(source: &str) -> BTreeSet<String> {
    let code = source.lines().filter(|line| !line.trim_start().starts_with("//"));
    let paths = code.flat_map(|line| line.split("crate::").skip(1));
    paths
        .map(|path| path.chars().take_while(|c| c.is_alphanumeric() || *c == '_').collect())
        .collect()
}

/// What is left after taking away, again and again, the modules that import none of the rest.
fn entangled(mut imports: Imports) -> Vec<String> {
    loop {
        let left: BTreeSet<_> = imports.keys().cloned().collect();
        imports.retain(|module, names| names.iter().any(|one| one != module && left.contains(one)));
        if imports.len() == left.len() {
            return left.into_iter().collect();
        }
    }
}

#[test]
fn the_imports_form_no_circle() {
    let mut imports = Imports::new();
    for entry in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("src")).unwrap() {
        let path = entry.unwrap().path();
        let module = path.file_stem().unwrap().to_string_lossy().into_owned();
        // At the top of a module, `super` is the root too.
        let top = source(&if path.is_dir() { path.join("mod.rs") } else { path.clone() });
        assert!(!top.contains("\nuse super::"), "`{module}` should import from `crate::`");
        imports.entry(module).or_default().extend(imported(&source(&path)));
    }
    assert!(imports["founding"].contains("workload"), "the imports were not found");
    for (module, names) in &imports {
        // The root's re-exports would hide where a name comes from.
        let hidden = names.iter().find(|name| !imports.contains_key(*name));
        assert_eq!(hidden, None, "`{module}` should name the module that it imports from");
    }
    assert_eq!(entangled(imports), [""; 0], "these are on a circle, or import from one");
}

#[test]
fn a_circle_is_found() {
    let modules = [
        ("a", "use crate::b::B;"),
        ("b", "crate::d::f(crate::c::C)"),
        ("c", "use crate::a;"),
        ("d", ""),
    ];
    let imports = modules.map(|(module, source)| (module.to_owned(), imported(source)));
    assert_eq!(entangled(imports.into()), ["a", "b", "c"]);
}
