//! Follows the examples in the documents, with nothing but what the Debian package has.
//!
//! A block whose language is followed by a name is a file to save. In a `console` block each `$` line is run, and must
//! print the lines under it in that order, among others. Words after `console` say more: it `fails`; its output
//! `varies` in its numbers; it is `live`, and may be asked until the cluster has caught up; or it runs in the `background`.

use std::os::unix::fs::symlink;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use crate::trial::{Trial, has_succeeded, repository};

const TUTORIAL: &str = include_str!("../../../../../docs/tutorial.md");
const OPERATIONS: &str = include_str!("../../../../../docs/operations.md");
const PATIENCE: Duration = Duration::from_secs(60);

struct Background(Child);

impl Drop for Background {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

fn shell(trial: &Trial, line: &str) -> Command {
    let binaries = trial.path("installed/usr/bin");
    let mut shell = trial.other_command("sh");
    shell.args(["-c", &format!("exec 2>&1 {line}")]).current_dir(trial.path("out"));
    shell.env("PATH", format!("{}:{}", binaries.display(), env::var("PATH").unwrap()));
    shell.env("XDG_CONFIG_HOME", trial.path("config")).env_remove("POLETOP_PROFILE");
    shell
}

fn shows(printed: &str, shown: &str, varies: bool) -> bool {
    let plain = |line: &str| line.replace(|letter: char| varies && "0123456789. ".contains(letter), "");
    let mut printed = printed.lines().map(plain);
    shown.lines().filter(|line| *line != "...").all(|line| match line.strip_suffix(" ...") {
        Some(start) => printed.any(|other| other.starts_with(&plain(start))),
        None => printed.any(|other| other == plain(line)),
    })
}

fn follow(trial: &Trial, line: &str, shown: &str, words: &[&str]) {
    let deadline = Instant::now() + if words.contains(&"live") { PATIENCE } else { Duration::ZERO };
    loop {
        let output = shell(trial, line).output().unwrap();
        let printed = String::from_utf8_lossy(&output.stdout);
        if has_succeeded(&output) != words.contains(&"fails") && shows(&printed, shown, words.contains(&"varies")) {
            return;
        }
        let may_wait = Instant::now() < deadline && !printed.contains("WRONG");
        assert!(may_wait, "$ {line}\n{printed}\n{}, and the document shows:\n{shown}", output.status);
        thread::sleep(Duration::from_millis(200));
    }
}

fn unpack_the_package(trial: &Trial) {
    let mut package = Command::new(repository("scripts/package"));
    package.args([env!("CARGO_BIN_EXE_poletop"), "amd64"]).arg(trial.path("packages"));
    let made = package.env("DPKG_DEB_COMPRESSOR_TYPE", "none").output().unwrap();
    assert!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr));
    let mut unpack = Command::new("dpkg-deb");
    unpack.args(["--extract", String::from_utf8(made.stdout).unwrap().trim()]).arg(trial.path("installed"));
    assert!(unpack.status().unwrap().success());
}

/// A late step of the document must leave `last_file`, to show that the steps were found.
fn follow_all(document: &str, last_file: &str) {
    let trial = Trial::empty();
    fs::create_dir(trial.path("out")).unwrap();
    unpack_the_package(&trial);
    symlink(trial.path("installed/usr/share/poletop/examples"), trial.path("examples")).unwrap();
    let mut running = Vec::new();
    for block in document.split("```").skip(1).step_by(2) {
        let (marking, text) = block.split_once('\n').unwrap();
        let words: Vec<_> = marking.split(' ').collect();
        for step in format!("\n{text}").split("\n$ ").skip(1) {
            let (line, shown) = step.split_once('\n').unwrap_or((step, ""));
            match words[..] {
                ["console", "background"] => {
                    running.push(Background(shell(&trial, line).stdout(Stdio::null()).spawn().unwrap()));
                }
                _ => follow(&trial, line, shown, &words),
            }
        }
        if let ["rules" | "toml", name] = words[..] {
            fs::write(trial.path("out").join(name), text).unwrap();
        }
    }
    assert!(trial.path("out").join(last_file).exists(), "the steps were not found");
}

#[test]
fn every_step_of_the_tutorial_does_what_it_says() {
    follow_all(TUTORIAL, "lower.rules");
}

#[test]
fn every_example_of_operations_does_what_it_says() {
    follow_all(OPERATIONS, "poletop.bash");
}

#[test]
fn the_package_has_every_unit() {
    let trial = Trial::empty();
    unpack_the_package(&trial);
    for file in fs::read_dir(repository("deploy")).unwrap().map(|file| file.unwrap().file_name()) {
        let is_installed = trial.path("installed/lib/systemd/system").join(&file).exists();
        assert!(is_installed || !file.to_string_lossy().ends_with(".service"), "{file:?}");
    }
}

#[test]
fn an_edge_program_of_over_8_mb_is_not_packaged() {
    let trial = Trial::empty();
    fs::File::create(trial.path("poletop-edge")).unwrap().set_len(8_000_001).unwrap();
    let mut package = Command::new(repository("scripts/package"));
    let made = package.arg(trial.path("poletop-edge")).arg("amd64").arg(trial.path("packages")).output().unwrap();
    assert!(!made.status.success() && String::from_utf8_lossy(&made.stderr).contains("is over 8 MB"), "{made:?}");
}

#[test]
fn the_readmes_rules_are_those_of_the_program_that_it_names() {
    let [readme, program] =
        ["README.md", "examples/programs/curtail.rules"].map(|name| fs::read_to_string(repository(name)).unwrap());
    let shown = readme.split("```").nth(1).unwrap();
    assert!(shown.contains("failsafe"));
    for line in shown.lines() {
        assert!(line.is_empty() || program.lines().any(|other| other == line), "{line}");
    }
}
