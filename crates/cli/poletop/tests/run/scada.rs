//! `poletop scada` on a running village, with PyPI's `c104` and `pymodbus` as its masters in `masters.py`, and opendnp3's
//! in `dnp3_master.py`.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::process::{Child, Stdio};
use std::time::Duration;

use nix::sys::signal::Signal;
use poletop_operator::Client;
use poletop_trust::Profile;
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};

use crate::processes::Running;
use crate::trial::{STANDARD_LINKS, Trial, repository, succeeded};

/// One sensor of the second feeder is silent throughout.
const SCENARIO: &str = "seconds = 600\nsun = 1.0\nevent = [{ at = 0, do = \"mute\", buses = [\"f2b2\"] }]";

const DNP3_OVER_TLS: &str = "
[[dnp3]]
listen = '127.0.0.1:0'
tls = { certificate = 'outstation.pem', key = 'outstation.key', trust = 'trusted.pem' }";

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
        let points = points.replace(":2404", ":0").replace(":5020", ":0").replace(":20000", ":0") + DNP3_OVER_TLS;
        let points = points.replace("poll_s = 4", "poll_s = 0.5").replace("stale_s = 15", "stale_s = 6");
        fs::write(trial.path("points.toml"), points).unwrap();
        make_certificates(&trial);
        Village { running: Running::start(&trial, &["--live", "--work", "work"]), trial }
    }

    fn client(&self) -> Client {
        Client::new(Profile::load(&self.trial.path(&profile("view"))).unwrap())
    }

    /// Plays one function of the masters against a new outstation with this role, and causes the faults it asks for.
    fn play(&self, function: &str, role: &str) {
        let mut outstation = self.trial.command(&["scada", "points.toml", "--profile", &profile(role)]);
        let log = self.trial.path("outstation.log");
        let mut outstation =
            Process(outstation.stderr(fs::File::create(&log).unwrap()).stdout(Stdio::piped()).spawn().unwrap());
        let said = BufReader::new(outstation.0.stdout.take().unwrap()).lines().take(4);
        let ports: Vec<_> = said.map(|line| line.unwrap().rsplit(':').next().unwrap().to_owned()).collect();

        let (python, script) = match function.starts_with("dnp3") {
            true => ("scripts/dnp3-python", "dnp3_master.py"),
            false => ("scripts/sunspec-python", "masters.py"),
        };
        let mut python = self.trial.other_command(repository(python).to_str().unwrap());
        python.arg(repository("crates/cli/poletop/tests/run").join(script)).arg(function).args(ports);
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
                "say what was saved" => write!(done, "{}", self.saved().join(";")).unwrap(),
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

/// The outstation trusts `signed` by its authority, and `listed` as it is.
fn make_certificates(trial: &Trial) {
    let make = |name: &str, issuer: Option<&Issuer<KeyPair>>| {
        let (key, mut params) = (KeyPair::generate().unwrap(), CertificateParams::default());
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = issuer.map_or(IsCa::Ca(BasicConstraints::Unconstrained), |_| IsCa::ExplicitNoCa);
        let pem = issuer.map_or_else(|| params.self_signed(&key), |it| params.signed_by(&key, it)).unwrap().pem();
        fs::write(trial.path(&format!("{name}.pem")), &pem).unwrap();
        fs::write(trial.path(&format!("{name}.key")), key.serialize_pem()).unwrap();
        (pem, Issuer::new(params, key))
    };
    let [(authority, issuer), (listed, _), ..] =
        ["authority", "listed", "stranger", "outstation"].map(|it| make(it, None));
    make("signed", Some(&issuer));
    fs::write(trial.path("trusted.pem"), authority + &listed).unwrap();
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
fn dnp3_masters_read_and_command_across_the_leaders_death_and_see_nothing_as_good_once_no_keeper_answers() {
    let village = Village::start();
    // The silent sensor's last reading, from before the scenario began, counts for a second more.
    let is_in_doubt =
        || village.client().rows_with_any("peak", &[&["f2".to_owned()]]).is_ok_and(|it| !it.doubtful.is_empty());
    assert!((0..600).inspect(|_| std::thread::sleep(Duration::from_millis(100))).any(|_| is_in_doubt()));
    village.play("dnp3_through_the_loss_of_keepers", "operate");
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
