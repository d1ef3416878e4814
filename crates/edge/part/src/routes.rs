//! Numbers the [routes](poletop_protocol::Frame::route) of a part's frames in one direction, and finds which others each has passed.
//!
//! A frame keeps the route of an earlier one only if each frame that it is made from is known to have no older reading than that
//! neighbour's last. Any other gets a number that is new. A neighbour that has been given up brings no older reading, so long as it comes back with none.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use poletop_protocol::timing::DATING_ERROR;
use poletop_protocol::{Course, Digest, Frame, Instant, Waypoint};

use crate::below::Kind;
use crate::{Node, Received};

/// Hosts take turns, so a route may come back. One that has been forgotten costs a change some time, and nothing else.
const MOST_REMEMBERED: usize = 16;
const MOST_PASSED: usize = 16;

/// The last to be used is first.
#[derive(Default)]
pub struct Routes(Vec<Route>);

struct Route {
    number: u64,
    /// Its last frame, and when that was made.
    at: Waypoint,
    used: Instant,
    sources: Vec<Option<Source>>,
    /// The furthest that it has passed on each other route, and when that frame was made. The latest is first.
    passed: Vec<(Waypoint, Instant)>,
}

/// The latest frame of a neighbour's that a route has used or passed.
#[derive(Clone, Copy)]
struct Source {
    at: Waypoint,
    /// Its readings had been taken by then.
    read_by: Instant,
    /// A frame that only its dates show to be later may lack a gateway, which could come back with an older reading.
    /// So those that follow it must have none from before this.
    floor: Instant,
}

impl Source {
    /// What takes its place, if this frame is known to have no older reading.
    fn followed_by(self, new: &Received, now: Instant) -> Option<Source> {
        let (at, Frame { oldest, missing, passed, .. }) = (new.waypoint(), &*new.frame);
        let floor = if self.at.is_reached_by(at, passed) { self.floor } else { self.floor.max(self.read_by) };
        let read_by = if at == self.at { self.read_by } else { now };
        (floor < *oldest).then_some(Source {
            at,
            read_by,
            floor: if *missing == 0 { Instant::LONG_AGO } else { floor },
        })
    }

    /// One that a frame reaches only if it reaches both. If neither is known to be the later, only dates can show that.
    fn and(self, other: Source) -> Source {
        let (at, read_by) = match (self.at.follows(other.at), other.at.follows(self.at)) {
            (true, _) if self.at != Waypoint::OUT_OF_REACH => (self.at, self.read_by),
            (false, true) => (other.at, other.read_by),
            _ => (Waypoint::OUT_OF_REACH, self.read_by.max(other.read_by)),
        };
        Source { at, read_by, floor: self.floor.max(other.floor) }
    }
}

impl Routes {
    /// The route of a frame that is made from these, and what it has passed.
    pub fn extend<'a>(
        &mut self,
        (id, digest): (u64, Option<Digest>),
        frames: &[Option<&Received>],
        twins: impl Iterator<Item = &'a (Instant, Arc<Course>)>,
        lease: Duration,
        node: &mut impl Node,
    ) -> (u64, Vec<Waypoint>) {
        let now = node.now();
        self.0.retain(|route| now - route.used < lease);
        let known = self.0.iter().position(|route| are_reached(&route.sources, frames)).map(|at| self.0.remove(at));
        let number = known.as_ref().map_or_else(|| node.next_number(), |it| it.number);
        let (before, mut passed) = known.map(|it| (it.sources, it.passed)).unwrap_or_default();
        passed.retain(|&(_, made)| now - made < lease);
        let source = |(place, frame): (usize, &Option<&Received>)| {
            // Any frame from before one of that age is too old to use.
            let last = before.get(place).copied().flatten().filter(|it| now - it.read_by < lease);
            let Some(new) = frame else { return last };
            let first = Source { at: new.waypoint(), read_by: now, floor: Instant::LONG_AGO };
            last.map_or(Some(first), |last| last.followed_by(new, now))
        };
        let sources = frames.iter().enumerate().map(source).collect();
        let mut route =
            Route { number, at: Waypoint::new(node.name_of(number), id, digest), used: now, sources, passed };

        for other in &self.0 {
            route.pass((other.at, other.used), &other.sources, frames);
        }
        for (came, course) in twins {
            if !route.has_reached(course.at) && route.pass((course.at, *came), &sources_of(course, *came), frames) {
                for &(at, age_ms) in &course.passed {
                    route.note_passed(at, *came - Duration::from_millis(age_ms.into()));
                }
            }
        }
        route.passed.sort_by_key(|&(_, made)| Reverse(made));
        route.passed.truncate(MOST_PASSED);
        // Dates are proof enough of the others, even at a gateway, which got those later and to which these readings look older.
        let oldest = frames.iter().flatten().map(|it| it.frame.oldest).fold(now, Instant::min);
        let passed =
            route.passed.iter().filter(|&&(_, made)| oldest - made < 2 * DATING_ERROR).map(|&(at, _)| at).collect();
        self.0.insert(0, route);
        self.0.truncate(MOST_REMEMBERED);
        (number, passed)
    }

    /// That of the last frame.
    pub fn course(&self, is_an_answer: bool, lease: Duration) -> Option<Course> {
        let Route { at, used, sources, passed, .. } = self.0.first()?;
        // An age leaves out the time on the way, and twins must not keep old ones going between them.
        let passed = passed.iter().map(|&(at, made)| (at, *used - made)).filter(|&(_, age)| age < lease / 2);
        let passed = passed.map(|(at, age)| (at, Frame::timing(age))).collect();
        let ages = (0..).zip(sources).filter_map(|(place, it)| Some((place, *used - it.as_ref()?.floor)));
        let floors = ages.filter(|&(_, age)| age < lease).map(|(place, age)| (place, Frame::timing(age))).collect();
        Some(Course {
            is_an_answer,
            at: *at,
            passed,
            sources: sources.iter().map(|it| it.map(|it| it.at)).collect(),
            floors,
        })
    }
}

impl Route {
    fn has_reached(&self, other: Waypoint) -> bool {
        let other = other.without_digest();
        self.at.follows(other) || self.passed.iter().any(|(at, _)| at.follows(other))
    }

    /// Says whether its last frame, which is made from these `frames`, has passed one with those sources.
    fn pass(
        &mut self,
        (at, made): (Waypoint, Instant),
        sources: &[Option<Source>],
        frames: &[Option<&Received>],
    ) -> bool {
        if !are_reached(sources, frames) {
            return false;
        }
        // A neighbour that is missing must come back with no older reading than either route has had of it.
        for ((ours, &theirs), frame) in self.sources.iter_mut().zip(sources).zip(frames) {
            let theirs = frame.map_or(theirs, |new| theirs?.followed_by(new, self.used));
            *ours = ours.zip(theirs).map(|(one, other)| one.and(other)).or(*ours).or(theirs);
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
fn are_reached(sources: &[Option<Source>], frames: &[Option<&Received>]) -> bool {
    let mut pairs = sources.iter().zip(frames).filter_map(|(old, &new)| old.zip(new));
    sources.len() == frames.len() && pairs.all(|(old, new)| old.followed_by(new, Instant::NEVER).is_some())
}

/// Those of a twin's course, which `came` then.
fn sources_of(course: &Course, came: Instant) -> Vec<Option<Source>> {
    let source = |at| Source { at, read_by: came, floor: Instant::LONG_AGO };
    let mut sources = Vec::from_iter(course.sources.iter().map(|at| at.map(source)));
    for &(place, age_ms) in &course.floors {
        if let Some(Some(source)) = sources.get_mut(place as usize) {
            source.floor = came - Duration::from_millis(age_ms.into());
        }
    }
    sources
}

#[cfg(test)]
mod tests {
    use poletop_plan::{NodeId, Timing};
    use poletop_protocol::{Remote, Trace};

    use super::*;

    struct Host {
        id: NodeId,
        counter: u64,
        now: Instant,
    }

    impl Node for Host {
        fn now(&self) -> Instant {
            self.now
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

    /// Each turn takes this `step`.
    fn of_a_gateway(id: u64, step: Duration) -> Vec<Cut> {
        let frame = |number| Arc::new(Frame::empty(number, Instant(0) + step * (number - 1) as u32));
        let cut = |number| (Received { sender: NodeId(id), boot: 1, frame: frame(number) }, vec![Some(number)]);
        (1..=TURNS as u64).map(cut).collect()
    }

    /// Three twins take turns. Each uses any recent frame of each child, or none.
    fn of_a_part(first_host: u64, children: &[Vec<Cut>], step: Duration, dice: &mut fastrand::Rng) -> Vec<Cut> {
        let mut hosts = [0, 1, 2]
            .map(|rank| (Host { id: NodeId(first_host + rank), counter: 0, now: Instant(0) }, Routes::default()));
        let mut courses = Vec::new();
        let make = |turn: usize| {
            let (host, routes) = &mut hosts[dice.usize(..3)];
            host.now = Instant(0) + step * turn as u32;
            let picks =
                children.iter().map(|child| (dice.u8(..6) > 0).then(|| &child[turn.saturating_sub(dice.usize(..4))]));
            let picks = Vec::from_iter(picks);
            let (id, frames) = (host.next_number(), Vec::from_iter(picks.iter().map(|it| it.map(|it| &it.0))));
            let digest = Digest::of(frames.iter().map(|it| (it.map(Received::waypoint), children[0][0].1.len() == 1)));
            let (route, passed) =
                routes.extend((id, digest), &frames, courses.iter().rev(), Timing::USUAL.lease(), host);
            courses.extend(routes.course(false, Timing::USUAL.lease()).map(|it| (host.now, Arc::new(it))));
            let readings = picks
                .iter()
                .zip(children)
                .flat_map(|(pick, child)| pick.map_or(vec![None; child[0].1.len()], |it| it.1.clone()));
            let oldest = frames.iter().flatten().map(|it| it.frame.oldest).fold(host.now, Instant::min);
            let missing = readings.clone().filter(Option::is_none).count() as u32;
            let frame = Arc::new(Frame { route, digest, passed, missing, ..Frame::empty(id, oldest) });
            (Received { sender: host.id, boot: 1, frame }, readings.collect())
        };
        (0..TURNS).map(make).collect()
    }

    #[test]
    fn no_frame_of_a_tree_has_an_older_reading_than_one_that_it_has_reached() {
        let proofs = count_proofs_between_twins(Duration::ZERO);
        assert!(proofs > 500 * TURNS, "only {proofs} proofs");
        assert!(count_proofs_between_twins(Duration::from_millis(10)) > proofs, "dates prove nothing");
    }

    #[test]
    fn dates_keep_a_route_though_a_gateway_is_missing_until_that_comes_back_with_an_older_reading() {
        let (mut host, mut routes) = (Host { id: NodeId(9), counter: 0, now: Instant(0) }, Routes::default());
        // The second and the third are of another of the child's hosts.
        let numbers = [(1, 1, 0, 0), (2, 1, 150, 1), (2, 2, -50, 0)].map(|(sender, id, oldest_ms, missing)| {
            host.now = host.now + Duration::from_millis(100);
            let frame = Arc::new(Frame { missing, ..Frame::empty(id, Instant(oldest_ms * 1_000)) });
            let child = Received { sender: NodeId(sender), boot: 1, frame };
            routes.extend((host.next_number(), None), &[Some(&child)], [].iter(), Timing::USUAL.lease(), &mut host).0
        });
        assert!(numbers[0] == numbers[1] && numbers[1] != numbers[2], "{numbers:?}");
    }

    /// Fails if any is false.
    fn count_proofs_between_twins(step: Duration) -> usize {
        let (mut dice, mut between_twins) = (fastrand::Rng::with_seed(1), 0);
        for _ in 0..500 {
            let sites = [10, 20]
                .map(|site| of_a_part(site, &[site + 5, site + 6].map(|id| of_a_gateway(id, step)), step, &mut dice));
            let cuts = of_a_part(30, &sites, step, &mut dice);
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
        between_twins
    }
}
