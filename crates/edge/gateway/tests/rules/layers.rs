//! The gateway's modules can be read in an order, since none imports one that imports it in turn.
//!
//! `lib.rs` is left out. It wires them all together, and several add methods to its `Gateway`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use petgraph::Graph;
use petgraph::algo::tarjan_scc;

/// That of a file or of a whole folder, with no comments and no unit tests.
fn code(path: &Path) -> String {
    if path.is_dir() {
        return std::fs::read_dir(path).unwrap().map(|entry| code(&entry.unwrap().path())).collect();
    }
    let text = std::fs::read_to_string(path).unwrap();
    let lines = text.split("#[cfg(test)]\nmod tests").next().unwrap().lines();
    lines.filter(|line| !line.trim_start().starts_with("//")).collect()
}

/// The first name of each path that this prefix begins.
fn names_after<'a>(prefix: &str, code: &'a str) -> BTreeSet<&'a str> {
    let first_name = |path: &'a str| path.trim_start().split(|it: char| !it.is_alphanumeric() && it != '_').next();
    let paths = |rest: &'a str| match rest.strip_prefix('{') {
        Some(list) => list.split(';').take(1).flat_map(|list| list.split(',')).collect(),
        None => vec![rest],
    };
    let prefix = format!("{prefix}::");
    code.match_indices(&prefix).flat_map(|(at, _)| paths(&code[at + prefix.len()..])).filter_map(first_name).collect()
}

#[test]
fn no_modules_import_each_other_in_a_circle() {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let files = std::fs::read_dir(&source).unwrap().map(|entry| entry.unwrap().path());
    let mut modules = BTreeMap::from_iter(files.map(|it| (it.file_stem().unwrap().display().to_string(), code(&it))));
    let root = modules.remove("lib").unwrap();
    let names = Vec::from_iter(modules.keys().map(String::as_str));
    // A name that the root passes on counts as its own module's.
    let passed_on =
        |(place, module)| names_after(&format!("use {module}"), &root).into_iter().map(move |it| (it, place));
    let homes = BTreeMap::from_iter((0..).zip(&names).flat_map(passed_on).chain(names.iter().copied().zip(0..)));
    let imports = |(place, code)| {
        names_after("crate", code).into_iter().filter_map(|it| homes.get(it)).map(move |&to| (place, to))
    };
    let graph = Graph::<(), ()>::from_edges((0_u32..).zip(modules.values().map(String::as_str)).flat_map(imports));

    assert!(graph.contains_edge(homes["leaf"].into(), homes["outputs"].into()));
    assert!(graph.contains_edge(homes["outputs"].into(), homes["driver"].into()));
    let circles = tarjan_scc(&graph).into_iter().filter(|circle| circle.len() > 1);
    let circles = Vec::from_iter(circles.map(|circle| Vec::from_iter(circle.iter().map(|it| names[it.index()]))));
    assert!(circles.is_empty(), "{circles:?}");
}
