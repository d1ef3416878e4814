//! One host's floors, and the marks by which it passes its twins.

use std::collections::VecDeque;
use std::time::Duration;

use poletop_plan::Lane;
use serde::{Deserialize, Serialize};

use super::floor::Bar;
use super::{Digest, Floor, Proof, Stamps, Waypoint};
use crate::Instant;
use crate::timing::DATING_ERROR;
use crate::trace::mix;

/// Of one twin's that have yet to be met. A later mark stands for every earlier one, so to drop any only puts a proof off.
const MARKS_KEPT: usize = 6;

/// A host's floors, as it tells them to its twins.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mark {
    at: Waypoint,
    floors: Floors,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Floors {
    /// For twins that have had all their frames from the sender.
    Same(Digest),
    Listed {
        /// By place: the frame that it holds.
        held: Vec<Option<Waypoint>>,
        /// Every other bar, with its place and its age in milliseconds.
        others: Vec<(u32, Waypoint, u32)>,
        made: Option<Stamps>,
    },
}

impl Mark {
    pub fn at(&self) -> Waypoint {
        self.at
    }

    /// How many frames it names.
    pub fn size(&self) -> usize {
        match &self.floors {
            Floors::Same(_) => 0,
            Floors::Listed { held, others, .. } => held.len().max(others.len()),
        }
    }

    pub fn is_listed(&self) -> bool {
        matches!(self.floors, Floors::Listed { .. })
    }

    /// To plant a flaw.
    #[cfg(test)]
    pub(super) fn forget(&mut self, place: usize) {
        if let Floors::Listed { held, others, .. } = &mut self.floors {
            held[place] = None;
            others.retain(|it| it.0 as usize != place);
        }
    }

    /// Each with its place.
    fn bars(&self, came: Instant) -> impl Iterator<Item = (usize, Bar)> {
        let (held, others, made) = match &self.floors {
            Floors::Same(_) => (&[][..], &[][..], None),
            Floors::Listed { held, others, made } => (&held[..], &others[..], *made),
        };
        let held = held.iter().enumerate().filter_map(|(place, at)| Some((place, (*at)?, 0)));
        let all = held.chain(others.iter().map(|&(place, at, age_ms)| (place as usize, at, age_ms)));
        // The sender's clock may run a little fast.
        let by = move |age_ms: u32| came - Duration::from_micros(u64::from(age_ms) * 999);
        all.map(move |(place, at, age_ms)| (place, Bar { at, digest: None, made, by: by(age_ms) }))
    }
}

/// It lasts for as long as a host has its table. Whatever frames it is given, its proofs are true.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Route {
    at: Waypoint,
    /// Whether any floor has risen since that place was last given out.
    has_risen: bool,
    lease: Duration,
    rows: Vec<Row>,
    twins: Vec<Twin>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Row {
    floor: Floor,
    held: Option<Held>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Held {
    proof: Proof,
    as_of: Instant,
    came: Instant,
    meets_the_floor: bool,
    has_raised_the_floor: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Twin {
    /// Its last mark that has been met, and when that came.
    passed: Option<(Waypoint, Instant)>,
    /// The later ones, oldest first.
    marks: VecDeque<(Mark, Instant)>,
}

impl Route {
    /// No other may have had this `name`.
    pub fn new(name: u32, children: usize, lease: Duration) -> Route {
        let rows = vec![Row::default(); children];
        Route { at: Waypoint { route: name, id: 0 }, has_risen: false, lease, rows, twins: Vec::new() }
    }

    /// Whether a frame of the child at this place meets its floor.
    pub fn admits(&self, place: usize, proof: &Proof, as_of: Instant) -> bool {
        self.rows[place].floor.doubts(proof, as_of).is_none()
    }

    pub fn is_behind(&self, place: usize) -> bool {
        self.rows[place].held.as_ref().is_some_and(|held| !held.meets_the_floor)
    }

    /// For a host that can no longer trust what it has used. It must then be given its frames again.
    pub fn successor(&self) -> Route {
        Route::new(mix(1, self.at.route.into()) as u32, self.rows.len(), self.lease)
    }

    /// The floor rises only once the table is used, so a frame that is soon replaced binds nobody.
    pub fn hold(&mut self, place: usize, proof: Proof, as_of: Instant, came: Instant) {
        let meets_the_floor = self.admits(place, &proof, as_of);
        self.rows[place].held = Some(Held { proof, as_of, came, meets_the_floor, has_raised_the_floor: false });
    }

    /// The child is missing. Its floor stays.
    pub fn release(&mut self, place: usize) {
        self.rows[place].held = None;
    }

    /// That of the table as it is now. It looks at every child, as do the marks.
    pub fn proof(&mut self, lane: Lane, now: Instant) -> Proof {
        self.raise_floors(now);
        (0..self.twins.len()).for_each(|twin| self.pass(twin, now));
        let at = self.place();
        let held = || self.rows.iter().flat_map(|row| &row.held);
        let as_of = held().map(|it| it.as_of).fold(now, Instant::min);
        // Dates are proof enough of the others, even at a gateway, which got those later and to which these readings look older.
        let passed = self.twins.iter().filter_map(|it| it.passed).filter(|&(_, came)| as_of - came < 2 * DATING_ERROR);
        let digests = || self.rows.iter().map(|row| row.held.as_ref()?.proof.digest);
        let made = Stamps::of(held().map(|it| it.proof.made));
        Proof {
            lane,
            at,
            passed: passed.map(|(at, _)| at).collect(),
            is_behind: held().any(|it| !it.meets_the_floor),
            digest: digests().all(|it| it.is_some()).then(|| Digest::of(digests().flatten())),
            made: made.zip(self.stamps_of_the_floors()).map(|(held, floors)| held.up_to(floors)),
        }
    }

    /// For twins that have tables of their own.
    pub fn mark(&mut self, now: Instant) -> Mark {
        self.raise_floors(now);
        let at = self.place();
        let held = Vec::from_iter(self.rows.iter().map(|row| Some(row.held.as_ref()?.proof.at)));
        let mut others = Vec::new();
        for (place, (row, held)) in (0..).zip(self.rows.iter().zip(&held)) {
            let bars = row.floor.bars().iter().filter(|bar| Some(bar.at) != *held);
            others.extend(bars.map(|bar| (place, bar.at, (now - bar.by).as_millis() as u32)));
        }
        Mark { at, floors: Floors::Listed { held, others, made: self.stamps_of_the_floors() } }
    }

    /// For twins that have only followed this host. There is none while a floor has several bars.
    pub fn short_mark(&mut self, now: Instant) -> Option<Mark> {
        self.raise_floors(now);
        let at = self.place();
        let is_simple = self.rows.iter().all(|row| row.floor.is_simple());
        is_simple.then(|| Mark { at, floors: Floors::Same(self.digest_of_the_floors()) })
    }

    /// Each twin has a small number of its own.
    pub fn hear(&mut self, twin: usize, mark: Mark, now: Instant) {
        self.twins.resize(self.twins.len().max(twin + 1), Twin::default());
        let Twin { passed, marks } = &self.twins[twin];
        let mut known = passed.iter().map(|&(at, _)| at).chain(marks.iter().map(|(mark, _)| mark.at));
        if known.any(|it| it.follows(mark.at)) {
            return;
        }
        match &mark.floors {
            Floors::Same(digest) => {
                self.raise_floors(now);
                if *digest == self.digest_of_the_floors() {
                    self.twins[twin] = Twin { passed: Some((mark.at, now)), marks: VecDeque::new() };
                }
            }
            Floors::Listed { held, .. } if held.len() == self.rows.len() => {
                let marks = &mut self.twins[twin].marks;
                marks.retain(|&(_, came)| now - came < self.lease);
                // The oldest is the next to be met.
                if marks.len() == MARKS_KEPT {
                    marks.remove(1 + (mark.at.id % (MARKS_KEPT as u64 - 1)) as usize);
                }
                marks.push_back((mark, now));
            }
            Floors::Listed { .. } => {}
        }
    }

    /// The places at which this host holds a later frame than the mark's, of the same sender.
    pub fn ahead_of(&self, mark: &Mark) -> impl Iterator<Item = usize> {
        let held = if let Floors::Listed { held, .. } = &mark.floors { &held[..] } else { &[] };
        let is_ahead = |row: &Row, theirs: Waypoint| {
            row.held.as_ref().is_some_and(|ours| ours.proof.at != theirs && ours.proof.at.follows(theirs))
        };
        let rows = self.rows.iter().zip(held).enumerate();
        rows.filter(move |(_, (row, theirs))| theirs.is_some_and(|it| is_ahead(row, it))).map(|(place, _)| place)
    }

    /// Passes the twin's latest mark that the table meets. A child that is missing takes over the twin's floor.
    fn pass(&mut self, twin: usize, now: Instant) {
        let is_met = |(place, bar): (usize, Bar)| {
            self.rows
                .get(place)
                .is_some_and(|row| row.held.as_ref().is_none_or(|it| bar.is_met_by(&it.proof, it.as_of)))
        };
        let marks = &self.twins[twin].marks;
        let Some(last) = marks.iter().rposition(|(mark, came)| mark.bars(*came).all(is_met)) else { return };
        let (mark, came) = self.twins[twin].marks.drain(..=last).next_back().expect("it has just been found");
        for (place, bar) in mark.bars(came).filter(|(_, bar)| now - bar.by < self.lease) {
            let row = &mut self.rows[place];
            if row.held.as_ref().is_none_or(|it| !bar.gives_way_to(&it.proof, it.as_of)) {
                self.has_risen |= row.floor.add(bar);
            }
        }
        self.twins[twin].passed = Some((mark.at, came));
    }

    fn raise_floors(&mut self, now: Instant) {
        for Row { floor, held } in &mut self.rows {
            if let Some(held) = held.as_mut().filter(|it| !it.has_raised_the_floor) {
                floor.raise(&held.proof, held.as_of, held.came);
                (held.has_raised_the_floor, self.has_risen) = (true, true);
            }
            floor.expire(self.lease, now);
        }
    }

    fn place(&mut self) -> Waypoint {
        self.at.id += u64::from(std::mem::take(&mut self.has_risen));
        self.at
    }

    fn stamps_of_the_floors(&self) -> Option<Stamps> {
        Stamps::of(self.rows.iter().flat_map(|row| row.floor.bars()).map(|bar| bar.made))
    }

    fn digest_of_the_floors(&self) -> Digest {
        Digest::of(self.rows.iter().filter_map(|row| row.floor.bars().last()).map(|bar| Digest::of_a_place(bar.at)))
    }
}
