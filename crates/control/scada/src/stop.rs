//! The point that gives the stop. It is on while anyone's stop is in force, and an off lifts only the point's own.
//!
//! Many masters repeat each command on every scan, and that must not pile up stops.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use itertools::Itertools;
use poletop_operator::api::{OverrideInForce, Overrides, STOP};
use poletop_operator::{Change, Client, Outcome};

use crate::commands::{Origin, TOO_LATE, Verdict};
use crate::image::Sample;
use crate::keepers::{Keepers, refuse, report};
use crate::lock;
use crate::points::Point;
use crate::sighting::Sighting;

/// A repeated stop waits this long to hear that it is in force already, or longer if the links are slow.
const ASK_FOR: Duration = Duration::from_millis(500);
/// A stop whose outcome is unknown is sent under one id for this long. A keeper that is cut off would not know of its lift.
const ONE_ID_FOR: Duration = Duration::from_secs(60);
/// The keepers list no more of a long reason than this for certain.
const REASON_BYTES: usize = 180;
/// In one lift. Each has its reason with it.
const MOST_IN_DOUBT: usize = 16;

/// Its lock is never held while the keepers are asked, so a stop waits for no lift.
#[derive(Default)]
pub struct StopPoint(Mutex<Last>);

#[derive(Clone, Default)]
struct Last {
    received: Option<Instant>,
    done: Done,
    /// The requests' ids of its stops whose outcome was unknown. A keeper that is cut off may yet pass them on.
    in_doubt: BTreeSet<String>,
    /// The ids of those that it has sent or confirmed since its last lift.
    given: BTreeSet<String>,
    twins: Sighting<Vec<String>>,
    /// Whether the last off found someone else's stop in force.
    is_kept_on: bool,
    /// How many of its stops are being sent just now.
    under_way: usize,
    /// How long the last stop took to be saved.
    took: Duration,
}

/// What the last command came to.
#[derive(Clone, Default, PartialEq)]
enum Done {
    #[default]
    Nothing,
    Stopped,
    /// With its request's id, and when that was first used.
    PerhapsStopped(String, Instant),
}

fn reason_of(point: &Point) -> String {
    format!("the SCADA point `{}`", point.name)
}

pub fn change_for(point: &Point, is_on: bool) -> Change {
    if is_on { Change::Stop { reason: reason_of(point) } } else { Change::lift(STOP, false) }
}

/// A keeper that may be behind can have missed a lift as well as a stop, so its list shows nothing.
fn in_force(listed: Overrides) -> Result<Vec<OverrideInForce>, String> {
    listed.not_current.map_or(Ok(listed.overrides.into_iter().filter(|it| it.name == STOP).collect()), Err)
}

pub fn read(client: &Client) -> Result<Sample, String> {
    let as_of = Instant::now();
    let stops = in_force(client.overrides().map_err(|error| error.to_string())?)?;
    Ok(Sample { value: f64::from(!stops.is_empty()), as_of })
}

impl StopPoint {
    pub fn is_kept_on(&self) -> bool {
        lock(&self.0).is_kept_on
    }

    /// Makes a command the point's last, unless it is too late.
    fn take_turn<T>(&self, origin: Origin, deadline: Instant, then: impl FnOnce(&mut Last) -> T) -> Option<T> {
        let mut last = lock(&self.0);
        (Instant::now() < deadline && Some(origin.received) >= last.received).then(|| {
            last.received = Some(origin.received);
            then(&mut last)
        })
    }

    /// A first stop waits for no question.
    pub fn give(&self, keepers: &dyn Keepers, point: &Point, origin: Origin, deadline: Instant) -> Verdict {
        let stop = change_for(point, true);
        let begin = |last: &mut Last| {
            last.under_way += 1;
            last.clone()
        };
        let Some(Last { done, took, .. }) = self.take_turn(origin, deadline, begin) else {
            return refuse(origin.master, &stop, TOO_LATE);
        };
        let patience = ASK_FOR.max(2 * took).min(deadline.saturating_duration_since(Instant::now()) / 2);
        let is_repeated = matches!(done, Done::Stopped | Done::PerhapsStopped(..));
        let stops = is_repeated.then(|| in_force(keepers.overrides(Instant::now() + patience)?).ok()).flatten();
        if let Some(since) =
            stops.iter().flatten().filter(|it| is_own(it, keepers, point)).map(|it| it.since_unix_s).max()
        {
            let mut last = lock(&self.0);
            last.given.extend(stops.iter().flatten().filter(|it| is_own(it, keepers, point)).map(|it| it.id.clone()));
            last.under_way -= 1;
            return if since.is_some() { Verdict::Saved } else { Verdict::Unknown };
        }
        let began = Instant::now();
        let again = match done {
            Done::PerhapsStopped(id, first) if stops.is_none() && began < first + ONE_ID_FOR => {
                Some((keepers.save_again(id, stop.clone(), deadline), first))
            }
            _ => None,
        };
        // The one warning that a stop can have is that it has been lifted since.
        let again = again.filter(|(it, _)| !matches!(it, Outcome::Saved { warnings, .. } if !warnings.is_empty()));
        let (outcome, first) = again.unwrap_or_else(|| {
            let (outcome, id) = keepers.save_stop(stop.clone(), deadline);
            lock(&self.0).given.insert(id);
            (outcome, began)
        });
        let mut last = lock(&self.0);
        last.under_way -= 1;
        match &outcome {
            Outcome::Saved { .. } => (last.done, last.took) = (Done::Stopped, began.elapsed()),
            Outcome::Unknown { id, .. } => {
                last.in_doubt.insert(id.clone());
                last.done = Done::PerhapsStopped(id.clone(), first);
            }
            Outcome::Refused { .. } => {}
        }
        report(origin.master, &stop, &outcome).err().unwrap_or(Verdict::Saved)
    }

    /// It names the stops that it ends, and has read them before any later stop of this point began.
    pub fn lift(&self, keepers: &dyn Keepers, point: &Point, origin: Origin, deadline: Instant) -> Verdict {
        let refuse = |why: &str| refuse(origin.master, &change_for(point, false), why);
        let before = lock(&self.0).clone();
        let stops = match keepers.overrides(deadline).map(in_force) {
            Some(Ok(stops)) => stops,
            Some(Err(why)) => return refuse(&why),
            None => return refuse("no keeper answers"),
        };
        let ids = Vec::from_iter(stops.iter().filter(|it| is_own(it, keepers, point)).map(|it| it.id.clone()));
        let begin = |last: &mut Last| {
            if before.under_way + last.under_way > 0 || last.done != before.done {
                return Err("another command to this point is being saved");
            }
            let (given, others): (Vec<_>, Vec<_>) =
                stops.iter().filter(|it| is_own(it, keepers, point)).partition(|it| last.given.contains(&it.id));
            let newest = given.iter().filter_map(|it| it.since_unix_s).max();
            let are_earlier = last.twins.was_found_by(ids.clone(), origin.arrived)
                || others.iter().all(|it| it.since_unix_s.is_some() && it.since_unix_s <= newest)
                || before.received.is_none() && origin.was_read_at_once();
            if !are_earlier {
                return Err("another outstation may have given its stop after this was sent: send it again");
            }
            (last.done, last.is_kept_on) = (Done::Nothing, stops.len() > ids.len());
            Ok(Vec::from_iter(last.in_doubt.iter().map(|id| (id.clone(), reason_of(point)))))
        };
        let in_doubt = match self.take_turn(origin, deadline, begin) {
            Some(Ok(in_doubt)) => in_doubt,
            Some(Err(why)) => return refuse(why),
            None => return refuse(TOO_LATE),
        };
        let unlisted = in_doubt.chunks(MOST_IN_DOUBT).map(|some| BTreeMap::from_iter(some.iter().cloned()));
        for some in ids.chunks(Change::MOST_LIFTED).map(<[_]>::to_vec).zip_longest(unlisted) {
            let (ids, ended) = some.or_default();
            let lift = Change::Lift { name: STOP.into(), force: false, ids, stops_in_doubt: ended.clone() };
            if let Err(verdict) = report(origin.master, &lift, &keepers.save(lift.clone(), deadline)) {
                return verdict;
            }
            lock(&self.0).in_doubt.retain(|id| !ended.contains_key(id));
        }
        self.take_turn(origin, deadline, |last| last.given.clear());
        if ids.is_empty() && !stops.is_empty() {
            refuse("the stop in force is not this point's")
        } else {
            Verdict::Saved
        }
    }
}

/// An operator may use the outstation's profile too, so its name is not enough.
fn is_own(stop: &OverrideInForce, keepers: &dyn Keepers, point: &Point) -> bool {
    stop.owner == keepers.operator()
        && stop.reason.bytes().take(REASON_BYTES).eq(reason_of(point).bytes().take(REASON_BYTES))
}
