use std::os::unix::fs::PermissionsExt;

use poletop_edge::{Config, gateway};
use poletop_language::Grid;
use poletop_setup::Membership;
use poletop_setup::init::{AddressBook, Deployment, Layout, Options, init};
use poletop_trust::{Access, Credentials, Profile, Purpose, Role};

fn grid(controllers: &str) -> Grid {
    Grid::parse([("controller".to_owned(), controllers.replace(' ', "\n"))]).unwrap()
}

fn init_in(out: &Layout, controllers: &str) -> anyhow::Result<Deployment> {
    let grid = grid(controllers);
    let mut book = AddressBook::new(&grid, out, 7400)?;
    init(&grid, out, &Options::default(), |member| book.place(member))
}

fn scratch() -> (tempfile::TempDir, Layout) {
    let folder = tempfile::tempdir().unwrap();
    let layout = Layout(folder.path().join("cluster"));
    (folder, layout)
}

fn load(out: &Layout, name: &str) -> (Config, Credentials) {
    let config = Config::load(&out.config(name)).unwrap();
    let credentials = Credentials::load(&config.credentials).unwrap();
    (config, credentials)
}

#[test]
fn keepers_are_spread_over_areas_and_made_up_with_poles() {
    let keepers = |rows: &str| Membership::of(&grid(&format!("id,substation,kind {rows}"))).unwrap().keepers;
    let six = "a1,a,substation a2,a,substation a3,a,substation b1,b,substation b2,b,substation c1,c,substation";
    assert_eq!(keepers(six), ["a1", "b1", "c1", "a2", "b2"]);
    assert_eq!(keepers("p,a,pole a1,a,substation a2,a,substation q,b,pole"), ["a1", "a2", "q"]);
    assert_eq!(keepers("p,a,pole"), ["p"]);
}

#[test]
fn keepers_share_a_substation_only_if_there_are_too_few_and_those_are_named() {
    let shared = |areas: &str| {
        let rows = areas.chars().map(|area| format!(" {area}1,{area},substation {area}2,{area},substation"));
        let grid = grid(&format!("id,substation,kind{}", String::from_iter(rows)));
        poletop_setup::shared_substations(&grid, &Membership::of(&grid).unwrap().keepers).unwrap()
    };
    assert_eq!(shared("abcde"), []);
    assert_eq!(shared("abcd"), [("a".to_owned(), vec!["a1".to_owned(), "a2".to_owned()])]);
}

#[test]
fn a_majority_of_keepers_in_one_of_two_substations_is_found_and_a_pole_can_break_the_tie() {
    let grid = grid(
        "id,substation,kind a1,a,substation a2,a,substation a3,a,substation b1,b,substation b2,b,substation p,b,pole",
    );
    let crowded = |out: &Layout, keepers: Option<&str>| {
        let options =
            Options { keepers: keepers.map(|it| it.split(' ').map(Into::into).collect()), ..Options::default() };
        let mut book = AddressBook::new(&grid, out, 7400)?;
        let keepers = init(&grid, out, &options, |member| book.place(member))?.membership.keepers;
        poletop_setup::crowded_substation(&grid, &keepers)
    };
    let [(_one, usual), (_other, named)] = [scratch(), scratch()];
    assert_eq!(crowded(&usual, None).unwrap().as_deref(), Some("a"));
    for (out, keepers, why) in
        [(&usual, "a1 b1 p", "already"), (&named, "a1 a1 p", "different"), (&named, "a1 b1 q", "`q`")]
    {
        assert!(crowded(out, Some(keepers)).unwrap_err().to_string().contains(why));
    }
    assert_eq!(crowded(&named, Some("a1 a2 b1 b2 p")).unwrap(), None);
    assert!(load(&named, "p").0.api.is_some());
}

#[test]
fn a_grid_with_addresses_gets_them_and_a_promoted_pole_can_seal() {
    let (_folder, out) = scratch();
    let rows = "id,address,substation,kind s,10.0.0.1:70,a,substation ../p,[fd00::2]:71,a,pole q,q.coop:72,b,pole \
                r,10.0.0.4:73,a,pole";
    init_in(&out, rows).unwrap();
    let (config, credentials) = load(&out, "../p");
    assert!(config.credentials.canonicalize().unwrap().starts_with(out.0.canonicalize().unwrap().join("controllers")));
    assert_eq!(config.credentials.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(config.listen.to_string(), "[::]:71");

    let (pole, poles_credentials) = load(&out, "r");
    assert_eq!((poles_credentials.identity().role, pole.api), (Role::Pole, None));
    assert!(poles_credentials.trust().sealer(b"x", &credentials.sign(Purpose::Seal, b"x")).is_some());
    let known: Vec<_> = pole.keepers.iter().map(|keeper| keeper.address.as_str()).collect();
    assert_eq!(known, ["10.0.0.1:70", "q.coop:72", "[fd00::2]:71"]);
    for access in Access::ALL {
        assert_eq!(Profile::load(&out.profile(access)).unwrap().credentials.identity().role, Role::Operator(access));
    }
}

#[test]
fn a_second_run_adds_controllers_and_disturbs_nothing() {
    let (_folder, out) = scratch();
    let first = init_in(&out, "id,substation,kind s,a,substation p,a,pole q,a,pole r,a,pole").unwrap();
    let text = std::fs::read_to_string(out.config("r")).unwrap();
    std::fs::write(out.config("r"), "metrics = '127.0.0.1:9'\n".to_owned() + &text).unwrap();
    let (before, key_before) = load(&out, "r");

    let second = init_in(&out, "id,substation,kind new,a,substation r,a,pole s,a,substation p,a,pole").unwrap();
    let ((after, key_after), (new, new_key)) = (load(&out, "r"), load(&out, "new"));
    assert_eq!((second.issued, second.membership.keepers), (1, first.membership.keepers));
    assert_eq!(key_after.pem(), key_before.pem());
    assert_eq!((after.listen, after.metrics, &new.keepers), (before.listen, before.metrics, &before.keepers));
    assert_eq!((after.contacts[0].name.as_str(), after.contacts[0].address.port()), ("new", 7404));
    assert_eq!(new.listen.port(), 7404);
    assert!(key_before.trust().sealer(b"x", &new_key.sign(Purpose::Seal, b"x")).is_some());
}

#[test]
fn a_bad_grid_is_refused_with_the_reason() {
    for (rows, reason) in [
        ("id,kind s,pole", "no column `substation`"),
        ("id,substation,kind", "no rows"),
        ("id,substation,kind s,a,pylon", "neither"),
        ("id,substation,kind s,a,pole s,b,pole", "cannot be told from `s`"),
        ("id,substation,kind,address s,a,pole,nowhere", "not host:port"),
        ("id,substation,kind,address s,a,pole,h:1 t,a,pole,H:1", "the address of `s`"),
        ("id,substation,kind,address s,a,pole,h:1 t,a,pole,", "`t` has no address"),
    ] {
        let (_folder, out) = scratch();
        let error = format!("{:#}", init_in(&out, rows).unwrap_err());
        assert!(error.contains(reason), "{rows}: {error}");
        assert!(!out.0.exists());
    }
}

#[test]
fn a_bad_configuration_is_refused_with_the_reason() {
    let (_folder, out) = scratch();
    init_in(&out, "id,substation,kind s,a,substation").unwrap();
    let path = out.config("s");
    let refusal = || format!("{:#}", Config::load(&path).unwrap_err());

    let text = std::fs::read_to_string(&path).unwrap();
    for key in ["metircs", "link", "gateway", "sunspec"] {
        std::fs::write(&path, format!("{key} = '127.0.0.1:1'\n{text}")).unwrap();
        assert!(refusal().contains(&format!("unknown field `{key}`")));
    }
}

/// The area `a` has a substation controller, and `b` has none.
fn init_with(out: &Layout, tables: &[(&str, &str)]) -> anyhow::Result<Deployment> {
    let controllers =
        "id,substation,kind s,a,substation t,c,substation u,c,substation p,a,pole o,a,pole q,b,pole r,b,pole";
    let tables = [&[("controller", controllers)], tables].concat();
    let grid = Grid::parse(tables.into_iter().map(|(table, rows)| (table.to_owned(), rows.replace(' ', "\n"))))?;
    let mut book = AddressBook::new(&grid, out, 7400)?;
    init(&grid, out, &Options::default(), |member| book.place(member))
}

fn gateway_of(out: &Layout, name: &str) -> gateway::Config {
    gateway::Config::read(&out.gateway_config(name)).unwrap()
}

#[test]
fn every_row_that_is_somewhere_has_a_gateway_that_knows_whom_to_ask() {
    let (_folder, out) = scratch();
    let tables = [
        ("feeder", "id,controller f,s"),
        ("bus", "id,feeder,controller,gateway b1,f,p, ../b2,f,q, b3,f,p,yard b4,f,o,yard"),
        ("inverter", "id,bus i1,b1"),
        ("switch", "id,from_bus,to_bus w,b1,b3"),
        ("tie", "id,near,far,closed t,b1,b3,0"),
        ("tariff", "id,price day,3"),
    ];
    let mut names = init_with(&out, &tables).unwrap().gateways;
    for name in &names {
        assert_eq!(gateway::Config::check(&out.gateway_config(name)).unwrap().name, *name);
        assert!(out.gateway(name).canonicalize().unwrap().starts_with(out.gateways().canonicalize().unwrap()));
    }
    names.retain(|name| !name.starts_with("controller/"));
    assert_eq!(names, ["bus/../b2", "bus/b1", "feeder/f", "switch/w", "tie/t", "yard"]);
    let contacts =
        |name| gateway_of(&out, name).contacts.into_iter().map(|peer| peer.name).collect::<Vec<_>>().join(" ");
    assert_eq!(["bus/b1", "bus/../b2", "yard"].map(contacts), ["p s", "q r", "p s o"]);
    assert!(gateway_of(&out, "bus/b1").socket.is_some());

    let key = || std::fs::read(out.gateway_credentials("bus/b1")).unwrap();
    let before = key();
    init_with(&out, &tables).unwrap();
    assert_eq!(key(), before);
}

#[test]
fn equipment_columns_reach_their_gateways_and_bad_ones_are_explained() {
    let (_folder, out) = scratch();
    let with_inverters = |inverters: &str| {
        let buses = ("bus", "id,controller,sunspec,nominal_v b1,p,one:502,120 b2,q,,");
        let capacitors = ("capacitor", "id,bus,modbus,modbus_map c1,b2,bank:502/3,bank.toml");
        init_with(&out, &[buses, capacitors, ("inverter", &format!("id,bus,sunspec {inverters}"))])
    };
    let listed = |name| -> Vec<_> {
        gateway_of(&out, name)
            .sunspec
            .into_iter()
            .map(|it| (it.device, it.unit, it.nominal_v, it.voltage_for))
            .collect()
    };
    with_inverters("i1,b1,one:502 i2,b2,two:502/7 i3,b2,").unwrap();
    assert_eq!(listed("bus/b1"), [("inverter/i1".into(), None, Some(120.0), Some("bus/b1".into()))]);
    assert_eq!(listed("bus/b2"), [("inverter/i2".into(), Some(7), None, None)]);
    assert_eq!(gateway_of(&out, "bus/b2").modbus[0].map, Some("bank.toml".into()));

    let mut tuned = gateway_of(&out, "bus/b1");
    tuned.sunspec[0].write_gap_ms = Some(1_000);
    tuned.save(&out.gateway_config("bus/b1")).unwrap();
    with_inverters("i1,b1,one:502 i2,b2,").unwrap();
    assert_eq!((gateway_of(&out, "bus/b1"), listed("bus/b2")), (tuned, Vec::new()));

    let buses = ("bus", "id,controller,sunspec,nominal_v b1,p,one:502, b2,q,two:502, b3,q,three:502,120 b4,q,,");
    let unscaled = init_with(&out, &[buses, ("inverter", "id,bus,sunspec i1,b1,one:502 i3,b3,three:502")]).unwrap();
    assert_eq!(unscaled.without_nominal_v, ["bus/b1", "bus/b2"]);

    for (inverters, why) in [
        ("i1,b1,one", "is not host:port, such as `10.0.3.7:502`"),
        ("i1,b1,/dev/ttyUSB0", "cannot name a serial port"),
        ("i1,b1,one:502/256", "is not a unit"),
        ("i1,b9,one:502", "known `controller`"),
        ("i1,b1,one:502 i2,b1,one:502/1", "are both unit 1"),
        ("i1,b2,one:502", "give them the same `gateway`"),
    ] {
        let error = with_inverters(inverters).unwrap_err().to_string();
        assert!(error.contains(why), "{error}");
    }
}

#[test]
fn a_second_run_keeps_the_equipment_that_was_set_by_hand_and_drops_what_the_grid_no_longer_gives() {
    let (_folder, out) = scratch();
    let with = |inverters: &str| {
        let inverters = format!("id,bus,sunspec,steady_ms {inverters}");
        init_with(&out, &[("bus", "id,controller b1,p"), ("inverter", &inverters)]).unwrap();
    };
    with("i1,b1,one:502,900 i2,b1,two:502,");
    let mut config = gateway_of(&out, "bus/b1");
    let entry = &mut config.sunspec[0];
    (entry.unit, entry.nominal_v, entry.voltage_for) = (Some(5), Some(230.0), Some("bus/b1".into()));
    let (device, address) = ("inverter/i3".into(), Some("three:502".into()));
    config.sunspec.push(gateway::EquipmentConfig { device, address, ..Default::default() });
    config.save(&out.gateway_config("bus/b1")).unwrap();

    with("i1,b1,one:502, i2,b1,, i3,b1,,");
    config.sunspec.remove(1);
    config.sunspec[0].steady_ms = None;
    assert_eq!(gateway_of(&out, "bus/b1"), config);
}

#[test]
fn what_was_set_by_hand_follows_a_device_to_another_gateway() {
    let (_folder, out) = scratch();
    let on = |bus: &str, steady_ms: &str| {
        let inverters = format!("id,bus,sunspec,steady_ms i1,{bus},one:502,{steady_ms}");
        init_with(&out, &[("bus", "id,controller b1,p b2,p"), ("inverter", &inverters)]).unwrap();
    };
    on("b1", "900");
    let mut config = gateway_of(&out, "bus/b1");
    (config.sunspec[0].nominal_v, config.sunspec[0].revert_s) = (Some(120.0), Some(9));
    config.save(&out.gateway_config("bus/b1")).unwrap();

    on("b2", "");
    config.sunspec[0].steady_ms = None;
    assert_eq!(["bus/b1", "bus/b2"].map(|name| gateway_of(&out, name).sunspec), [Vec::new(), config.sunspec]);
}

#[test]
fn what_was_set_by_hand_outlasts_a_run_that_stops_at_a_mistake() {
    let (_folder, out) = scratch();
    let on = |bus: &str| {
        let inverters = format!("id,bus,sunspec i1,{bus},one:502");
        init_with(&out, &[("bus", "id,controller b1,p b2,p b3,p"), ("inverter", &inverters)]).is_ok()
    };
    assert!(on("b1"));
    let mut config = gateway_of(&out, "bus/b1");
    config.sunspec[0].revert_s = Some(9);
    config.save(&out.gateway_config("bus/b1")).unwrap();
    std::fs::write(out.gateway_config("bus/b2"), "sokcet = 1").unwrap();
    // With one thread, the gateways are taken in order.
    assert!(!rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(|| on("b3")));
    assert_eq!(gateway_of(&out, "bus/b1").sunspec, config.sunspec);

    std::fs::remove_file(out.gateway_config("bus/b2")).unwrap();
    assert!(on("b3"));
    assert_eq!(gateway_of(&out, "bus/b3").sunspec, config.sunspec);
}

#[test]
fn what_was_set_by_hand_at_a_new_gateway_stays_when_the_device_comes() {
    let (_folder, out) = scratch();
    let on = |bus: &str| {
        let inverters = format!("id,bus,sunspec i1,{bus},one:502");
        init_with(&out, &[("bus", "id,controller b1,p b2,p"), ("inverter", &inverters)]).unwrap();
    };
    on("b1");
    let [mut old, mut new] = ["bus/b1", "bus/b2"].map(|name| gateway_of(&out, name));
    new.sunspec = old.sunspec.clone();
    (old.sunspec[0].nominal_v, old.sunspec[0].revert_s) = (Some(120.0), Some(9));
    (new.sunspec[0].write_gap_ms, new.sunspec[0].revert_s) = (Some(1000), Some(5));
    old.save(&out.gateway_config("bus/b1")).unwrap();
    new.save(&out.gateway_config("bus/b2")).unwrap();

    on("b2");
    new.sunspec[0].nominal_v = Some(120.0);
    assert_eq!(gateway_of(&out, "bus/b2").sunspec, new.sunspec);
}

#[test]
fn a_gateway_that_loses_its_last_row_lists_that_device_no_more() {
    let (_folder, out) = scratch();
    let first_has = |inverters: &str| {
        init_with(&out, &[("bus", "id,controller b1,p"), ("inverter", &format!("id,bus,sunspec,gateway {inverters}"))])
            .unwrap();
        Vec::from_iter(gateway_of(&out, "g1").sunspec.into_iter().map(|it| it.device))
    };
    assert_eq!(first_has("i1,b1,one:502,g1"), ["inverter/i1"]);
    assert_eq!(first_has("i1,b1,one:502,g2"), [""; 0]);
    assert_eq!(first_has("i1,b1,one:502,g2 i2,b1,two:502,g1"), ["inverter/i2"]);
}

#[test]
fn what_was_set_by_hand_follows_a_device_back_to_a_gateway_that_the_grid_had_dropped() {
    let (_folder, out) = scratch();
    let behind = |gateway: &str| {
        let inverters = format!("id,bus,sunspec,gateway i1,b1,one:502,{gateway}");
        init_with(&out, &[("bus", "id,controller b1,p"), ("inverter", &inverters)]).unwrap();
    };
    ["g1", "g2"].into_iter().for_each(behind);
    let mut config = gateway_of(&out, "g2");
    config.sunspec[0].revert_s = Some(9);
    config.save(&out.gateway_config("g2")).unwrap();
    behind("g1");
    assert_eq!(gateway_of(&out, "g1").sunspec, config.sunspec);
}

#[test]
fn a_second_run_tells_every_profile_of_new_keepers_and_keeps_its_historian() {
    let (_folder, out) = scratch();
    let first = grid("id,substation,kind s,a,substation");
    let mut book = AddressBook::new(&first, &out, 7400).unwrap();
    let options =
        Options { operators: vec![poletop_trust::Identity::operator("ann", Access::Operate)], ..Options::default() };
    init(&first, &out, &options, |member| book.place(member)).unwrap();
    let (paths, historian) = ([out.operator("ann"), out.profile(Access::View)], Some("history:7450".to_owned()));
    for path in &paths {
        Profile { historian: historian.clone(), ..Profile::load(path).unwrap() }.save(path).unwrap();
    }
    init_in(&out, "id,substation,kind s,a,substation t,a,substation").unwrap();
    for profile in paths.map(|path| Profile::load(&path).unwrap()) {
        assert_eq!((profile.keepers.len(), &profile.historian), (2, &historian));
    }
}

#[test]
fn a_keeper_that_moves_gets_a_certificate_for_its_new_host() {
    let (_folder, out) = scratch();
    for (host, issued) in [("10.0.0.1", 1), ("10.0.0.1", 0), ("s.coop", 1), ("s.coop", 0)] {
        let rows = format!("id,substation,kind,address s,a,substation,{host}:70");
        assert_eq!(init_in(&out, &rows).unwrap().issued, issued);
        assert!(load(&out, "s").1.certificate().serves(host));
    }
}

#[test]
fn no_name_is_given_twice() {
    for (gateway, reason) in [("p", "a controller and a gateway"), ("view", "an operator and a")] {
        let (_folder, out) = scratch();
        let error = init_with(&out, &[("bus", &format!("id,controller,gateway b1,p,{gateway}"))]).unwrap_err();
        assert!(error.to_string().contains(reason) && !out.0.exists(), "{error}");
    }
}

#[test]
fn a_second_run_with_no_addresses_keeps_those_of_the_first() {
    let (_folder, out) = scratch();
    init_in(&out, "id,substation,kind,address s,a,substation,10.0.0.1:70").unwrap();
    let before = std::fs::read(out.config("s")).unwrap();
    init_in(&out, "id,substation,kind s,a,substation").unwrap();
    let error = init_in(&out, "id,substation,kind s,a,substation p,a,pole").unwrap_err();
    assert!(error.to_string().contains("`p` needs an address"), "{error}");
    assert_eq!(std::fs::read(out.config("s")).unwrap(), before);
}

#[test]
fn a_second_run_can_promote_a_person_and_does_not_pretend_to_demote_one() {
    let ((_folder, out), grid) = (scratch(), grid("id,substation,kind s,a,substation"));
    for (access, is_done) in [(Access::View, true), (Access::Operate, true), (Access::View, false)] {
        let mut book = AddressBook::new(&grid, &out, 7400).unwrap();
        let options =
            Options { operators: vec![poletop_trust::Identity::operator("ann", access)], ..Options::default() };
        assert_eq!(init(&grid, &out, &options, |member| book.place(member)).is_ok(), is_done);
    }
}

fn files_in(folder: &std::path::Path) -> Vec<std::path::PathBuf> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

#[test]
fn a_second_run_touches_only_what_is_new_or_has_been_changed_or_removed_since() {
    let (_folder, out) = scratch();
    init_with(&out, &[("bus", "id,controller b1,p b2,p b3,p")]).unwrap();
    // A run that so much as opened this would fail.
    std::fs::write(out.gateway_config("bus/b3"), "not TOML").unwrap();
    let long_ago = std::time::UNIX_EPOCH;
    for file in files_in(&out.0).iter().filter(|file| !file.ends_with(".manifest")) {
        std::fs::File::open(file).unwrap().set_modified(long_ago).unwrap();
    }
    std::fs::remove_file(out.gateway_credentials("bus/b1")).unwrap();
    gateway::Config { contacts: gateway_of(&out, "bus/b2").contacts[..1].to_vec(), ..gateway_of(&out, "bus/b2") }
        .save(&out.gateway_config("bus/b2"))
        .unwrap();

    init_with(&out, &[("bus", "id,controller b1,p b2,p b3,p b4,q")]).unwrap();
    let mut written = files_in(&out.0);
    written.retain(|file| file.metadata().unwrap().modified().unwrap() > long_ago);
    written.sort();
    let gateways = ["b1/credentials.pem", "b2/gateway.toml", "b4/credentials.pem", "b4/gateway.toml"];
    assert_eq!(written[1..5], gateways.map(|file| out.gateways().join("bus").join(file)));
    assert_eq!(written[5..], [out.grid().join("bus.csv")]);
    assert_eq!(gateway_of(&out, "bus/b2").contacts.len(), 2);
}

#[test]
fn a_key_that_cannot_be_read_is_not_replaced() {
    let ((_folder, out), rows) = (scratch(), "id,substation,kind s,a,substation");
    init_in(&out, rows).unwrap();
    let key = out.config("s").with_file_name(poletop_edge::enrol::CREDENTIALS_FILE);
    std::fs::remove_file(&key).unwrap();
    std::os::unix::fs::symlink(&key, &key).unwrap();
    assert!(init_in(&out, rows).is_err() && key.is_symlink());
}

#[test]
fn a_board_that_was_out_of_the_grid_during_a_rotation_gets_a_new_key_and_no_other_does() {
    let ((_folder, out), rest) = (scratch(), "id,substation,kind s,a,substation p,a,pole");
    let all = format!("{rest} away,a,pole");
    [&*all, rest].into_iter().for_each(|controllers| _ = init_in(&out, controllers).unwrap());
    poletop_setup::init::Keys::open(out.clone()).unwrap().issue(&["s".to_owned()]).unwrap();
    init_in(&out, &all).unwrap();
    assert_eq!(["p", "away"].map(|name| load(&out, name).1.certificate().generation.0), [1, 2]);
}

#[test]
fn a_gateway_is_in_the_folder_of_the_ieee_2030_5_server_with_its_key_while_it_has_such_devices_and_no_others() {
    let ((_folder, out), lfdi) = (scratch(), "AB".repeat(20));
    let init_with = |homes: String| {
        let mut grid = grid("id,substation,kind s,a,substation t,a,substation");
        let homes = format!("id,controller,gateway,sep2,sunspec\n{homes}");
        grid.sheets.extend(Grid::parse([("home".to_owned(), homes)]).unwrap().sheets);
        let mut book = AddressBook::new(&grid, &out, 7400)?;
        init(&grid, &out, &Options::default(), |member| book.place(member))
    };
    let key_in = |folder: &str| std::fs::read(out.0.join(folder).join("f1/credentials.pem")).ok();

    init_with("h1,s,f1,,".into()).unwrap();
    let key = key_in("gateways").unwrap();
    assert!(!out.sep2().exists());
    assert_eq!(init_with(format!("h1,s,f1,{lfdi},")).unwrap().sep2_gateways, ["f1"]);
    assert_eq!((key_in("gateways"), key_in("sep2/gateways")), (None, Some(key.clone())));
    let mixed = init_with(format!("h1,s,f1,{lfdi},\nh2,s,f1,,10.0.0.1:502")).unwrap_err();
    assert!(mixed.to_string().contains("has both `h1`"), "{mixed}");

    let profile = || Profile::load(&out.sep2().join("profile.toml")).unwrap().credentials;
    let before = profile();
    assert_eq!(
        before.identity().remit.as_ref().unwrap().to_string(),
        "fact:sep2_nmi,fact:sep2_registered,fact:sep2_server"
    );
    poletop_setup::init::Keys::open(out.clone()).unwrap().issue(&[]).unwrap();
    let rotated = key_in("sep2/gateways").unwrap();
    assert!(rotated != key && profile().pem() != before.pem());

    init_with("h1,s,f1,,".into()).unwrap();
    assert_eq!((key_in("gateways"), key_in("sep2/gateways")), (Some(rotated), None));
}
