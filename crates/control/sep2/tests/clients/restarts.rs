//! What a client sees of a server that has started again, and has yet to be written.

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use poletop_sep2::*;

use crate::rig::*;

const HOME: Lfdi = Lfdi([7; 20]);
const DARK: Lfdi = Lfdi([8; 20]);
const PATIENCE: Duration = Duration::from_secs(4);

fn start(folder: &Path, client: Lfdi) -> (Rig, Store) {
    let (store, mut left) = Store::open(folder, "readings");
    let rig = Rig::prepared(Limits { patience: PATIENCE, ..Limits::default() }, |fleet| {
        fleet.set_receivers(&HashMap::from([(client, "https://hooks.invalid".parse().unwrap())]));
        fleet.recall(store.clone(), &mut left);
        fleet.admit(client, Role::Aggregator).unwrap();
    });
    (rig, store)
}

/// As a crash would leave it.
fn copy_of(folder: &Path) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
    }
    copy
}

#[test]
fn a_restart_changes_nothing_that_a_client_can_see_and_what_has_been_withdrawn_is_then_cancelled() {
    let (folder, identity) = (tempfile::tempdir().unwrap(), identity());
    let own = lfdi(&identity);
    let (rig, store) = start(folder.path(), own);
    let (now, mut client) = (rig.clock.now(), rig.connect(&identity));
    let setpoint = Setpoint { version: 1, failsafe: 1_500, lease: Some(Lease { value: 5_000, expires: now + 300 }) };
    let row = Period { start: now + 600, end: now + 900, stagger_s: 0, values: [(Output::ExportLimit, 200)].into() };
    rig.server.fleet().put(device(HOME, own)).unwrap();
    rig.server.fleet().write(HOME, Output::ExportLimit, setpoint).unwrap();
    rig.server.fleet().schedule(HOME, vec![row]).unwrap();
    for (method, path) in [("POST", "/mup".to_owned()), ("PUT", format!("/edev/{HOME}/der/1/dercap"))] {
        assert!(client.ask(method, &path, &sound_body(HOME, &path)).status < 300);
    }
    let wish = "<encoding>0</encoding><level>+S1</level><limit>9</limit><notificationURI>https://hooks.invalid/</notificationURI>";
    let wish = format!("<Subscription {NS}><subscribedResource>/edev</subscribedResource>{wish}</Subscription>");
    assert_eq!(client.ask("POST", &format!("/edev/{own}/sub"), &wish).status, 201);
    let parts = ["derp/1/derc", "derp/1/dderc", "derp", "der/1/dercap"].map(|part| format!("/edev/{HOME}/{part}"));
    let paths = [&parts[..], &["/edev".into(), "/mup".into(), format!("/edev/{own}/sub")]].concat();
    let read = |client: &mut Client| Vec::from_iter(paths.iter().map(|path| client.get(&format!("{path}?l=9")).body));
    let before = read(&mut client);
    store.close();

    let (rig, _) = start(folder.path(), own);
    let mut client = rig.connect(&identity);
    assert_eq!(read(&mut client), before);
    rig.server.fleet().write(HOME, Output::ExportLimit, setpoint).unwrap();
    rig.server.fleet().publish(HOME).unwrap();
    let list = client.get(&format!("{}?l=9", parts[0]));
    assert_eq!([list.all("value"), list.all("currentStatus")], [["5000", "200"], ["1", "2"]]);
}

#[test]
fn an_aggregator_waits_once_for_all_its_unknown_devices_and_none_is_said_to_be_free() {
    let (folder, identity) = (tempfile::tempdir().unwrap(), identity());
    let (rig, _) = start(folder.path(), lfdi(&identity));
    rig.server.fleet().expect(DARK);
    rig.server.fleet().put(device(DARK, lfdi(&identity))).unwrap();
    let began = Instant::now();
    for _ in 0..20 {
        let mut client = rig.connect(&identity);
        assert_eq!(client.get(&format!("/edev/{DARK}/derp")).status, 200);
        assert!(is_closed(client.try_ask("GET", &format!("/edev/{DARK}/derp/1/dderc"), "")));
    }
    assert!(began.elapsed() < 5 * PATIENCE);
}

#[test]
fn what_may_not_be_the_newest_is_dropped_after_a_loss_of_power_and_a_damaged_store_is_set_aside() {
    let folder = tempfile::tempdir().unwrap();
    let (store, _) = Store::open(folder.path(), "readings");
    ["readings", "other"].into_iter().for_each(|kind| store.put(kind, "key", &1));
    store.close();
    let (store, _) = Store::open(folder.path(), "readings");
    let left = |change: &dyn Fn(&Path)| {
        let copy = copy_of(folder.path());
        change(copy.path());
        let (store, mut left) = Store::open(copy.path(), "readings");
        store.close();
        ["readings", "other"].map(|kind| left.take::<u8>(kind).len())
    };
    assert_eq!(left(&|_| {}), [1, 1]);
    assert_eq!(left(&|it| fs::write(it.join("clients.whole"), "another boot").unwrap()), [0, 1]);
    assert_eq!(left(&|it| fs::write(it.join("clients.sqlite"), [7; 8_192]).unwrap()), [0, 0]);
    store.close();
}
