//! One gateway's driver. It decides nothing: writes become the fleet's setpoints, and clients' reports become samples and evidence.

mod ahead;
mod port;
mod rooftop;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use poletop_edge::gateway::{Driver, Waker};
use poletop_edge::now;
use poletop_gateway::{Action, Gateway, Instant, Write};
use poletop_number::Number;
use poletop_plan::write::OwnTimer;
use poletop_plan::{Assignment, DeviceName, ProgramName, Revision};
use poletop_sep2::{Clock, Time};

use self::rooftop::Rooftop;
use crate::declared::Declared;
use crate::directory::Directory;
use crate::shared::{Inbox, Shared, locked};
use crate::tenure::Canvass;

/// A device that has just been listed may be in an assignment that is on its way.
const DELIVERY: Duration = Duration::from_secs(5);

pub struct Rooftops {
    shared: Arc<Shared>,
    name: Arc<str>,
    inbox: Arc<Inbox>,
    waker: Arc<Waker>,
    canvass: Canvass,
    directory: Arc<Directory>,
    declared: Arc<Declared>,
    /// Those that the directory gives it, and any other that it has yet to let go of.
    devices: BTreeMap<DeviceName, Rooftop>,
    /// Those of which the fleet has yet to be told something.
    changed: BTreeSet<DeviceName>,
    let_go: Vec<DeviceName>,
    work: Work,
    /// The number of the last period in which it had the leases renewed.
    renewed: i64,
    ahead: ahead::Published,
}

/// What the assignment has to do with each device.
#[derive(Default)]
struct Work {
    revision: Option<Revision>,
    inputs: HashSet<(DeviceName, Arc<str>)>,
    outputs: HashMap<DeviceName, Vec<(ProgramName, Arc<str>)>>,
    dropped: HashMap<DeviceName, Vec<(Arc<str>, Number)>>,
    shortest_lease: Option<Duration>,
}

/// One moment, on the gateway's clock and by the server's Time.
#[derive(Clone, Copy)]
pub struct Moment {
    pub instant: Instant,
    pub since_1970: Duration,
}

impl Moment {
    pub fn now(clock: Clock) -> Moment {
        // In this order, a pause between the two makes leases end sooner.
        let since_1970 = clock.exact();
        Moment { instant: now(), since_1970 }
    }

    pub fn time(self) -> Time {
        self.since_1970.as_secs() as Time
    }

    /// Rounded down. One that has passed is now.
    fn time_of(self, instant: Instant) -> Time {
        (self.since_1970 + (instant - self.instant)).as_secs() as Time
    }

    /// One that is yet to come is now.
    pub fn instant_of(self, time: Time) -> Instant {
        self.instant - self.since_1970.saturating_sub(Duration::from_secs(time.max(0) as u64))
    }
}

impl Work {
    fn of(assignment: &Assignment) -> Work {
        let mut work = Work { revision: Some(assignment.revision), ..Work::default() };
        for duty in &assignment.duties {
            work.inputs.extend(duty.inputs.iter().map(|it| (it.device.clone(), it.known_name().clone())));
            for output in duty.outputs.iter().filter(|it| it.kind.failsafe().is_some()) {
                work.outputs
                    .entry(output.device.clone())
                    .or_default()
                    .push((duty.program.clone(), output.name.clone()));
                work.shortest_lease = Some(duty.timing.lease().min(work.shortest_lease.unwrap_or(Duration::MAX)));
            }
        }
        for output in assignment.dropped.iter().map(|it| &it.output) {
            let left = output.kind.failsafe().map(|failsafe| (output.name.clone(), failsafe));
            work.dropped.entry(output.device.clone()).or_default().extend(left);
        }
        work
    }
}

impl Rooftops {
    pub fn new(shared: Arc<Shared>, name: Arc<str>, waker: Arc<Waker>) -> Rooftops {
        Rooftops {
            shared,
            canvass: Canvass::new(name.clone()),
            name,
            inbox: Arc::default(),
            waker,
            directory: Arc::default(),
            declared: Arc::default(),
            devices: BTreeMap::new(),
            changed: BTreeSet::new(),
            let_go: Vec::new(),
            work: Work::default(),
            renewed: 0,
            ahead: ahead::Published::default(),
        }
    }

    pub fn inbox(&self) -> Arc<Inbox> {
        self.inbox.clone()
    }

    pub fn must_keep_quiet(&self, gateway: &Gateway) -> bool {
        self.canvass.may_be_ousted(&self.shared.tenure, gateway, now())
    }

    /// Clients see all the writes of one turn at once.
    pub fn finish_the_turn(&mut self, gateway: &mut Gateway) {
        self.canvass.listen(&self.shared.tenure, gateway, !self.devices.is_empty());
        self.follow_the_assignment(gateway);
        if !self.changed.is_empty() {
            self.publish(gateway);
        }
        for device in self.let_go.drain(..) {
            if let Some(rooftop) = self.devices.get_mut(&device) {
                rooftop.forget_outputs(gateway);
            }
            if !self.directory.gives(&self.name, &device) {
                self.devices.remove(&device);
            }
            gateway.handle_let_go(&device);
            drop(self.waker.wake());
        }
    }

    fn take_reports(&mut self, gateway: &mut Gateway) {
        let reports = std::mem::take(&mut *locked(&self.inbox));
        self.follow_the_directory(self.shared.directory(), gateway);
        let moment = Moment::now(self.shared.server.clock());
        for (device, said) in reports {
            if let Some(rooftop) = self.directory.by_lfdi.get(&device).and_then(|it| self.devices.get_mut(&it.name)) {
                rooftop.hear(said, &self.shared.heard, moment);
                rooftop.offer_samples((&self.work.inputs, &self.declared), false, gateway);
            }
        }
    }

    fn follow_the_directory(&mut self, directory: Arc<Directory>, gateway: &mut Gateway) {
        if Arc::ptr_eq(&directory, &self.directory) {
            return;
        }
        for listed in directory.by_gateway.get(&self.name).into_iter().flatten() {
            if !self.devices.contains_key(&listed.name) {
                self.devices.insert(listed.name.clone(), Rooftop::new(listed.name.clone(), now()));
            }
            gateway.handle_own_timer(listed.name.clone(), Some(OwnTimer::default()));
        }
        for (name, rooftop) in &mut self.devices {
            if rooftop.follow(directory.by_name.get(name), &self.shared.heard, now()) {
                self.changed.insert(name.clone());
                rooftop.offer_samples((&self.work.inputs, &self.declared), false, gateway);
            }
        }
        self.devices.retain(|name, it| it.has_outputs() || directory.gives(&self.name, name));
        self.directory = directory;
    }

    fn follow_the_assignment(&mut self, gateway: &mut Gateway) {
        if let Some(assignment) = gateway.assignment().filter(|it| Some(it.revision) != self.work.revision) {
            self.work = Work::of(assignment);
            self.follow_the_programs(gateway);
        }
    }

    fn follow_the_declarations(&mut self, gateway: &mut Gateway) {
        let declared = locked(&self.shared.declared).clone();
        if std::mem::replace(&mut self.declared, declared) != self.declared {
            self.follow_the_programs(gateway);
        }
    }

    fn follow_the_programs(&mut self, gateway: &mut Gateway) {
        self.ahead = ahead::Published::default();
        let wanted = (&self.work.inputs, &*self.declared);
        self.devices.values_mut().for_each(|it| it.offer_samples(wanted, true, gateway));
    }

    fn publish(&mut self, gateway: &mut Gateway) {
        let (shared, has_its_overrides) = (self.shared.clone(), gateway.has_its_overrides());
        let ahead_s = locked(&shared.config).ahead_s;
        self.follow_the_declarations(gateway);
        let mut fleet = shared.server.fleet();
        self.follow_the_directory(shared.directory(), gateway);
        let (moment, changed) = (Moment::now(shared.server.clock()), std::mem::take(&mut self.changed));
        let claims = |device: &DeviceName| self.work.outputs.get(device).filter(|_| changed.contains(device));
        let rows = ahead::columns_of(gateway, &self.declared, |device| claims(device).map(Vec::as_slice));
        let mut has_made_good = None;
        for name in &changed {
            let Some(rooftop) = self.devices.get_mut(name) else { continue };
            let is_known = |rooftop: &Rooftop, has_made_good: &mut Option<bool>| match self.work.outputs.get(name) {
                Some(outputs) => outputs.iter().all(|(_, output)| rooftop.has_written(output)),
                // Only a permit that names it says that the assignment is not from before it came.
                None => {
                    moment.instant - rooftop.listed_since >= DELIVERY
                        && gateway.is_permitted(name)
                        && *has_made_good.get_or_insert_with(|| gateway.has_made_good_its_last_start())
                }
            };
            if !rooftop.is_published && has_its_overrides && is_known(rooftop, &mut has_made_good) {
                rooftop.begin_to_publish(self.work.dropped.get(name).map_or(&[], Vec::as_slice));
            }
            rooftop.publish(&mut fleet, (rows.get(name).map_or(&[], Vec::as_slice), ahead_s), moment);
        }
    }

    /// A calm scope renews a lease when a sixth of it is left, but a control must last through the next poll, and the one after if
    /// it can. The gateways of a site ask together, so that one wave serves them all.
    fn renew_leases(&mut self, gateway: &mut Gateway) {
        let (Some(lease), Some(site)) = (self.work.shortest_lease, gateway.assignment().map(|it| it.site)) else {
            return;
        };
        let with_outputs = self.devices.values().filter(|it| it.has_outputs());
        let Some(period) = with_outputs.filter_map(|it| it.oldest_lease(lease)).min() else { return };
        let (now, period) = (now(), period.as_micros() as i64);
        let number = (now.0 + (site.home().0 % period as u64) as i64) / period;
        if std::mem::replace(&mut self.renewed, number) != number {
            gateway.renew_leases(now);
        }
    }

    fn take(&mut self, write: Write) {
        let moment = Moment::now(self.shared.server.clock());
        self.rooftop(&write.device.clone()).port(&write.output.clone()).take(write, moment.time());
    }

    /// The fleet will be told of it.
    fn rooftop(&mut self, device: &DeviceName) -> &mut Rooftop {
        self.changed.insert(device.clone());
        self.devices.entry(device.clone()).or_insert_with(|| {
            let mut rooftop = Rooftop::new(device.clone(), now());
            rooftop.follow(self.directory.by_name.get(device), &self.shared.heard, now());
            rooftop
        })
    }
}

impl Driver for Rooftops {
    /// Its samples wait for the chores, so that a second's worth cost one frame and one save.
    fn hand_samples_to(&mut self, gateway: &mut Gateway) {
        self.follow_the_directory(self.shared.directory(), gateway);
    }

    fn carry_out(&mut self, action: Action) {
        let time = self.shared.server.clock().now();
        match action {
            Action::Write(write) | Action::WriteUnlessHigher(write) | Action::EndLease { write, .. } => {
                self.take(write)
            }
            Action::Renew { device, output, expires, .. } => self.rooftop(&device).port(&output).renew(expires),
            Action::Bound { device, output, allowed } => self.rooftop(&device).port(&output).bound(allowed, time),
            Action::Watch { device, output } => self.rooftop(&device).port(&output).watch(),
            Action::LetGo(device) => self.let_go.push(device),
            // A client never shows that it has no setpoint, and takes no `hold` command. An output that is left alone keeps its default.
            _ => {}
        }
    }

    fn do_chores(&mut self, gateway: &mut Gateway) {
        self.follow_the_declarations(gateway);
        self.take_reports(gateway);
        self.canvass.ask(&self.shared.tenure, gateway, !self.devices.is_empty(), now());
        self.renew_leases(gateway);
        let (moment, ahead_s) = (Moment::now(self.shared.server.clock()), locked(&self.shared.config).ahead_s);
        let are_rows_due = self.ahead.is_due(gateway, ahead_s, moment.time());
        let fleet = self.shared.server.fleet();
        self.devices.values_mut().for_each(|rooftop| rooftop.look_at(&fleet));
        drop(fleet);
        for (name, rooftop) in &mut self.devices {
            rooftop.report(&self.work.inputs, gateway, moment);
            if rooftop.date_its_settings(moment) {
                rooftop.offer_samples((&self.work.inputs, &self.declared), false, gateway);
            }
            if are_rows_due || !rooftop.is_published {
                self.changed.insert(name.clone());
            }
        }
        let lacks_a_permit = |(name, it): (&DeviceName, &Rooftop)| {
            let has_waited = !it.is_published && moment.instant - it.listed_since >= DELIVERY;
            has_waited && self.directory.gives(&self.name, name) && !gateway.is_permitted(name)
        };
        let is_wanted = self.devices.iter().any(lacks_a_permit);
        gateway.want_a_permit(is_wanted);
    }

    fn failing_outputs(&self) -> usize {
        self.devices.values().map(Rooftop::failing_outputs).sum()
    }
}
