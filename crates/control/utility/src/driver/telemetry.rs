//! Makes samples of what one device posts. Each is as old as the device says, and its clock's error.

use std::sync::{Arc, LazyLock};

use poletop_gateway::Instant;
use poletop_language::Sep2Row;
use poletop_number::Number;
use poletop_plan::vocabulary::{AVAILABLE_KW, KW, LOWEST_PU, POWER, PU, VOLTAGE};
use poletop_sep2::{Field, Fields, FormKind, Output, Reading, Time};
use serde::{Deserialize, Serialize};

use super::Moment;

const SITE: &str = "site";
const RATING: &str = "rating";

static INPUTS: LazyLock<Vec<Input>> = LazyLock::new(|| {
    let all: [(&str, &[&str]); 12] = [
        (POWER, &[KW]),
        (POWER, &[KW, AVAILABLE_KW]),
        (SITE, &[KW]),
        ("vars", &["kvar"]),
        ("site_vars", &["kvar"]),
        (VOLTAGE, &[PU, LOWEST_PU]),
        ("frequency", &["hz"]),
        ("connected", &["on"]),
        ("mode", &["code"]),
        ("faults", &["bits"]),
        ("charge", &["soc"]),
        (RATING, &[KW]),
    ];
    all.map(|(name, columns)| Input { name: name.into(), columns: columns.iter().map(|&it| it.into()).collect() })
        .into()
});

/// The standard's codes: of units, of qualifiers, of flows and of phases.
const VOLTS: u8 = 29;
const HERTZ: u8 = 33;
const WATTS: u8 = 38;
const VARS: u8 = 63;
const UNQUALIFIED_AVERAGE_OR_NORMAL: [u8; 3] = [0, AVERAGE, 12];
const AVERAGE: u8 = 2;
const MAXIMUM: u8 = 8;
const REVERSE: u8 = 19;
const ALL_PHASES: [u8; 3] = [0, 224, 225];
/// The bits of a reading's quality by which it is edited, estimated, interpolated, questionable or a forecast.
const NOT_MEASURED: u16 = 0x02 | 0x04 | 0x08 | 0x10 | 0x40;

pub struct Input {
    pub name: Arc<str>,
    pub columns: Arc<[Arc<str>]>,
}

#[derive(Default)]
pub struct Telemetry {
    /// The newest of each meter.
    measured: Vec<Measured>,
    /// How many kW more it could have produced, and when.
    reserve: Option<(f64, Time)>,
    /// The newest of each input.
    pub samples: Vec<Sample>,
    /// The controls that its capability leaves out, and those that its settings do.
    lacked: [Vec<Output>; 2],
    /// Why its last post was not believed.
    pub trouble: Option<&'static str>,
}

pub struct Sample {
    pub input: &'static Input,
    pub values: Vec<Number>,
    start: Time,
    pub taken: Instant,
    pub arrived: Instant,
    pub is_offered: bool,
}

/// A sample as the disk has it: its input, when its period began, and its values.
#[derive(Serialize, Deserialize)]
pub struct Stored(String, Time, Vec<f64>);

#[derive(Clone, Copy)]
struct Measured {
    meter: Meter,
    value: f64,
    start: Time,
    /// The `start` of the first reading of this meter.
    first: Time,
    declared_phases: u8,
    declared_points: usize,
    /// The other direction has a register of its own, which was posted for about the same time.
    is_paired: bool,
}

#[derive(Clone, Copy, PartialEq)]
struct Meter {
    unit: u8,
    is_of_the_site: bool,
    /// 0 for all of them together.
    phase: u8,
    is_reverse: bool,
    is_a_maximum: bool,
    /// For the flows of a device's own inverters, which add up: the point that has it. Otherwise 0.
    point: u128,
}

/// Power in the direction that an output limits, from `start` on. If it is not exact, the real flow is no higher.
#[derive(Clone, Copy, PartialEq)]
pub struct Flow {
    pub kw: Number,
    pub start: Time,
    pub is_exact: bool,
}

impl Meter {
    /// `None` for a reading that no input is made of.
    fn of(reading: &Reading) -> Option<Meter> {
        let kind = reading.kind;
        let is_a_maximum = kind.qualifier == MAXIMUM;
        let is_of_use = [VOLTS, HERTZ, WATTS, VARS].contains(&kind.unit)
            && (is_a_maximum || UNQUALIFIED_AVERAGE_OR_NORMAL.contains(&kind.qualifier))
            && reading.quality_flags.unwrap_or(0) & NOT_MEASURED == 0;
        let phase = if ALL_PHASES.contains(&kind.phase) { 0 } else { kind.single_phase()? };
        let (is_of_the_site, is_reverse) = (reading.role_flags & Reading::WHOLE_SITE != 0, kind.flow == REVERSE);
        let point = if !is_of_the_site && [WATTS, VARS].contains(&kind.unit) { reading.point } else { 0 };
        is_of_use.then_some(Meter { unit: kind.unit, is_of_the_site, phase, is_reverse, is_a_maximum, point })
    }

    fn is_beside(self, other: Meter) -> bool {
        (self.unit, self.is_of_the_site) == (other.unit, other.is_of_the_site)
    }

    /// Whether it measures the same of another inverter, or of the same one under another name.
    fn is_twin_of(self, other: Meter) -> bool {
        self.point != other.point && self == Meter { point: self.point, ..other }
    }
}

impl Telemetry {
    pub fn hear_readings(&mut self, readings: &[Reading], row: &Sep2Row, moment: Moment) {
        for (meter, reading) in readings.iter().filter_map(|reading| Some((Meter::of(reading)?, reading))) {
            let Some(start) = self.believe(period_of(reading, row), row, moment) else { continue };
            let &Reading { value, declared_phases, declared_points, .. } = reading;
            let first = self.measured.iter().find(|it| it.meter == meter).map_or(start, |it| it.first);
            let value = value.to_f64();
            let mut new = Measured { meter, value, start, first, declared_phases, declared_points, is_paired: false };
            for other in self.measured.iter_mut().filter(|it| it.meter.is_beside(meter)) {
                // The device may since have declared more, or deleted a point.
                other.declared_phases = declared_phases;
                let is_opposite = other.meter == Meter { is_reverse: !meter.is_reverse, ..meter };
                if is_opposite && other.start.abs_diff(start) <= u64::from(row.post_s / 2) {
                    (other.is_paired, new.is_paired) = (true, true);
                }
            }
            match self.measured.iter_mut().find(|it| it.meter == meter) {
                Some(old) if old.start <= start => *old = new,
                Some(_) => {}
                None => self.measured.push(new),
            }
            self.forget_deleted_twins(meter, declared_points);
        }
        let is_missed = |it: &Measured| self.current(|meter| meter.is_beside(it.meter), row).is_empty();
        if self.measured.iter().any(is_missed) {
            self.trouble = self.trouble.or(Some("it does not post every phase or inverter that it has declared"));
        }
        self.add_up_flows(row, moment);
        let [volts, hertz] = [VOLTS, HERTZ].map(|unit| self.current(|meter| meter.unit == unit, row));
        if let Some((values, start)) = row.nominal_v.and_then(|nominal| per_unit(&volts, nominal.to_f64())) {
            self.set(VOLTAGE, &values, start, row, moment);
        }
        if let Some(hertz) = hertz.iter().max_by_key(|it| it.start) {
            self.set("frequency", &[hertz.value], hertz.start, row, moment);
        }
    }

    /// Those that were posted longest ago are taken to be the ones that are declared no more.
    fn forget_deleted_twins(&mut self, meter: Meter, declared: usize) {
        let is_alike = |it: &Measured| it.meter == Meter { point: it.meter.point, ..meter };
        self.measured.iter_mut().filter(|it| is_alike(it)).for_each(|it| it.declared_points = declared);
        let mut twins = Vec::from_iter(self.measured.iter().copied().filter(|it| it.meter.is_twin_of(meter)));
        twins.sort_by_key(|it| it.start);
        twins.truncate((twins.len() + 1).saturating_sub(declared));
        self.measured.retain(|it| twins.iter().all(|gone| gone.meter != it.meter));
    }

    fn add_up_flows(&mut self, row: &Sep2Row, moment: Moment) {
        let out_of_it = if row.is_forward_out == Some(true) { 1.0 } else { -1.0 };
        let forward = |unit, is_of_the_site| {
            total(&self.current(|it| (it.unit, it.is_of_the_site) == (unit, is_of_the_site), row))
                .map(|(it, start)| (it / 1_000.0, start))
        };
        let [power, site, vars, site_vars] =
            [(WATTS, false), (WATTS, true), (VARS, false), (VARS, true)].map(|(unit, site)| forward(unit, site));
        if let Some((kw, start)) = power {
            let kw = if row.is_forward_out.is_some() { kw * out_of_it } else { kw.abs() };
            let is_of_then = |(_, at): &(f64, Time)| at.abs_diff(start) <= u64::from(row.post_s) * 3 / 2;
            let reserve = self.reserve.filter(is_of_then).map(|(reserve, _)| kw.max(0.0) + reserve);
            self.set(POWER, &Vec::from_iter([kw].into_iter().chain(reserve)), start, row, moment);
        }
        for (input, flow, sign) in [(SITE, site, -1.0), ("vars", vars, out_of_it), ("site_vars", site_vars, -1.0)] {
            if let Some((forward, start)) = flow {
                self.set(input, &[forward * sign], start, row, moment);
            }
        }
    }

    pub fn hear_form(&mut self, kind: FormKind, fields: &Fields, row: &Sep2Row, moment: Moment) {
        match kind {
            FormKind::Capability => self.lacked[0] = left_out(fields, ["modesSupported", "doeModesSupported"]),
            FormKind::Settings => self.lacked[1] = left_out(fields, ["modesEnabled", "doeModesEnabled"]),
            _ => {}
        }
        type Column = (&'static str, &'static str, fn(f64) -> f64);
        let (time, columns): (_, &[Column]) = match kind {
            FormKind::Settings => ("updatedTime", &[("setMaxW", RATING, |watts| watts / 1_000.0)]),
            FormKind::Status => (
                "readingTime",
                &[
                    ("operationalModeStatus", "mode", |code| code),
                    ("alarmStatus", "faults", |bits| bits),
                    ("stateOfChargeStatus", "charge", |hundredths| hundredths / 10_000.0),
                ],
            ),
            FormKind::Availability => ("readingTime", &[]),
            _ => return,
        };
        let number =
            |name| if let Some(Field::Number(number)) = fields.get(name) { Some(number.to_f64()) } else { None };
        let Some(start) = self.believe(number(time).map(|time| (time as Time, 0)), row, moment) else { return };
        if let Some(watts) = number("statWAvail") {
            self.reserve = Some((watts.max(0.0) / 1_000.0, start));
            self.add_up_flows(row, moment);
        }
        let connections = ["genConnectStatus", "storConnectStatus"].into_iter().filter_map(number);
        if let Some(either) = connections.map(|bits| bits % 2.0).reduce(f64::max) {
            self.set("connected", &[either], start, row, moment);
        }
        for &(field, input, convert) in columns {
            if let Some(value) = number(field) {
                self.set(input, &[convert(value)], start, row, moment);
            }
        }
    }

    pub fn to_store(&self) -> Vec<Stored> {
        let stored =
            |it: &Sample| Stored(it.input.name.to_string(), it.start, it.values.iter().map(|it| it.to_f64()).collect());
        self.samples.iter().map(stored).collect()
    }

    pub fn recall(&mut self, stored: Vec<Stored>, row: &Sep2Row, moment: Moment) {
        for Stored(input, start, values) in stored {
            if let Some(start) = self.believe(Some((start, 0)), row, moment) {
                self.set(&input, &values, start, row, moment);
            }
        }
    }

    /// Nothing is ever dated by its arrival, since a client may have kept it through an outage.
    fn believe(&mut self, period: Option<(Time, u32)>, row: &Sep2Row, moment: Moment) -> Option<Time> {
        let latest = moment.time() + i64::from(row.clock_error_s) + 1;
        self.trouble = match period {
            None => Some("its readings do not say when they were taken"),
            Some((start, _)) if start > latest => {
                Some("its readings are from the future, so its clock is out by more than its `clock_error_s`")
            }
            Some((start, seconds)) if start + i64::from(seconds) > latest => {
                Some("its readings are of periods that have yet to end")
            }
            Some(_) => None,
        };
        period.filter(|_| self.trouble.is_none()).map(|(start, _)| start.max(0))
    }

    /// The meters that are still posted. Maxima are used only by a device that gives nothing else, and phases and inverters only when none is missing.
    fn current(&self, is_wanted: impl Fn(Meter) -> bool, row: &Sep2Row) -> Vec<Measured> {
        let mut all = Vec::from_iter(self.measured.iter().copied().filter(|it| is_wanted(it.meter)));
        let oldest = newest(&all).unwrap_or(0) - i64::from(row.post_s) * 3 / 2;
        let silent = Vec::from_iter(all.iter().copied().filter(|it| it.start < oldest && !self.is_renamed(it, row)));
        all.retain(|it| it.start >= oldest && !self.is_renamed(it, row));
        let has_others = all.iter().any(|it| !it.meter.is_a_maximum);
        all.retain(|it| !(has_others && it.meter.is_a_maximum));
        let is_missed = |gone: &Measured| {
            all.iter().any(|it| it.meter.is_twin_of(gone.meter))
                && all.iter().all(|it| it.meter.point != gone.meter.point)
        };
        if silent.iter().any(is_missed) || all.iter().any(|it| self.lacks_a_twin(it) && it.first >= oldest) {
            return Vec::new();
        }
        let is_whole = |it: &&Measured| {
            let beside = all.iter().filter(|other| other.meter.is_beside(it.meter));
            let missing = beside.fold(it.declared_phases, |missing, other| missing & !other.meter.phase);
            missing == 0 || it.meter.phase == 0 || it.meter.unit == HERTZ
        };
        all.iter().filter(is_whole).copied().collect()
    }

    /// A client that restarts may declare its points anew. So one that has not been posted since a twin began is that twin.
    fn is_renamed(&self, old: &Measured, row: &Sep2Row) -> bool {
        let of_its_point = self.measured.iter().filter(|it| it.meter.point == old.meter.point);
        let silent_from = of_its_point.map(|it| it.start).fold(old.start, Time::max) + i64::from(row.post_s / 2);
        self.measured.iter().any(|new| new.meter.is_twin_of(old.meter) && new.first > silent_from)
    }

    /// Whether one has been declared, and never posted.
    fn lacks_a_twin(&self, of: &Measured) -> bool {
        1 + self.measured.iter().filter(|it| it.meter.is_twin_of(of.meter)).count() < of.declared_points
    }

    /// A repeat, or an older one, changes nothing.
    fn set(&mut self, input: &str, values: &[f64], start: Time, row: &Sep2Row, moment: Moment) {
        let is_it = |it: &&Input| *it.name == *input && it.columns.len() == values.len();
        let Some(input) = INPUTS.iter().find(is_it) else { return };
        let values = Vec::from_iter(values.iter().copied().map(Number::from_f64));
        let taken = moment.instant_of(start - i64::from(row.clock_error_s));
        let new = Sample { input, values, start, taken, arrived: moment.instant, is_offered: false };
        match self.samples.iter_mut().find(|it| it.input.name == input.name) {
            Some(old) if old.start < start => *old = new,
            Some(old) if old.start == start && old.values != new.values => *old = Sample { taken: old.taken, ..new },
            Some(_) => {}
            None => self.samples.push(new),
        }
    }

    pub fn rated_kw(&self) -> Option<Number> {
        self.samples.iter().find(|it| *it.input.name == *RATING).map(|it| it.values[0])
    }

    pub fn lacks(&self, output: Output) -> bool {
        self.lacked.iter().any(|lacked| lacked.contains(&output))
    }

    pub fn has_volts(&self) -> bool {
        self.measured.iter().any(|it| it.meter.unit == VOLTS)
    }

    /// `None` unless the whole device has been measured.
    pub fn flow_under(&self, output: Output, row: &Sep2Row) -> Option<Flow> {
        let (site, own) = (|way| self.flow(true, Some(way), row), |way| self.flow(false, way, row));
        let at_most = |flow: Option<Flow>| flow.map(|flow| Flow { is_exact: false, ..flow });
        let outwards = row.is_forward_out.map(|is_out| if is_out { Way::Forward } else { Way::Reverse });
        match output {
            Output::GenerationLimit => own(outwards),
            // It cannot export more than it generates.
            Output::ExportLimit => site(Way::Reverse).or_else(|| at_most(own(outwards))),
            Output::ImportLimit => site(Way::Forward),
            Output::LoadLimit if outwards.is_some() => own(outwards.map(Way::opposite)),
            Output::LoadLimit => at_most(own(None)),
            Output::Energize | Output::Connect => own(None),
        }
    }

    /// With no `way`, it is either.
    fn flow(&self, is_of_the_site: bool, way: Option<Way>, row: &Sep2Row) -> Option<Flow> {
        let is_wanted = |it: Meter| (it.unit, it.is_of_the_site) == (WATTS, is_of_the_site);
        let mut meters = self.current(is_wanted, row);
        // It may yet prove to be a second inverter.
        let oldest = newest(&meters)? - i64::from(row.post_s) * 3 / 2;
        let was_just_renamed = |it: &Measured| is_wanted(it.meter) && it.start >= oldest && self.is_renamed(it, row);
        if self.measured.iter().any(was_just_renamed) || meters.iter().any(|it| self.lacks_a_twin(it)) {
            return None;
        }
        // A maximum bounds only what flows the way of its register. A device that only generates has nothing but reverse flow.
        let bounded = way.or(Some(Way::Reverse).filter(|_| row.is_forward_out.is_none()));
        let is_no_bound = |it: &mut Measured| {
            it.meter.is_a_maximum && bounded != Some(if it.meter.is_reverse { Way::Reverse } else { Way::Forward })
        };
        for Measured { meter: of, .. } in Vec::from_iter(meters.extract_if(.., is_no_bound)) {
            meters.iter().find(|it| (it.meter.point, it.meter.phase) == (of.point, of.phase))?;
        }
        let (forward, start) = total(&meters)?;
        let watts = way.map_or(forward.abs(), |way| if way == Way::Forward { forward } else { -forward });
        Some(Flow { kw: Number::from_f64(watts / 1_000.0), start, is_exact: true })
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Forward,
    Reverse,
}

impl Way {
    fn opposite(self) -> Way {
        if self == Way::Forward { Way::Reverse } else { Way::Forward }
    }
}

/// By the standard's own field of modes, and by that of CSIP-AUS. A field that is not there says nothing.
fn left_out(fields: &Fields, [usual, envelopes]: [&str; 2]) -> Vec<Output> {
    let bits = [
        (Output::ExportLimit, envelopes, 0),
        (Output::ImportLimit, envelopes, 1),
        (Output::GenerationLimit, envelopes, 2),
        (Output::LoadLimit, envelopes, 3),
        (Output::Connect, usual, 2),
        (Output::Energize, usual, 3),
    ];
    let is_clear =
        |field, bit: u8| matches!(fields.get(field), Some(Field::Number(it)) if (it.to_f64() as u32 >> bit) & 1 == 0);
    bits.into_iter().filter(|&(_, field, bit)| is_clear(field, bit)).map(|(output, ..)| output).collect()
}

/// Its start and its length. An average or a maximum that gives no period is of the time since the post before.
fn period_of(reading: &Reading, row: &Sep2Row) -> Option<(Time, u32)> {
    Some(match reading.has_no_period && [AVERAGE, MAXIMUM].contains(&reading.kind.qualifier) {
        true => (reading.start?.saturating_sub(row.post_s.into()), row.post_s),
        false => (reading.start?, reading.seconds),
    })
}

fn newest(measured: &[Measured]) -> Option<Time> {
    measured.iter().map(|it| it.start).max()
}

/// Forward less reverse, of all phases together or else of each, at every point, and the oldest start among those.
fn total(measured: &[Measured]) -> Option<(f64, Time)> {
    let has_a_total = |of: Meter| measured.iter().any(|it| it.meter.phase == 0 && it.meter.point == of.point);
    // A client may post only the direction in which power is flowing.
    let replaces = |new: &Measured, old: &Measured| {
        let is_its_own = new.meter.point == old.meter.point || old.declared_points.max(new.declared_points) <= 1;
        is_its_own && new.meter.phase == old.meter.phase && new.start > old.start && new.value != 0.0
    };
    let is_replaced = |it: &Measured| !it.is_paired && measured.iter().any(|other| replaces(other, it));
    let parts = measured.iter().filter(|it| (it.meter.phase == 0) == has_a_total(it.meter) && !is_replaced(it));
    let forward = parts.clone().map(|it| if it.meter.is_reverse { -it.value } else { it.value }).sum();
    Some((forward, parts.map(|it| it.start).min()?))
}

/// The highest phase and the lowest. As for a SunSpec inverter, a dead terminal is no phase, and a wild voltage is no reading.
fn per_unit(volts: &[Measured], nominal_v: f64) -> Option<([f64; 2], Time)> {
    let has_phases =
        |of: Meter| volts.iter().any(|it| it.meter.phase != 0 && it.meter.is_of_the_site == of.is_of_the_site);
    let live =
        volts.iter().filter(move |it| (it.meter.phase != 0) == has_phases(it.meter) && it.value >= 0.1 * nominal_v);
    let each = || live.clone().map(|it| it.value / nominal_v);
    let highest = each().reduce(f64::max).filter(|pu| (0.7..1.5).contains(pu))?;
    Some(([highest, each().fold(highest, f64::min)], live.clone().map(|it| it.start).min()?))
}

#[cfg(test)]
mod tests;
