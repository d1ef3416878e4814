//! What reached one output of one device.

use poletop_record::{Record, Source, Time, Write};

#[derive(Clone, Copy)]
pub struct History<'a> {
    pub output: &'a str,
    pub device: &'a str,
    /// In order of time, with lapses and writes that came too late.
    pub writes: &'a [Write],
}

impl<'a> History<'a> {
    pub fn all(record: &'a Record) -> impl Iterator<Item = History<'a>> {
        let outputs = record.plant.writes.iter();
        outputs.flat_map(|(output, devices)| devices.iter().map(|(device, writes)| History { output, device, writes }))
    }

    pub fn of(record: &'a Record, output: &'a str, device: &'a str) -> History<'a> {
        let writes = record.plant.writes.get(output).and_then(|devices| devices.get(device));
        History { output, device, writes: writes.map_or(&[], Vec::as_slice) }
    }

    /// What gateways wrote: all but the lapses.
    pub fn sent(&self) -> impl Iterator<Item = &'a Write> + use<'a> {
        self.writes.iter().filter(|write| write.source != Source::Lapse)
    }

    /// The setpoints that rules gave.
    pub fn computed(&self) -> impl Iterator<Item = &'a Write> + use<'a> {
        self.writes.iter().filter(|write| write.source == Source::Rule)
    }

    pub fn until(&self, at: Time) -> &'a [Write] {
        &self.writes[..self.writes.partition_point(|write| write.at <= at)]
    }

    /// What the device held at `from`, if anything, and then all that it held up to `to`.
    pub fn held(&self, from: Time, to: Time) -> impl Iterator<Item = Option<&'a Write>> + use<'a> {
        let (before, during) = self.until(to.max(from)).split_at(self.until(from).len());
        std::iter::once(before.last()).chain(during.iter().map(Some))
    }
}
