//! Numbers the [routes](poletop_protocol::Frame::route) of a part's frames in one direction.
//!
//! A frame keeps the route of an earlier one only if it is made from the same starts of the same hosts, by their same routes, and from no
//! frame with a lower id. So by induction down to the gateways, none of its readings is older. Any other gets a number that is new.

use poletop_protocol::timing::LEASE;
use poletop_protocol::{Instant, Remote};

use crate::{Node, Received};

/// Hosts take turns, so a route may come back. One that has been forgotten costs a returning value some time, and nothing else.
const MOST_REMEMBERED: usize = 8;

/// The last to be used is first.
#[derive(Default)]
pub struct Routes(Vec<Route>);

struct Route {
    number: u64,
    used: Instant,
    /// The frames that it was last made from.
    sources: Vec<Source>,
}

/// A frame and its own route, or `None` for a neighbour that has been given up.
type Source = Option<(Remote, u64)>;

impl Routes {
    /// For a frame that is made from these.
    pub fn number<'a>(&mut self, frames: impl Iterator<Item = Option<&'a Received>>, node: &mut impl Node) -> u64 {
        let sources = Vec::from_iter(frames.map(|heard| heard.map(|it| (it.remote(), it.frame.route))));
        self.number_of(sources, node.now(), || node.next_number())
    }

    fn number_of(&mut self, sources: Vec<Source>, now: Instant, new: impl FnOnce() -> u64) -> u64 {
        let known = self.0.iter().position(|route| route.goes_on_to(&sources));
        let number = known.map_or_else(new, |at| self.0.remove(at).number);
        self.0.retain(|route| now - route.used < LEASE);
        self.0.insert(0, Route { number, used: now, sources });
        self.0.truncate(MOST_REMEMBERED);
        number
    }
}

impl Route {
    fn goes_on_to(&self, sources: &[Source]) -> bool {
        self.sources.iter().zip(sources).all(|pair| match pair {
            (Some((old, old_route)), Some((new, route))) => {
                (old.controller, old.boot, old_route) == (new.controller, new.boot, route) && old.number <= new.number
            }
            (old, new) => old == new,
        })
    }
}

#[cfg(test)]
mod tests {
    use poletop_plan::NodeId;

    use super::*;

    #[test]
    fn a_route_goes_on_only_through_the_same_hosts_in_the_same_places_and_no_earlier_frame() {
        let from = |host, number, route| Some((Remote { controller: NodeId(host), boot: 0, number }, route));
        let mut routes = Routes::default();
        let frames = [
            ([from(1, 5, 0), from(2, 5, 0)], 0),
            ([from(1, 6, 0), from(2, 5, 0)], 0),
            ([from(2, 6, 0), from(1, 6, 0)], 2),
            ([from(1, 7, 0), from(2, 7, 0)], 0),
            ([from(1, 8, 0), None], 4),
            ([from(1, 8, 1), from(2, 8, 0)], 5),
            ([from(1, 9, 0), from(2, 6, 0)], 6),
        ];
        for (turn, (sources, expected)) in (0..).zip(frames) {
            assert_eq!(routes.number_of(sources.into(), Instant(0), || turn), expected, "in turn {turn}");
        }
    }
}
