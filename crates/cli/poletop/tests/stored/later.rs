//! What a later release stored is never taken for damage, nor written over.

use std::fs;

use crate::fixture::{Fixture, eventually};

/// The same file, as if of format 99.
fn of_a_later_format(bytes: &[u8], kind: &str) -> Vec<u8> {
    let end = bytes.iter().position(|&byte| byte == b'\n').unwrap();
    [format!("poletop {kind} 99").as_bytes(), &bytes[end..], b"more"].concat()
}

#[test]
fn a_gateway_and_a_historian_do_not_start_on_it_and_a_controller_sets_it_aside() {
    let mut fixture = Fixture::of("88f3375");
    let state = fixture.path("cluster/gateways/bus/a/data/state");
    let slice = fs::read_dir(fixture.path("cluster/controllers/p1/data/slices")).unwrap();
    let slice = slice.map(|entry| entry.unwrap().path()).find(|it| it.extension().is_some_and(|it| it == "slice"));
    let slice = slice.unwrap();
    let [later_state, later_slice] = [(&state, "gateway"), (&slice, "slice")].map(|(path, kind)| {
        let bytes = of_a_later_format(&fs::read(path).unwrap(), kind);
        fs::write(path, &bytes).unwrap();
        bytes
    });
    fs::write(fixture.path("history/format"), "poletop history 99\n").unwrap();
    fs::write(fixture.path("history/cursors.json"), "of a later form").unwrap();

    fixture.start(&["bus/a", "historian", "p1"]);
    for name in ["bus/a", "historian"] {
        assert!(fixture.has_failed(name) && fixture.log(name).contains("of another format"), "{}", fixture.log(name));
    }
    assert_eq!(fs::read(state).unwrap(), later_state);
    assert_eq!(fs::read_to_string(fixture.path("history/cursors.json")).unwrap(), "of a later form");
    eventually("the controller running", || fixture.log("p1").contains("running").then_some(()));
    assert_eq!(fs::read(slice.with_added_extension("format-99")).unwrap(), later_slice);
    assert!(!fixture.log("p1").contains("damaged"));
}
