//! `poletop scada` on a running village, with PyPI's `c104` and `pymodbus` as its masters. They are in `masters.py`.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Stdio};

use nix::sys::signal::Signal;
use poletop_operator::Client;
use poletop_trust::Profile;

use crate::processes::Running;
use crate::trial::{STANDARD_LINKS, Trial, repository, succeeded};

/// One sensor of the second feeder is silent throughout.
const SCENARIO: &str = "seconds = 600\nsun = 1.0\nevent = [{ at = 0, do = \"mute\", buses = [\"f2b2\"] }]";

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Dropped in this order.
struct Village {
    running: Running,
    trial: Trial,
}

impl Village {
    /// Its points are those of the example, on free ports, and quick to poll and to go stale.
    fn start() -> Village {
        let trial = Trial::village("curtail.rules", &format!("{STANDARD_LINKS}\n{SCENARIO}"));
        let points = fs::read_to_string(repository("examples/scada/village.toml")).unwrap();
        let points = points.replace(":2404", ":0").replace(":5020", ":0");
        let points = points.replace("poll_s = 4", "poll_s = 0.5").replace("stale_s = 15", "stale_s = 6");
        fs::write(trial.path("points.toml"), points).unwrap();
        Village { running: Running::start(&trial, &["--live", "--work", "work"]), trial }
    }

    fn client(&self) -> Client {
        Client::new(Profile::load(&self.trial.path(&profile("view"))).unwrap())
    }

    /// Plays one function of `masters.py` against a new outstation with this role, and causes the faults it asks for.
    fn play(&self, function: &str, role: &str) {
        let mut outstation = self.trial.command(&["scada", "points.toml", "--profile", &profile(role)]);
        let log = self.trial.path("outstation.log");
        let mut outstation =
            Process(outstation.stderr(fs::File::create(&log).unwrap()).stdout(Stdio::piped()).spawn().unwrap());
        let said = BufReader::new(outstation.0.stdout.take().unwrap()).lines().take(2);
        let ports: Vec<_> = said.map(|line| line.unwrap().rsplit(':').next().unwrap().to_owned()).collect();

        let mut python = self.trial.other_command(repository("scripts/sunspec-python").to_str().unwrap());
        python.arg(repository("crates/cli/poletop/tests/run/masters.py")).arg(function).args(ports);
        let mut masters = Process(python.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        let mut done = masters.0.stdin.take().unwrap();
        let status = self.client().status().unwrap();
        for wish in BufReader::new(masters.0.stdout.take().unwrap()).lines() {
            match &*wish.unwrap() {
                "kill the leader" => self.running.signal(&status.name, Signal::SIGKILL),
                "pause the other keepers" => {
                    let others = ["s1a", "s1b", "s1c"].into_iter().filter(|keeper| *keeper != status.name);
                    others.for_each(|keeper| self.running.signal(keeper, Signal::SIGSTOP));
                }
                _ => continue,
            }
            writeln!(done).unwrap();
        }
        assert!(masters.0.wait().unwrap().success(), "`{function}` failed:\n{}", fs::read_to_string(log).unwrap());
        assert!(outstation.0.try_wait().unwrap().is_none(), "the outstation has ended");
    }

    /// All that the outstation's operator has saved.
    fn saved(&self) -> Vec<String> {
        let records = self.client().history(None).unwrap().records.into_iter();
        records.filter(|record| record.operator == "operate").map(|record| record.what).collect()
    }
}

fn profile(role: &str) -> String {
    format!("work/operators/{role}.toml")
}

#[test]
fn masters_read_a_feeder_and_set_its_ceiling_across_the_leaders_death() {
    let village = Village::start();
    village.play("across_the_leaders_death", "operate");
    let ceilings = ["1.045", "1.044", "1.043", "1.042"].map(|pu| format!("put ceiling feeder=f1 pu={pu}"));
    assert_eq!(village.saved(), ceilings);
}

#[test]
fn with_no_keeper_values_turn_invalid_and_no_command_is_confirmed() {
    Village::start().play("with_no_keeper", "operate");
}

#[test]
fn bad_commands_and_malformed_traffic_change_nothing_and_good_ones_are_saved_once() {
    let village = Village::start();
    village.play("with_the_role_view", "view");
    village.play("bad_commands_and_malformed_traffic", "operate");
    assert_eq!(village.saved(), [""; 0]);
    village.play("every_kind_of_command", "operate");
    let expected = [
        "stop (the SCADA point `stop every inverter`)",
        "lift stop",
        "put ceiling feeder=f1 pu=1.06",
        "put ceiling feeder=f2 pu=1.04 for 3600 s",
        "put exempt inverter=f1i0",
        "delete exempt inverter=f1i0",
    ];
    assert_eq!(village.saved(), expected);

    let points = fs::read_to_string(village.trial.path("points.toml")).unwrap();
    fs::write(village.trial.path("slip.toml"), points.replace("sum_p", "kw")).unwrap();
    let checked = village.trial.command(&["scada", "slip.toml", "--check", "--profile", &profile("view")]).output();
    let checked = checked.unwrap();
    assert!(!checked.status.success() && String::from_utf8_lossy(&checked.stdout).contains("has no column `kw`"));
}

/// A site that is asked and is paused is named as unheard. So one that is never named was never asked.
#[test]
fn a_look_at_one_feeder_asks_no_other_feeders_poles() {
    let village = Village::start();
    let sites = village.client().sites().unwrap().sites;
    let hosts = &sites.iter().find(|site| site.name == "p2").unwrap().hosts;
    hosts.iter().for_each(|host| village.running.signal(host, Signal::SIGSTOP));
    let watch = |key: &str| {
        let line = ["watch", "peak", key, "--once", "--profile", &profile("view")];
        succeeded(village.trial.command(&line).output().unwrap())
    };
    assert!((0..60).any(|_| watch("f1").contains("p2")));
    assert!(!watch("f3").contains("p2"));
}
