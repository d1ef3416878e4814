//! Names the build: the version and, for a release that is built from git, the commit.

use std::process::Command;

fn main() {
    // Otherwise each commit would have every test linked again.
    let is_release = std::env::var("PROFILE").is_ok_and(|profile| profile == "release");
    let mut build = env!("CARGO_PKG_VERSION").to_owned();
    if is_release
        && let Some(commit) = git(&["rev-parse", "--short=8", "HEAD"])
        && let Some(moves_of_head) = git(&["rev-parse", "--git-path", "logs/HEAD"])
    {
        build = format!("{build}+{commit}");
        println!("cargo::rerun-if-changed={moves_of_head}");
    }
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-env=POLETOP_BUILD={build}");
}

fn git(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().to_owned())
}
