//! The newest frame of each child, whether it came directly or from a twin.

use std::time::Duration;

use poletop_plan::{Lane, NodeId};

use super::earliest::Earliest;
use crate::edge::{Favour, Heard, Rhythm, Unproved};
use crate::order::{Proof, Route};
use crate::timing::{LEAST_LIMIT, PATIENCE, REPEAT};
use crate::{Frame, Instant, Stir};

/// What can be told of a table without computing anything from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gist {
    /// As in its frames' [`Dates`](crate::Dates).
    pub oldest: Instant,
    pub as_of: Instant,
    /// How many gateways it lacks.
    pub missing: u32,
    /// What has happened to the readings that go on to the parent, and to those that stop here.
    pub above: Stir,
    pub here: Stir,
}

pub struct Table {
    /// By *place*: the parts below come first, and then the gateways.
    rows: Vec<Row>,
    /// Of each frame that has not been given up, and [has readings](Table::has_readings).
    oldest: Earliest,
    as_of: Earliest,
    /// The lane of the readings that stop here.
    lane: Lane,
    missing: u32,
    above: Stir,
    here: Stir,
    /// When each child that is not missing is next to be considered for that.
    reviews: Earliest,
    /// How many children are *awaited*: it has no frame of theirs, and cannot yet say that they are missing.
    awaited: usize,
    pub route: Route,
    /// When each frame that has been put off is to be taken.
    unproved: Earliest,
    /// When a frame last had other rows than the one before.
    changed: Instant,
}

struct Row {
    /// How many the child stands for.
    gateways: u32,
    held: Option<Heard>,
    /// The twin that it came from, if any.
    carrier: Option<NodeId>,
    awaited_since: Option<Instant>,
    /// The last frame that was given up, or replaced by another start's, and when.
    departed: Option<(Heard, Instant)>,
    /// Whether that is to be taken back, if it still counts.
    is_aside: bool,
    unproved: Unproved<Arrival>,
}

/// A frame that has just come.
pub struct Arrival {
    pub heard: Heard,
    /// The twin that it came from, if any.
    pub carrier: Option<NodeId>,
    pub favour: Favour,
    /// A frame of its child is late at this age.
    pub late: Duration,
    /// The children have been asked for readings from after this.
    pub awaited: Instant,
}

impl Row {
    fn missing(&self) -> u32 {
        self.held.as_ref().map_or(self.gateways, |held| held.frame.missing.min(self.gateways))
    }
}

impl AsRef<Heard> for Arrival {
    fn as_ref(&self) -> &Heard {
        &self.heard
    }
}

impl Arrival {
    fn beats(&self, held: &Heard, carrier: Option<NodeId>, now: Instant) -> bool {
        let late = held.late_beside(&self.heard, now - self.late, self.awaited);
        let beats = |favour| held.yields_to(&self.heard, favour, late);
        beats(self.favour) || carrier.is_some() && self.carrier.is_none() && beats(Favour::FirstHand)
    }
}

/// One count for each kind that differs, in any of these lanes.
fn stirred(old: &Frame, new: &Frame, is_counted: impl Fn(usize) -> bool) -> Stir {
    let lanes = new.stirs_since(old).enumerate().filter(|&(lane, _)| is_counted(lane));
    lanes.map(|(_, stir)| stir).fold(Stir::default(), Stir::plus)
}

impl Table {
    /// Each child begins as awaited.
    pub fn new(gateways: impl Iterator<Item = u32>, lane: Lane, route: Route, now: Instant) -> Table {
        let row = |gateways| Row {
            gateways,
            held: None,
            carrier: None,
            awaited_since: None,
            departed: None,
            is_aside: false,
            unproved: Unproved::NONE,
        };
        let rows = Vec::from_iter(gateways.map(row));
        let missing = rows.iter().map(Row::missing).fold(0, u32::wrapping_add);
        let (above, here) = (Stir::default(), Stir::default());
        let [oldest, as_of, reviews, unproved] = [rows.len(); 4].map(Earliest::new);
        let mut table = Table {
            oldest,
            as_of,
            reviews,
            awaited: 0,
            rows,
            lane,
            missing,
            above,
            here,
            route,
            unproved,
            changed: now,
        };
        table.wait_if_empty(now);
        table
    }

    /// See [`Frame::has_readings_of`].
    pub fn has_readings(&self, place: usize) -> bool {
        let Row { gateways, held, .. } = &self.rows[place];
        held.as_ref().map_or(*gateways > 0, |held| held.frame.has_readings_of(*gateways))
    }

    pub fn held(&self, place: usize) -> Option<&Heard> {
        self.rows[place].held.as_ref()
    }

    /// The frame that is held, or else the last that was.
    pub fn last(&self, place: usize) -> Option<&Heard> {
        self.held(place).or(self.rows[place].departed.as_ref().map(|(last, _)| last))
    }

    /// That which is held, unless it came from a twin.
    pub fn heard_directly(&self, place: usize) -> Option<&Heard> {
        self.held(place).filter(|_| self.rows[place].carrier.is_none())
    }

    pub fn frames(&self) -> impl Iterator<Item = Option<&Heard>> + Clone {
        self.rows.iter().map(|row| row.held.as_ref())
    }

    pub fn departures(&self) -> impl Iterator<Item = Option<&(Heard, Instant)>> {
        self.rows.iter().map(|row| row.departed.as_ref())
    }

    /// Whether no child is awaited. Nothing is computed until then.
    pub fn is_complete(&self) -> bool {
        self.awaited == 0
    }

    /// Whether it has been given up, and no lease can still rest on its readings.
    pub fn is_done_without(&self, place: usize, lease: Duration, now: Instant) -> bool {
        self.has_given_up(place) && self.given_up(place).is_none_or(|(last, _)| now - last.frame.oldest >= lease)
    }

    /// Until when outputs will put off doing without a child that has been given up.
    pub fn hoped_for_until(&self, place: usize, rhythm: &Rhythm) -> Option<Instant> {
        let (last, at) = self.given_up(place)?;
        Some(
            (*at + rhythm.longest_hold_up(self.lane.saturating_add(1)))
                .min(last.frame.oldest + rhythm.timing.lease() - REPEAT),
        )
    }

    /// The last frame of such a child, and when that went.
    pub fn given_up(&self, place: usize) -> Option<&(Heard, Instant)> {
        self.rows[place].departed.as_ref().filter(|_| self.has_given_up(place))
    }

    pub fn has_given_up(&self, place: usize) -> bool {
        self.held(place).is_none() && self.awaited_since(place).is_none()
    }

    pub fn awaited_since(&self, place: usize) -> Option<Instant> {
        self.rows[place].awaited_since
    }

    pub fn next_review(&self) -> Instant {
        self.reviews.time().min(self.unproved.time())
    }

    pub fn due_for_review(&self, now: Instant) -> Option<usize> {
        self.reviews.by(now)
    }

    pub fn review_at(&mut self, place: usize, time: Instant) {
        self.reviews.set(place, time);
    }

    pub fn count_news(&mut self) {
        self.count(Stir { news: 1, moves: 0 });
    }

    pub fn count_move(&mut self) {
        self.count(Stir { news: 0, moves: 1 });
    }

    fn count(&mut self, stir: Stir) {
        (self.above, self.here) = (self.above.plus(stir), self.here.plus(stir));
    }

    /// Absence is dated like a reading.
    pub fn gist(&self, now: Instant) -> Gist {
        let [oldest, as_of] = [&self.oldest, &self.as_of].map(|it| it.time().min(now));
        Gist { oldest, as_of, missing: self.missing, above: self.above, here: self.here }
    }

    /// Drops the child's frame, which is too old to use. The child is then awaited.
    pub fn drop_frame(&mut self, place: usize, now: Instant) {
        if let Some(held) = self.rows[place].held.clone() {
            self.wait_for(place, held.frame.oldest);
            self.rows[place].departed = Some((held, now));
        }
    }

    /// The child is missing from now on.
    pub fn give_up(&mut self, place: usize, now: Instant) {
        self.drop_frame(place, now);
        self.stop_waiting(place);
    }

    /// The same, until its frame is [taken back](Table::take_back).
    pub fn set_aside(&mut self, place: usize, now: Instant) {
        let carrier = self.rows[place].carrier;
        self.give_up(place, now);
        (self.rows[place].is_aside, self.rows[place].carrier) = (true, carrier);
    }

    pub fn is_aside(&self, place: usize) -> bool {
        self.rows[place].is_aside
    }

    /// Holds the frame that was set aside, if that still counts, and says whether it does.
    pub fn take_back(&mut self, place: usize, rhythm: &Rhythm, now: Instant) -> bool {
        let row = &mut self.rows[place];
        let was_aside = std::mem::take(&mut row.is_aside);
        let Some((last, _)) = row.departed.take_if(|(last, _)| was_aside && now - last.frame.oldest < rhythm.limit)
        else {
            return false;
        };
        let carrier = row.carrier;
        self.route.hold(place, last.proof(), last.frame.as_of(), last.came);
        self.put(place, Some(last), carrier);
        true
    }

    /// Waits for each of these children that it has no frame of.
    pub fn wait_for_missing(&mut self, now: Instant, is_awaited: impl Fn(usize) -> bool) {
        for place in 0..self.rows.len() {
            if self.held(place).is_none() && !self.is_aside(place) && is_awaited(place) {
                self.wait_for(place, now);
            }
        }
    }

    /// A host that has lost every child has more likely been cut off. So when one is heard again, it waits for the rest.
    pub fn wait_if_empty(&mut self, now: Instant) {
        if self.oldest.time() == Instant::NEVER && self.rows.iter().all(|it| it.held.is_none() && !it.is_aside) {
            (0..self.rows.len()).for_each(|place| self.wait_for(place, now));
        }
    }

    /// Says whether the frame was kept. One of another start that does not meet the child's floor is put off.
    pub fn merge(&mut self, place: usize, new: Arrival, rhythm: &Rhythm, now: Instant) -> bool {
        let row = &mut self.rows[place];
        if let Some(held) = &row.held {
            if !new.beats(held, row.carrier, now) {
                return false;
            }
            // Where no value has changed for so long, dates alone will prove the next change.
            let is_still = now - self.changed >= PATIENCE && new.heard.frame.rows == held.frame.rows;
            let may_wait = !new.heard.is_from_same_start(held) && !self.route.is_behind(place) && !is_still;
            if may_wait && !self.route.admits(place, &new.heard.proof(), new.heard.frame.as_of()) {
                let favour = new.favour;
                row.unproved.put_off(new, favour, held, rhythm);
                self.unproved.set(place, row.unproved.due());
                return false;
            }
        }
        self.take(place, new, rhythm, now);
        true
    }

    /// Takes each frame that has been put off for long enough.
    pub fn take_what_was_put_off(&mut self, rhythm: &Rhythm, now: Instant) {
        while let Some(place) = self.unproved.by(now) {
            let Row { held, carrier, unproved, .. } = &mut self.rows[place];
            self.unproved.set(place, Instant::NEVER);
            if let Some(new) =
                unproved.take_if_due(now).filter(|it| held.iter().all(|held| it.beats(held, *carrier, now)))
            {
                self.take(place, new, rhythm, now);
            }
        }
    }

    fn take(&mut self, place: usize, Arrival { heard: new, carrier, .. }: Arrival, rhythm: &Rhythm, now: Instant) {
        let (row, own) = (&mut self.rows[place], usize::from(self.lane));
        row.unproved.weigh_against(&new, rhythm, |it| it.beats(&new, carrier, now));
        self.unproved.set(place, row.unproved.due());
        if let Some(held) = &row.held {
            let (old, frame) = (&*held.frame, &*new.frame);
            self.changed = if old.rows == frame.rows { self.changed } else { now };
            if !new.is_from_same_start(held) {
                row.departed = Some((held.clone(), new.came));
            }
            let has_moved = frame.stirs == old.stirs && frame.has_moved_from(old);
            let otherwise = Stir { news: 0, moves: (has_moved || !new.is_from_same_start(held)).into() };
            self.above = self.above.plus(stirred(old, frame, |lane| lane < own)).plus(otherwise);
            self.here = self.here.plus(stirred(old, frame, |lane| lane >= own)).plus(otherwise);
        }
        self.stop_waiting(place);
        self.review_at(place, new.frame.oldest + LEAST_LIMIT);
        self.route.hold(place, new.proof(), new.frame.as_of(), now);
        self.put(place, Some(new), carrier);
    }

    pub fn proof(&mut self, now: Instant) -> Proof {
        self.route.proof(self.lane, now)
    }

    /// Its floors may rest on lies.
    pub fn start_a_new_route(&mut self, now: Instant) {
        self.route = self.route.successor();
        for (place, held) in self.rows.iter().enumerate().filter_map(|(place, row)| Some((place, row.held.as_ref()?))) {
            self.route.hold(place, held.proof(), held.frame.as_of(), now);
        }
    }

    /// Drops each frame that this node made or carried. To count those children as missing at once would send the rest of
    /// the scope to its fail-safe, so they are waited for as at a start.
    pub fn forget(&mut self, node: NodeId, now: Instant) {
        for place in 0..self.rows.len() {
            (self.rows[place].departed, self.rows[place].unproved) = (None, Unproved::NONE);
            if self.rows[place].carrier == Some(node) || self.held(place).is_some_and(|held| held.host == node) {
                self.wait_for(place, now);
            }
        }
    }

    fn wait_for(&mut self, place: usize, since: Instant) {
        self.awaited += usize::from(self.rows[place].awaited_since.replace(since).is_none());
        self.review_at(place, since + LEAST_LIMIT);
        self.route.release(place);
        self.put(place, None, None);
    }

    fn stop_waiting(&mut self, place: usize) {
        self.awaited -= usize::from(self.rows[place].awaited_since.take().is_some());
    }

    fn put(&mut self, place: usize, held: Option<Heard>, carrier: Option<NodeId>) {
        let row = &mut self.rows[place];
        let dated = held.as_ref().filter(|held| held.frame.has_readings_of(row.gateways));
        self.oldest.set(place, dated.map_or(Instant::NEVER, |held| held.frame.oldest));
        self.as_of.set(place, dated.map_or(Instant::NEVER, |held| held.frame.as_of()));
        self.missing = self.missing.wrapping_sub(row.missing());
        (row.held, row.carrier, row.is_aside) = (held, carrier, false);
        self.missing = self.missing.wrapping_add(row.missing());
    }
}
