//! All that a driver knows of one device.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use poletop_gateway::{Gateway, Instant};
use poletop_number::Number;
use poletop_plan::DeviceName;
use poletop_plan::vocabulary::VOLTAGE;
use poletop_protocol::report::{Trouble, TroubleKind};
use poletop_sep2::{Fleet, Time};

use super::port::{Contact, Port};
use super::{Moment, ahead};
use crate::declared::Declared;
use crate::directory::Listed;
use crate::heard::Heard;
use crate::shared::Said;
use crate::telemetry::{RATING, Telemetry};

type Inputs = HashSet<(DeviceName, Arc<str>)>;

pub struct Rooftop {
    name: DeviceName,
    listed: Option<Arc<Listed>>,
    /// With its present LFDI.
    pub listed_since: Instant,
    /// Whether its client may read its controls.
    pub is_published: bool,
    ports: Vec<Port>,
    telemetry: Arc<Telemetry>,
    /// When each input's sample arrived, of those that the gateway has been given.
    offered: Vec<(Arc<str>, Instant)>,
    /// Since when it has been seen to be registered, and its last poll.
    registered: Option<Instant>,
    polled: Option<Time>,
    /// A client puts its settings when they change, so they held at this poll.
    settled: Instant,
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
            telemetry: Arc::default(),
            offered: Vec::new(),
            registered: None,
            polled: None,
            settled: Instant::LONG_AGO,
            told: None,
        }
    }

    /// Says whether its row has changed. With another LFDI it is other equipment.
    pub fn follow(&mut self, listed: Option<&Arc<Listed>>, heard: &Heard, now: Instant) -> bool {
        let old = std::mem::replace(&mut self.listed, listed.cloned());
        if old.as_ref().map(|it| it.lfdi()) != listed.map(|it| it.lfdi()) {
            (self.listed_since, self.registered, self.polled, self.settled) = (now, None, None, Instant::LONG_AGO);
            self.telemetry = listed.map(|it| heard.of(it.lfdi())).unwrap_or_default();
            self.offered.clear();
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

    pub fn publish(&self, fleet: &mut Fleet, (rows, ahead_s): (&[ahead::Column], u32), moment: Moment) {
        let Some(listed) = self.listed.as_ref().filter(|_| self.is_published) else { return };
        let device = listed.lfdi();
        // Only a later gateway's write can be in the way, or none at all for an output that was dropped.
        let setpoints = self.ports.iter().filter_map(|port| port.setpoint(moment));
        setpoints.for_each(|(output, setpoint)| drop(fleet.write(device, output, setpoint)));
        let periods = ahead::periods(&self.ports, rows, (moment.time(), ahead_s), listed);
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

    pub fn hear(&mut self, said: Said, heard: &Heard, moment: Moment) {
        let Some(listed) = &self.listed else { return };
        for port in &mut self.ports {
            said.responses.iter().for_each(|(values, status)| port.hear_response(values, *status, moment.time()));
            said.telemetry.iter().for_each(|telemetry| port.hear_telemetry(telemetry, &listed.row));
        }
        // A device that has just come from another gateway may have been given a later one already.
        self.telemetry = heard.of(listed.lfdi());
    }

    /// Gives the gateway each new sample that anyone can ask for. If the programs `have_changed`, so may the lives of the others.
    pub fn offer_samples(&mut self, (read, declared): (&Inputs, &Declared), have_changed: bool, gateway: &mut Gateway) {
        let Some(row) = self.listed.as_ref().map(|it| &it.row) else { return };
        // An average is a whole period old when it comes, and the next may be half a period late.
        let oldest = Duration::from_secs((row.post_s * 5 / 2 + 2 * row.clock_error_s + 1).into());
        for sample in &self.telemetry.samples {
            let held = if *sample.input.name == *RATING { self.settled } else { Instant::LONG_AGO };
            let own = (sample.input.name.clone(), sample.arrived.max(held));
            let (name, is_new) = ((self.name.clone(), own.0.clone()), !self.offered.contains(&own));
            // An assignment can come before the keepers' word of its program.
            if (have_changed || is_new)
                && let Some(fresh) = declared.fresh(&name.1).or_else(|| read.contains(&name).then_some(oldest))
                && let Some(sensor) = gateway.slow_sensor(&name, &sample.input.columns, oldest.max(fresh))
                && is_new
            {
                gateway.handle_sample_within(sensor, sample.taken.max(held)..=own.1, &sample.values);
                self.offered.retain(|(input, _)| *input != own.0);
                self.offered.push(own);
            }
        }
    }

    /// Says whether its settings have a new date. They get one as often as it posts.
    pub fn date_its_settings(&mut self, moment: Moment) -> bool {
        let Some((listed, polled)) = self.listed.as_ref().zip(self.polled) else { return false };
        let due = self.settled + Duration::from_secs(listed.row.post_s.into());
        Some(moment.instant_of(polled)).filter(|&polled| due <= polled).map(|polled| self.settled = polled).is_some()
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
