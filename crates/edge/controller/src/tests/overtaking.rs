//! No slice goes to a peer ahead of an override that it lacks, and no lower bound ahead of the keepers' word.

use poletop_plan::directive::{Content, Directive, Subject};
use poletop_plan::overrides::{Allowed, Override, Piece, Reach};
use poletop_protocol::directives::DirectiveTalk;

use super::*;

fn everywhere(name: &str, allowed: Allowed) -> Directive {
    let [name, owner, reason, output] = [name, "ann", "a fire", "limit"].map(String::from);
    let of = Arc::new(Override { name, owner, reason, output, allowed, until_unix_s: None });
    let content = Content::Override(Arc::new(Piece { of, reach: Reach::Everywhere }));
    Directive { subject: Subject(1), generation: 0, content }
}

impl Victim {
    /// Whether the peer is sent a slice in the next half second, if it says this.
    fn sends_a_slice(&mut self, peer: NodeId, message: Message) -> bool {
        let (place, mut told) = (self.meet(peer), self.say(peer, message));
        self.wait(LEASE / 4);
        told.extend(self.told(place));
        told.iter().any(|it| matches!(it, Message::Slices(SliceTalk::Sent(_))))
            || self.actions.iter().any(|it| matches!(it, Action::Bulk { to, .. } if *to == peer))
    }
}

#[test]
fn a_slice_waits_until_its_peer_has_the_stop_or_has_long_been_answering_without_it() {
    for takes_it in [true, false] {
        let mut victim = Victim::new(true, 0);
        let (stop, site) = (everywhere("stop", Allowed::NO_POWER), victim.slice.label.site);
        let (peer, id) = (victim.other_host_of(site), stop.id());
        victim.say(victim.gateway(), Message::Directives(DirectiveTalk::Give(stop.seal(|text| text.into()))));

        assert!(!victim.sends_a_slice(peer, Message::Slices(SliceTalk::Want(vec![site]))));
        assert!((0..10).all(|_| !victim.sends_a_slice(peer, Message::Ping)));
        let (has, lacks) = if takes_it { (vec![id], vec![]) } else { (vec![], vec![id]) };
        let stock = Message::Directives(DirectiveTalk::Stock { has, lacks });
        let replies = (0..10).position(|_| victim.sends_a_slice(peer, stock.clone()));
        assert_eq!(replies, Some(if takes_it { 0 } else { 4 }));
    }
}

#[test]
fn a_lower_bound_from_one_gateway_goes_to_no_other_until_a_keeper_has_sent_it_too() {
    let mut victim = Victim::new(false, 0);
    let floor = everywhere("floor", Allowed { at_least: Some(poletop_number::Number::ONE), at_most: None });
    let (neighbour, floor) = (victim.meet(victim.gateway()), floor.seal(|text| text.into()));
    let is_passed_on = |victim: &mut Victim| {
        victim.wait(LEASE);
        victim.told(neighbour).iter().any(|it| matches!(it, Message::Directives(_)))
    };
    let old = ["bus/b1", "bus/b2"].map(NodeId::of).into_iter().find(|&it| it != victim.gateway()).unwrap();
    victim.say(old, Message::Directives(DirectiveTalk::Give(floor.clone())));
    assert!(!is_passed_on(&mut victim));
    victim.controller.carrier.spread(vec![floor], &Seals, &victim.controller.out);
    assert!(is_passed_on(&mut victim));
}
