//! One frame, or none, from each child and gateway of a part.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use poletop_engine::is_unread;
use poletop_plan::{NodeId, Part, Rows};
use poletop_protocol::edge::{Heard, Post};
use poletop_protocol::past::{Cut, line_up};
use poletop_protocol::timing::{FRESHER, LONG_WAY, RECOVERY, REMEMBERED};
use poletop_protocol::{Absence, Frame, Instant, Remote, Silence, Unread};

use super::circuit::readings;
use super::{Below, Running};
use crate::outside::Outside;

pub struct View {
    /// One for each child, and then one for each gateway.
    pub frames: Vec<Option<Heard>>,
    /// When the oldest reading behind them was taken. Absence is dated like a reading.
    pub oldest: Instant,
    /// How many gateways they do not cover.
    pub missing: u32,
    pub unreached: u32,
    pub is_half_delivered: bool,
    pub has_a_straggler: bool,
    pub unread: Unread,
    /// See [`Frame::is_frail`](poletop_protocol::Frame::is_frail).
    pub is_frail: bool,
    /// See [`Frame::is_recovering`].
    pub is_recovering: bool,
    pub silence: Silence,
    /// The sum of their counts of news.
    pub news: u32,
    /// See [`Frame::route`].
    pub route: u16,
    /// The sum of the round trips from here to the farthest gateway.
    pub depth: Duration,
    /// For each of them that was given up within the time that pasts cover. It is empty if no timer depends on them.
    departed: Vec<Option<Departed>>,
    /// By lane, the moments of their pasts, lined up.
    cuts: Vec<Vec<Cut>>,
}

/// A child or gateway that has been given up was not silent before then. Until then its last frame stood.
#[derive(Clone)]
struct Departed {
    last: Heard,
    at: Instant,
}

/// What a child or gateway said in one moment.
pub enum Said<'a> {
    Rows(&'a Rows),
    Nothing,
    /// Its past does not reach that far.
    Unknown,
}

impl View {
    /// It takes the place of `last`.
    pub fn new(frames: Vec<Option<Heard>>, last: Option<&View>, part: &Part, below: &[Below], out: &Outside) -> View {
        let unread = find_unread(&frames, part, below);
        let (mut departed, mut cuts) = Default::default();
        if is_timed(part) {
            let departure = |place: usize| last.filter(|_| frames[place].is_none())?.departure(place, out.now);
            departed = Vec::from_iter((0..frames.len()).map(departure));
            cuts = line_up_lanes(&frames, &departed, part, out.now);
        }
        let (missing, unreached, is_half_delivered, has_a_straggler, is_frail, silence, news, depth) =
            Default::default();
        let route = out.links.boot() as u16;
        let mut view = View {
            frames: Vec::new(),
            oldest: out.now,
            missing,
            unreached,
            is_half_delivered,
            has_a_straggler,
            unread,
            is_frail,
            is_recovering: false,
            silence,
            news,
            route,
            depth,
            departed,
            cuts,
        };
        for (place, (heard, below)) in frames.iter().zip(below).enumerate() {
            let Some(Heard { frame, host, .. }) = heard else {
                view.missing += below.gateways;
                view.unreached += if place < part.children.len() { below.gateways } else { 0 };
                view.route = view.route.wrapping_mul(3).wrapping_add(route | 1);
                view.is_half_delivered |= below.edge.lacks_plan(out.now);
                // Strain slows a failover, and may be the first sign that links have become long.
                let is_hindered = out.links.is_strained() && below.edge.silence(out.now) != Silence::Long;
                view.is_frail |= below.edge.is_lagging(out.now) || is_hindered;
                view.silence = view.silence.max(below.edge.silence(out.now));
                continue;
            };
            view.oldest = view.oldest.min(frame.oldest);
            view.missing += frame.missing.min(below.gateways);
            view.unreached += frame.unreached.min(below.gateways);
            view.is_half_delivered |= frame.is_half_delivered && place < part.children.len();
            view.has_a_straggler |= frame.has_a_straggler;
            view.is_frail |= frame.is_frail;
            view.is_recovering |= frame.is_recovering && place < part.children.len();
            view.silence = if place < part.children.len() { view.silence.max(frame.silence) } else { view.silence };
            view.news = view.news.wrapping_add(frame.news);
            view.route = view.route.wrapping_mul(3).wrapping_add(frame.route);
            view.depth = view.depth.max(frame.depth() + out.links.round_trip(*host));
        }
        view.is_frail |= view.depth >= LONG_WAY || out.links.is_lossy();
        View { frames, ..view }
    }

    /// Each picks one moment from each frame. The present comes first.
    pub fn cuts(&self, lane: usize) -> &[Cut] {
        self.cuts.get(lane).map_or(&[], Vec::as_slice)
    }

    /// What the child or gateway at this place said of a lane in that cut.
    pub fn said(&self, place: usize, lane: usize, cut: Option<&Cut>) -> Said<'_> {
        let pick = cut.map(|cut| usize::from(cut.picks[place]));
        let (heard, pick) = match (&self.frames[place], &self.departed[place], pick) {
            (Some(heard), _, Some(pick)) => (heard, pick),
            (None, Some(departed), Some(pick @ 1..)) => (&departed.last, pick - 1),
            (Some(_), _, None) => return Said::Unknown,
            (None, ..) => return Said::Nothing,
        };
        heard.frame.past.of_lane(lane).get(pick).map_or(Said::Unknown, |moment| Said::Rows(&moment.rows))
    }

    /// For a later view, which has no frame at this place.
    fn departure(&self, place: usize, now: Instant) -> Option<Departed> {
        let just_now = self.frames[place].clone().map(|last| Departed { last, at: now });
        just_now.or_else(|| self.departed[place].clone()).filter(|it| now - it.at < REMEMBERED)
    }

    /// The earliest [`Frame::watched`] of its frames.
    pub fn watched_until(&self) -> Option<Instant> {
        self.frames.iter().flatten().filter_map(|heard| heard.frame.watched_until()).min()
    }

    /// Names each of its frames, for a trace.
    pub fn remotes(&self) -> Vec<Remote> {
        self.frames.iter().flatten().map(Heard::remote).collect()
    }
}

/// Whether a timer could depend on what any child or gateway sends.
fn is_timed(part: &Part) -> bool {
    let mut from_children = part.circuit.children.iter().flat_map(|child| &child.up);
    from_children.any(|field| field.is_timed) || part.inputs.iter().any(|input| input.is_timed)
}

fn line_up_lanes(frames: &[Option<Heard>], departed: &[Option<Departed>], part: &Part, now: Instant) -> Vec<Vec<Cut>> {
    let of_lane = |lane: usize| {
        // A departure is the newest moment. After each frame's last comes all the time of which it says nothing.
        let times = |(heard, departed): (&Option<Heard>, &Option<Departed>)| {
            let of_frame = |frame: &Frame| {
                Vec::from_iter(frame.past.of_lane(lane).iter().map(|moment| moment.since.time(frame.oldest)))
            };
            let last = heard.iter().chain(departed.iter().map(|it| &it.last)).flat_map(|it| of_frame(&it.frame));
            departed.iter().map(|it| it.at).chain(last).chain([Instant::LONG_AGO]).collect()
        };
        line_up(&Vec::from_iter(frames.iter().zip(departed).map(times)), now)
    };
    (0..=usize::from(part.depth)).map(of_lane).collect()
}

/// What the frames say that they lack, each silent child, and the optional readings that the part's gateways have not given, now or in a timer's past.
/// Only what an output that is declared `hold` could depend on is named.
fn find_unread(frames: &[Option<Heard>], part: &Part, below: &[Below]) -> Unread {
    let (mut unread, silence) = (Vec::new(), Rows::default());
    for (heard, below) in frames.iter().zip(below) {
        let is_its_lane = |lane| below.lanes().any(|own| own == lane);
        unread.extend(heard.iter().flat_map(|heard| heard.frame.unread.within(is_its_lane)));
    }
    let (of_children, of_gateways) = frames.split_at(part.children.len());
    for ((heard, child), fields) in of_children.iter().zip(&part.children).zip(&part.circuit.children) {
        let hidden = fields.up.iter().filter(|field| heard.is_none() && field.is_held);
        let lanes = BTreeSet::from_iter(hidden.map(|field| field.lane));
        unread.extend(lanes.into_iter().map(|lane| (lane, Absence::of_site(child.site))));
    }
    for (heard, gateway) in of_gateways.iter().zip(&part.gateways) {
        let mut gaps = BTreeSet::new();
        let is_watched =
            |place: usize| part.inputs[place].is_timed && part.inputs[place].is_held && part.circuit.optional[place];
        let watched = gateway.inputs.iter().map(|&input| input as usize).filter(|&place| is_watched(place));
        for lane in BTreeSet::from_iter(watched.map(|place| part.inputs[place].lane)) {
            let moments = heard.iter().flat_map(|heard| heard.frame.past.of_lane(lane.into()));
            let past = moments.flat_map(|moment| readings(part, gateway, &moment.rows));
            let past = past.filter(|&(place, _)| is_watched(place) && part.inputs[place].lane == lane);
            gaps.extend(past.filter(|&(place, words)| is_unread(&part.circuit, place, words)).map(|it| it.0));
        }
        for (place, words) in readings(part, gateway, heard.as_ref().map_or(&silence, |heard| &heard.frame.rows)) {
            let input = &part.inputs[place];
            if input.is_held && is_unread(&part.circuit, place, words) {
                unread.push((input.lane, Absence::of_reading(input)));
            } else if gaps.contains(&place) {
                unread.push((input.lane, Absence::of_gap_in(input)));
            }
        }
    }
    unread.into_iter().collect()
}

pub fn is_same(one: Option<&Heard>, other: Option<&Heard>) -> bool {
    one.map(|heard| Arc::as_ptr(&heard.frame)) == other.map(|heard| Arc::as_ptr(&heard.frame))
}

impl Running {
    /// Computes nothing more from a revoked node's frames. If it was a child's host, the part waits for a standby as it
    /// does on waking. Giving the child up at once would send the rest of the scope to its fail-safe.
    pub fn forget(&mut self, revoked: NodeId) {
        let is_tainted = |view: &Arc<View>| {
            let departed = view.departed.iter().flatten().map(|it| &it.last);
            view.frames.iter().flatten().chain(departed).any(|heard| heard.host == revoked)
        };
        self.view.take_if(|view| is_tainted(view));
        self.choices.retain(|choice| !is_tainted(&choice.view));
        self.edges().for_each(|edge| edge.forget(revoked));
    }

    /// Notes what the edges now believe, and so what must be worked out again.
    pub(super) fn look_around(&mut self, out: &Outside) {
        let now = out.now;
        if self.view.is_none() && self.below.iter().any(|below| below.edge.is_awaited()) {
            return;
        }
        let frames = || self.below.iter().map(|below| below.edge.fresh(now));
        let is_current = |view: &Arc<View>| {
            // With no frames at all, only the date of their absence can change.
            frames().zip(&view.frames).all(|(new, old)| is_same(new, old.as_ref()))
                && (now - view.oldest < FRESHER || view.frames.iter().any(Option::is_some))
        };
        if !self.view.as_ref().is_some_and(is_current) {
            let frames = frames().map(|heard| heard.cloned()).collect();
            let mut view = View::new(frames, self.view.as_deref(), &self.part, &self.below, out);
            if self.view.as_ref().is_some_and(|old| view.missing < old.missing) {
                self.regained = now;
            }
            view.is_recovering |= view.missing > 0 && now - self.regained < RECOVERY;
            self.stale.is_news |=
                self.view.as_ref().is_none_or(|old| (old.news, old.missing) != (view.news, view.missing));
            self.stale.report = self.parent.is_some();
            self.stale.answer |= self.has_own_lane() || self.is_orphaned(now);
            self.view = Some(Arc::new(view));
        }
        let (answer, last) = (self.parents_answer(now), self.answered.parent.as_ref());
        if !is_same(answer, last) || self.is_orphaned(now) != self.answered.was_orphaned {
            // An answer that has given a child up comes when leases are nearly over, so it cannot wait either.
            let counts = |heard: &Heard| (heard.frame.news, heard.frame.missing);
            self.stale.is_news |= answer.map(counts) != last.map(counts);
            self.stale.answer = true;
        }
    }
}
