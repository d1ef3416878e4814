//! Answers that lack a gateway which may only have lost some packets.

use poletop_gateway::Source::{Failsafe, Rule};
use poletop_protocol::Frame;
use poletop_protocol::timing::{DOUBT, LEASE, TICK};

use crate::leases::limited;
use crate::rig::{Answer, Rig, set};

/// One whole answer has set 9, and each since has given this value, for a lease and a little more.
fn after_answers_that_lack(missing: u32, value: f64, is_frail: bool) -> Rig {
    let mut rig = limited();
    rig.answer(0, Answer { is_frail, ..[set(9.0)].into() });
    keep_answering(&mut rig, missing, value, LEASE + TICK);
    rig
}

/// The host has just woken, and knows nothing of the links.
fn keep_answering(rig: &mut Rig, missing: u32, value: f64, lasting: std::time::Duration) {
    let end = rig.now + lasting;
    while rig.now < end {
        rig.wait(TICK);
        rig.answer(1, Answer { missing, ..[set(value)].into() });
    }
}

#[test]
fn behind_poor_links_a_gateway_is_done_without_only_once_loss_cannot_explain_its_silence() {
    let mut rig = after_answers_that_lack(1, 5.0, true);
    keep_answering(&mut rig, 1, 5.0, DOUBT - TICK * 3);
    assert_eq!(rig.written(), [(9.0, Rule), (1.5, Failsafe)]);
    keep_answering(&mut rig, 1, 5.0, TICK * 3);
    assert_eq!(rig.written(), [(5.0, Rule)]);
}

#[test]
fn an_answer_that_lacks_a_gateway_still_renews_what_the_last_whole_one_said() {
    assert_eq!(after_answers_that_lack(1, 9.0, true).written(), [(9.0, Rule)]);
}

#[test]
fn nothing_is_doubted_on_good_links_or_for_want_of_a_parent() {
    assert_eq!(after_answers_that_lack(1, 5.0, false).written(), [(9.0, Rule), (5.0, Rule)]);
    assert_eq!(after_answers_that_lack(Frame::ORPHANED, 5.0, true).written(), [(9.0, Rule), (5.0, Rule)]);
}
