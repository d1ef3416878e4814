//! The changes that an output has lately made. It undoes none on readings that may be older than those that made it.
//!
//! An answer is known to have no older reading in two cases: all its readings were taken after the change, or it has come by the
//! same [route](poletop_protocol::Frame::route). Any other may lack a reading that the device has already been given, however much news it
//! has counted. The output then keeps what it has, and asks for readings from after the change.

use poletop_number::Number;
use poletop_part::OWN_NEWS;
use poletop_plan::{Band, Command, Revision};
use poletop_protocol::timing::LEASE;
use poletop_protocol::{Instant, Remote};

use crate::Source;
use crate::outputs::Port;

#[derive(Clone, Debug, Default)]
pub struct Trail {
    last: Option<Step>,
    /// The last of them that was a value.
    last_value: Option<Step>,
    /// That of the last answer, whether or not it changed anything.
    route: Option<Route>,
    /// Oldest first.
    left: Vec<Left>,
}

/// Where readings have taken an output.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Value(Number),
    /// The rules gave it no value, as they may to stop a device.
    Failsafe,
}

#[derive(Clone, Copy, Debug)]
struct Left {
    /// `None` for the value that an earlier start or another gateway gave it, which may have been any.
    step: Option<Step>,
    to: Step,
    /// It took back a part of another change, on readings that may be older. To guard it would hold up its correction.
    is_suspect: bool,
    /// When, and by what way, the answer came that replaced it.
    at: Instant,
    route: Route,
}

/// A step that would undo a change, on readings that may be older.
#[derive(Clone, Copy)]
pub struct Return {
    /// Readings from after this would settle it.
    pub changed: Instant,
    /// Whether it is to the very value that was left. That is a duplicate actuation, which not even a lapse excuses.
    pub is_exact: bool,
}

/// A route's number means something only under one plan, and from one start of one host.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Route {
    pub plan: Revision,
    pub way: Remote,
    /// That of the answer. Hosts take turns, so one may come after a later one.
    pub id: u64,
    /// The answer's count.
    pub news: u32,
}

impl Step {
    /// A fail-safe is none if it is only for want of a gateway, or keeps one in force. No reading has caused that, and the first
    /// host that can is to end it.
    pub fn of(command: &Command, port: &Port, is_for_want_of_a_gateway: bool) -> Option<Step> {
        let has_a_value = port.last.as_ref().is_some_and(|last| last.source == Source::Rule);
        match *command {
            Command::Set(value) => Some(Step::Value(value)),
            _ => (has_a_value && !is_for_want_of_a_gateway).then_some(Step::Failsafe),
        }
    }
}

impl Route {
    fn follows(self, earlier: Route) -> bool {
        (self.plan, self.way) == (earlier.plan, earlier.way) && self.id >= earlier.id
    }

    /// Whether newer readings account for a step from the `last` answer to this one. Along one route nothing else can. Under a parent
    /// the route changes with nearly every answer, so it is enough that the same host has had news from its own gateways.
    fn has_cause_to_leave(self, last: Route) -> bool {
        let is_same_host = Route { way: Remote { number: last.way.number, ..self.way }, ..self }.follows(last);
        self.follows(last) || is_same_host && self.news.saturating_sub(last.news) > OWN_NEWS / 2
    }
}

impl Left {
    fn passed_through(&self, step: Step) -> bool {
        let (Some(Step::Value(from)), Step::Value(to), Step::Value(value)) = (self.step, self.to, step) else {
            return false;
        };
        from.min(to) < value && value < from.max(to)
    }

    /// Whether the step is on the old side of the middle of this change. Other readings move meanwhile, so a return is seldom exact.
    /// A change within the calm band is noise, and has no sides.
    fn is_undone_at(&self, step: Step) -> bool {
        match (self.step, self.to, step) {
            (Some(Step::Value(from)), Step::Value(to), Step::Value(value)) => {
                let [from, to, value] = [from, to, value].map(Number::millionths);
                !Band::of_setpoint(from).calm.contains(to) && value.abs_diff(from) < value.abs_diff(to)
            }
            (_, to, step) => to == Step::Failsafe && step != to,
        }
    }
}

impl Trail {
    /// Judges a step by an answer that has come by this route, and has no reading from before `oldest`.
    pub fn goes_back(&self, step: Step, route: Route, oldest: Instant) -> Option<Return> {
        let last = self.last.filter(|&last| last != step)?;
        if let Some(changed) = self.repeats(step, route, oldest) {
            return Some(Return { changed, is_exact: true });
        }
        let mut guarded = self.unseen(route, oldest).filter(|left| !left.is_suspect);
        let undone = guarded.rfind(|left| left.is_undone_at(step) && !left.is_undone_at(last))?;
        Some(Return { changed: undone.at, is_exact: false })
    }

    /// The changes whose readings such an answer may lack. None counts if newer readings account for its step.
    fn unseen(&self, route: Route, oldest: Instant) -> impl DoubleEndedIterator<Item = &Left> {
        let has_cause = self.route.is_none_or(|last| route.has_cause_to_leave(last));
        self.left.iter().filter(move |left| !has_cause && oldest <= left.at && !route.follows(left.route))
    }

    /// If some of the answer's readings were taken before the output left this, and another route made that change or any
    /// since: when it last changed. Readings from after then may take it anywhere, so it need ask only once.
    fn repeats(&self, step: Step, route: Route, oldest: Instant) -> Option<Instant> {
        let may_be_it = |left: &Left| left.step.map_or(step != Step::Failsafe, |left| left == step);
        let since = &self.left[self.left.iter().rposition(may_be_it)?..];
        let may_be_older = oldest <= since[0].at && since.iter().any(|left| !route.follows(left.route));
        since.last().filter(|_| may_be_older).map(|left| left.at)
    }

    /// When it was given its first value, if it has had no other. Any change may be a return, and so needs readings from after that.
    pub fn first_given(&self) -> Option<Instant> {
        self.left.last().filter(|left| left.step.is_none()).map(|left| left.at)
    }

    /// Notes where the answer takes this output. A value that ends a fail-safe also replaces the one from before that.
    pub fn follow(&mut self, step: Step, route: Route, oldest: Instant, read_by: Instant) {
        let is_suspect = self.unseen(route, oldest).next_back().is_some_and(|left| left.passed_through(step));
        self.route = Some(route);
        if self.last == Some(step) {
            return;
        }
        let ended_failsafe = self.last.filter(|&last| last == Step::Failsafe);
        let left = ended_failsafe.into_iter().chain(self.last_value).filter(|&left| left != step);
        let left = left.map(Some).chain(self.last.is_none().then_some(None));
        let at = self.left.last().map_or(read_by, |last| read_by.max(last.at));
        self.left.retain(|left| at - left.at < LEASE);
        self.left.extend(left.map(|left| Left { step: left, to: step, is_suspect, at, route }));
        self.last = Some(step);
        self.last_value = self.last.filter(|&last| last != Step::Failsafe).or(self.last_value);
    }
}
