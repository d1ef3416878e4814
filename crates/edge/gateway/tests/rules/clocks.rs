//! A gateway whose clock stands still while it is paused, as a virtual machine's may.

use poletop_gateway::Source::{Lapse, Rule};
use poletop_protocol::message::Message;
use poletop_protocol::timing::{LEASE, TICK};

use crate::leases::limited;
use crate::restarts::control;
use crate::rig::{Answer, THIEF, ms, set};

#[test]
fn a_gateway_that_finds_that_its_clock_has_stood_still_ends_its_leases_and_takes_no_older_answer() {
    for witness in [0, 1] {
        let mut rig = limited();
        control(&mut rig);
        rig.pause_with_its_clock(ms(4_000));
        rig.say(witness, Message::Ping);
        assert_eq!(rig.written(), [(1.5, Lapse)]);
        rig.wait(TICK);
        rig.say(0, Message::Ping);
        rig.answer(0, Answer { age: TICK * 2, ..[set(7.0)].into() });
        rig.wait(TICK);
        rig.answer(0, [set(8.0)]);
        assert_eq!(rig.written(), [(8.0, Rule)]);
    }
}

/// The host pings its peers when one of them shows it the loss. A ping with no pause must cost no lease.
#[test]
fn a_gateway_whose_clock_has_stood_still_with_its_hosts_finds_out_from_a_standby() {
    for (lost, written) in [(0, vec![]), (4_000, vec![(1.5, Lapse)])] {
        let mut rig = limited();
        rig.shares_a_board = true;
        control(&mut rig);
        rig.pause_with_its_clock(ms(lost));
        rig.say(0, Message::Ping);
        assert_eq!(rig.written(), written);
    }
}

#[test]
fn only_a_host_is_believed_that_the_clock_has_stood_still() {
    let mut rig = limited();
    control(&mut rig);
    rig.reach_only(&[THIEF]);
    rig.pause_with_its_clock(ms(4_000));
    rig.say(THIEF, Message::Ping);
    assert_eq!(rig.written(), []);
}

/// All that it can see is the same as if it had not been paused, and its lease must then run on.
#[test]
#[should_panic(expected = "its lease runs on")]
fn known_issue_a_gateway_whose_clock_has_stood_still_and_that_hears_no_host_ends_its_leases() {
    let mut rig = limited();
    control(&mut rig);
    rig.reach_only(&[]);
    rig.pause_with_its_clock(LEASE * 2);
    rig.wait(TICK);
    assert_eq!(rig.written(), [(1.5, Lapse)], "its lease runs on");
}
