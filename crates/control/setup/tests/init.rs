use std::os::unix::fs::PermissionsExt;

use poletop_edge::Config;
use poletop_edge::config::Gateway;
use poletop_language::Grid;
use poletop_setup::Roster;
use poletop_setup::init::{AddressBook, Deployment, Layout, Options, init};
use poletop_trust::{Access, Credentials, Profile, Purpose, Role};

fn grid(controllers: &str) -> Grid {
    Grid::parse([("controller".to_owned(), controllers.replace(' ', "\n"))]).unwrap()
}

fn init_in(out: &Layout, controllers: &str) -> anyhow::Result<Deployment> {
    let grid = grid(controllers);
    let mut book = AddressBook::new(&grid, out, 7400, "127.0.0.1:7399".parse()?)?;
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
    let keepers = |rows: &str| Roster::of(&grid(&format!("id,substation,kind {rows}"))).unwrap().keepers;
    let six = "a1,a,substation a2,a,substation a3,a,substation b1,b,substation b2,b,substation c1,c,substation";
    assert_eq!(keepers(six), ["a1", "b1", "c1", "a2", "b2"]);
    assert_eq!(keepers("p,a,pole a1,a,substation a2,a,substation q,b,pole"), ["a1", "a2", "q"]);
    assert_eq!(keepers("p,a,pole"), ["p"]);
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
    let route = "[[gateway]]\nname = 'own'\naddress = 'own:1'\ndevices = ['inverter/i7']\n";
    std::fs::write(out.config("r"), text + route).unwrap();
    let (before, key_before) = load(&out, "r");

    let second = init_in(&out, "id,substation,kind new,a,substation r,a,pole s,a,substation p,a,pole").unwrap();
    let ((after, key_after), (new, new_key)) = (load(&out, "r"), load(&out, "new"));
    assert_eq!((second.issued, second.roster.keepers), (1, first.roster.keepers));
    assert_eq!(key_after.pem(), key_before.pem());
    assert_eq!((after.listen, &after.gateways, &new.keepers), (before.listen, &before.gateways, &before.keepers));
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
    let (path, (mut config, _)) = (out.config("s"), load(&out, "s"));
    let refusal = || format!("{:#}", Config::load(&path).unwrap_err());

    std::fs::write(&path, "metircs = '127.0.0.1:1'\n".to_owned() + &std::fs::read_to_string(&path).unwrap()).unwrap();
    assert!(refusal().contains("unknown field `metircs`"));
    config.gateways.push(Gateway { devices: vec!["i7".into()], ..config.gateways[0].clone() });
    config.save(&path).unwrap();
    assert!(refusal().contains("`inverter/i7`"));
}

#[test]
fn sunspec_columns_reach_every_controller_of_the_area_and_bad_ones_are_explained() {
    let (_folder, out) = scratch();
    let init_with = |inverters: &str| {
        let tables = [
            ("controller", "id,substation,kind s,a,substation p,a,pole q,b,pole"),
            ("bus", "id,controller,sunspec,nominal_v b1,p,one:502,120 b2,q,,"),
            ("inverter", &format!("id,bus,sunspec {inverters}")),
        ];
        let grid = Grid::parse(tables.map(|(table, rows)| (table.to_owned(), rows.replace(' ', "\n"))))?;
        let mut book = AddressBook::new(&grid, &out, 7400, "127.0.0.1:7399".parse()?)?;
        init(&grid, &out, &Options::default(), |member| book.place(member))
    };
    let listed = |name| -> Vec<_> {
        load(&out, name).0.sunspec.into_iter().map(|listed| (listed.device, listed.unit, listed.nominal_v)).collect()
    };
    init_with("i1,b1,one:502 i2,b2,two:502/7 i3,b2,").unwrap();
    assert_eq!(listed("s"), [("bus/b1".into(), 1, Some(120.0)), ("inverter/i1".into(), 1, None)]);
    assert_eq!(listed("q"), [("inverter/i2".into(), 7, None)]);
    init_with("i2,b2,").unwrap();
    assert_eq!(listed("q"), []);

    for (inverters, why) in [
        ("i1,b1,one", "is not host:port"),
        ("i1,b1,one:502/256", "is not a unit"),
        ("i1,b9,one:502", "known `controller`"),
        ("i1,b1,one:502 i2,b1,one:502/1", "are both unit 1"),
    ] {
        let error = init_with(inverters).unwrap_err().to_string();
        assert!(error.contains(why), "{error}");
    }
}
