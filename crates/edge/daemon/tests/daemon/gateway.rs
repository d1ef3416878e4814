//! The gateway's daemon and its files. What it does to equipment is tested in `crates/cli/poletop/tests/sunspec`.

use std::fs;
use std::os::unix::net::UnixStream;

use poletop_edge::gateway::{Config, Daemon, Together};
use poletop_trust::Role;

use crate::rig::{Rig, eventually};

#[test]
fn a_changed_list_of_equipment_is_applied_and_one_with_a_mistake_is_not() {
    let rig = Rig::new();
    let gateway = rig.start_gateway();
    let is_listening = || UnixStream::connect(rig.folder.path().join("new.sock")).is_ok();
    Config { socket: Some("new.sock".into()), ..gateway.config.clone() }.save(&gateway.file).unwrap();
    eventually("it listens", is_listening);

    let sound = fs::read_to_string(&gateway.file).unwrap();
    fs::write(&gateway.file, sound.replace("new.sock", "other.sock") + "[[sunspec]]\ndevice = 'i7'\n").unwrap();
    eventually("the mistake shows", || gateway.totals().is_config_refused);
    assert!(is_listening());
    fs::write(&gateway.file, sound).unwrap();
    eventually("it is mended", || !gateway.totals().is_config_refused);
}

#[test]
fn a_damaged_state_file_is_an_empty_one_and_the_folder_has_one_user() {
    let rig = Rig::started();
    fs::create_dir(rig.folder.path().join("gateway-data")).unwrap();
    fs::write(rig.folder.path().join("gateway-data/state"), "poletop gateway 1\nnot what it wrote").unwrap();
    let gateway = rig.start_gateway();
    eventually("it calls its controller", || gateway.totals().gateway.links.connected == 1);

    let second = rig.folder.path().join("second.toml");
    Config { listen: None, ..gateway.config.clone() }.save(&second).unwrap();
    assert!(Daemon::start(&second).is_err_and(|error| error.to_string().contains("another gateway is running")));
}

#[test]
fn a_bad_configuration_is_refused_with_the_reason() {
    let rig = Rig::new();
    let file = rig.folder.path().join("gateway.toml");
    rig.issue("p", Role::Pole).save(&rig.folder.path().join("pole.pem")).unwrap();
    let contact = "[[contact]]\nname = 'p'\naddress = 'p:1'";
    for (rest, reason) in [
        (contact.to_owned(), "not a gateway"),
        ("contact = []".to_owned(), "there must be a [[contact]]"),
        (format!("sokcet = 'a'\n{contact}"), "unknown field `sokcet`"),
        (format!("time_zone = 'Mars/Olympus'\n{contact}"), "is not a `time_zone`"),
        (format!("{contact}\n[[sunspec]]\ndevice = 'inverter/i7'"), "give either `address`"),
    ] {
        fs::write(&file, format!("credentials = 'pole.pem'\ndata = 'data'\n{rest}")).unwrap();
        let error = format!("{:#}", Config::check(&file).unwrap_err());
        assert!(error.contains(reason), "{error}");
    }
}

#[test]
fn a_gateway_that_cannot_start_stops_no_other_of_its_process_and_starts_once_it_is_mended() {
    let rig = Rig::new();
    let config = rig.start_gateway().config.clone();
    let path = |name: &str| rig.folder.path().join(name);
    let save = |name: &str| {
        let (data, socket) = (format!("{name}-data").into(), Some(format!("{name}.sock")));
        Config { data, socket, listen: None, metrics: None, counters: None, ..config.clone() }
            .save(&path(name))
            .unwrap();
    };
    save("sound");
    fs::write(path("bad"), "sokcet = 1").unwrap();
    assert!(Together::start(&[path("bad")]).is_err());

    let gateways = Together::start(&[path("bad"), path("sound")]).unwrap();
    let (stop, running) = (gateways.stopper(), std::thread::spawn(|| gateways.run()));
    eventually("the sound one listens", || UnixStream::connect(path("sound.sock")).is_ok());
    save("bad");
    eventually("the mended one listens", || UnixStream::connect(path("bad.sock")).is_ok());
    stop();
    running.join().unwrap().unwrap();
}

#[test]
fn a_counters_file_that_cannot_be_written_stops_no_start() {
    let rig = Rig::new();
    let (config, file) = (rig.start_gateway().config.clone(), rig.folder.path().join("second.toml"));
    let counters = Some("/dev/null/counters".into());
    Config { data: "second".into(), listen: None, metrics: None, counters, ..config }.save(&file).unwrap();
    Daemon::start(&file).unwrap();
}

#[test]
fn a_copy_of_a_gateways_folder_inside_it_is_not_run() {
    let rig = Rig::new();
    let (config, outer) = (rig.start_gateway().config.clone(), rig.folder.path().join("installed"));
    let credentials = rig.folder.path().join(&config.credentials);
    let config = Config { credentials, data: "data".into(), listen: None, metrics: None, counters: None, ..config };
    fs::create_dir_all(outer.join("b3")).unwrap();
    ["gateway.toml", "b3/gateway.toml"].into_iter().for_each(|file| config.save(&outer.join(file)).unwrap());
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_poletop-edge"));
    let output = command.arg("gateway").arg(&outer).arg("--exit-with-parent").output().unwrap();
    let has_run = [outer.clone(), outer.join("b3")].map(|folder| folder.join(&config.data).exists());
    assert_eq!(has_run, [true, false], "{output:?}");
}
