//! Numbers the [routes](poletop_protocol::Frame::route) of a part's frames in one direction, and finds which others each has passed.
//!
//! A frame keeps the route of an earlier one only if each frame that it is made from is known to have no older reading than that
//! neighbour's last. Any other gets a number that is new. A neighbour that has been given up brings no older reading, so long as it comes back with none.

use std::cmp::Reverse;
use std::sync::Arc;

use poletop_protocol::timing::{DATING_ERROR, LEASE};
use poletop_protocol::{Course, Digest, Instant, Waypoint};

use crate::below::Kind;
use crate::{Node, Received};

/// Hosts take turns, so a route may come back. One that has been forgotten costs a change some time, and nothing else.
const MOST_REMEMBERED: usize = 8;
const MOST_PASSED: usize = 8;

/// The last to be used is first.
#[derive(Default)]
pub struct Routes(Vec<Route>);

struct Route {
    number: u64,
    /// Its last frame, and when that was made.
    at: Waypoint,
    used: Instant,
    sources: Vec<Source>,
    /// The furthest that it has passed on each other route, and when that frame was made. The latest is first.
    passed: Vec<(Waypoint, Instant)>,
}

/// The latest frame of a neighbour's that a route has used or passed, and a time by which its readings had been taken.
type Source = Option<(Waypoint, Instant)>;

impl Routes {
    /// The route of a frame that is made from these, and what it has passed.
    pub fn extend<'a>(
        &mut self,
        (id, digest): (u64, Option<Digest>),
        frames: &[Option<&Received>],
        twins: impl Iterator<Item = &'a (Instant, Arc<Course>)>,
        node: &mut impl Node,
    ) -> (u64, Vec<Waypoint>) {
        let now = node.now();
        self.0.retain(|route| now - route.used < LEASE);
        let known = self.0.iter().position(|route| are_reached(&route.sources, frames)).map(|at| self.0.remove(at));
        let number = known.as_ref().map_or_else(|| node.next_number(), |it| it.number);
        let (before, mut passed) = known.map(|it| (it.sources, it.passed)).unwrap_or_default();
        passed.retain(|&(_, made)| now - made < LEASE);
        let source = |(place, frame): (usize, &Option<&Received>)| {
            // Any frame from before one of that age is too old to use.
            let last = before.get(place).copied().flatten().filter(|&(_, read_by)| now - read_by < LEASE);
            let new = frame.map(Received::waypoint).filter(|&at| Some(at) != last.map(|it| it.0));
            new.map(|at| (at, now)).or(last)
        };
        let sources = frames.iter().enumerate().map(source).collect();
        let mut route =
            Route { number, at: Waypoint::new(node.name_of(number), id, digest), used: now, sources, passed };

        for other in &self.0 {
            route.pass((other.at, other.used), &other.sources, frames);
        }
        for (came, course) in twins {
            let sources = || Vec::from_iter(course.sources.iter().map(|source| source.map(|at| (at, *came))));
            if !route.has_reached(course.at) && route.pass((course.at, *came), &sources(), frames) {
                // Their age is not known, and twins must not keep them going between them.
                course.passed.iter().for_each(|&at| route.note_passed(at, *came - LEASE / 2));
            }
        }
        route.passed.sort_by_key(|&(_, made)| Reverse(made));
        route.passed.truncate(MOST_PASSED);
        // Dates are proof enough of the others.
        let oldest = frames.iter().flatten().map(|it| it.frame.oldest).fold(now, Instant::min);
        let passed =
            route.passed.iter().filter(|&&(_, made)| oldest - made < DATING_ERROR).map(|&(at, _)| at).collect();
        self.0.insert(0, route);
        self.0.truncate(MOST_REMEMBERED);
        (number, passed)
    }

    /// That of the last frame.
    pub fn course(&self, is_an_answer: bool) -> Option<Course> {
        let Route { at, used, sources, passed, .. } = self.0.first()?;
        let passed = passed.iter().filter(|&&(_, made)| *used - made < LEASE / 2).map(|&(at, _)| at).collect();
        Some(Course { is_an_answer, at: *at, passed, sources: sources.iter().map(|it| it.map(|(at, _)| at)).collect() })
    }
}

impl Route {
    fn has_reached(&self, other: Waypoint) -> bool {
        let other = other.without_digest();
        self.at.follows(other) || self.passed.iter().any(|(at, _)| at.follows(other))
    }

    /// Says whether its last frame, which is made from these `frames`, has passed one with those sources.
    fn pass(&mut self, (at, made): (Waypoint, Instant), sources: &[Source], frames: &[Option<&Received>]) -> bool {
        if !are_reached(sources, frames) {
            return false;
        }
        // A neighbour that is missing must come back with no older reading than either route has had of it.
        for ((ours, &theirs), _) in self.sources.iter_mut().zip(sources).zip(frames).filter(|(_, it)| it.is_none()) {
            *ours = ours.zip(theirs).map(|(one, other)| later_of(one, other)).or(*ours).or(theirs);
        }
        self.note_passed(at, made);
        true
    }

    fn note_passed(&mut self, at: Waypoint, made: Instant) {
        if !self.has_reached(at) {
            self.passed.retain(|&(earlier, _)| !at.follows(earlier));
            self.passed.push((at.without_digest(), made));
        }
    }
}

pub fn digest_of(frames: &[Option<&Received>], senders: impl Iterator<Item = Kind>) -> Option<Digest> {
    Digest::of(frames.iter().zip(senders).map(|(frame, kind)| (frame.map(Received::waypoint), kind != Kind::Site)))
}

/// Whether none of the frames has an older reading than its source.
fn are_reached(sources: &[Source], frames: &[Option<&Received>]) -> bool {
    let is_reached = |((at, read_by), new): ((Waypoint, Instant), &Received)| {
        // Dates say nothing of what a missing gateway will come back with.
        at.is_reached_by(new.waypoint(), &new.frame.passed) || new.frame.missing == 0 && read_by < new.frame.oldest
    };
    sources.len() == frames.len() && sources.iter().zip(frames).filter_map(|(old, &new)| old.zip(new)).all(is_reached)
}

/// If that is not known, only a frame's dates can show that it has reached both.
fn later_of(one: (Waypoint, Instant), other: (Waypoint, Instant)) -> (Waypoint, Instant) {
    match (one.0.follows(other.0), other.0.follows(one.0)) {
        (true, _) if one.0 != Waypoint::OUT_OF_REACH => one,
        (false, true) => other,
        _ => (Waypoint::OUT_OF_REACH, one.1.max(other.1)),
    }
}

#[cfg(test)]
mod tests {
    use poletop_plan::NodeId;
    use poletop_protocol::{Frame, Remote, Trace};

    use super::*;

    struct Host {
        id: NodeId,
        counter: u64,
    }

    impl Node for Host {
        fn now(&self) -> Instant {
            Instant(0)
        }

        fn next_number(&mut self) -> u64 {
            self.counter += 1;
            self.counter
        }

        fn name_of(&self, number: u64) -> u64 {
            Remote { controller: self.id, boot: 1, number }.name()
        }

        fn trace(&mut self, _: impl FnOnce() -> Trace) {}

        fn note_malformed(&mut self) {}
    }

    /// A frame, and the number of each gateway's reading in it.
    type Cut = (Received, Vec<Option<u64>>);
    const TURNS: usize = 30;

    fn of_a_gateway(id: u64) -> Vec<Cut> {
        let frame =
            |number| Received { sender: NodeId(id), boot: 1, frame: Arc::new(Frame::empty(number, Instant(0))) };
        (1..=TURNS as u64).map(|number| (frame(number), vec![Some(number)])).collect()
    }

    /// Three twins take turns. Each uses any recent frame of each child, or none.
    fn of_a_part(first_host: u64, children: &[Vec<Cut>], dice: &mut fastrand::Rng) -> Vec<Cut> {
        let mut hosts = [0, 1, 2].map(|rank| (Host { id: NodeId(first_host + rank), counter: 0 }, Routes::default()));
        let mut courses = Vec::new();
        let make = |turn: usize| {
            let (host, routes) = &mut hosts[dice.usize(..3)];
            let picks =
                children.iter().map(|child| (dice.u8(..6) > 0).then(|| &child[turn.saturating_sub(dice.usize(..4))]));
            let picks = Vec::from_iter(picks);
            let (id, frames) = (host.next_number(), Vec::from_iter(picks.iter().map(|it| it.map(|it| &it.0))));
            let digest = Digest::of(frames.iter().map(|it| (it.map(Received::waypoint), children[0][0].1.len() == 1)));
            let (route, passed) = routes.extend((id, digest), &frames, courses.iter().rev(), host);
            courses.extend(routes.course(false).map(|it| (Instant(0), Arc::new(it))));
            let readings = picks
                .iter()
                .zip(children)
                .flat_map(|(pick, child)| pick.map_or(vec![None; child[0].1.len()], |it| it.1.clone()));
            let frame = Arc::new(Frame { route, digest, passed, ..Frame::empty(id, Instant(0)) });
            (Received { sender: host.id, boot: 1, frame }, readings.collect())
        };
        (0..TURNS).map(make).collect()
    }

    #[test]
    fn no_frame_of_a_tree_has_an_older_reading_than_one_that_it_has_reached() {
        let (mut dice, mut between_twins) = (fastrand::Rng::with_seed(1), 0);
        for _ in 0..500 {
            let sites = [10, 20].map(|site| of_a_part(site, &[site + 5, site + 6].map(of_a_gateway), &mut dice));
            let cuts = of_a_part(30, &sites, &mut dice);
            for ((old, before), (new, after)) in cuts.iter().flat_map(|old| cuts.iter().map(move |new| (old, new))) {
                if old.waypoint().is_reached_by(new.waypoint(), &new.frame.passed) {
                    assert!(
                        before.iter().zip(after).all(|(old, new)| new.is_none() || old <= new),
                        "{before:?} {after:?}"
                    );
                    between_twins += usize::from(old.sender != new.sender);
                }
            }
        }
        assert!(between_twins > 500 * TURNS, "only {between_twins} proofs");
    }
}
