//! One frame, or none, from each child and gateway of a part.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use poletop_engine::is_unread;
use poletop_plan::{NodeId, Part, Rows};
use poletop_protocol::edge::{Heard, Post};
use poletop_protocol::past::{Cut, Moment, line_up};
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
    /// The sum of the round trips from here to the farthest gateway.
    pub depth: Duration,
    /// For each of them that was given up, or restarted, within the time that pasts cover. It is empty if no timer depends on them.
    departed: Vec<Option<Departed>>,
    /// By lane, the moments of their pasts, lined up.
    cuts: Vec<Vec<Cut>>,
}

/// A child or gateway that has been given up, or a gateway that has restarted, was not silent before then. Until then its last frame stood.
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
            let departure = |place: usize| {
                let has_forgotten = |new: &Heard| place >= part.children.len() && new.frame.restarted.is_some();
                let new = frames[place].as_ref();
                last.filter(|_| new.is_none_or(has_forgotten))?.departure(place, new, out.now)
            };
            departed = Vec::from_iter((0..frames.len()).map(departure));
            cuts = line_up_lanes(&frames, &departed, part, out.now);
        }
        let (missing, unreached, is_half_delivered, has_a_straggler, is_frail, silence, news, depth) =
            Default::default();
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
            depth,
            departed,
            cuts,
        };
        for (place, (heard, below)) in frames.iter().zip(below).enumerate() {
            let Some(Heard { frame, host, .. }) = heard else {
                view.missing += below.gateways;
                view.unreached += if place < part.children.len() { below.gateways } else { 0 };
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
        let (heard, departed) = (self.frames[place].as_ref(), self.departed[place].as_ref());
        let Some(cut) = cut else { return if heard.is_some() { Said::Unknown } else { Said::Nothing } };
        let (pick, own) = (usize::from(cut.picks[place]), own_moments(heard, departed, lane));
        let moment = match (departed, pick.checked_sub(own.len())) {
            (_, None) => own.get(pick),
            (Some(departed), Some(beyond @ 1..)) => departed.last.frame.past.of_lane(lane).get(beyond - 1),
            (None, _) if heard.is_some() => None,
            _ => return Said::Nothing,
        };
        moment.map_or(Said::Unknown, |moment| Said::Rows(&moment.rows))
    }

    /// For a later view, which has no frame at this place, or a `new` one from a gateway that has just started.
    fn departure(&self, place: usize, new: Option<&Heard>, now: Instant) -> Option<Departed> {
        let just_now = self.frames[place].clone().map(|last| Departed { last, at: now });
        let is_over = |it: &Departed| new.is_none_or(|new| !new.is_from_same_start(&it.last));
        just_now.into_iter().chain(self.departed[place].clone()).find(is_over).filter(|it| now - it.at < REMEMBERED)
    }

    /// The earliest [`Frame::watched`] of its frames.
    pub fn watched_until(&self) -> Option<Instant> {
        self.frames.iter().flatten().filter_map(|heard| heard.frame.watched_until()).min()
    }

    /// The latest [`Frame::restarted`] of its frames.
    pub fn restarted_at(&self) -> Option<Instant> {
        self.frames.iter().flatten().filter_map(|heard| heard.frame.restarted_at()).max()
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

/// The moments that are taken from a frame. The last of a gateway that has just started shows nothing, and a departure takes its place.
fn own_moments<'a>(heard: Option<&'a Heard>, departed: Option<&Departed>, lane: usize) -> &'a [Moment] {
    let moments = heard.map_or(&[][..], |heard| heard.frame.past.of_lane(lane));
    &moments[..moments.len().saturating_sub(departed.is_some().into())]
}

fn beginnings(moments: &[Moment], frame: &Frame) -> impl Iterator<Item = Instant> {
    moments.iter().map(|moment| moment.since.time(frame.oldest))
}

fn line_up_lanes(frames: &[Option<Heard>], departed: &[Option<Departed>], part: &Part, now: Instant) -> Vec<Vec<Cut>> {
    let of_lane = |lane: usize| {
        // A departure is a moment of its own. After each frame's last comes all the time of which it says nothing.
        let times = |(heard, departed): (&Option<Heard>, &Option<Departed>)| {
            let own = own_moments(heard.as_ref(), departed.as_ref(), lane);
            let mut times = Vec::from_iter(heard.iter().flat_map(|heard| beginnings(own, &heard.frame)));
            if let Some(Departed { last, at }) = departed {
                times.push(times.last().map_or(*at, |&first| first.min(*at)));
                times.extend(beginnings(last.frame.past.of_lane(lane), &last.frame));
            }
            times.push(Instant::LONG_AGO);
            times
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
