//! Passes samples from the drivers to the gateway and writes the other way, and follows the list of equipment.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use mio::Waker;
use poletop_drivers::{Drivers, Event, Status};
use poletop_gateway::{Action, Gateway, Write};
use poletop_plan::DeviceName;
use poletop_protocol::report::{Trouble, TroubleKind};

use super::config::folder_of;
use super::{Config, Driver};
use crate::clock::{for_drivers, from_drivers};

/// How long a gateway that is stopping waits for its equipment to take the last writes. A slow inverter needs several
/// requests for each, and the systemd unit allows 10 s.
pub const LONGEST_FLUSH: Duration = Duration::from_secs(8);

pub struct Equipment {
    drivers: Drivers,
    config_file: PathBuf,
    /// The configuration's text when it was last applied.
    applied: String,
    /// The mistake that was last logged, while the file still has one.
    mistake: Option<String>,
    failing: BTreeSet<(DeviceName, Arc<str>)>,
    has_too_many_inputs: bool,
}

impl Equipment {
    pub fn start(config_file: &Path, config: &Config, waker: Arc<Waker>) -> Result<Equipment> {
        let folder = folder_of(config_file);
        let drivers =
            Drivers::start(&config.equipment(), folder, &folder.join(&config.data), move || drop(waker.wake()))?;
        let (applied, mistake, failing, has_too_many_inputs) = Default::default();
        Ok(Equipment { drivers, config_file: config_file.to_owned(), applied, mistake, failing, has_too_many_inputs })
    }

    /// Applies the file's list of equipment if the file has changed. With a mistake in it, the old list stays.
    fn reload(&mut self) {
        let mistake = self.apply_file().err().map(|error| format!("{error:#}"));
        if let Some(mistake) = mistake.as_ref().filter(|_| mistake != self.mistake) {
            tracing::error!("cannot follow the list of equipment: {mistake}");
        }
        self.mistake = mistake;
    }

    fn apply_file(&mut self) -> Result<()> {
        let text = std::fs::read_to_string(&self.config_file).unwrap_or_default();
        if text != self.applied || text.is_empty() {
            let equipment = Config::read(&self.config_file)?.equipment();
            self.drivers.reconfigure(&equipment, folder_of(&self.config_file))?;
            tracing::info!(units = equipment.sunspec.len() + equipment.modbus.len(), "read the list of equipment");
            self.applied = text;
        }
        Ok(())
    }

    fn hand_status_to(&mut self, gateway: &mut Gateway, name: (DeviceName, Arc<str>), status: &Status) {
        let (device, output) = &name;
        match status {
            Status::Written => gateway.handle_status(device, output, Ok(())),
            Status::Exceeded => gateway.handle_excess(device, output),
            failure => gateway.handle_status(device, output, Err(failure.to_string())),
        }
        if *status != Status::Written {
            tracing::warn!("{device} {output}: {status}");
            self.failing.insert(name);
        } else if self.failing.remove(&name) {
            tracing::info!("{device} {output}: written");
        }
    }
}

impl Driver for Equipment {
    fn hand_samples_to(&mut self, gateway: &mut Gateway) {
        while let Some(event) = self.drivers.poll_event() {
            match event {
                Event::Samples(samples) => {
                    for sample in samples {
                        let name = (sample.device, sample.input);
                        let taken = from_drivers(sample.taken) - sample.before_boot..=from_drivers(sample.arrived);
                        if gateway.is_overtaken(&name, &sample.columns, &taken) {
                            continue;
                        }
                        let sensor = match sample.shown_for {
                            Some(age) => gateway.slow_sensor(&name, &sample.columns, age),
                            None => gateway.sensor(&name.0, &name.1, &sample.columns),
                        };
                        if let Some(sensor) = sensor {
                            gateway.handle_sample_within(sensor, taken, &sample.values);
                        } else if !std::mem::replace(&mut self.has_too_many_inputs, true) {
                            tracing::warn!(
                                "the equipment has too many inputs, so new ones that no program reads are ignored"
                            );
                        }
                    }
                }
                Event::Delivery { device, output, version, sending } => {
                    gateway.handle_delivery(&device, &output, version, sending);
                }
                Event::LateRenewal { device, output, version } => {
                    gateway.handle_late_renewal(&device, &output, version)
                }
                Event::Evidence { device, output, evidence } => gateway.handle_evidence(&device, &output, evidence),
                Event::Found { device, output, held } => gateway.handle_found(&device, &output, held),
                Event::Trouble(device, trouble) => {
                    let kind = |kind| match kind {
                        poletop_drivers::TroubleKind::Unread => TroubleKind::Unread,
                        poletop_drivers::TroubleKind::TooSlow => TroubleKind::TooSlow,
                        poletop_drivers::TroubleKind::Stranger => TroubleKind::Stranger,
                    };
                    gateway.handle_trouble(device, trouble.map(|it| Trouble { why: it.why, kind: kind(it.kind) }));
                }
                Event::WriteOnly(outputs) => gateway.set_write_only(move |device, output| {
                    outputs.get(device).is_some_and(|outputs| outputs.iter().any(|it| **it == *output))
                }),
                Event::OwnTimer(device, timer) => gateway.handle_own_timer(device, timer),
                Event::Clamps(clamps) => gateway.set_clamps(clamps),
                Event::Moved { device, output, version, value } => gateway.handle_move(device, output, version, value),
                Event::LetGo(device) => {
                    let first = (device.clone(), Arc::from(""));
                    while let Some(its) = self.failing.range(&first..).next().filter(|it| it.0 == device).cloned() {
                        self.failing.remove(&its);
                    }
                    gateway.handle_let_go(&device);
                }
                Event::Status { device, output, status } => self.hand_status_to(gateway, (device, output), &status),
            }
        }
    }

    fn carry_out(&mut self, action: Action) {
        let (drivers, theirs) = (&self.drivers, |write: Write| write.map_expiry(for_drivers));
        match action {
            Action::Write(write) => drivers.write(theirs(write)),
            Action::WriteIfVacant(write) => drivers.write_if_vacant(theirs(write)),
            Action::WriteUnlessHigher(write) => drivers.write_unless_higher(theirs(write)),
            Action::EndLease { write, may_raise } => drivers.end_lease(theirs(write), may_raise),
            Action::Bound { device, output, allowed } => drivers.bound(device, output, allowed),
            Action::Watch { device, output } => drivers.watch(device, output),
            Action::LeaveAlone { device, output } => drivers.leave_alone(device, output),
            Action::Renew { device, output, expires, taken } => {
                drivers.renew(&device, &output, for_drivers(expires), taken.map(for_drivers));
            }
            Action::Recorded { device, output, version, sending } => {
                drivers.note_recorded(device, output, version, sending);
            }
            Action::WaitForFailsafes(devices) => drivers.wait_for_failsafes(devices),
            Action::LetGo(device) => drivers.let_go(device),
            _ => {}
        }
    }

    fn do_chores(&mut self, gateway: &mut Gateway) {
        self.reload();
        if gateway.has_made_good_its_last_start() {
            self.drivers.note_start_is_over();
        }
    }

    fn flush(&self) {
        if !self.drivers.finish(LONGEST_FLUSH) {
            tracing::warn!("some equipment has not taken its last write, and is left to its own timer");
        }
    }

    fn failing_outputs(&self) -> usize {
        self.failing.len()
    }

    fn is_config_refused(&self) -> bool {
        self.mistake.is_some()
    }
}
