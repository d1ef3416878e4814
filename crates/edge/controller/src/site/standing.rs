//! What a holder leaves with its devices for standbys to see, and how it finds that out.
//!
//! When an area splits, a tree is whole only if all its sites end up on one side. So not all neighbours count alike. A
//! substation controller's site, which many trees share, goes where most of its neighbours are, and they follow it.
//! Such a site is a *hub*, and to those that follow it an *anchor*. It is *staying* while it hears most of them.
//! But a failure must not reach a feeder that it has not touched, so a site stays while one tree is whole on its side,
//! unless that is the side that has been cut off from the keepers.

use std::time::Duration;

use poletop_plan::{SiteId, Slice};

use super::complaints::Complaints;
use super::inquiry::{company, slowest_round_trip};
use crate::Instant;
use crate::outside::Outside;
use crate::time::Stamp;
use crate::timing::{LATE, SUSPICION, TICK};
use crate::tree::Node;
use crate::wire::{Message, MissedBy};

/// It reaches nobody, or is not heard, so any standby that reaches somebody would do better.
pub const ALONE: u8 = 0;
pub const IN_TOUCH: u8 = 1;
/// It is out of touch with its tree, but reaches others: a neighbour is being taken over, or the area has split.
pub const APART: u8 = 2;

/// A pole's site with more neighbours than this and none to follow, is itself followed.
const FEW: usize = 3;
/// On links that hold packets back a holder is out of touch every second or so, and must not call each time.
const CALL_LIFE: Duration = Duration::from_secs(10);
const TICKS_PER_CALL: u64 = 5;

/// Of the neighbours that count.
#[derive(Clone, Copy, Default)]
pub struct Touch {
    in_touch: usize,
    neighbours: usize,
}

impl Touch {
    /// Old plans that everyone else has dropped do not count against it.
    pub fn of(nodes: &[Node], slice: &Slice, out: &mut Outside) -> Touch {
        match Touch::count(nodes.iter(), slice, out) {
            touch if touch.is_enough() => touch,
            _ => Touch::count(nodes.iter().filter(|node| node.is_current()), slice, out),
        }
    }

    fn count<'a>(nodes: impl Iterator<Item = &'a Node>, slice: &Slice, out: &mut Outside) -> Touch {
        let (mut others, mut anchors, mut anchors_here) = (Touch::default(), Touch::default(), Touch::default());
        let (me, is_hub) = (out.me, is_hub(slice));
        for node in nodes {
            node.touch(out, |site, is_in_touch, holder| {
                // A host that is cut off still hears the sites that it holds, which says nothing of its links.
                let touch = match is_anchor(site, slice) {
                    true if is_in_touch && holder == Some(me) => &mut anchors_here,
                    true => &mut anchors,
                    false if is_in_touch && is_hub && site == me.home_site() => return,
                    false => &mut others,
                };
                touch.in_touch += usize::from(is_in_touch);
                touch.neighbours += 1;
            });
        }
        [anchors, anchors_here].into_iter().find(|touch| touch.neighbours > 0).unwrap_or(others)
    }

    pub fn is_enough(self) -> bool {
        self.in_touch * 2 >= self.neighbours
    }
}

/// Whether the site has neighbours on other controllers, and is not known to be in touch with any of them. New parts are
/// slow to miss a neighbour, and one that is held here is heard even if this host is cut off.
fn has_only_its_own_word(nodes: &[Node], out: &mut Outside) -> bool {
    let (me, mut is_needed, mut is_given) = (out.me, false, false);
    for node in nodes {
        node.touch(out, |_, is_in_touch, holder| {
            is_needed |= holder != Some(me);
            is_given |= is_in_touch && holder.is_some_and(|holder| holder != me);
        });
    }
    is_needed && !is_given
}

/// Whether the site follows that neighbour. If it follows any, no others count.
pub fn is_anchor(neighbour: SiteId, slice: &Slice) -> bool {
    slice.label.depots.contains(&neighbour.home()) && !slice.label.depots.contains(&slice.label.site.home())
}

pub fn follows_any(slice: &Slice) -> bool {
    slice.neighbours.keys().any(|&site| is_anchor(site, slice))
}

/// Among a few poles with nobody to follow, the root waits for its children to come. If both moved they would swap sides.
pub fn stands_still(slice: &Slice) -> bool {
    !is_hub(slice) && !follows_any(slice) && slice.parts.iter().all(|part| part.parent.is_none())
}

fn is_home(slice: &Slice, out: &Outside) -> bool {
    slice.label.site.home() == out.me
}

fn is_hub(slice: &Slice) -> bool {
    slice.label.depots.contains(&slice.label.site.home()) || slice.neighbours.len() > FEW && !follows_any(slice)
}

/// A hub must know that it is cut off before its neighbours' standbys ask, so it allows for no lost frame here.
pub fn is_staying(nodes: &[Node], slice: &Slice, out: &Outside) -> bool {
    let heard = || nodes.iter().flat_map(Node::heard);
    let fresh = heard().flatten().filter(|&at| out.now - at < out.pace.between_frames() + LATE);
    !is_hub(slice) || fresh.count() * 2 >= heard().count()
}

pub struct Standing {
    held_since: Instant,
    pub last_in_touch: Instant,
    /// When it began to ask whether anyone hears it.
    calling_since: Option<Instant>,
    asking_keepers_since: Option<Instant>,
    /// Since when it has had only its own word for being in touch.
    own_word_since: Option<Instant>,
    complaints: Complaints,
}

impl Standing {
    pub fn new(now: Instant) -> Standing {
        let (calling_since, asking_keepers_since, own_word_since, complaints) = Default::default();
        Standing {
            held_since: now,
            last_in_touch: now,
            calling_since,
            asking_keepers_since,
            own_word_since,
            complaints,
        }
    }

    /// Just after a takeover it is the last holder that they miss.
    pub fn hear_missed(&mut self, by: MissedBy, now: Instant) {
        if now - self.held_since > TICK {
            self.complaints.hear(by, now);
        }
    }

    /// Behind a one-way cut, whoever still hears this holder is behind it too. But one neighbour's word says little of a
    /// hub that most of them hear.
    fn is_unheard(&mut self, seems_in_touch: bool, slice: &Slice, out: &mut Outside) -> bool {
        self.complaints.are_right(slice, out)
            && (!seems_in_touch || self.complaints.does_a_parent_insist(out.now) && !is_hub(slice))
    }

    pub fn review(&mut self, nodes: &[Node], slice: &Slice, out: &mut Outside) -> u8 {
        let touch = Touch::of(nodes, slice, out);
        let seems_in_touch = touch.is_enough() || self.keeps_a_tree_whole(nodes, slice, out);
        if touch.is_enough() {
            self.asking_keepers_since = None;
        }
        if self.is_unheard(seems_in_touch, slice, out) {
            self.own_word_since = None;
            return ALONE;
        }
        if !seems_in_touch {
            self.own_word_since = None;
            // The answer to its call may be from before the cut, and the neighbours in touch may all be held here.
            let has_company = self.call(slice, out) || touch.in_touch > 0;
            return if has_company && out.hears_anybody() { APART } else { ALONE };
        }
        self.last_in_touch = out.now;
        // A home that has just started may have no connections yet, and nor may its standbys.
        let is_starting = is_home(slice, out) && out.now - self.held_since < SUSPICION;
        if is_starting || !has_only_its_own_word(nodes, out) {
            self.own_word_since = None;
            self.calling_since.take_if(|since| out.now - *since > CALL_LIFE);
            return IN_TOUCH;
        }
        // Only a fresh answer will do.
        self.calling_since.take_if(|_| self.own_word_since.is_none());
        let since = *self.own_word_since.get_or_insert(out.now);
        if self.call(slice, out) || !out.due(since + slowest_round_trip(slice, out) * 2) { IN_TOUCH } else { ALONE }
    }

    /// A pole need not ask which side it is on: if it is the wrong one its head goes, and the tree is no longer whole.
    fn keeps_a_tree_whole(&mut self, nodes: &[Node], slice: &Slice, out: &mut Outside) -> bool {
        is_home(slice, out)
            && nodes.iter().any(|node| node.is_current() && node.is_untouched(out))
            && (!slice.label.depots.contains(&out.me) || self.may_reach_keepers(slice, out))
    }

    /// True until they have had time to answer. In an even split both sides do, and neither moves.
    fn may_reach_keepers(&mut self, slice: &Slice, out: &mut Outside) -> bool {
        if self.asking_keepers_since.is_none() || out.tick.is_some() {
            let me = out.me;
            for &keeper in slice.keepers.iter().filter(|&&keeper| keeper != me) {
                out.send_copies(keeper, Message::Ping(Stamp::of(out.now)), true);
            }
        }
        let began = *self.asking_keepers_since.get_or_insert(out.now);
        let slowest = slice.keepers.iter().map(|&keeper| out.peers.round_trip(keeper)).max().unwrap_or_default();
        let since = began.max(out.now - SUSPICION - slowest);
        let reached = slice.keepers.iter().filter(|&&keeper| out.peers.has_answered(keeper, since)).count();
        // Fewer than a majority will do, since some keepers may be dead.
        reached * 3 > slice.keepers.len() || !out.due(began + slowest + LATE)
    }

    /// Whether any of its company has answered.
    fn call(&mut self, slice: &Slice, out: &mut Outside) -> bool {
        let is_due = self.calling_since.is_none() || out.tick.is_some_and(|tick| tick.is_multiple_of(TICKS_PER_CALL));
        let since = *self.calling_since.get_or_insert(out.now);
        let is_heard = company(slice, out.me).any(|peer| out.peers.has_answered(peer, since));
        if is_due && !is_heard {
            for peer in company(slice, out.me) {
                out.send(peer, Message::Ping(Stamp::of(out.now)));
            }
        }
        is_heard
    }
}
