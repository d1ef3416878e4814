//! What can happen next, within bounds, and what must hold.

use stateright::{Model, Property};

use crate::Flaw;
use crate::gateway::{FromDevice, Judge, ToDevice};
use crate::site::{Bid, Connection, INVERTER, Site};

pub const ONE_WRITER: &str = "only the last to claim a device writes to it";
pub const IN_ORDER: &str = "versions rise";
pub const NO_DUPLICATE: &str = "a setpoint in force is not actuated again";
pub const SETTLES: &str = "once all has been heard, one host at most holds the site";
pub const FAILS_OVER: &str = "a standby goes on from another's version";

/// How many more there may be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    /// Takeovers and raised epochs.
    pub bids: u8,
    /// Writes and renewals.
    pub setpoints: u8,
    /// Restarts and broken connections.
    pub faults: u8,
}

#[derive(Clone, Copy, Debug)]
pub struct Ownership {
    pub hosts: usize,
    pub devices: usize,
    pub budget: Budget,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Bid(usize, Bid),
    GiveWay(usize),
    Actuate(usize, bool),
    Restart(usize),
    Reconnect { host: usize, device: usize },
    Land { connection: usize, is_late: bool },
    Hear { connection: usize, is_alive: bool },
    Lapse,
}

fn steps_of_host(site: &Site, host: usize, steps: &mut Vec<Step>) {
    if site.hosts[host].epoch.is_none() {
        steps.extend([Bid::Guess, Bid::FromMemory, Bid::AfterPeeking].map(|bid| Step::Bid(host, bid)));
        return;
    }
    // A heartbeat makes a holder give way or bid higher.
    steps.extend([Step::GiveWay(host), Step::Bid(host, Bid::FromMemory), Step::Restart(host)]);
    steps.extend((0..site.devices.len()).map(|device| Step::Reconnect { host, device }));
    if site.may_actuate(host) {
        steps.push(Step::Actuate(host, false));
        // The two values are alike, so the first write of all needs only one.
        steps.extend(site.hosts[host].in_force.map(|_| Step::Actuate(host, true)));
    }
}

fn steps_of_connection(link: &Connection, connection: usize, steps: &mut Vec<Step>) {
    if let Some((_, message)) = link.to_device.front() {
        steps.push(Step::Land { connection, is_late: false });
        steps.extend(matches!(message, ToDevice::Write { .. }).then_some(Step::Land { connection, is_late: true }));
    }
    if let Some(message) = link.to_host.front() {
        steps.push(Step::Hear { connection, is_alive: true });
        steps
            .extend(matches!(message, FromDevice::Closed { .. }).then_some(Step::Hear { connection, is_alive: false }));
    }
}

fn judge((site, _): &(Site, Budget)) -> &Judge {
    &site.devices[INVERTER].judge
}

impl Model for Ownership {
    type State = (Site, Budget);
    type Action = Step;

    fn init_states(&self) -> Vec<Self::State> {
        vec![(Site::new(self.hosts, self.devices, self.flaw), self.budget)]
    }

    fn actions(&self, state @ (site, _): &Self::State, steps: &mut Vec<Step>) {
        (0..self.hosts).for_each(|host| steps_of_host(site, host, steps));
        site.connections.iter().enumerate().for_each(|(at, link)| steps_of_connection(link, at, steps));
        steps.extend(judge(state).held.map(|_| Step::Lapse));
    }

    fn next_state(&self, (site, budget): &Self::State, step: Step) -> Option<Self::State> {
        let mut left = *budget;
        match step {
            Step::Bid(..) => left.bids = left.bids.checked_sub(1)?,
            Step::Actuate(..) => left.setpoints = left.setpoints.checked_sub(1)?,
            Step::Restart(_) | Step::Reconnect { .. } => left.faults = left.faults.checked_sub(1)?,
            _ => {}
        }
        let mut site = site.clone();
        match step {
            Step::Bid(host, bid) => site.bid(host, bid),
            Step::GiveWay(host) => site.give_way(host),
            Step::Actuate(host, value) => site.actuate(host, value),
            Step::Restart(host) => site.restart(host),
            Step::Reconnect { host, device } => site.reconnect(host, device),
            Step::Land { connection, is_late } => site.land(connection, is_late),
            Step::Hear { connection, is_alive } => {
                left.bids = left.bids.checked_sub(site.hear(connection, is_alive).into())?;
            }
            Step::Lapse => site.lapse(),
        }
        Some((site, left))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_WRITER, |_, state| !judge(state).second_writer),
            Property::always(IN_ORDER, |_, state| !judge(state).out_of_order),
            Property::always(NO_DUPLICATE, |_, state| !judge(state).duplicate),
            Property::always(SETTLES, |_, (site, _): &Self::State| {
                !site.connections.iter().all(Connection::is_idle)
                    || site.hosts.iter().filter(|host| host.epoch.is_some()).count() <= 1
            }),
            Property::sometimes(FAILS_OVER, |_, state @ (site, _): &Self::State| {
                let wrote = |host: usize, version| site.hosts[host].in_force.is_some_and(|it| it.version == version);
                wrote(0, 1) && wrote(1, 2) && judge(state).version == 2
            }),
        ]
    }
}
