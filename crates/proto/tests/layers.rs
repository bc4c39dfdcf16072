//! The modules of this crate, and of the one for transfers, stand in layers, so each can be read knowing only those below it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;

/// The source of a file or a folder, without its tests and comments.
fn code(path: &Path) -> String {
    if path.ends_with("tests") {
        return String::new();
    }
    if path.is_dir() {
        return fs::read_dir(path).unwrap().map(|entry| code(&entry.unwrap().path())).collect();
    }
    let is_test = path.to_str().unwrap().ends_with("_tests.rs");
    let text = if is_test { String::new() } else { fs::read_to_string(path).unwrap() };
    text.lines().filter(|line| !line.trim_start().starts_with("//")).collect()
}

/// `known` is one import, which shows that imports are found.
fn assert_layered(name: &str, known: (&str, &str)) {
    let entries =
        fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("..").join(name).join("src")).unwrap();
    let sources = BTreeMap::from_iter(entries.map(|entry| {
        let path = entry.unwrap().path();
        (path.file_stem().unwrap().to_str().unwrap().to_owned(), code(&path))
    }));
    let imports =
        |user: &str, used: &str| user != used && sources[user].contains(&format!("crate::{used}::"));
    assert!(imports(known.0, known.1));

    let mut left = BTreeSet::from_iter(sources.keys());
    while let Some(&lowest) = left.iter().find(|user| !left.iter().any(|used| imports(user, used))) {
        left.remove(lowest);
    }
    assert!(left.is_empty(), "these are in a circle, or stand on one: {left:?}");
}

#[test]
fn no_circle_of_imports_joins_the_modules() {
    assert_layered("proto", ("express", "wire"));
    assert_layered("transfer", ("client", "disk"));
}
