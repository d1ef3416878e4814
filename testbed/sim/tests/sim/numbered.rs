//! A program that numbers its `hold` commands has each sent once, whatever its gateway has missed.

use poletop_scenario::{Disk, Fault, Request};

use crate::field::with_fault;
use crate::stage::{CUT, KILL, Stage};
use crate::states::{cuts, holding, move_f1i1, mute};

/// The command stands while f1b5 is high, which is throughout.
fn ordering(orders: &[(f64, u32)], length: f64) -> Stage {
    let mut stage =
        holding("optional", "fact order(; n: number) everywhere. limit(I, 0, N) if hot(I), order(N).", length);
    stage.0.program.text = stage.0.program.text.replace("kw: number)", "kw: number, n: number)");
    stage.0.devices.read_back = false;
    orders.iter().fold(stage, |stage, (at, n)| {
        stage.ask(*at, Request::Put { relation: "order".into(), row: [("n".to_owned(), n.to_string())].into() })
    })
}

/// How many commands f1i1 is sent, and how many are withheld with an alarm.
fn count(stage: Stage) -> (usize, usize) {
    let outcome = stage.play();
    let alarms = outcome.record.plant.commands_in_doubt.iter().filter(|it| it.line.1 == "f1i1");
    (cuts(&outcome, "f1i1").len(), alarms.count())
}

#[test]
fn a_command_that_ends_and_begins_again_while_its_gateway_is_away_is_given_anew() {
    for fault in [CUT, KILL, Fault::Pause] {
        assert_eq!(count(with_fault(ordering(&[(0.5, 1), (6.0, 2)], 18.0), 4.0, fault, 7.0)), (2, 0), "{fault:?}");
        assert_eq!(count(with_fault(ordering(&[(0.5, 1)], 18.0), 4.0, fault, 7.0)), (1, 0), "{fault:?}");
    }
}

#[test]
fn a_gap_repeats_no_numbered_command() {
    let mut stage = ordering(&[(0.5, 1), (10.0, 2)], 14.0);
    mute(&mut stage, "f1b5", 4.0, 3.0);
    assert_eq!(count(stage), (2, 0));
}

#[test]
fn a_number_moves_with_its_device() {
    assert_eq!(count(move_f1i1(ordering(&[(0.5, 1), (10.0, 2)], 14.0), 4.0)), (2, 0));
}

#[test]
fn a_number_that_falls_or_that_a_lost_disk_may_have_sent_has_an_alarm() {
    assert_eq!(count(ordering(&[(0.5, 5), (4.0, 1), (8.0, 2)], 12.0)), (2, 1));
    let lost = with_fault(ordering(&[(0.5, 1), (5.0, 2)], 14.0), 4.0, Fault::Kill { disk: Disk::Empty }, 3.0);
    assert_eq!(count(lost), (1, 1));
}
