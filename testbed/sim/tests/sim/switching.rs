//! With switch positions as facts, a section that is moved follows its new feeder at once.

use poletop_record::{Answer, Write};
use poletop_scenario::Scenario;

use crate::outcome::Outcome;
use crate::stage::repository;

#[test]
fn a_section_moves_to_another_feeder_within_a_second_and_with_no_fail_safe() {
    let outcome = Outcome::of(&Scenario::load(&repository().join("examples/scenarios/switching.toml")).unwrap());
    outcome.assert_no_failsafe();
    let switching = &outcome.record.operator[1];
    assert!(matches!(switching.answer, Answer::Saved(revision) if revision.0 == 2), "{switching:?}");

    let section: Vec<&str> =
        ["f1b16", "f1b17", "f1b18", "f1b19"].iter().flat_map(|it| outcome.inverters("id", it)).collect();
    let kw = |write: Option<&Write>| write.unwrap().value.to_f64();
    for inverter in outcome.inverters("feeder", "f1") {
        let writes = || outcome.writes("limit", inverter);
        assert_eq!(kw(writes().filter(|write| write.at < switching.sent).last()), 0.0, "{inverter}");
        if !section.contains(&inverter) {
            assert_eq!(kw(writes().last()), 0.0, "{inverter} is still on f1");
            continue;
        }
        let released = writes().find(|write| write.at > switching.sent && kw(Some(write)) > 0.0).unwrap();
        assert_eq!(released.revision.0, 2, "{inverter}");
        assert!(released.at.seconds() - switching.sent.seconds() < 1.0, "{inverter}: {released:?}");
        assert!(kw(writes().last()) > 1.0, "{inverter} is on f4, whose voltage is low");
    }
}
