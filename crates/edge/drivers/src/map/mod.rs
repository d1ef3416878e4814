//! Any Modbus device, described by a register map in a TOML file. `examples/` has a meter and a capacitor bank.

mod point;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use point::{Point, Registers, WordOrder};
use poletop_plan::DeviceName;
use serde::Deserialize;

use crate::interface::OutputName;
use crate::ledger::Ledger;
use crate::modbus::{Equipment, Poll, ReadBack, Table, Turn};
use crate::{Sample, Status, now};

/// Modbus allows 125 registers in one read. This leaves room to finish the point that crosses the line.
const LONGEST_READ: u16 = 120;
/// A value that the device does not hold is written again no sooner than this, to spare its relays and its flash.
const REWRITE: Duration = Duration::from_secs(2);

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
    pub fn load(path: &Path) -> Result<RegisterMap> {
        let map: RegisterMap = toml::from_str(&std::fs::read_to_string(path)?)?;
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
        reads
    }
}

pub struct MappedDevice {
    device: DeviceName,
    map: RegisterMap,
    reads: Vec<(Table, u16, u16)>,
    /// As last read.
    registers: Registers,
    written: BTreeMap<Arc<str>, Written>,
}

/// The last value that the device acknowledged for an output.
struct Written {
    words: Vec<u16>,
    at: Duration,
    read_back: ReadBack,
}

impl MappedDevice {
    pub fn new(device: DeviceName, map: RegisterMap) -> MappedDevice {
        MappedDevice { device, reads: map.reads(), map, registers: Registers::new(), written: BTreeMap::new() }
    }
}

impl Equipment for MappedDevice {
    /// There is nothing to learn. What was written is remembered, so that a lost link cannot repeat a command.
    async fn open(&mut self, _: &mut Turn<'_>) -> Result<()> {
        Ok(())
    }

    async fn poll(&mut self, turn: &mut Turn<'_>, ledger: &Ledger, asked: Duration) -> Result<Poll> {
        for &(table, address, count) in &self.reads {
            let words = turn.read(table, address, count).await?;
            self.registers.extend((address..=u16::MAX).map(|address| (table, address)).zip(words));
        }
        let (registers, order) = (&self.registers, self.map.word_order);
        for (output, point) in self.map.output.iter().filter(|(_, point)| point.reads_back()) {
            if let Some(written) = self.written.get_mut(output)
                && let Some(status) = written.read_back.judge(point.words(registers) == written.words)
            {
                ledger.set_status(&(self.device.clone(), output.clone()), status);
            }
        }
        let samples = self.map.input.iter().filter_map(|(input, columns)| {
            let values = columns.values().map(|point| point.decode(registers, order)).collect::<Option<_>>()?;
            let columns = columns.keys().cloned().collect();
            Some(Sample { device: self.device.clone(), input: input.clone(), columns, values, taken: asked })
        });
        let signs = &self.map.signs_of_life;
        let signs_of_life =
            (!signs.is_empty()).then(|| signs.iter().flat_map(|point| point.words(registers)).collect());
        Ok(Poll { samples: samples.collect(), signs_of_life })
    }

    fn lacks(&self, output: &str) -> Option<String> {
        (!self.map.output.contains_key(output)).then(|| format!("its register map has no [output.{output}]"))
    }

    async fn write(&mut self, turn: &mut Turn<'_>, ledger: &Ledger, output: &OutputName) -> Result<bool> {
        let Some(value) = ledger.newest(output).map(|write| write.value_at(now())) else { return Ok(false) };
        let point = &self.map.output[&output.1];
        let words = point.encode(value, self.map.word_order);
        let last = self.written.get(&output.1);
        let same = last.filter(|last| last.words == words);
        // Just after another value was written, the registers may not show it yet, and so prove nothing.
        let is_settled = last.is_none_or(|last| last.words == words || now() >= last.at + REWRITE);
        let holds =
            if point.reads_back() { is_settled && point.words(&self.registers) == words } else { same.is_some() };
        if holds {
            if same.is_none() {
                self.written.remove(&output.1);
            }
            ledger.set_status(output, Status::Written);
        }
        if holds || self.written.get(&output.1).is_some_and(|last| last.words == words && now() < last.at + REWRITE) {
            return Ok(false);
        }
        // If no answer comes, the device may hold either value, so the old one must no longer count as written.
        let read_back = self.written.remove(&output.1).map(|last| last.read_back).unwrap_or_default();
        point.write(turn, &words).await?;
        self.written.insert(output.1.clone(), Written { words, at: now(), read_back });
        Ok(true)
    }
}
