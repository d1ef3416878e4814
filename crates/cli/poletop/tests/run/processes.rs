//! However a run ends, it leaves no process behind; and it notices when one of its own dies.

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, ChildStderr, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::trial::{Trial, succeeded};

const PAUSED_FOR_GOOD: &str = "seconds = 120\nevent = [{ at = 0, do = \"pause\", controllers = [\"p1\"] }]";

/// A run that has reached second 0. Dropping it kills it.
pub struct Running {
    runner: Child,
    errors: BufReader<ChildStderr>,
    children: Vec<Pid>,
}

impl Running {
    pub fn start(trial: &Trial, options: &[&str]) -> Running {
        let mut command = trial.command(&["run", "scenario.toml"]);
        let mut runner = command.args(options).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        let (mut errors, mut first) = (BufReader::new(runner.stderr.take().unwrap()), String::new());
        errors.read_line(&mut first).unwrap();
        let all = fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        let is_child = |pid: &Pid| status(*pid, "PPid:") == Some(runner.id().to_string());
        let children = all.map(Pid::from_raw).filter(is_child).collect();
        let running = Running { runner, errors, children };
        assert_eq!(running.children.len(), 13, "twelve controllers and a plant, after: {first}");
        running
    }

    pub fn signal(&self, controller: &str, signal: Signal) {
        let folder = format!("/{controller}/");
        let is_it =
            |child: &&Pid| fs::read_to_string(format!("/proc/{child}/cmdline")).is_ok_and(|it| it.contains(&folder));
        kill(*self.children.iter().find(is_it).unwrap(), signal).unwrap();
    }

    fn end(&mut self, signal: Signal) -> Option<i32> {
        kill(Pid::from_raw(self.runner.id() as i32), signal).unwrap();
        self.runner.wait().unwrap().code()
    }

    fn count(&self, is_wanted: fn(&str) -> bool) -> usize {
        self.children.iter().filter_map(|child| status(*child, "State:")).filter(|state| is_wanted(state)).count()
    }

    fn alive(&self) -> usize {
        self.count(|state| !state.starts_with('Z'))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.runner.kill();
        let _ = self.runner.wait();
    }
}

fn status(pid: Pid, field: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.lines().find_map(|line| Some(line.strip_prefix(field)?.trim().to_owned()))
}

fn eventually(holds: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + Duration::from_secs(20);
    while !holds() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(20));
    }
    holds()
}

#[test]
fn a_chosen_controller_is_started_with_another_command() {
    let trial = Trial::village("curtail.rules", "seconds = 1");
    let refusal = |choice| {
        let output = trial.command(&["run", "scenario.toml", "--command-for", choice]).output().unwrap();
        assert!(!output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    assert!(refusal("p1,p2=./absent").contains("cannot start ./absent"));
    assert!(refusal("p1,p99=./absent").contains("`p99`, but no such controller"));
}

#[test]
fn a_live_run_does_not_stand_in_for_the_operators_own_grid() {
    let trial = Trial::village("curtail.rules", "seconds = 3");
    fs::create_dir(trial.path("poletop")).unwrap();
    fs::write(trial.path("poletop/profile.toml"), "the operator's own").unwrap();
    let mut run = trial.command(&["run", "scenario.toml", "--live", "--profile"]);
    let refused = run.env("XDG_CONFIG_HOME", trial.path("")).env_remove("POLETOP_PROFILE").output().unwrap();
    assert!(!refused.status.success() && String::from_utf8_lossy(&refused.stderr).contains("must not stand in"));
}

#[test]
fn a_live_run_serves_the_operators_commands_and_ctrl_c_leaves_nothing() {
    let trial = Trial::village("curtail.rules", PAUSED_FOR_GOOD);
    fs::write(trial.path("profile.toml"), "the operator's own").unwrap();
    let mut running = Running::start(&trial, &["--live", "--profile", "profile.toml"]);
    let mut put = trial.command(&["put", "ceiling", "feeder=f1", "pu=1.04"]);
    assert!(succeeded(put.env("POLETOP_PROFILE", "profile.toml").output().unwrap()).to_lowercase().contains("saved"));

    assert_eq!(running.end(Signal::SIGINT), Some(130));
    assert_eq!(running.alive(), 0);
    assert_eq!(fs::read_to_string(trial.path("profile.toml")).unwrap(), "the operator's own");
    assert_eq!(fs::read_dir(trial.path("")).unwrap().count(), 2, "more is left than the scenario and the profile");
}

#[test]
fn killing_the_runner_ends_even_a_paused_controller() {
    let trial = Trial::village("curtail.rules", PAUSED_FOR_GOOD);
    let mut running = Running::start(&trial, &[]);
    assert!(eventually(|| running.count(|state| state.starts_with('T')) == 1));
    running.end(Signal::SIGKILL);
    assert!(eventually(|| running.alive() == 0));
}

#[test]
fn a_controller_that_dies_unasked_fails_the_run() {
    let trial = Trial::village("curtail.rules", "seconds = 5");
    let mut running = Running::start(&trial, &[]);
    running.signal("p7", Signal::SIGKILL);
    let mut errors = String::new();
    running.errors.read_to_string(&mut errors).unwrap();
    assert!(errors.contains("controller p7 died unasked"), "{errors}");
    assert_eq!(running.runner.wait().unwrap().code(), Some(1));
}

#[test]
fn a_controller_with_no_room_for_its_traces_makes_the_run_void() {
    let trial = Trial::village("curtail.rules", "seconds = 5");
    let (script, poletop) = (trial.path("cramped"), env!("CARGO_BIN_EXE_poletop"));
    fs::write(&script, format!("#!/bin/sh\ntrap '' XFSZ\nulimit -f 1\nexec {poletop:?} \"$@\"\n")).unwrap();
    fs::set_permissions(&script, fs::Permissions::from_mode(0o755)).unwrap();
    let cramped = format!("p3={}", script.display());
    let output = trial.command(&["run", "scenario.toml", "--command-for", &cramped]).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(said.contains("void: 1 of the controllers could not write their traces"), "{output:?}");
    assert_eq!(output.status.code(), Some(1));
}

#[test]
fn a_simulation_whose_log_nobody_reads_ends_quietly() {
    let trial = Trial::village("curtail.rules", &PAUSED_FOR_GOOD.replace("120", "3"));
    let (_, closed) = std::io::pipe().unwrap();
    let mut sim = trial.command(&["sim", "scenario.toml", "--log"]);
    assert_eq!(sim.stdout(closed.try_clone().unwrap()).stderr(closed).status().unwrap().code(), Some(0));
}
