//! A gateway whose clock stands still while it is paused, as a virtual machine's may.

use poletop_gateway::Source::{Lapse, Rule};
use poletop_protocol::message::Message;
use poletop_protocol::timing::{RETRY, TICK};

use crate::leases::limited;
use crate::restarts::control;
use crate::rig::{Answer, LEASE, Rig, THIEF, ms, set};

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

/// The first host is on the gateway's board. The others' clocks read otherwise, as real boards' do.
fn sharing_a_board() -> Rig {
    let mut rig = limited();
    rig.shares_a_board = true;
    rig.pause_with_its_clock(ms(60_000));
    for host in [1, 0, 0] {
        rig.say(host, Message::Ping);
        rig.wait(LEASE);
    }
    control(&mut rig);
    rig.wait(ms(10));
    rig
}

/// The host has no other peer, so nothing shows it the loss.
#[test]
fn a_gateway_on_its_hosts_board_soon_finds_out_by_itself_that_its_clock_has_stood_still() {
    for standby in [1, 2] {
        for (lost, written) in [(0, vec![]), (4_000, vec![(1.5, Lapse)])] {
            let mut rig = sharing_a_board();
            rig.reach_only(&[0, standby]);
            rig.pause_with_its_clock(ms(lost));
            rig.wait(RETRY * 2);
            assert_eq!(rig.written(), written);
        }
    }
}

/// The standbys' replies are held up. If there was no pause after all, the answer is taken once one is heard.
#[test]
fn a_gateway_whose_host_on_its_board_has_lost_time_takes_no_older_reading_until_a_standby_is_heard() {
    for (lost, written) in [(0, (7.0, Rule)), (4_000, (1.5, Lapse))] {
        let mut rig = sharing_a_board();
        rig.reach_only(&[0]);
        rig.pause_with_its_clock(ms(lost));
        rig.say(0, Message::Ping);
        rig.answer(0, Answer { age: ms(50), ..[set(7.0)].into() });
        assert_eq!(rig.written(), []);
        rig.reach_only(&[0, 1]);
        rig.say(1, Message::Pong);
        assert_eq!(rig.written(), [written]);
    }
}

#[test]
fn a_gateway_on_its_hosts_board_goes_on_with_newer_readings_if_no_standby_is_heard() {
    let mut rig = sharing_a_board();
    rig.reach_only(&[0]);
    rig.say(0, Message::Ping);
    rig.wait(TICK);
    rig.answer(0, [set(7.0)]);
    assert_eq!(rig.written(), [(7.0, Rule)]);
}

/// No datagram from another board has come yet, so both see just what they would with no pause.
#[test]
fn known_issue_a_gateway_that_is_paused_with_its_host_writes_from_no_older_reading() {
    let mut rig = sharing_a_board();
    rig.pause_with_its_clock(ms(4_000));
    rig.answer(0, Answer { age: ms(50), ..[set(7.0)].into() });
    let stale = rig.written().into_iter().filter(|&it| it == (7.0, Rule)).count();
    poletop_known::Issue { measure: "writes from a reading that is 4 s old", right: 0.0, worst: 1.0 }.counts(stale);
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
fn known_issue_a_gateway_whose_clock_has_stood_still_and_that_hears_no_host_ends_its_leases() {
    let mut rig = limited();
    control(&mut rig);
    rig.reach_only(&[]);
    rig.pause_with_its_clock(LEASE * 2);
    let ticks = (1..100).find(|_| {
        rig.wait(TICK);
        rig.written() == [(1.5, Lapse)]
    });
    poletop_known::Issue { measure: "ticks until its lease ends", right: 1.0, worst: 10.0 }.counts(ticks.unwrap());
}

#[test]
fn a_calendar_from_before_the_clock_stood_still_is_asked_for_again() {
    let mut rig = Rig::new(crate::host::Plan::new(1, [crate::host::leased("limit", 0.0)]));
    let tell = |rig: &mut Rig| {
        rig.gateway.handle_calendar(Some(poletop_gateway::Calendar { at: rig.now, local_ms: 0, unix_ms: 0 }));
        rig.wait(ms(100));
        rig.answer(0, [set(5.0)]);
        assert!(!rig.gateway.has_an_old_calendar());
    };
    tell(&mut rig);
    rig.pause_with_its_clock(ms(5_000));
    rig.answer(0, [set(5.0)]);
    assert!(rig.gateway.has_an_old_calendar());
    tell(&mut rig);
}
