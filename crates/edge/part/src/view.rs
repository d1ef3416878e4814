//! One frame, or none, from each child and gateway of a part.

use std::sync::Arc;
use std::time::Duration;

use poletop_engine::is_credible;
use poletop_plan::{Lane, Revision, Rows};
use poletop_protocol::host::Lineup;
use poletop_protocol::order::Proof;
use poletop_protocol::past::{Cut, MOST_MOMENTS, Moment, Since, line_up};
use poletop_protocol::timing::REMEMBERED;
use poletop_protocol::{Dates, Frame, Instant, Remote};

use crate::below::{Below, Kind};
use crate::{Computation, Coverage, Received, Rules};

/// What the owner of a computation has from those below it.
#[derive(Clone, Default)]
pub struct Sight {
    /// By place.
    pub frames: Vec<Option<Received>>,
    /// By place, the last frame that was given up or replaced by another start's, and when. It may stop short.
    pub departures: Vec<Option<(Received, Instant)>>,
    /// What its own links add to what the frames say. Those that it has no frame of are counted for it.
    pub coverage: Coverage,
    /// The sum of the round trips from here to the farthest gateway.
    pub depth: Duration,
    /// A gateway needs none.
    pub proof: Option<Proof>,
}

pub struct View {
    /// One for each child, and then one for each gateway.
    pub frames: Vec<Option<Received>>,
    /// Absence is dated like a reading.
    pub dates: Dates,
    /// Whether any of them says when a slow sample was [taken](Frame::taken).
    pub(crate) has_slow_samples: bool,
    pub coverage: Coverage,
    /// Whether it lacks a frame that it was given, because no readings could have made that.
    pub(crate) has_refused: bool,
    /// The sum of their counts of news, and that of moves.
    pub news: u32,
    pub moves: u16,
    /// As [`Sight::depth`].
    pub depth: Duration,
    pub(crate) proof: Option<Proof>,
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
    /// The frames of the `last` view need not be checked again.
    pub(crate) fn new(sight: Sight, last: Option<&View>, rules: &Rules, now: Instant) -> View {
        let below = &rules.below;
        let Sight { mut frames, departures, mut coverage, depth, proof } = sight;
        let has_refused = refuse_the_incredible(&mut frames, last, rules) > 0;
        let proof = proof.map(|proof| Proof { digest: proof.digest.filter(|_| !has_refused), ..proof });
        let (mut departed, mut cuts) = (Vec::new(), Vec::new());
        if below.iter().any(Below::is_timed) {
            let departure = |place: usize| {
                let has_forgotten =
                    |new: &Received| below[place].kind == Kind::Gateway && new.frame.restarted.is_some();
                let new = frames[place].as_ref();
                let (last, at) = departures.get(place)?.clone().filter(|&(_, at)| now - at < REMEMBERED)?;
                new.is_none_or(|new| has_forgotten(new) && !new.is_from_same_start(&last))
                    .then_some(Departed { last, at })
            };
            departed = Vec::from_iter((0..frames.len()).map(departure));
            cuts = line_up_lanes(&frames, &departed, rules, now);
        }
        for (place, (heard, &Below { kind, gateways, .. })) in frames.iter().zip(below).enumerate() {
            let is_child = kind == Kind::Site;
            let said = match heard.as_ref().map(|heard| Coverage::of(&heard.frame)) {
                Some(said) if is_child => said,
                Some(said) => Coverage { lacks_the_living: said.lacks_the_living && said.missing > 0, ..said },
                None => Coverage {
                    missing: gateways,
                    unreached: if is_child { gateways } else { 0 },
                    ..Coverage::default()
                },
            };
            // A gateway that withholds a row counts itself.
            let most = if kind == Kind::Devices { 1 } else { gateways };
            let (missing, unreached) = (said.missing.min(most), said.unreached.min(gateways));
            let lacks = u32::from(missing > 0) << (place % 32);
            coverage = coverage.and(Coverage { missing, lacks, unreached, ..said });
        }
        let dated = frames
            .iter()
            .zip(below)
            .filter_map(|(heard, below)| heard.as_ref().filter(|it| below.has_readings_in(&it.frame)));
        let dates = dated.clone().map(|heard| heard.frame.dates()).fold(Dates::at(now), Dates::and);
        let has_slow_samples = dated.clone().any(|heard| heard.frame.slow.fields() > 0);
        let news = frames.iter().flatten().map(|heard| heard.frame.news).fold(0, u32::wrapping_add);
        let moves = frames.iter().flatten().map(|heard| heard.frame.moves).fold(0, u16::wrapping_add);
        View { frames, dates, has_slow_samples, coverage, has_refused, news, moves, depth, proof, departed, cuts }
    }

    /// For a twin to [adopt](Computation::adopt) it, with the lanes above this depth. `None` if a twin could not, since its
    /// pasts rest on frames that only this host remembers.
    pub fn lineup(&self, depth: Lane) -> Option<Lineup> {
        let of_cut = |cut: &Cut| (Since::new(cut.since, self.dates.oldest), cut.picks.clone());
        let lanes = self.cuts.iter().take(depth.into()).map(|cuts| cuts.iter().map(of_cut).collect());
        self.departed.iter().all(Option::is_none).then(|| lanes.collect())
    }

    /// For a gateway whose site has answered without it.
    pub(crate) fn of_no_readings(rules: &Rules, at: Instant) -> View {
        View::new(Sight { frames: vec![None], ..Sight::default() }, None, rules, at)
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

    /// The earliest [`Frame::watched`] of its frames.
    pub(crate) fn watched_until(&self) -> Option<Instant> {
        self.frames.iter().flatten().filter_map(|heard| heard.frame.watched_until()).min()
    }

    /// The latest [`Frame::restarted`] of its frames.
    pub(crate) fn restarted_at(&self) -> Option<Instant> {
        self.frames.iter().flatten().filter_map(|heard| heard.frame.restarted_at()).max()
    }

    pub(crate) fn shares_rows(&self) -> bool {
        self.frames.iter().flatten().any(|heard| heard.frame.shares_rows)
    }

    pub(crate) fn shares_rows_of_sites(&self, rules: &Rules) -> bool {
        let of_sites = self.frames.iter().zip(&rules.below).filter(|(_, below)| below.kind == Kind::Site);
        of_sites.flat_map(|(heard, _)| heard).any(|heard| heard.frame.shares_rows)
    }

    /// The greatest [`Strays::unreached`](poletop_protocol::Strays::unreached) of its frames.
    pub(crate) fn strayed_without(&self) -> u32 {
        self.frames.iter().flatten().map(|heard| heard.frame.strays.unreached).max().unwrap_or(0)
    }

    /// The greatest [`Frame::rewired_after`] of its frames.
    pub(crate) fn rewired_after(&self) -> Revision {
        self.frames.iter().flatten().map(|heard| heard.frame.rewired_after).max().unwrap_or_default()
    }

    /// The least [`Frame::left_for`] of its frames.
    pub(crate) fn left_for(&self) -> Revision {
        self.frames.iter().flatten().map(|heard| heard.frame.left_for).fold(Revision(u64::MAX), Revision::min)
    }

    /// Names each of its frames, for a trace.
    pub(crate) fn remotes(&self) -> Vec<Remote> {
        self.frames.iter().flatten().map(Received::remote).collect()
    }
}

/// Takes out each frame of a gateway that is not within its limits, and says how many that was. The gateway is then missing, as
/// it is told in its answer. The frames of the `last` view have passed already.
fn refuse_the_incredible(frames: &mut [Option<Received>], last: Option<&View>, rules: &Rules) -> usize {
    let mut refused = 0;
    for (place, child) in rules.circuit.children.iter().enumerate().filter(|(_, child)| !child.limits.is_empty()) {
        let passed = last.and_then(|last| last.frames[place].as_ref());
        let is_new = |heard: &Received| passed.is_none_or(|passed| !Arc::ptr_eq(&passed.frame, &heard.frame));
        refused += usize::from(frames[place].take_if(|it| is_new(it) && !is_credible(child, &it.frame.rows)).is_some());
    }
    refused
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
    rules: &Rules,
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
        // Times in a frame are rounded up, so one that has only just been made would seem not to reach back far enough.
        line_up(&Vec::from_iter(frames.iter().zip(departed).map(times)), now + Duration::from_millis(1))
    };
    (0..=usize::from(rules.depth)).map(of_lane).collect()
}

impl Computation {
    /// The newest.
    pub fn view(&self) -> Option<&Arc<View>> {
        self.view.as_ref()
    }

    /// Lets answers that give this name be joined with a choice that a twin has made of these frames.
    pub fn adopt(&mut self, name: u64, frames: Vec<Option<Received>>, lineup: &Lineup, now: Instant) {
        let sight = Sight { frames, ..Sight::default() };
        let mut view = View::new(sight, self.view.as_deref(), &self.rules, now);
        for (cuts, theirs) in view.cuts.iter_mut().zip(lineup) {
            let whole = theirs.iter().take(MOST_MOMENTS).take_while(|(_, picks)| picks.len() == view.frames.len());
            *cuts = whole
                .map(|(since, picks)| Cut { since: since.time(view.dates.oldest), picks: picks.clone() })
                .collect();
        }
        self.remember(name, Arc::new(view), now);
    }

    /// Makes the newest view.
    pub fn see(&mut self, sight: Sight, now: Instant) -> &View {
        let view = View::new(sight, self.view.as_deref(), &self.rules, now);
        // A gateway's choice is its newest view.
        self.offered.take_if(|_| self.rules.are_a_gateways());
        self.view.insert(Arc::new(view))
    }
}
