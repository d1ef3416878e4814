//! When a part computes. A pass costs time in proportion to the children, so it is not made for each frame that comes.

use std::time::Duration;

use poletop_protocol::Stir;
use poletop_protocol::edge::{Awaiting, Heard, Schedule};
use poletop_protocol::host::Gist;
use poletop_protocol::timing::{PACE, PATIENCE, TICK};

use super::Running;
use crate::Instant;
use crate::outside::Outside;

/// After computing, a part rests this long for each cell that it read, and frames that come meanwhile share one pass.
/// A cell takes about 50 ns, so a heavy circuit uses a twentieth of a core.
const REST_FOR_EACH_CELL: Duration = Duration::from_nanos(1_000);
/// News waits for only this share of the rest.
const NEWS_HASTE: u32 = 4;
/// Every pass costs something. No rest is longer than the longest, whatever it costs: leases must be renewed.
pub const SHORTEST_REST: Duration = Duration::from_micros(200);
const LONGEST_REST: Duration = Duration::from_millis(150);

/// The table as it was at the last pass in one direction, or as it is now.
#[derive(Clone, Copy)]
pub struct Pass {
    pub at: Instant,
    oldest: Instant,
    as_of: Instant,
    missing: u32,
    stir: Stir,
}

impl Pass {
    pub const NONE: Pass = Pass {
        at: Instant::LONG_AGO,
        oldest: Instant::LONG_AGO,
        as_of: Instant::LONG_AGO,
        missing: 0,
        stir: Stir { news: 0, moves: 0 },
    };

    fn of(gist: Gist, stir: Stir, now: Instant) -> Pass {
        Pass { at: now, oldest: gist.oldest, as_of: gist.as_of, missing: gist.missing, stir }
    }

    fn has_news_since(&self, last: &Pass) -> bool {
        self.stir.news != last.stir.news
    }

    /// When an edge with this schedule could have a use for it, news aside. Readings from after `awaited` are asked for,
    /// and a note will go anyway at `next_note`.
    fn due_after(&self, last: &Pass, schedule: &Schedule, awaited: Instant, next_note: Instant) -> Instant {
        let has_come = self.missing != last.missing || Awaiting::is_served_by(awaited, last.as_of, self.as_of);
        let fresher = schedule.worth_from(self.oldest - last.oldest).map(|age| last.oldest + age - schedule.trip * 2);
        let on_the_way = (self.oldest >= last.oldest + TICK / 4).then_some(next_note);
        let times =
            [has_come.then_some(last.at), fresher, on_the_way, (self.stir != last.stir).then_some(last.at + TICK)];
        times.into_iter().flatten().min().map_or(Instant::NEVER, |time| time.max(last.at + TICK / 4))
    }
}

/// When the part may next compute.
pub struct Rest {
    for_news: Instant,
    fully: Instant,
}

impl Rest {
    pub const NONE: Rest = Rest { for_news: Instant::LONG_AGO, fully: Instant::LONG_AGO };
}

/// When each pass is due.
struct Due {
    up: Instant,
    down: Instant,
    bands: Instant,
}

impl Running {
    /// From when no host of the parent can be reached, and its last answer is about to lapse. Setpoints that need nothing
    /// from above are then still served, and the rest go to their fail-safes.
    fn orphaned_from(&self, out: &Outside) -> Instant {
        let Some(parent) = self.parent.as_ref().filter(|_| self.host.is_used(out.now)) else { return Instant::NEVER };
        let schedule = parent.schedule(&out.links);
        // One gateway whose link is too slow for any lease must not cost the others their answers.
        let age = (schedule.alarm + schedule.trip + TICK / 2).max(schedule.lease - PATIENCE / 4);
        // An old answer that has only just come shows that the parent is there.
        let lapsing =
            |it: &Heard| (it.came + TICK).min(it.frame.oldest + (schedule.lease - TICK)).max(it.frame.oldest + age);
        parent.answer().map_or(Instant::LONG_AGO, lapsing).max(self.asking_since + schedule.patience)
    }

    /// The table as a pass down would use it, and whether that would have news.
    fn next_down(&self, gist: Gist, is_alone: bool, now: Instant) -> (Pass, bool) {
        let next = Pass::of(gist, if is_alone { gist.here.plus(gist.above) } else { gist.here }, now);
        let new_answer = self.new_answer().filter(|_| !is_alone);
        let has_news_from_above = new_answer
            .zip(self.parent.as_ref())
            .is_some_and(|(new, parent)| self.answered.as_ref().is_none_or(|old| parent.brings_news(old, new)));
        (next, has_news_from_above || next.has_news_since(&self.down))
    }

    /// While some of the readings that a timer awaits are overdue, those that have come may be enough for it.
    fn due_for_witnesses(&self, last: &Pass, awaited: Instant) -> Instant {
        let is_timed = || self.part.circuit.children.iter().flat_map(|it| &it.up).any(|field| field.is_timed);
        let is_waiting = last.as_of < awaited && last.at < awaited + PATIENCE / 2 && is_timed();
        if is_waiting { awaited.max(last.at) + TICK } else { Instant::NEVER }
    }

    fn due(&self, gist: Gist, out: &Outside) -> Due {
        let (now, is_in_use, orphaned_from) = (out.now, self.is_in_use(out.now), self.orphaned_from(out));
        let (up, (down, has_news)) = (Pass::of(gist, gist.above, now), self.next_down(gist, now >= orphaned_from, now));
        let for_news = |has_news: bool| if has_news { self.rest.for_news } else { Instant::NEVER };
        let passes_news_up = self.parent.is_some() && (is_in_use || self.host.has_news_to_pass_up(now));
        let mut due = Due {
            up: for_news(passes_news_up && up.has_news_since(&self.up)),
            down: for_news(has_news),
            bands: Instant::NEVER,
        };
        if !is_in_use {
            return Due { up: due.up.max(self.up.at + TICK / 4), ..due };
        }

        let rhythm = self.host.rhythm();
        let for_children = down.due_after(
            &self.down,
            &rhythm.of_child(rhythm.depth, Duration::ZERO),
            self.host.awaited(),
            self.host.next_note(),
        );
        let for_children = for_children.min(self.due_for_witnesses(&self.down, self.host.awaited()));
        // The wave's one answer is to have all its moves.
        let has_moves = rhythm.step().is_some() && down.stir != self.down.stir;
        let for_children = if has_moves { for_children.min(self.host.next_note()) } else { for_children };
        let has_own_lane = self.computation.as_ref().is_some_and(|computation| computation.has_own_lane());
        let down = match &self.parent {
            None => for_children,
            Some(_) if now >= orphaned_from && self.answered.is_none() => for_children,
            Some(_) if self.new_answer().is_some() => now,
            Some(_) if has_own_lane && self.answered.is_some() => for_children.min(orphaned_from),
            Some(_) => orphaned_from,
        };
        let up = match &self.parent {
            None => Instant::NEVER,
            Some(parent) if parent.offered().is_none() => now,
            Some(parent) => {
                let up = if self.host.is_standing_by(now) { Pass { stir: self.up.stir, ..up } } else { up };
                up.due_after(&self.up, &parent.schedule(&out.links), parent.awaited(), parent.next_timer(&out.links))
                    .min(self.due_for_witnesses(&self.up, parent.awaited()))
            }
        };
        let down = down.min(self.computation.as_ref().map_or(Instant::NEVER, |it| it.kept_back_until()));
        due.up = due.up.min(up.max(self.rest.fully));
        due.down = due.down.min(down.max(self.rest.fully));
        due.bands = self.bands_due.max(self.rest.fully);
        due
    }

    /// Has the bands worked out again, within a tick.
    pub(super) fn review_bands(&mut self) {
        self.bands_due = self.banded + PACE;
    }

    /// Makes each pass that is due, and says when the next is.
    pub(super) fn compute(&mut self, out: &mut Outside) -> Instant {
        let now = out.now;
        let Some(gist) = self.host.gist(now) else {
            self.stop_asking(now);
            return Instant::NEVER;
        };
        if gist.here.news != self.down.stir.news && !self.is_in_use(now) && !self.host.has_news_to_tell(now) {
            self.down.stir = gist.here;
        }
        let Due { up, down, bands } = self.due(gist, out);
        if now < up.min(down).min(bands) {
            return up.min(down).min(bands);
        }
        let mut computation = self.computation.take().unwrap_or_default();
        self.look(&mut computation, out);
        if now >= up {
            self.up = Pass::of(gist, gist.above, now);
            self.report(&mut computation, out);
        }
        if now >= down {
            let is_alone = now >= self.orphaned_from(out);
            let has_news;
            (self.down, has_news) = self.next_down(gist, is_alone, now);
            self.answer(&mut computation, is_alone, has_news, out);
            self.bands_due = if has_news { now } else { self.banded + PACE };
        }
        if now >= self.bands_due && self.is_in_use(now) {
            (self.bands_due, self.banded) = (Instant::NEVER, now);
            self.share_bands(&mut computation, out);
        }

        let work = u32::try_from(computation.take_work()).unwrap_or(u32::MAX);
        out.counters.cells += u64::from(work);
        let rest = REST_FOR_EACH_CELL.saturating_mul(work).clamp(SHORTEST_REST, LONGEST_REST);
        (self.rest, self.computation) =
            (Rest { for_news: now + rest / NEWS_HASTE, fully: now + rest }, Some(computation));
        let Due { up, down, bands } = self.due(gist, out);
        up.min(down).min(bands)
    }
}
