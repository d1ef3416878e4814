//! All that a driver knows of one device.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use poletop_gateway::{Gateway, Instant};
use poletop_number::Number;
use poletop_plan::DeviceName;
use poletop_plan::schedule::Row;
use poletop_plan::vocabulary::VOLTAGE;
use poletop_protocol::report::{Trouble, TroubleKind};
use poletop_sep2::{Fleet, Lfdi, Report, Time};

use super::port::{Contact, Port};
use super::telemetry::{Stored, Telemetry};
use super::{Moment, ahead};
use crate::declared::Declared;
use crate::directory::Listed;

type Inputs = HashSet<(DeviceName, Arc<str>)>;

pub struct Rooftop {
    name: DeviceName,
    listed: Option<Arc<Listed>>,
    /// With its present LFDI.
    pub listed_since: Instant,
    /// Whether its client may read its controls.
    pub is_published: bool,
    ports: Vec<Port>,
    telemetry: Telemetry,
    /// Since when it has been seen to be registered, and its last poll.
    registered: Option<Instant>,
    polled: Option<Time>,
    told: Option<&'static str>,
}

impl Rooftop {
    pub fn new(name: DeviceName, now: Instant) -> Rooftop {
        Rooftop {
            name,
            listed: None,
            listed_since: now,
            is_published: false,
            ports: Vec::new(),
            telemetry: Telemetry::default(),
            registered: None,
            polled: None,
            told: None,
        }
    }

    /// Says whether its row has changed. With another LFDI it is other equipment, which has yet to say anything.
    pub fn follow(&mut self, listed: Option<&Arc<Listed>>, now: Instant) -> bool {
        let old = std::mem::replace(&mut self.listed, listed.cloned());
        if old.as_ref().map(|it| it.lfdi()) != listed.map(|it| it.lfdi()) {
            (self.listed_since, self.telemetry, self.registered, self.polled) = (now, Telemetry::default(), None, None);
            self.ports.iter_mut().for_each(Port::forget_the_device);
        }
        // The fleet may have dropped it and taken it again between two looks.
        listed.is_some()
    }

    pub fn port(&mut self, name: &Arc<str>) -> &mut Port {
        let place = self.ports.iter().position(|port| port.name == *name).unwrap_or_else(|| {
            self.ports.push(Port::new(name.clone()));
            self.ports.len() - 1
        });
        &mut self.ports[place]
    }

    pub fn has_outputs(&self) -> bool {
        !self.ports.is_empty()
    }

    pub fn has_written(&self, output: &str) -> bool {
        self.ports.iter().any(|port| *port.name == *output && port.is_written())
    }

    pub fn forget_outputs(&mut self, gateway: &mut Gateway) {
        self.ports.drain(..).for_each(|port| gateway.handle_status(&self.name, &port.name, Ok(())));
        gateway.handle_trouble(self.name.clone(), None);
        (self.is_published, self.told) = (false, None);
    }

    /// A gateway does not write a dropped output again after a restart, since other equipment remembers it.
    pub fn begin_to_publish(&mut self, dropped: &[(Arc<str>, Number)]) {
        dropped.iter().for_each(|(output, failsafe)| self.port(output).left_at = Some(*failsafe));
        self.is_published = true;
    }

    pub fn publish(&self, fleet: &mut Fleet, (rows, ahead_s): (&[&[Row]], u32), moment: Moment) {
        let Some(listed) = self.listed.as_ref().filter(|_| self.is_published) else { return };
        let device = listed.lfdi();
        // Only a later gateway's write can be in the way, or none at all for an output that was dropped.
        let setpoints = self.ports.iter().filter_map(|port| port.setpoint(moment));
        setpoints.for_each(|(output, setpoint)| drop(fleet.write(device, output, setpoint)));
        let periods = ahead::periods(&self.ports, rows, (moment.time(), ahead_s), listed.row.stagger_s);
        if let Err(refused) = fleet.publish(device).and_then(|()| fleet.schedule(device, periods)) {
            tracing::error!("{}: {refused}", self.name);
        }
    }

    /// How old its lease may be when it polls. With the shortest lease that is under half a poll, and with a long one a poll can be missed.
    pub fn oldest_lease(&self, lease: Duration) -> Option<Duration> {
        let row = &self.listed.as_ref()?.row;
        let [poll, error, second] = [row.poll_s, row.clock_error_s, 1].map(|it| Duration::from_secs(it.into()));
        Some((lease.saturating_sub(3 * poll + 2 * error) / 2).max((poll / 2).saturating_sub(second)).max(second))
    }

    pub fn hear(&mut self, report: Report, moment: Moment) {
        let Some(listed) = &self.listed else { return };
        match report {
            Report::Response { values, status, .. } => {
                self.ports.iter_mut().for_each(|port| port.hear_response(&values, status, moment.time()));
            }
            Report::Form(kind, fields) => self.telemetry.hear_form(kind, &fields, &listed.row, moment),
            Report::Readings(readings) => {
                self.telemetry.hear_readings(&readings, &listed.row, moment);
                self.ports.iter_mut().for_each(|port| port.hear_telemetry(&self.telemetry, &listed.row));
            }
        }
    }

    pub fn to_store(&self) -> Option<(Lfdi, Vec<Stored>)> {
        Some((self.listed.as_ref()?.lfdi(), self.telemetry.to_store()))
    }

    pub fn recall(&mut self, left: &mut HashMap<Lfdi, Vec<Stored>>, moment: Moment) {
        if let Some((listed, stored)) = self.listed.as_ref().and_then(|it| Some((it, left.remove(&it.lfdi())?))) {
            self.telemetry.recall(stored, &listed.row, moment);
        }
    }

    /// Gives the gateway each new sample that anyone can ask for. If the programs `have_changed`, so may the lives of the others.
    pub fn offer_samples(&mut self, (read, declared): (&Inputs, &Declared), have_changed: bool, gateway: &mut Gateway) {
        let Some(row) = self.listed.as_ref().map(|it| &it.row) else { return };
        // An average is a whole period old when it comes, and the next may be half a period late.
        let oldest = Duration::from_secs((row.post_s * 5 / 2 + 2 * row.clock_error_s + 1).into());
        for sample in self.telemetry.samples.iter_mut().filter(|it| have_changed || !it.is_offered) {
            let name = (self.name.clone(), sample.input.name.clone());
            // An assignment can come before the keepers' word of its program.
            if let Some(fresh) = declared.fresh(&name.1).or_else(|| read.contains(&name).then_some(oldest))
                && let Some(sensor) = gateway.slow_sensor(&name, &sample.input.columns, oldest.max(fresh))
                && !std::mem::replace(&mut sample.is_offered, true)
            {
                gateway.handle_sample_within(sensor, sample.taken..=sample.arrived, &sample.values);
            }
        }
    }

    pub fn look_at(&mut self, fleet: &Fleet) {
        let polled = self.listed.as_ref().and_then(|it| fleet.last_poll(it.lfdi()).ok());
        self.registered = polled.map(|_| self.registered.unwrap_or_else(poletop_edge::now));
        self.polled = polled.flatten();
    }

    /// Tells the gateway whatever has changed of what operators are shown.
    pub fn report(&mut self, read: &Inputs, gateway: &mut Gateway, moment: Moment) {
        let contact = match (&self.listed, self.registered) {
            (None, _) => Contact::Lost("the grid model gives it no `sep2`, so it cannot be this gateway's"),
            (_, None) => Contact::Lost("it has not registered"),
            (Some(listed), Some(since)) => {
                let silence = moment.instant - self.polled.map_or(since, |at| moment.instant_of(at));
                let two_polls_and_a_half = Duration::from_millis(2_500 * u64::from(listed.row.poll_s) + 2_000);
                if silence < two_polls_and_a_half {
                    Contact::Polled(self.polled)
                } else {
                    Contact::Lost("it has missed two polls")
                }
            }
        };
        self.ports.iter_mut().for_each(|port| port.report(&self.name, contact, &self.telemetry, gateway));

        let lacks_volts =
            self.listed.as_ref().is_some_and(|it| it.row.nominal_v.is_none()) && self.telemetry.has_volts();
        let trouble = match contact {
            Contact::Lost(why) if self.registered.is_none() => Some(why),
            _ if lacks_volts && read.contains(&(self.name.clone(), VOLTAGE.into())) => {
                Some("it has no `nominal_v` in the grid model, so it gives no `voltage`")
            }
            _ => self.telemetry.trouble,
        };
        if std::mem::replace(&mut self.told, trouble) != trouble {
            let trouble = trouble.map(|why| Trouble { why: why.into(), kind: TroubleKind::Unread });
            gateway.handle_trouble(self.name.clone(), trouble);
        }
    }

    pub fn failing_outputs(&self) -> usize {
        self.ports.iter().filter(|port| port.is_failing()).count()
    }
}
