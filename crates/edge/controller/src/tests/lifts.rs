//! What a controller tells the keeper on its board of lifts.

use std::sync::Arc;

use poletop_plan::directive::{Content, Directive, FromTheField, Subject};
use poletop_plan::overrides::{Allowed, Override, Piece, Reach};
use poletop_protocol::directives::DirectiveTalk;

use super::*;

#[test]
fn a_lift_that_came_before_its_restored_piece_is_shown_to_the_keeper() {
    let [name, owner, reason, output] = ["stop", "ann", "a storm", "limit"].map(String::from);
    let of = Arc::new(Override { name, owner, reason, output, allowed: Allowed::NO_POWER, until_unix_s: None });
    let [piece, lift] = [Content::Override(Arc::new(Piece { of, reach: Reach::Everywhere })), Content::Lift]
        .map(|content| Directive { subject: Subject(1), generation: 0, content });
    let mut board = Victim::new(true, 0);
    board.say(NodeId::of("peer"), Message::Directives(DirectiveTalk::Give(lift.clone().seal(|text| text.into()))));
    board.controller.send_to_gateways(board.now, ForGateways::Directives(vec![piece.seal(|text| text.into())]));
    board.now = board.now + LEASE;
    board.exchange();
    let shows_it = |it: &Action| matches!(it, Action::FromTheField(FromTheField::Found(all)) if all.contains(&lift));
    assert!(board.actions.iter().any(shows_it));
}
