//! Any Modbus device, described by a register map in a TOML file. `examples/` has a meter and a capacitor bank.

mod point;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use point::{Point, Registers, WordOrder};
use poletop_number::Number;
use poletop_plan::DeviceName;
use serde::Deserialize;

use crate::ledger::Ledger;
use crate::modbus::{
    Equipment, Poll, ROUNDING, Signs, Table, Turn, as_one_number, has_hung_up, if_given, is_unanswered, may_have_acted,
};
use crate::{Sample, Write, now};

/// Modbus allows 125 registers in one read. This leaves room to finish the point that crosses the line.
const LONGEST_READ: u16 = 120;
/// A value that the device does not hold is written again no sooner than this, to spare its relays and its flash.
const REWRITE: Duration = Duration::from_secs(2);
const LEAST_WAIT_FOR_A_HANG_UP: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RegisterMap {
    word_order: WordOrder,
    /// Points of which at least one keeps changing while the device is measuring.
    signs_of_life: Vec<Point>,
    /// By input, and then by column.
    input: BTreeMap<Arc<str>, BTreeMap<Arc<str>, Point>>,
    output: BTreeMap<Arc<str>, Point>,
}

impl RegisterMap {
    pub fn parse(text: &str) -> Result<RegisterMap> {
        let map: RegisterMap = toml::from_str(text)?;
        ensure!(!map.input.is_empty() || !map.output.is_empty(), "it has no [input.NAME] and no [output.NAME]");
        for (input, columns) in &map.input {
            ensure!(!columns.is_empty(), "the input `{input}` has no columns");
            for (column, point) in columns {
                point.check(false).with_context(|| format!("in the column `{column}` of the input `{input}`"))?;
            }
        }
        let mut written = BTreeMap::new();
        for (output, point) in &map.output {
            point.check(true).with_context(|| format!("in the output `{output}`"))?;
            if let Some(other) = point.addresses().find_map(|address| written.insert((point.table, address), output)) {
                anyhow::bail!("the outputs `{other}` and `{output}` write to the same address");
            }
        }
        map.signs_of_life.iter().try_for_each(|point| point.check(false)).context("in `signs_of_life`")?;
        Ok(map)
    }

    pub fn has_the_outputs_of(&self, other: &RegisterMap) -> bool {
        let has = |(name, point)| self.output.get(name) == Some(point);
        other.output.iter().all(has) && self.word_order == other.word_order
    }

    pub fn outputs(&self) -> impl Iterator<Item = &Arc<str>> {
        self.output.keys()
    }

    /// Whether that output is a coil, and its address.
    pub fn register_of(&self, output: &str) -> Option<(bool, u16)> {
        self.output.get(output).map(|point| (point.table != Table::Holding, point.address))
    }

    /// The requests of one poll, as table, address and count. Only neighbours are joined, since many devices refuse a
    /// read that spans a gap. No point is split, since its halves could then come from different measurements.
    fn reads(&self) -> Vec<(Table, u16, u16)> {
        let outputs = self.output.values().filter(|point| point.reads_back());
        let points = self.input.values().flat_map(BTreeMap::values).chain(outputs).chain(&self.signs_of_life);
        let spans: BTreeSet<_> = points.map(|point| (point.table, point.address, point.length())).collect();
        let mut reads: Vec<(Table, u16, u16)> = Vec::new();
        for (table, address, length) in spans {
            match reads.last_mut() {
                Some((last, start, count)) if *last == table && address - *start <= LONGEST_READ.min(*count) => {
                    *count = (*count).max(address - *start + length);
                }
                _ => reads.push((table, address, length)),
            }
        }
        // A value that was read before the signs of life may be from before a frozen device came back.
        reads.sort_by_key(|read| (!self.signs_of_life.iter().any(|point| covers(read, point)), self.has_input(read)));
        reads
    }

    fn has_input(&self, read: &(Table, u16, u16)) -> bool {
        self.input.values().flat_map(BTreeMap::values).any(|point| covers(read, point))
    }

    /// `None` if one of them could not be read.
    fn signs(&self, reads: &[(Table, u16, u16)], registers: &Registers) -> Option<Signs> {
        let early = &reads[..reads.iter().position(|read| self.has_input(read)).map_or(reads.len(), |first| first + 1)];
        let mut signs = Signs { words: Vec::new(), are_late: Vec::new() };
        for point in &self.signs_of_life {
            signs.words.extend(point.words(registers)?);
            signs.are_late.resize(signs.words.len(), !early.iter().any(|read| covers(read, point)));
        }
        Some(signs)
    }
}

fn covers(&(table, start, count): &(Table, u16, u16), point: &Point) -> bool {
    point.table == table && point.address.checked_sub(start).is_some_and(|offset| offset < count)
}

pub struct MappedDevice {
    device: DeviceName,
    map: RegisterMap,
    reads: Vec<(Table, u16, u16)>,
    /// Those that the last poll could read, less any that have been written since.
    registers: Registers,
    written: BTreeMap<Arc<str>, Written>,
    /// Since when each poll that it has answered has had a read refused.
    refusing_since: Option<Duration>,
}

/// The last value that the device acknowledged for an output, or was found to hold already.
struct Written {
    value: Number,
    version: u64,
    /// When it was sent, if it had to be.
    at: Option<Duration>,
    /// When the device last acknowledged it, or was read back.
    confirmed: Duration,
    /// It is leased and cannot be read back, and the device may have restarted since.
    may_be_lost: bool,
    is_leased: bool,
}

impl MappedDevice {
    pub fn new(device: DeviceName, map: RegisterMap) -> MappedDevice {
        let (registers, written, refusing_since) = Default::default();
        MappedDevice { device, reads: map.reads(), map, registers, written, refusing_since }
    }

    /// Gives the last refusal, if there was any. After an error no register has changed.
    async fn read(&mut self, turn: &mut Turn<'_>, reads: &[(Table, u16, u16)]) -> Result<Option<anyhow::Error>> {
        let (mut registers, mut refusal) = (Registers::default(), None);
        for &(table, address, count) in reads {
            match turn.read_unproven(table, address, count).await {
                Err(error) if !is_unanswered(&error) => refusal = Some(error),
                words => registers.extend((address..=u16::MAX).map(|address| (table, address)).zip(words?)),
            }
        }
        turn.prove().await?;
        self.registers.extend(registers);
        Ok(refusal)
    }

    fn encode(&self, output: &str, value: Number) -> Vec<u16> {
        self.map.output[output].encode(value, self.map.word_order)
    }

    /// What an output's registers hold, if it has any that can be read back.
    fn read_back(&self, output: &str) -> Option<Vec<u16>> {
        Some(&self.map.output[output]).filter(|point| point.reads_back())?.words(&self.registers)
    }

    /// Whether `write` must be sent, given that it means `words`. If the device cannot say, a command is sent once, and a leased
    /// value whenever the device may have lost it.
    fn needs(&self, write: &Write, words: &[u16]) -> bool {
        let last = self.written.get(&write.output);
        let has_words = last.is_some_and(|last| self.encode(&write.output, last.value) == words);
        // Just after a value was written, the registers may not show it yet, and so prove nothing.
        let is_recent = last.and_then(|last| last.at).is_some_and(|at| now() < at + REWRITE);
        let is_sent = has_words && (write.hold.is_none() || last.is_some_and(|last| last.version == write.version));
        let refresh = self.map.output[&write.output].refresh();
        let may_have_lost_it = last.is_some_and(|last| last.may_be_lost || now() >= last.confirmed + refresh)
            || self.reads_back(&write.output) && self.refusing_since.is_some_and(|since| now() >= since + REWRITE);
        match self.read_back(&write.output) {
            _ if write.hold.is_some_and(|hold| !hold.may_be_in_force) && !is_sent => true,
            Some(shown) if is_sent => shown != words && !is_recent,
            Some(shown) => shown != words || is_recent && !has_words,
            None => !is_sent || may_have_lost_it && write.hold.is_none() && !is_recent,
        }
    }
}

impl Equipment for MappedDevice {
    /// There is nothing to learn. What was written is remembered, so that a lost link cannot repeat a command.
    async fn open(&mut self, _: &mut Turn<'_>) -> Result<()> {
        Ok(())
    }

    /// A read that is refused costs only what needs those registers.
    async fn poll(&mut self, turn: &mut Turn<'_>, _: &Ledger, asked: Duration) -> Result<Poll> {
        let refusing_since = self.refusing_since.take();
        let last = std::mem::take(&mut self.registers);
        let fault = self.read(turn, &self.reads.clone()).await?;
        self.refusing_since = fault.as_ref().map(|_| refusing_since.unwrap_or(asked));
        if refusing_since.is_some() && fault.is_none() {
            // Many devices refuse every read while they start.
            self.note_lost_contact();
        }
        let (registers, order) = (&self.registers, self.map.word_order);
        let Some(signs) = self.map.signs(&self.reads, registers) else {
            return Ok(Poll { fault, ..Poll::default() });
        };
        // Signs that move go first from now on, so that they vouch for the whole of their own poll.
        let has_moved = |point: &&Point| point.words(&last).is_some_and(|last| Some(last) != point.words(registers));
        self.reads
            .sort_by_key(|read| !self.map.signs_of_life.iter().filter(has_moved).any(|point| covers(read, point)));
        let samples = self.map.input.iter().filter_map(|(input, columns)| {
            let values = columns.values().map(|point| point.decode(registers, order)).collect::<Option<_>>()?;
            let columns = columns.keys().cloned().collect();
            Some(Sample { device: self.device.clone(), input: input.clone(), columns, values, taken: asked })
        });
        Ok(Poll { samples: samples.collect(), signs_of_life: (!signs.words.is_empty()).then_some(signs), fault })
    }

    fn note_lost_contact(&mut self) {
        for (output, written) in &mut self.written {
            written.may_be_lost = written.is_leased && !self.map.output[output].reads_back();
        }
    }

    fn lacks(&self, output: &str) -> Option<String> {
        (!self.map.output.contains_key(output)).then(|| format!("its register map has no [output.{output}]"))
    }

    /// An output that cannot be read back is taken to have what it acknowledged, unless it may have lost that.
    fn shows(&self, output: &str, value: Number) -> Option<bool> {
        let words = self.encode(output, value);
        let is_acknowledged =
            self.written.get(output).is_some_and(|last| !last.may_be_lost && self.encode(output, last.value) == words);
        self.read_back(output).map(|shown| shown == words).or(is_acknowledged.then_some(true))
    }

    fn is_near(&self, output: &str, value: Number) -> bool {
        let shown = self.map.output[output].decode(&self.registers, self.map.word_order);
        shown.is_some_and(|shown| (shown.to_f64() - value.to_f64()).abs() < ROUNDING * value.to_f64().abs())
    }

    fn reads_back(&self, output: &str) -> bool {
        self.map.output[output].reads_back()
    }

    async fn knock(&mut self, turn: &mut Turn<'_>, output: &str) -> Result<()> {
        let point = &self.map.output[output];
        let is_no_answer = |outcome: &Result<_>| self.reads.is_empty() && outcome.as_ref().is_err_and(has_hung_up);
        let outcome = if_given(turn.read(point.table, point.address, point.length()).await);
        if !is_no_answer(&outcome) {
            return outcome.map(drop);
        }
        // Some devices that take no read say so by hanging up. But that connection may have ended long ago.
        turn.connect().await?;
        let (asked, outcome) = (now(), if_given(turn.read(point.table, point.address, point.length()).await));
        if !is_no_answer(&outcome) {
            return outcome.map(drop);
        }
        // And a forwarder whose device is off hangs up whether or not it is asked anything.
        turn.expect_no_hang_up(LEAST_WAIT_FOR_A_HANG_UP + (now() - asked) * 2).await?;
        turn.connect().await
    }

    fn shown(&self, output: &str) -> Option<i64> {
        Some(as_one_number(&self.read_back(output)?))
    }

    fn last_sent(&self, output: &str) -> Option<Number> {
        self.written.get(output).map(|written| written.value)
    }

    async fn write(&mut self, turn: &mut Turn<'_>, write: &Write) -> Result<bool> {
        let (output, point) = (&write.output, self.map.output[&write.output].clone());
        let is_unsure = write.hold.is_some_and(|hold| hold.may_be_in_force)
            && self.written.get(output).is_none_or(|last| last.version != write.version);
        if is_unsure && point.reads_back() && self.read_back(output).is_none() {
            return self.read(turn, &[(point.table, point.address, point.length())]).await?.map_or(Ok(true), Err);
        }
        let (value, version) = (write.value_at(now()), write.version);
        let words = self.encode(output, value);
        let is_leased = write.hold.is_none();
        let written = |at| Written { value, version, at, confirmed: now(), may_be_lost: false, is_leased };
        if !self.needs(write, &words) {
            let kept = match self.written.remove(output) {
                Some(last) if self.read_back(output).is_none() => Written { value, version, is_leased, ..last },
                last => written(last.and_then(|last| last.at)),
            };
            self.written.insert(output.clone(), kept);
            return Ok(false);
        }
        // Unless it refuses, the device may hold either value until it has answered and has been read again.
        let outcome = point.write(turn, &words).await;
        if outcome.as_ref().err().is_none_or(may_have_acted) {
            self.written.remove(output);
            point.addresses().for_each(|address| _ = self.registers.remove(&(point.table, address)));
        }
        if outcome.is_ok() {
            self.written.insert(output.clone(), written(Some(now())));
        }
        outcome.map(|()| true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signs_of_life_are_read_before_the_values_that_they_date() {
        let map = "signs_of_life = [{ address = 0 }, { address = 70 }]
                   input.flow = { kw = { address = 12 }, pu = { address = 0 } }";
        let reads = toml::from_str::<RegisterMap>(map).unwrap().reads();
        assert_eq!(Vec::from_iter(reads.iter().map(|&(_, address, _)| address)), [70, 0, 12]);
    }
}
