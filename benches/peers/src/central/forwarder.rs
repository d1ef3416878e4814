//! A forwarder's decisions, with no I/O. All it knows of the program is each feeder's limit.

use std::time::Duration;

use poletop_language::Number;
use poletop_record::Time;

use super::wire::{Batch, Orders};
use crate::devices::{Device, Devices};
use crate::field::{Heard, READING_LIFE};

/// Orders that waited in a stalled link until they had less left than this are not written.
const SHORTEST_LEASE: Duration = Duration::from_millis(300);

pub struct Forwarder<Origin> {
    pub devices: Devices<Origin>,
    parts: Vec<PartState>,
}

struct PartState {
    over: bool,
    /// Of the last orders, if none before them were missed.
    sequence: Option<u64>,
    limits: Vec<Option<Number>>,
}

impl<Origin: Copy> Forwarder<Origin> {
    pub fn new(devices: Devices<Origin>) -> Self {
        let state = |powers: &Vec<_>| PartState { over: false, sequence: None, limits: vec![None; powers.len()] };
        Forwarder { parts: devices.powers.iter().map(state).collect(), devices }
    }

    /// Gives a batch to send at once if a part has crossed its limit, either way.
    pub fn handle_datagram(&mut self, origin: Origin, datagram: &[u8]) -> Option<Batch> {
        let Device::Bus(part, _) = *self.devices.handle(origin, datagram).first()? else { return None };
        let over = self.devices.voltages[part].iter().flatten().any(|(_, pu)| *pu > self.devices.parts[part].top);
        (std::mem::replace(&mut self.parts[part].over, over) != over).then(|| self.batch(part, false))
    }

    pub fn batches(&self) -> Vec<Batch> {
        (0..self.parts.len()).map(|part| self.batch(part, true)).collect()
    }

    pub fn batch(&self, part: usize, with_powers: bool) -> Batch {
        let (now, mut oldest) = (self.devices.now, self.devices.now);
        let voltages = self.devices.voltages[part].iter().map(|latest| fresh(*latest, now, &mut oldest)).collect();
        let inverters = self.devices.powers[part].iter().zip(&self.devices.parts[part].inverters);
        let powers = inverters.map(|(latest, inverter)| Heard::of(fresh(*latest, now, &mut oldest), inverter.rated));
        let powers = with_powers.then(|| powers.collect());
        Batch { part, oldest, voltages, powers, wants_all: self.parts[part].sequence.is_none() }
    }

    pub fn handle_orders(&mut self, Orders { part, sequence, expires, changes }: Orders) {
        let state = &mut self.parts[part];
        state.sequence = (sequence == 0 || state.sequence == Some(sequence - 1)).then_some(sequence);
        changes.into_iter().for_each(|(index, limit)| state.limits[index] = limit);
        if state.sequence.is_some() && expires > self.devices.now + SHORTEST_LEASE {
            state.limits.iter().enumerate().for_each(|(index, limit)| self.devices.set(part, index, *limit, expires));
        }
    }
}

fn fresh<T>(latest: Option<(Time, T)>, now: Time, oldest: &mut Time) -> Option<T> {
    let (taken, value) = latest.filter(|(taken, _)| *taken + READING_LIFE > now)?;
    *oldest = taken.min(*oldest);
    Some(value)
}
