//! Links that are long, lossy and narrow.

use std::sync::Arc;

use poletop_plan::NodeId;

use super::{CHANNEL, HOSTS, Rig, frame, ms, wanted};
use crate::edge::{Edge, Facing, Post, Speed, Urgency};
use crate::message::Flags;
use crate::timing::{HURRIED, LEASE, MOST_PATIENCE, TICK};

/// The other end has just replied, with these flags.
fn behind_a_harsh_link(facing: Facing, flags: Flags) -> Rig {
    let hosts = if facing == Facing::Gateway { 1 } else { HOSTS as u64 };
    let mut rig = Rig { edge: Edge::new(CHANNEL, facing, (0..hosts).map(NodeId)), ..Rig::new() };
    (rig.out.timeout, rig.out.is_lossy) = (ms(400), true);
    rig.offer();
    reply(&mut rig, flags);
    rig.out.sent.clear();
    rig
}

fn reply(rig: &mut Rig, flags: Flags) {
    rig.echoes[0] = rig.out.numbered;
    let mut note = rig.note(0, Some((ms(0), 0, 0)));
    note.flags = flags;
    rig.deliver(0, 1, note);
}

#[test]
fn a_host_is_not_passed_over_for_one_that_is_hardly_quicker_unless_it_has_too_much_to_do() {
    for (flags, is_passed_over) in [(Flags::empty(), false), (Flags::STRAINED, true), (Flags::CROWDED, true)] {
        let mut rig = behind_a_harsh_link(Facing::Site, flags);
        rig.out.speeds = [Speed::Slow, Speed::Quick, Speed::Unknown, Speed::Unknown];
        rig.turn();
        assert_eq!(wanted(&rig.out.sent).contains(&1), is_passed_over, "{flags:?}");
    }
}

#[test]
fn the_frame_that_ends_a_stall_goes_in_several_copies_where_leases_are_short_and_packets_are_lost() {
    for (is_lossy, copies) in [(false, 1), (true, 3)] {
        let mut rig = behind_a_harsh_link(Facing::Gateway, Flags::WANT);
        rig.out.is_lossy = is_lossy;
        rig.edge.make_room();
        rig.edge.set_ages(rig.out.now, HURRIED - ms(1), MOST_PATIENCE);
        rig.edge.press(Urgency::Regular);
        rig.turn();
        rig.run(TICK * 2);
        rig.out.sent.clear();
        rig.offer();
        assert_eq!(Vec::from_iter(rig.out.sent.iter().map(|sent| sent.copies)), [copies]);
    }
}

/// Its reply is behind those to all the other gateways.
#[test]
fn a_gateway_of_a_crowded_site_does_not_repeat_a_quiet_ask_within_a_tick() {
    let mut rig = behind_a_harsh_link(Facing::Site, Flags::CROWDED);
    rig.run_until(LEASE, |rig| !rig.out.sent.is_empty());
    assert!(rig.run(TICK).is_empty());
}

#[test]
fn a_gateway_that_polls_gets_one_packet_for_each_ask() {
    let flags = Flags::WANT | Flags::ASK | Flags::POLLING;
    let mut rig = behind_a_harsh_link(Facing::Gateway, flags);
    rig.edge.set_crowded(true);
    rig.edge.set_ages(rig.out.now, ms(0), MOST_PATIENCE);
    for _ in 0..10 {
        rig.run(TICK / 2);
        rig.out.numbered += 1;
        rig.edge.offer(rig.out.now, Arc::new(frame(rig.out.numbered, rig.out.now, 0, 0)));
        rig.turn();
        rig.run(TICK / 2);
        reply(&mut rig, flags);
    }
    assert_eq!(rig.out.sent.iter().map(|sent| sent.copies).sum::<u8>(), 10);
}

#[test]
fn a_brisk_gateway_that_has_just_asked_leaves_its_reply_to_its_next_note() {
    let mut rig = behind_a_harsh_link(Facing::Site, Flags::ROOMY);
    rig.edge.set_ages(rig.out.now, ms(0), MOST_PATIENCE);
    rig.run_until(LEASE, |rig| !rig.out.sent.is_empty());
    let mut ask = rig.note(0, None);
    ask.flags = Flags::ROOMY | Flags::ASK;
    let number = ask.number;
    rig.deliver(0, 1, ask);
    assert_eq!(rig.out.sent.len(), 1);
    assert_eq!(rig.run(TICK)[0].note.echo, number);
}

#[test]
fn a_small_gain_in_freshness_is_passed_on_once_all_frames_have_long_been_old() {
    for (age, lasting, is_passed_on) in
        [(ms(1_200), LEASE * 2, true), (ms(1_200), LEASE / 2, false), (ms(300), LEASE * 2, false)]
    {
        let mut rig = Rig::settled();
        let ends = rig.out.now + lasting;
        while rig.out.now < ends {
            rig.run(ms(100));
            let id = rig.out.next_number();
            rig.edge.offer(rig.out.now, Arc::new(frame(id, rig.out.now - age, 0, 0)));
            rig.turn();
        }
        let a_little_fresher = frame(0, rig.edge.sent.back().unwrap().oldest + ms(150), 0, 0);
        let urgency = rig.edge.urgency_of(&a_little_fresher, rig.out.now);
        assert_eq!(urgency > Urgency::None, is_passed_on, "{age:?} for {lasting:?}");
    }
}
