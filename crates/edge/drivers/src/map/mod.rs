//! Any Modbus device, described by a register map in a TOML file. `examples/` has a meter and a capacitor bank.

mod identity;
mod point;
mod reads;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use identity::Label;
use point::{Point, Registers, WordOrder};
use poletop_number::Number;
use poletop_plan::DeviceName;
use poletop_plan::overrides::Allowed;
use reads::{Read, covers};
use serde::Deserialize;

use tokio_modbus::ExceptionCode;

use crate::grid::{POSSIBLE_PU, is_blank, means_none};
use crate::ledger::Ledger;
use crate::modbus::{
    Equipment, Poll, READ_BACK_PERIOD, ROUNDING, Signs, Table, Turn, as_one_number, has_hung_up, if_given,
    is_unanswered, may_have_acted, refusal,
};
use crate::witness::Sight;
use crate::{Sample, Write, now};

/// A value that the device does not hold is written again no sooner than this, to spare its relays and its flash.
const REWRITE: Duration = Duration::from_secs(2);
const LEAST_WAIT_FOR_A_HANG_UP: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RegisterMap {
    word_order: WordOrder,
    identity: Vec<Label>,
    /// Points of which at least one keeps changing while the device is measuring. With none, every answer counts as new.
    signs_of_life: Option<Vec<Point>>,
    /// Points that are all within their bounds while the device is measuring, such as its state.
    health: Vec<Point>,
    /// By input, and then by column.
    input: BTreeMap<Arc<str>, BTreeMap<Arc<str>, Point>>,
    output: BTreeMap<Arc<str>, Point>,
}

impl RegisterMap {
    pub fn parse(text: &str) -> Result<RegisterMap> {
        let mut map: RegisterMap = toml::from_str(text)?;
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
        identity::check(&map.identity).context("in `identity`")?;
        map.signs_of_life().iter().try_for_each(|point| point.check(false)).context("in `signs_of_life`")?;
        map.health.iter().try_for_each(|point| point.check(false)).context("in `health`")?;
        if let Some(pu) = map.input.get_mut("voltage").and_then(|columns| columns.get_mut("pu")) {
            pu.bound_by_default(POSSIBLE_PU);
        }
        Ok(map)
    }

    /// A meter behind a logger is believed for ever without them, so a map must say that it means to have none.
    pub fn check_its_signs_of_life(&self) -> Result<()> {
        ensure!(
            self.input.is_empty() || self.signs_of_life.is_some(),
            "it has inputs, so it needs `signs_of_life` at its top. List points that keep changing while the device measures, as in \
             `signs_of_life = [{{ address = 70 }}]`, or write `signs_of_life = []` if every answer is new, as a switch's position is"
        );
        Ok(())
    }

    fn signs_of_life(&self) -> &[Point] {
        self.signs_of_life.as_deref().unwrap_or_default()
    }

    pub fn place_of_its_identity(&self) -> String {
        identity::place(&self.identity)
    }

    pub fn has_the_outputs_of(&self, other: &RegisterMap) -> bool {
        let has = |(name, point)| self.output.get(name) == Some(point);
        other.output.iter().all(has) && self.word_order == other.word_order
    }

    /// Each of its outputs that shares a register with one of the other's, with that one.
    pub fn overlapping_outputs<'a>(&'a self, other: &'a RegisterMap) -> impl Iterator<Item = (&'a str, &'a str)> {
        let overlap =
            |a: &Point, b: &Point| a.table == b.table && a.addresses().any(|at| b.addresses().any(|it| it == at));
        let pairs = self.output.iter().flat_map(|own| other.output.iter().map(move |its| (own, its)));
        pairs.filter(move |(own, its)| overlap(own.1, its.1)).map(|(own, its)| (&**own.0, &**its.0))
    }

    pub fn gives(&self, input: &str) -> bool {
        self.input.contains_key(input)
    }

    pub fn outputs(&self) -> impl Iterator<Item = &Arc<str>> {
        self.output.keys()
    }

    pub fn reads_back(&self, output: &str) -> bool {
        self.output[output].reads_back()
    }

    pub fn clamp_of(&self, output: &str) -> Allowed {
        self.output[output].clamp()
    }

    /// Whether that output is a coil, and its address.
    pub fn register_of(&self, output: &str) -> Option<(bool, u16)> {
        self.output.get(output).map(|point| (point.table != Table::Holding, point.address))
    }

    fn inputs(&self) -> impl Iterator<Item = &Point> {
        self.input.values().flat_map(BTreeMap::values)
    }

    fn measured(&self) -> impl Iterator<Item = &Point> {
        self.inputs().chain(self.signs_of_life()).chain(&self.health)
    }

    fn readable(&self) -> impl Iterator<Item = &Point> {
        self.measured().chain(self.output.values().filter(|point| point.reads_back()))
    }

    /// The requests that give samples, and those that only read outputs back.
    fn reads(&self, spans_gaps: bool, apart: &BTreeSet<Read>) -> (Vec<Read>, Vec<Read>) {
        let all = reads::of(self.readable(), spans_gaps, apart);
        let (mut reads, checks): (Vec<_>, _) =
            all.into_iter().partition(|read| self.measured().any(|it| covers(read, it)));
        // A value that was read before the signs of life may be from before a frozen device came back.
        reads.sort_by_key(|read| (!self.signs_of_life().iter().any(|point| covers(read, point)), self.has_input(read)));
        (reads, checks)
    }

    /// Why nothing in these registers is a measurement, if so. A switch may well give only zeros, but it has no signs of life.
    fn why_void(&self, registers: &Registers) -> Option<&'static str> {
        let points = self.inputs().chain(self.signs_of_life());
        let words = Vec::from_iter(points.filter_map(|point| point.words(registers)).flatten());
        let has_no_sign = self.signs_of_life().iter().all(|point| self.lacks_a_value(point, registers));
        if !self.signs_of_life().is_empty() && (is_blank(&words) || has_no_sign) {
            return Some("its measurements are blank");
        }
        let is_well = self.health.iter().all(|point| point.decode(registers, self.word_order).is_some());
        (!is_well).then_some("a point of its `health` is out of its bounds")
    }

    fn lacks_a_value(&self, point: &Point, registers: &Registers) -> bool {
        point.words(registers).is_some_and(|words| point.has_no_value(&words, self.word_order))
    }

    fn has_input(&self, read: &Read) -> bool {
        self.inputs().any(|point| covers(read, point))
    }

    /// `None` if one of them could not be read.
    fn signs(&self, reads: &[Read], registers: &Registers) -> Option<Signs> {
        let early = &reads[..reads.iter().position(|read| self.has_input(read)).map_or(reads.len(), |first| first + 1)];
        let mut signs = Signs::default();
        // It is no sign of life that a point has lost its value.
        for point in self.signs_of_life().iter().filter(|point| !self.lacks_a_value(point, registers)) {
            signs.origin.push(point.address..point.address.saturating_add(point.length()));
            signs.words.extend(point.words(registers)?);
            signs.are_late.resize(signs.words.len(), !early.iter().any(|read| covers(read, point)));
        }
        // A rule that steps an output from what it holds must not step again on the same measurement.
        let is_an_output =
            |it: &Point| self.output.values().any(|own| (own.table, own.address) == (it.table, it.address));
        let measured = self.input.values().flatten().filter(|(name, it)| ***name != *"limit_kw" && !is_an_output(it));
        signs.others.extend(measured.filter_map(|(_, point)| point.words(registers)).flatten());
        Some(signs)
    }
}

/// Gives the last refusal, if there was any. Nothing may be believed before [`Turn::prove`].
async fn read_unproven(
    turn: &mut Turn<'_>,
    reads: &[Read],
    registers: &mut Registers,
) -> Result<Option<anyhow::Error>> {
    let mut refusal = None;
    for &(table, address, count) in reads {
        match turn.read_unproven(table, address, count).await {
            Err(error) if !is_unanswered(&error) => refusal = Some(error),
            words => registers.extend((address..=u16::MAX).map(|address| (table, address)).zip(words?)),
        }
    }
    Ok(refusal)
}

pub struct MappedDevice {
    device: DeviceName,
    map: RegisterMap,
    /// Those that give samples, in their order.
    reads: Vec<Read>,
    /// Those that only read outputs back, how many of them have been made in this round, and when the last round ended.
    checks: Vec<Read>,
    checked: usize,
    read_back: Duration,
    gaps: Gaps,
    /// The points that were in a refused read. Each is read by itself, so that it costs no neighbour its reading.
    apart: BTreeSet<Read>,
    /// Those that were read when they were last asked for, less any that have been written since.
    registers: Registers,
    written: BTreeMap<Arc<str>, Written>,
    /// Since when each poll that it has answered has had a read refused.
    refusing_since: Option<Duration>,
}

/// Whether a read may span registers that are not in the map, to spare a slow device some requests.
#[derive(Clone, Copy, PartialEq)]
enum Gaps {
    Untried,
    BeingTried,
    Taken,
    Refused,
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
    effect: Effect,
}

/// What a device has made of a value that it acknowledged.
#[derive(Default)]
struct Effect {
    /// What its registers held once they had had time to show it.
    read_as: Option<Vec<u16>>,
    /// What they would hold if it had missed the write. `None` if it has been sent it twice, or is known to round.
    if_missed: Option<Vec<u16>>,
}

impl Written {
    /// Just after a value was written, the registers may not show it yet, and so prove nothing.
    fn is_recent(&self) -> bool {
        self.at.is_some_and(|at| now() < at + REWRITE)
    }
}

impl MappedDevice {
    pub fn new(device: DeviceName, map: RegisterMap) -> MappedDevice {
        let (registers, written, refusing_since) = Default::default();
        let apart = BTreeSet::new();
        let ((reads, checks), gaps, read_back) = (map.reads(false, &apart), Gaps::Untried, Duration::ZERO);
        MappedDevice {
            device,
            reads,
            checks,
            checked: 0,
            read_back,
            gaps,
            apart,
            map,
            registers,
            written,
            refusing_since,
        }
    }

    fn set_gaps(&mut self, gaps: Gaps) {
        ((self.reads, self.checks), self.checked, self.gaps) =
            (self.map.reads(gaps == Gaps::BeingTried, &self.apart), 0, gaps);
    }

    /// After a poll, which has failed if there is an `error`.
    fn review_gaps(&mut self, turn: &Turn<'_>, error: Option<&anyhow::Error>) {
        let is_passing = error.is_some_and(|it| refusal(it) == Some(ExceptionCode::ServerDeviceBusy));
        let is_slow = self.apart.is_empty() && !turn.can_afford(self.reads.len() as u32);
        match (self.gaps, error) {
            (Gaps::Untried, None) if is_slow && self.map.reads(true, &self.apart).0.len() < self.reads.len() => {
                self.set_gaps(Gaps::BeingTried);
            }
            (Gaps::BeingTried, None) => self.gaps = Gaps::Taken,
            (Gaps::BeingTried, Some(_)) if !is_passing => self.set_gaps(Gaps::Refused),
            // One register that has failed would cost every input.
            (Gaps::Taken, Some(error)) if !is_passing && !is_unanswered(error) => self.set_gaps(Gaps::Untried),
            _ => {}
        }
    }

    /// After a poll that was answered. One refusal may be chance, and is not worth more requests.
    fn review_what_is_apart(&mut self, keeps_refusing: bool) {
        let refused = self.map.readable().filter(|point| keeps_refusing && point.words(&self.registers).is_none());
        let apart = BTreeSet::from_iter(refused.map(reads::alone));
        if apart != self.apart && matches!(self.gaps, Gaps::Untried | Gaps::Refused) {
            self.apart = apart;
            self.set_gaps(self.gaps);
        }
    }

    /// Makes the reads of one poll, with the checks that there is room for. Gives the last refusal, if there was any.
    async fn read_all(&mut self, turn: &mut Turn<'_>, room: u32) -> Result<Option<anyhow::Error>> {
        let checks = Vec::from_iter(self.checks[self.checked..].iter().take(room as usize).copied());
        self.checked += checks.len();
        let is_asked = |&(table, address): &(Table, u16)| {
            checks.iter().chain(&self.reads).any(|read| reads::has(read, table, address))
        };
        self.registers.retain(|register, _| !is_asked(register));
        let mut registers = Registers::default();
        let refused_check = read_unproven(turn, &checks, &mut registers).await?;
        turn.begin_measurement();
        let refused_read = read_unproven(turn, &self.reads, &mut registers).await?;
        turn.prove().await?;
        turn.end_measurement();
        self.registers.extend(registers);
        Ok(refused_read.or(refused_check))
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
        let is_recent = last.is_some_and(Written::is_recent);
        let is_sent = has_words && (write.hold.is_none() || last.is_some_and(|last| last.version == write.version));
        let refresh = self.map.output[&write.output].refresh();
        let may_have_lost_it = last.is_some_and(|last| last.may_be_lost || now() >= last.confirmed + refresh)
            || self.reads_back(&write.output) && self.refusing_since.is_some_and(|since| now() >= since + REWRITE);
        match self.read_back(&write.output) {
            _ if write.hold.is_some_and(|hold| !hold.may_be_in_force) && !is_sent => true,
            Some(shown) if is_sent => {
                shown != words && !is_recent && !self.has_rounded(&write.output, write.value_at(now()))
            }
            Some(shown) => shown != words || is_recent && !has_words,
            None => !is_sent || may_have_lost_it && write.hold.is_none() && !is_recent,
        }
    }
}

impl Equipment for MappedDevice {
    /// What was written is remembered, so that a lost link cannot repeat a command.
    async fn open(&mut self, turn: &mut Turn<'_>) -> Result<()> {
        let Some(point) = self.map.output.values().next().filter(|_| self.map.readable().next().is_none()) else {
            return Ok(());
        };
        turn.listen_for_an_echo(point.table, point.address, point.length()).await
    }

    async fn identify(&mut self, turn: &mut Turn<'_>, _: bool) -> Result<String> {
        identity::read(&self.map.identity, turn).await
    }

    /// A read that is refused costs only what needs those registers.
    async fn poll(&mut self, turn: &mut Turn<'_>, _: &Ledger, is_watching: bool) -> Result<Poll> {
        let (refusing_since, last) = (self.refusing_since.take(), self.registers.clone());
        let room = if is_watching && self.unchecked_for() < READ_BACK_PERIOD { 0 } else { turn.room() };
        let outcome = self.read_all(turn, room).await;
        let has_read_back = self.checked == self.checks.len();
        if has_read_back {
            (self.checked, self.read_back) = (0, now());
        }
        let (signs, gaps) = (self.map.signs(&self.reads, &self.registers), self.gaps);
        self.review_gaps(turn, outcome.as_ref().map_or_else(Some, Option::as_ref));
        let fault = outcome.inspect_err(|_| (self.registers, self.checked) = Default::default())?;
        // A poll that has left a check out does not show that it would be answered.
        self.refusing_since =
            fault.as_ref().map(|_| refusing_since.unwrap_or_else(now)).or(refusing_since.filter(|_| !has_read_back));
        if refusing_since.is_some() && self.refusing_since.is_none() {
            // Many devices refuse every read while they start.
            self.note_lost_contact();
        }
        let is_busy = fault.as_ref().and_then(refusal) == Some(ExceptionCode::ServerDeviceBusy);
        if has_read_back && !is_busy && gaps == self.gaps {
            self.review_what_is_apart(refusing_since.is_some());
        }

        let (registers, order) = (&self.registers, self.map.word_order);
        for (output, written) in self.written.iter_mut().filter(|(_, it)| it.is_recent() || it.effect.read_as.is_none())
        {
            written.effect.read_as = self.map.output[output].words(registers);
        }
        let mut poll = Poll { fault, has_read_back, withheld: self.map.why_void(registers), ..Poll::default() };
        let Some(signs) = signs.filter(|_| poll.withheld.is_none()) else { return Ok(poll) };
        // Signs that move go first from now on, so that they vouch for the whole of their own poll.
        let has_moved = |point: &&Point| point.words(&last).is_some_and(|last| Some(last) != point.words(registers));
        self.reads
            .sort_by_key(|read| !self.map.signs_of_life().iter().filter(has_moved).any(|point| covers(read, point)));
        for (input, columns) in &self.map.input {
            let Some(values) = columns.values().map(|point| point.decode(registers, order)).collect() else {
                poll.withheld = Some("one of its values is out of its bounds, or is its sign for having none");
                continue;
            };
            let (device, input, columns) = (self.device.clone(), input.clone(), columns.keys().cloned().collect());
            poll.samples.push(Sample {
                before_boot: Duration::ZERO,
                shown_for: None,
                device,
                input,
                columns,
                values,
                taken: turn.measurement_began(),
                arrived: now(),
            });
        }
        Ok(Poll { signs_of_life: (!signs.words.is_empty()).then_some(signs), ..poll })
    }

    fn claimed_kw(&self) -> Option<Number> {
        let point = self.map.input.get("power")?.get("kw")?;
        let is_given = |words: &Vec<u16>| !means_none(words) && !point.has_no_value(words, self.map.word_order);
        point.meaning(point.words(&self.registers).filter(is_given)?, self.map.word_order)
    }

    fn unchecked_for(&self) -> Duration {
        if self.checks.is_empty() { Duration::ZERO } else { now() - self.read_back }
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

    fn sight(&self, output: &str) -> Sight {
        if !self.reads_back(output) {
            return Sight::Hidden;
        }
        let (point, order) = (&self.map.output[output], self.map.word_order);
        let was_sent =
            |words: &Vec<u16>| self.last_sent(output).is_some_and(|sent| self.encode(output, sent) == *words);
        let words = self.read_back(output).filter(|words| !point.has_no_value(words, order) || was_sent(words));
        let held = words.and_then(|words| point.meaning(words, order));
        held.map_or(Sight::Missed, Sight::Holds)
    }

    fn would_hold(&self, output: &str, value: Number) -> Option<Number> {
        self.map.output.get(output)?.meaning(self.encode(output, value), self.map.word_order)
    }

    fn is_near(&self, output: &str, value: Number) -> bool {
        let shown = self.map.output[output].decode(&self.registers, self.map.word_order);
        let is_near =
            |(shown, sent): (Number, Number)| (shown.to_f64() - sent.to_f64()).abs() < ROUNDING * sent.to_f64().abs();
        shown.zip(self.would_hold(output, value)).is_some_and(is_near)
    }

    fn has_rounded(&self, output: &str, value: Number) -> bool {
        let Some((last, shown)) = self.written.get(output).zip(self.read_back(output)) else { return false };
        let Effect { read_as, if_missed } = &last.effect;
        let is_the_last = self.encode(output, last.value) == self.encode(output, value);
        is_the_last && *read_as == Some(shown) && read_as != if_missed && self.is_near(output, value)
    }

    fn is_out_of_range(&self, output: &str, value: Number) -> bool {
        !self.map.output[output].fits(value)
    }

    fn is_below(&self, output: &str, value: Number) -> bool {
        self.map.output[output].decode(&self.registers, self.map.word_order).is_some_and(|shown| shown < value)
    }

    fn reads_back(&self, output: &str) -> bool {
        self.map.reads_back(output)
    }

    async fn knock(&mut self, turn: &mut Turn<'_>, output: &str) -> Result<()> {
        let point = &self.map.output[output];
        let is_no_answer = |outcome: &Result<_>| {
            self.reads.is_empty() && self.checks.is_empty() && outcome.as_ref().is_err_and(has_hung_up)
        };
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
            let words = turn.read(point.table, point.address, point.length()).await?;
            self.registers.extend(point.addresses().map(|address| (point.table, address)).zip(words));
            return Ok(true);
        }
        let (value, version) = (write.value_at(now()), write.version);
        let words = self.encode(output, value);
        let is_leased = write.hold.is_none();
        let written =
            |at, effect| Written { value, version, at, confirmed: now(), may_be_lost: false, is_leased, effect };
        if !turn.must_send && !self.needs(write, &words) {
            let kept = match self.written.remove(output) {
                Some(last) if self.read_back(output).is_none() => Written { value, version, is_leased, ..last },
                Some(last) if self.encode(output, last.value) == words => written(last.at, last.effect),
                last => written(last.and_then(|last| last.at), Effect::default()),
            };
            self.written.insert(output.clone(), kept);
            return Ok(false);
        }
        let need_not_move = self.last_sent(output).is_some_and(|last| {
            self.encode(output, last) == words
                || self.has_rounded(output, last) && self.shows(output, last) != Some(true)
        });
        let effect = Effect { read_as: None, if_missed: self.read_back(output).filter(|_| !need_not_move) };
        // Unless it refuses, the device may hold either value until it has answered and has been read again.
        let outcome = point.write(turn, &words).await;
        if outcome.as_ref().err().is_none_or(may_have_acted) {
            self.written.remove(output);
            point.addresses().for_each(|address| _ = self.registers.remove(&(point.table, address)));
        }
        if outcome.is_ok() {
            self.written.insert(output.clone(), written(Some(now()), effect));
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
        let reads = toml::from_str::<RegisterMap>(map).unwrap().reads(false, &BTreeSet::new()).0;
        assert_eq!(Vec::from_iter(reads.iter().map(|&(_, address, _)| address)), [70, 0, 12]);
    }
}
