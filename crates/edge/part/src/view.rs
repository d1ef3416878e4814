//! One frame, or none, from each child and gateway of a part.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use poletop_engine::is_unread;
use poletop_plan::{NodeId, Part, Rows};
use poletop_protocol::past::{Cut, Moment, line_up};
use poletop_protocol::timing::{FRESHER, RECOVERY, REMEMBERED};
use poletop_protocol::{Absence, Frame, Instant, Remote, Unread};

use crate::circuit::readings;
use crate::{Below, Computation, Coverage, Received};

/// What the owner of a computation has from those below it.
pub struct Sight {
    /// By place.
    pub frames: Vec<Option<Received>>,
    /// What its own links add to what the frames say. Those that it has no frame of are counted for it.
    pub coverage: Coverage,
    /// The sum of the round trips from here to the farthest gateway.
    pub depth: Duration,
}

pub struct View {
    /// One for each child, and then one for each gateway.
    pub frames: Vec<Option<Received>>,
    /// When the oldest reading behind them was taken. Absence is dated like a reading.
    pub oldest: Instant,
    pub coverage: Coverage,
    pub unread: Unread,
    /// The sum of their counts of news.
    pub news: u32,
    /// As [`Sight::depth`].
    pub depth: Duration,
    /// For each of them that was given up, or restarted, within the time that pasts cover. It is empty if no timer depends on them.
    departed: Vec<Option<Departed>>,
    /// By lane, the moments of their pasts, lined up.
    cuts: Vec<Vec<Cut>>,
}

/// A child or gateway that has been given up, or a gateway that has restarted, was not silent before then. Until then its last frame stood.
#[derive(Clone)]
struct Departed {
    last: Received,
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
    pub(crate) fn new(sight: Sight, last: Option<&View>, part: &Part, below: &[Below], now: Instant) -> View {
        let Sight { frames, mut coverage, depth } = sight;
        let unread = find_unread(&frames, part, below);
        let (mut departed, mut cuts) = (Vec::new(), Vec::new());
        if is_timed(part) {
            let departure = |place: usize| {
                let has_forgotten = |new: &Received| place >= part.children.len() && new.frame.restarted.is_some();
                let new = frames[place].as_ref();
                last.filter(|_| new.is_none_or(has_forgotten))?.departure(place, new, now)
            };
            departed = Vec::from_iter((0..frames.len()).map(departure));
            cuts = line_up_lanes(&frames, &departed, part, now);
        }
        for (place, (heard, &Below { gateways, .. })) in frames.iter().zip(below).enumerate() {
            let is_child = place < part.children.len();
            let said = match heard.as_ref().map(|heard| Coverage::of(&heard.frame)) {
                Some(said) if is_child => said,
                Some(Coverage { missing, unreached, has_a_straggler, is_frail, .. }) => {
                    Coverage { missing, unreached, has_a_straggler, is_frail, ..Coverage::default() }
                }
                None => Coverage {
                    missing: gateways,
                    unreached: if is_child { gateways } else { 0 },
                    ..Coverage::default()
                },
            };
            let (missing, unreached) = (said.missing.min(gateways), said.unreached.min(gateways));
            coverage = coverage.and(Coverage { missing, unreached, ..said });
        }
        let oldest = frames.iter().flatten().map(|heard| heard.frame.oldest).fold(now, Instant::min);
        let news = frames.iter().flatten().map(|heard| heard.frame.news).fold(0, u32::wrapping_add);
        View { frames, oldest, coverage, unread, news, depth, departed, cuts }
    }

    /// Each picks one moment from each frame. The present comes first.
    pub(crate) fn cuts(&self, lane: usize) -> &[Cut] {
        self.cuts.get(lane).map_or(&[], Vec::as_slice)
    }

    /// What the child or gateway at this place said of a lane in that cut.
    pub(crate) fn said(&self, place: usize, lane: usize, cut: Option<&Cut>) -> Said<'_> {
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
    fn departure(&self, place: usize, new: Option<&Received>, now: Instant) -> Option<Departed> {
        let just_now = self.frames[place].clone().map(|last| Departed { last, at: now });
        let is_over = |it: &Departed| new.is_none_or(|new| !new.is_from_same_start(&it.last));
        just_now.into_iter().chain(self.departed[place].clone()).find(is_over).filter(|it| now - it.at < REMEMBERED)
    }

    /// The earliest [`Frame::watched`] of its frames.
    pub(crate) fn watched_until(&self) -> Option<Instant> {
        self.frames.iter().flatten().filter_map(|heard| heard.frame.watched_until()).min()
    }

    /// The latest [`Frame::restarted`] of its frames.
    pub(crate) fn restarted_at(&self) -> Option<Instant> {
        self.frames.iter().flatten().filter_map(|heard| heard.frame.restarted_at()).max()
    }

    /// Names each of its frames, for a trace.
    pub(crate) fn remotes(&self) -> Vec<Remote> {
        self.frames.iter().flatten().map(Received::remote).collect()
    }
}

/// Whether a timer could depend on what any child or gateway sends.
fn is_timed(part: &Part) -> bool {
    let mut from_children = part.circuit.children.iter().flat_map(|child| &child.up);
    from_children.any(|field| field.is_timed) || part.inputs.iter().any(|input| input.is_timed)
}

/// The moments that are taken from a frame. The last of a gateway that has just started shows nothing, and a departure takes its place.
fn own_moments<'a>(heard: Option<&'a Received>, departed: Option<&Departed>, lane: usize) -> &'a [Moment] {
    let moments = heard.map_or(&[][..], |heard| heard.frame.past.of_lane(lane));
    &moments[..moments.len().saturating_sub(departed.is_some().into())]
}

fn beginnings(moments: &[Moment], frame: &Frame) -> impl Iterator<Item = Instant> {
    moments.iter().map(|moment| moment.since.time(frame.oldest))
}

fn line_up_lanes(
    frames: &[Option<Received>],
    departed: &[Option<Departed>],
    part: &Part,
    now: Instant,
) -> Vec<Vec<Cut>> {
    let of_lane = |lane: usize| {
        // A departure is a moment of its own. After each frame's last comes all the time of which it says nothing.
        let times = |(heard, departed): (&Option<Received>, &Option<Departed>)| {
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
fn find_unread(frames: &[Option<Received>], part: &Part, below: &[Below]) -> Unread {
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

impl Computation {
    /// The newest.
    pub fn view(&self) -> Option<&Arc<View>> {
        self.view.as_ref()
    }

    /// A view that could follow the newest, and does not take its place.
    pub fn view_of(&self, sight: Sight, now: Instant) -> View {
        View::new(sight, self.view.as_deref(), &self.part, &self.below, now)
    }

    /// Whether the newest view is of just these frames.
    pub fn has_seen<'a>(&self, frames: impl Iterator<Item = Option<&'a Arc<Frame>>>, now: Instant) -> bool {
        self.view.as_ref().is_some_and(|view| {
            let seen = view.frames.iter().map(|heard| heard.as_ref().map(|it| Arc::as_ptr(&it.frame)));
            // With no frames at all, only the date of their absence can change.
            frames.map(|frame| frame.map(Arc::as_ptr)).eq(seen)
                && (now - view.oldest < FRESHER || view.frames.iter().any(Option::is_some))
        })
    }

    /// Makes the newest view.
    pub fn see(&mut self, sight: Sight, now: Instant) -> &View {
        let mut view = self.view_of(sight, now);
        if self.view().is_some_and(|old| view.coverage.missing < old.coverage.missing) {
            self.regained = now;
        }
        view.coverage.is_recovering |= view.coverage.missing > 0 && now - self.regained < RECOVERY;
        self.view.insert(Arc::new(view))
    }

    /// Drops each view that has a frame of a revoked node, the newest included.
    pub fn forget(&mut self, revoked: NodeId) {
        let is_tainted = |view: &Arc<View>| {
            let departed = view.departed.iter().flatten().map(|it| &it.last);
            view.frames.iter().flatten().chain(departed).any(|heard| heard.sender == revoked)
        };
        self.view.take_if(|view| is_tainted(view));
        self.offered.take_if(|choice| is_tainted(&choice.view));
        self.choices.retain(|choice| !is_tainted(&choice.view));
    }
}
