//! A pole carries no parser, compiler, keeper or test rig: the edge rests on `crates/base` alone.

use std::process::Command;

#[test]
fn the_edge_depends_on_no_other_layer() {
    let tree = ["tree", "--offline", "--package", "poletop-edge", "--edges", "no-dev", "--prefix", "none"];
    let output = Command::new(env!("CARGO")).args(tree).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    let packages = String::from_utf8(output.stdout).unwrap();
    let ours: Vec<&str> = packages.lines().filter(|package| package.starts_with("poletop")).collect();
    assert!(ours.iter().any(|package| package.starts_with("poletop-controller")), "{packages}");
    for package in ours {
        assert!(package.contains("/crates/edge/") || package.contains("/crates/base/"), "the edge uses {package}");
    }
}
