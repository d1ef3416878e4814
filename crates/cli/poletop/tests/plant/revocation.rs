//! A thief with a pole's key, against each plant's gateway alone and against a whole running grid.

use std::time::Instant;

use poletop_edge::Config;
use poletop_plan::Revocation;
use poletop_setup::init::Layout;
use poletop_trust::Purpose;

use super::*;

/// Takes an inverter so that no other controller could ever claim it or write to it.
fn seize(thief: &mut Link) {
    assert!(matches!(thief.ask(claim(u64::MAX)), Some(FromDevice::Claimed { .. })));
    let (value, most) = (Number::from_f64(0.123), u64::MAX);
    let (revision, expires) = (Revision(most), DeviceTime(most));
    let setpoint = Setpoint { revision, version: most, value, source: Source::Rule, failsafe: value, expires };
    thief.send(&[ToDevice::Write { channel: 0, output: 0, setpoint }]).unwrap();
    assert!((0..300).any(|_| thief.reading().1 == [0.123]));
}

fn is_served(link: &mut Link) -> bool {
    let is_pong = |message| matches!(message, FromDevice::Pong { .. });
    link.send(&[ToDevice::Ping { token: 0 }]).is_ok() && std::iter::from_fn(|| link.next()).any(is_pong)
}

#[test]
fn only_a_list_that_a_keeper_in_good_standing_sealed_shuts_a_controller_out() {
    only_sound_lists_are_obeyed(&Running::start());
}

#[test]
fn the_opendss_plant_obeys_the_same_lists() {
    only_sound_lists_are_obeyed(&Running::with_opendss());
}

fn only_sound_lists_are_obeyed(plant: &Running) {
    let list = |name: &str, authority: &Authority, sealer: &str, role: Role| {
        let (controllers, sealer) = (vec![ControllerId::of(name)], Identity::controller(sealer, role, "s1"));
        let seal = authority.issue(&sealer).unwrap().sign(Purpose::Seal, &Revocation::text(&controllers));
        Revocation { controllers, seal }
    };
    let (mut thief, mut honest) = (plant.controller("p1", "s1"), plant.controller("p2", "s1"));
    let mut show = |list| {
        honest.send(&[ToDevice::Revoke(list)]).unwrap();
        assert!(is_served(&mut honest));
    };
    seize(&mut thief);

    let (ours, sound) = (&plant.authority, list("p1", &plant.authority, "s1a", Role::Substation));
    let of_a_keeper = list("s1b", ours, "s1a", Role::Substation);
    show(of_a_keeper.clone());
    show(Revocation { seal: of_a_keeper.seal, ..sound.clone() });
    show(list("p1", ours, "s1b", Role::Substation));
    show(list("p1", ours, "p2", Role::Pole));
    show(list("p1", &Authority::generate().unwrap(), "s1a", Role::Substation));
    assert!(is_served(&mut thief));

    show(sound);
    assert!(!is_served(&mut thief));
    assert!(!is_served(&mut plant.controller("p1", "s1")));
    assert!(matches!(honest.ask(claim(1)), Some(FromDevice::Claimed { outputs, .. }) if outputs == [None]));
}

struct Runner(std::process::Child);

impl Drop for Runner {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[track_caller]
fn eventually<T>(mut look: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(found) = look() {
            return found;
        }
        assert!(start.elapsed() < PATIENCE, "it never came");
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn revoking_a_stolen_pole_gives_its_neighbours_inverter_back() {
    let (folder, examples) = (tempfile::tempdir().unwrap(), repository("examples"));
    let (grid, program) = (examples.join("grids/village"), examples.join("programs/curtail.rules"));
    let text = format!("grid = {grid:?}\nprogram = {program:?}\nseconds = 300\nsun = 0\n");
    std::fs::write(folder.path().join("scenario.toml"), text).unwrap();
    let poletop = |arguments: &str| {
        let mut command = std::process::Command::new(POLETOP);
        command.current_dir(&folder).args(arguments.split(' ')).stdout(Stdio::null());
        command
    };
    let _runner = Runner(poletop("run scenario.toml --live --work work").stderr(Stdio::null()).spawn().unwrap());
    let work = Layout(folder.path().join("work"));
    // Controllers start once the plant is listening.
    eventually(|| work.controller("p9").join("log").exists().then_some(()));
    let pose_as = |name: &str| {
        let config = Config::load(&work.config(name)).unwrap();
        Link::open(&config.load_credentials().unwrap(), config.gateways[0].address.as_str().parse().unwrap())
    };
    let ToDevice::Claim { device, inputs, .. } = claim(0) else { unreachable!() };
    let (mut onlooker, peek) = (pose_as("p2"), ToDevice::Peek { channel: 0, device, inputs });
    // With no sun, the rules allow it all its 5 kW.
    let mut is_in_honest_hands = || match onlooker.ask(peek.clone()) {
        Some(FromDevice::Seen { holder: Some(holder), readings, .. }) => {
            holder.quiet_ms.and(readings.first().map(|reading| reading.values[0].to_f64())).filter(|&kw| kw == 5.0)
        }
        _ => None,
    };
    eventually(&mut is_in_honest_hands);

    let mut thief = pose_as("p7");
    seize(&mut thief);
    assert!(poletop("revoke p7").env("POLETOP_PROFILE", work.profile(Access::Administer)).status().unwrap().success());
    eventually(|| (!is_served(&mut thief)).then_some(()));
    assert!(!is_served(&mut pose_as("p7")));
    eventually(is_in_honest_hands);
}
