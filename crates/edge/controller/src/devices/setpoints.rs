//! Writing setpoints: in order, never twice, and each as a lease.
//!
//! Nothing here is remembered across a failover. The claim returns what is in force, and the next version follows it.

use poletop_device::{DeviceTime, InForce, Setpoint, Source, ToDevice};
use poletop_number::Number;
use poletop_plan::{Output, Revision};

use super::{Claim, Device, Devices, OutputState, Port};
use crate::outside::Outside;
use crate::timing::{LEASE, RESEND, SHORTEST_NEW_LEASE};
use crate::{Instant, Trace};

/// What the setpoints of one answer share.
pub struct Lease {
    pub revision: Revision,
    pub choice: u64,
    pub answer: u64,
    pub expires: Instant,
    /// For an output that has left the site.
    pub expires_if_leaving: Instant,
    /// A fail-safe in this answer only means that the root was not heard.
    pub partial: bool,
}

/// A setpoint before it has a version and an expiry on the device's clock.
struct Wish {
    revision: Revision,
    value: Number,
    source: Source,
    failsafe: Number,
    expires: Instant,
}

impl Wish {
    fn failsafe(revision: Revision, failsafe: Number, now: Instant) -> Wish {
        Wish { revision, value: failsafe, source: Source::Failsafe, failsafe, expires: now + LEASE }
    }
}

impl Devices {
    pub fn serve(
        &mut self,
        lease: &Lease,
        outputs: &[Output],
        ports: &[Port],
        values: &[Option<Number>],
        out: &mut Outside,
    ) {
        if lease.expires <= out.now {
            out.counters.late_answers += 1;
            return;
        }
        let mut served: Vec<(DeviceTime, (u32, u64, Number))> = Vec::new();
        for (index, ((output, &port), value)) in outputs.iter().zip(ports).zip(values).enumerate() {
            let (revision, Some(failsafe)) = (lease.revision, output.kind.failsafe()) else { continue };
            let OutputState { served: latest, is_current, .. } = &mut self.devices[port.device].outputs[port.index];
            let expires = if *is_current { lease.expires } else { lease.expires_if_leaving };
            let wish = match *value {
                // The node answered a later choice alone, and this output needed nothing from above.
                _ if (revision, lease.choice) < *latest => continue,
                Some(_) if expires <= out.now => continue,
                Some(value) => Wish { revision, value, source: Source::Rule, failsafe, expires },
                // The root may come back, or a new plan take over. An output that has left the site can expect neither.
                None if lease.partial && *is_current => continue,
                None => Wish::failsafe(revision, failsafe, out.now),
            };
            *latest = (revision, lease.choice);
            if let Some(sent) = self.actuate(port, &wish, out).filter(|_| out.tracing && value.is_some()) {
                served.push((sent.expires, (index as u32, sent.version, sent.value)));
            }
        }
        for group in served.chunk_by(|a, b| a.0 == b.0) {
            let outputs = group.iter().map(|&(_, output)| output).collect();
            out.trace(|| Trace::Served { answer: lease.answer, expires: group[0].0, outputs });
        }
    }

    /// A device that has never had a setpoint, or has lapsed to another program's fail-safe, is given this one.
    pub fn ensure_failsafe(&mut self, port: Port, revision: Revision, failsafe: Number, out: &mut Outside) {
        let in_force = self.devices[port.device].outputs[port.index].in_force;
        if in_force
            .is_none_or(|held| held.lapsed && held.setpoint.revision < revision && held.setpoint.failsafe != failsafe)
        {
            self.actuate(port, &Wish::failsafe(revision, failsafe, out.now), out);
        }
    }

    /// Whether the output has not yet passed from a part of this revision to its successor, here or at another site.
    pub fn relies_on(&self, port: Port, revision: Revision, handing_over: bool) -> bool {
        let device = &self.devices[port.device];
        let output = &device.outputs[port.index];
        !device.claim.is_denied()
            && (output.is_current || handing_over)
            && output.in_force.is_some_and(|held| held.setpoint.revision == revision)
    }

    /// What is in force, if this wrote or renewed it.
    fn actuate(&mut self, port: Port, wish: &Wish, out: &mut Outside) -> Option<Setpoint> {
        let device = &mut self.devices[port.device];
        let Claim::Held(channel) = device.claim else { return None };
        let (link, state, output) = (&mut self.links[device.link], &mut device.outputs[port.index], port.index as u8);
        let expires = link.device_time(wish.expires)?;
        let &Wish { revision, value, source, failsafe, .. } = wish;

        let version = match &mut state.in_force {
            None => 1,
            Some(held) if held.setpoint.revision > revision => {
                // Either a newer part here has taken the output, or this whole slice is out of date.
                out.behind |= held.setpoint.revision > device.revision;
                return None;
            }
            Some(InForce { setpoint: held, lapsed: false })
                if (held.revision, held.value, held.source) == (revision, value, source) =>
            {
                if expires.0 < held.expires.0.saturating_add(RESEND.as_micros() as u64) {
                    return None;
                }
                held.expires = expires;
                out.counters.renewals += 1;
                link.send(ToDevice::Renew { channel, output, version: held.version, expires });
                return Some(*held);
            }
            Some(held) if held.lapsed && wish.expires - out.now < SHORTEST_NEW_LEASE => return None,
            Some(held) => held.setpoint.version.checked_add(1)?,
        };
        let setpoint = Setpoint { revision, version, value, source, failsafe, expires };
        state.in_force = Some(InForce { setpoint, lapsed: false });
        out.counters.writes += 1;
        link.send(ToDevice::Write { channel, output, setpoint });
        Some(setpoint)
    }
}

impl Device {
    pub(super) fn hear_lapsed(&mut self, output: u8, version: u64) {
        if let Some(held) = self.outputs.get_mut(usize::from(output)).and_then(|output| output.in_force.as_mut()) {
            held.lapsed |= held.setpoint.version == version;
        }
    }
}
