//! Takes each of the controller's device links to its driver: the native one, or SunSpec.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use mio::{Registry, Waker};
use poletop_controller::LinkId;
use poletop_device::{ConnectionId, LinkEvent, ToDevice};
use poletop_sunspec::Driver;
use poletop_trust::Credentials;

use crate::Config;
use crate::links::Links;

pub struct Drivers {
    pub native: Links,
    /// Started only if there are such devices.
    sunspec: Option<Driver>,
    sunspec_gateway: u32,
}

impl Drivers {
    pub fn start(config: &Config, credentials: &Credentials, registry: Registry, waker: Arc<Waker>) -> Result<Drivers> {
        let devices = config.sunspec_devices()?;
        let sunspec = (!devices.is_empty()).then(|| Driver::start(&devices, move || drop(waker.wake())));
        Ok(Drivers {
            native: Links::new(registry, &config.gateways, credentials)?,
            sunspec: sunspec.transpose().context("cannot start the SunSpec driver")?,
            sunspec_gateway: config.sunspec_gateway(),
        })
    }

    pub fn open(&mut self, now: Instant, link: LinkId, gateway: u32) {
        match &mut self.sunspec {
            Some(sunspec) if gateway == self.sunspec_gateway => sunspec.open(ConnectionId(link.0)),
            _ => self.native.open(now, link, gateway),
        }
    }

    pub fn send(&mut self, link: LinkId, messages: Vec<ToDevice>) {
        match &self.sunspec {
            Some(sunspec) if sunspec.has(ConnectionId(link.0)) => sunspec.send(ConnectionId(link.0), messages),
            _ => self.native.send(link, &messages),
        }
    }

    pub fn close(&mut self, link: LinkId) {
        match &mut self.sunspec {
            Some(sunspec) if sunspec.has(ConnectionId(link.0)) => sunspec.close(ConnectionId(link.0)),
            _ => self.native.close(link),
        }
    }

    pub fn read(&mut self, mut report: impl FnMut(LinkId, LinkEvent)) {
        self.native.read(&mut report);
        while let Some((link, event)) = self.sunspec.as_mut().and_then(Driver::poll_event) {
            report(LinkId(link.0), event);
        }
    }
}
