//! Makes samples of what one device posts. Each is as old as the device says, and its clock's error.

mod forms;
mod meter;
mod trouble;

use std::sync::{Arc, LazyLock};

use itertools::Itertools;
use poletop_gateway::Instant;
use poletop_language::Sep2Row;
use poletop_number::Number;
use poletop_plan::vocabulary::{AVAILABLE_KW, KW, LOWEST_PU, POWER, PU, VOLTAGE};
use poletop_sep2::{Output, Reading, Time};
use serde::{Deserialize, Serialize};

use self::meter::{AVERAGE, HERTZ, MAXIMUM, Meter, Unusable, VARS, VOLTS, WATTS};
use self::trouble::{Ignored, Source};
use crate::driver::Moment;

const SITE: &str = "site";
pub const RATING: &str = "rating";
/// A flow of so many kW, and of such a part of its size, is more than an inverter takes as it stands by.
const SIGNIFICANT_KW: f64 = 0.2;
const SIGNIFICANT_PART: f64 = 0.01;
/// In per unit.
const CREDIBLE: std::ops::Range<f64> = 0.7..1.5;

static INPUTS: LazyLock<Vec<Input>> = LazyLock::new(|| {
    let all: [(&str, &[&str]); 13] = [
        (POWER, &[KW]),
        (POWER, &[KW, AVAILABLE_KW]),
        (SITE, &[KW]),
        ("vars", &["kvar"]),
        ("site_vars", &["kvar"]),
        (VOLTAGE, &[PU]),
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

pub struct Input {
    pub name: Arc<str>,
    pub columns: Arc<[Arc<str>]>,
}

/// The disk has it as it is, with its samples apart.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Telemetry {
    /// The newest of each meter.
    measured: Vec<Measured>,
    /// How many kW more it could have produced, and when.
    reserve: Option<(f64, Time)>,
    /// The newest of each input.
    #[serde(skip)]
    pub samples: Vec<Sample>,
    /// The time of its last status, and when that was last known to hold.
    status: Option<(Time, Time)>,
    /// The least and the most kW that have flowed forward through its own meters.
    extremes: (f64, f64),
    has_storage: bool,
    is_a_hybrid: bool,
    /// The controls that its capability leaves out, and those that its settings do.
    lacked: [Vec<Output>; 2],
    #[serde(skip)]
    ignored: Vec<Ignored>,
    /// Why some of what it posts does not count.
    #[serde(skip)]
    pub trouble: Option<&'static str>,
}

#[derive(Clone)]
pub struct Sample {
    pub input: &'static Input,
    pub values: Vec<Number>,
    start: Time,
    pub taken: Instant,
    pub arrived: Instant,
}

/// A sample as the disk has it: its input, when its period began, and its values.
#[derive(Serialize, Deserialize)]
pub struct Stored(String, Time, Vec<f64>);

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Measured {
    meter: Meter,
    value: f64,
    start: Time,
    /// Of its period.
    end: Time,
    /// The `end` of the first reading of this meter.
    first: Time,
    /// Whether a later post has had it too.
    is_repeated: bool,
    declared_phases: u8,
    declared_points: usize,
    /// As when its point was last posted.
    declarations: u64,
    /// A client that restarts may declare its points anew. So one that has not been posted since a twin was declared is that twin.
    is_renamed: bool,
    /// The other direction has a register of its own, which was posted for about the same time.
    is_paired: bool,
}

/// Power in the direction that an output limits, from `start` on. If it is not exact, the real flow is no higher.
#[derive(Clone, Copy, PartialEq)]
pub struct Flow {
    pub kw: Number,
    pub start: Time,
    pub is_exact: bool,
}

impl Telemetry {
    pub fn hear_readings(&mut self, readings: &[Reading], row: &Sep2Row, moment: Moment) {
        let known = Vec::from_iter(self.measured.iter().map(|it| it.meter));
        for reading in readings {
            let outcome = meter_and_period(reading, row, moment);
            self.note_outcome(Source::Meter(reading.role_flags, reading.kind), outcome.err(), moment.time());
            let Ok((meter, start, end)) = outcome else { continue };
            let &Reading { value, declared_phases, declared_points, declarations, .. } = reading;
            self.follow_renamings(meter, declarations);
            let first = self.measured.iter().find(|it| it.meter == meter).map_or(end, |it| it.first);
            let (value, is_repeated) = (value.to_f64(), first < end && known.contains(&meter));
            let mut new = Measured {
                meter,
                value,
                start,
                end,
                first,
                is_repeated,
                declared_phases,
                declared_points,
                declarations,
                is_renamed: false,
                is_paired: false,
            };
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
            self.measured
                .iter_mut()
                .filter(|it| it.meter.is_like(meter))
                .for_each(|it| it.declared_points = declared_points);
            self.forget_deleted_points(meter, declared_points, Meter::is_like);
            self.forget_deleted_points(meter, reading.points_with_its_unit, Meter::is_beside);
        }
        self.add_up_flows(row, moment);
        let [volts, hertz] = [VOLTS, HERTZ].map(|unit| self.current(|meter| meter.unit == unit, row));
        if let Some((values, start)) = row.nominal_v.and_then(|nominal| per_unit(&volts, nominal.to_f64())) {
            self.set(VOLTAGE, &values, start, row, moment);
        }
        if let Some(hertz) = hertz.iter().max_by_key(|it| it.start) {
            self.set("frequency", &[hertz.value], hertz.start, row, moment);
        }
        self.find_trouble(row, moment.time());
    }

    /// It goes by the order of posts, which no client's clock can upset.
    fn follow_renamings(&mut self, posted: Meter, declarations: u64) {
        let is_new = self.measured.iter().all(|it| it.meter != posted);
        for old in self.measured.iter_mut().filter(|it| it.meter.adds_up() && !posted.is_of_the_site) {
            if old.meter.point == posted.point {
                (old.declarations, old.is_renamed) = (declarations, false);
            } else if is_new && old.meter.is_twin_of(posted) && old.declarations != declarations {
                old.is_renamed = true;
            }
        }
    }

    /// Those that were posted longest ago are taken to be the ones that are declared no more.
    fn forget_deleted_points(&mut self, meter: Meter, declared: usize, is_kin: fn(Meter, Meter) -> bool) {
        let gone = Vec::from_iter(self.other_points(meter, is_kin).skip(declared.saturating_sub(1)));
        self.measured.retain(|it| !(is_kin(it.meter, meter) && gone.contains(&it.meter.point)));
    }

    /// Those that have kin of this meter. The last to be posted comes first.
    fn other_points(&self, meter: Meter, is_kin: fn(Meter, Meter) -> bool) -> impl Iterator<Item = u128> {
        let kin = self.measured.iter().filter(|it| it.meter.point != meter.point && is_kin(it.meter, meter));
        kin.sorted_by_key(|it| it.end).rev().map(|it| it.meter.point).unique()
    }

    fn add_up_flows(&mut self, row: &Sep2Row, moment: Moment) {
        let forward = |unit, is_of_the_site| {
            total(&self.current(|it| (it.unit, it.is_of_the_site) == (unit, is_of_the_site), row))
                .map(|(it, start)| (it / 1_000.0, start))
        };
        let [power, site, vars, site_vars] =
            [(WATTS, false), (WATTS, true), (VARS, false), (VARS, true)].map(|(unit, site)| forward(unit, site));
        power.inspect(|&(kw, _)| self.extremes = (self.extremes.0.min(kw), self.extremes.1.max(kw)));
        let out_of_it = self.is_forward_out(row).map(|is_out| if is_out { 1.0 } else { -1.0 });
        let stated = out_of_it.filter(|_| row.is_forward_out.is_some());
        if let Some((kw, start)) = power.filter(|_| stated.is_some() || !self.can_take_power_in()) {
            let kw = stated.map_or(kw.abs(), |sign| kw * sign);
            let is_of_then = |(_, at): &(f64, Time)| at.abs_diff(start) <= u64::from(row.post_s) * 3 / 2;
            let reserve = self.reserve.filter(is_of_then).map(|(reserve, _)| kw.max(0.0) + reserve);
            self.set(POWER, &Vec::from_iter([kw].into_iter().chain(reserve)), start, row, moment);
        }
        for (input, flow, sign) in
            [(SITE, site, Some(-1.0)), ("vars", vars, out_of_it), ("site_vars", site_vars, Some(-1.0))]
        {
            if let Some(((forward, start), sign)) = flow.zip(sign) {
                self.set(input, &[forward * sign], start, row, moment);
            }
        }
    }

    /// Clients differ. Unless the grid model says, the way that the power of a device that only generates has gone is out.
    fn is_forward_out(&self, row: &Sep2Row) -> Option<bool> {
        let (least, most) = self.extremes;
        let has_shown_it = !self.can_take_power_in() && most.max(-least) >= self.significant_kw();
        row.is_forward_out.or(has_shown_it.then_some(most > -least))
    }

    fn can_take_power_in(&self) -> bool {
        self.has_storage || self.extremes.1.min(-self.extremes.0) >= self.significant_kw()
    }

    fn significant_kw(&self) -> f64 {
        let size = self.extremes.1.max(-self.extremes.0).max(self.rated_kw().map_or(0.0, Number::to_f64));
        SIGNIFICANT_KW.max(SIGNIFICANT_PART * size)
    }

    pub fn to_store(&self) -> Vec<Stored> {
        let stored =
            |it: &Sample| Stored(it.input.name.to_string(), it.start, it.values.iter().map(|it| it.to_f64()).collect());
        self.samples.iter().map(stored).collect()
    }

    pub fn recall(&mut self, stored: Vec<Stored>, row: &Sep2Row, moment: Moment) {
        for Stored(input, start, values) in stored {
            if let Ok(start) = believe(Some((start, 0)), row, moment) {
                self.set(&input, &values, start, row, moment);
            }
        }
    }

    /// The meters that are still posted. Maxima are used only of a place that gives nothing else, and phases and inverters only when none is missing.
    fn current(&self, is_wanted: impl Fn(Meter) -> bool, row: &Sep2Row) -> Vec<Measured> {
        self.current_but_for(|it| self.never_posted(it), is_wanted, row)
    }

    /// The phases beside a meter that are declared, and have never been posted though its own has twice. Some clients declare all three.
    fn never_posted(&self, of: &Measured) -> u8 {
        let beside = self.measured.iter().filter(|it| it.meter.is_beside(of.meter));
        let posted = beside.fold(self.ignored_phases(of.meter.unit), |all, it| all | it.meter.single_phase());
        if of.is_repeated { of.declared_phases & !posted } else { 0 }
    }

    fn current_but_for(
        &self,
        absent_phases: impl Fn(&Measured) -> u8,
        is_wanted: impl Fn(Meter) -> bool,
        row: &Sep2Row,
    ) -> Vec<Measured> {
        let mut all = Vec::from_iter(self.measured.iter().copied().filter(|it| is_wanted(it.meter)));
        let oldest = lately(&all, row);
        let silent = Vec::from_iter(all.iter().copied().filter(|it| it.end < oldest && !it.is_renamed));
        all.retain(|it| it.end >= oldest && !it.is_renamed);
        let exact = Vec::from_iter(all.iter().filter(|it| !it.meter.is_a_maximum).map(|it| it.meter.place()));
        all.retain(|it| !(it.meter.is_a_maximum && exact.contains(&it.meter.place())));
        let is_missed = |gone: &Measured| {
            gone.meter.adds_up()
                && all.iter().any(|it| it.meter.is_beside(gone.meter) && !it.meter.is_opposite(gone.meter))
                && all.iter().all(|it| it.meter.point != gone.meter.point)
        };
        if silent.iter().any(is_missed) || all.iter().any(|it| self.lacks_a_twin(it) && it.first >= oldest) {
            return Vec::new();
        }
        let is_whole = |it: &&Measured| {
            let beside = all.iter().filter(|other| other.meter.is_beside(it.meter));
            let missing = beside.fold(it.declared_phases, |missing, other| missing & !other.meter.single_phase());
            missing & !absent_phases(it) == 0 || it.meter.single_phase() == 0 || it.meter.unit == HERTZ
        };
        all.iter().filter(is_whole).copied().collect()
    }

    /// Whether one has been declared, and never posted.
    fn lacks_a_twin(&self, of: &Measured) -> bool {
        of.meter.adds_up() && 1 + self.other_points(of.meter, Meter::is_like).count() < of.declared_points
    }

    /// A repeat, or an older one, changes nothing. But a meter that joins in with a higher voltage counts at once, though its period began earlier.
    fn set(&mut self, input: &str, values: &[f64], start: Time, row: &Sep2Row, moment: Moment) {
        let is_it = |it: &&Input| *it.name == *input && it.columns.len() == values.len();
        let Some(input) = INPUTS.iter().find(is_it) else { return };
        let values = Vec::from_iter(values.iter().copied().map(Number::from_f64));
        let taken = moment.instant_of(start - i64::from(row.clock_error_s));
        let new = Sample { input, values, start, taken, arrived: moment.instant };
        match self.samples.iter_mut().find(|it| it.input.name == input.name) {
            Some(old) if old.start < start => *old = new,
            Some(old) if old.start == start && old.values != new.values => *old = Sample { taken: old.taken, ..new },
            Some(old) if *input.name == *VOLTAGE && old.values[0] < new.values[0] => {
                *old = Sample { start: old.start, taken: old.taken, ..new };
            }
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
        // A phase that has a voltage may carry power that is not posted.
        let dead = self.measured.iter().filter(|it| it.meter.unit == VOLTS).map(|it| self.never_posted(it));
        let dead = dead.reduce(|all, its| all & its).unwrap_or(0);
        let mut meters = self.current_but_for(|it| self.never_posted(it) & dead, is_wanted, row);
        // It may yet prove to be a second inverter.
        let oldest = lately(&meters, row);
        let was_just_renamed = |it: &Measured| is_wanted(it.meter) && it.end >= oldest && it.is_renamed;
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

fn meter_and_period(reading: &Reading, row: &Sep2Row, moment: Moment) -> Result<(Meter, Time, Time), Unusable> {
    let meter = Meter::of(reading)?;
    let pu = row.nominal_v.map(|nominal| reading.value.to_f64() / nominal.to_f64());
    if (meter.unit, meter.phase) == (VOLTS, 0) && pu >= Some(CREDIBLE.end) {
        return Err("its voltage of all phases is over 1.5 times its `nominal_v`, and may be between lines".into());
    }
    let period = period_of(reading, row);
    let start = believe(period, row, moment)?;
    Ok((meter, start, start + period.map_or(0, |(_, seconds)| i64::from(seconds.min(row.post_s)))))
}

/// Gives its start. A measurement is never dated by its arrival, since a client may have kept it through an outage.
fn believe(period: Option<(Time, u32)>, row: &Sep2Row, moment: Moment) -> Result<Time, &'static str> {
    let latest = moment.time() + i64::from(row.clock_error_s) + 1;
    match period.ok_or("its readings do not say when they were taken")? {
        (start, _) if start > latest => {
            Err("its readings are from the future, so its clock is out by more than its `clock_error_s`")
        }
        // Some clients give the time of their post as the start, and their rate as the length.
        (start, seconds) if start + i64::from(seconds) > latest => Ok((start - i64::from(seconds)).max(0)),
        (start, _) => Ok(start.max(0)),
    }
}

/// Its start and its length. An average or a maximum that gives no period is of the time since the post before.
fn period_of(reading: &Reading, row: &Sep2Row) -> Option<(Time, u32)> {
    const INSTANTANEOUS: u8 = 12;
    Some(match [AVERAGE, MAXIMUM].contains(&reading.kind.qualifier) {
        true if reading.has_no_period => (reading.start?.saturating_sub(row.post_s.into()), row.post_s),
        false if reading.kind.accumulation == INSTANTANEOUS => (reading.start?, 0),
        _ => (reading.start?, reading.seconds),
    })
}

/// A meter is silent if its last period ended before this.
fn lately(measured: &[Measured], row: &Sep2Row) -> Time {
    measured.iter().map(|it| it.end).max().unwrap_or(0) - i64::from(row.post_s) * 3 / 2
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

/// The highest phase, and the lowest unless there are only maxima. As for a SunSpec inverter, a dead terminal is no phase, and a wild
/// voltage is no reading. Each meter's voltages to neutral are best, and then those between lines.
fn per_unit(volts: &[Measured], nominal_v: f64) -> Option<(Vec<f64>, Time)> {
    let rank = |it: &Measured| (it.meter.single_phase() != 0, it.meter.is_between_lines());
    let is_best = |of: &&Measured| volts.iter().all(|it| it.meter.place() != of.meter.place() || rank(it) <= rank(of));
    let pu = |it: &Measured| it.value / nominal_v / if it.meter.is_between_lines() { 3_f64.sqrt() } else { 1.0 };
    let live = volts.iter().filter(is_best).filter(|it| pu(it) >= 0.1);
    let highest = live.clone().map(pu).reduce(f64::max).filter(|pu| CREDIBLE.contains(pu))?;
    let lowest = live.clone().filter(|it| !it.meter.is_a_maximum).map(pu).reduce(f64::min);
    Some(([highest].into_iter().chain(lowest).collect(), live.map(|it| it.start).min()?))
}

#[cfg(test)]
mod tests;
