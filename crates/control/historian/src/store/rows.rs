//! The four tables of the history. `docs/history.md` describes them for those who read the files with other tools.

use super::Causes;
use super::columns::{Time, row};

row! {
    /// What one device measured in one period.
    DeviceRow in "devices" {
        /// The start of the minute that most of the period is in.
        time: Time,
        /// When the period really began, which after a gateway's start can be far from that. Older files lack it.
        began: Option<Time>,
        /// How long it lasted, by the gateway's clock.
        seconds: f64,
        /// The table of the grid model that has the device, such as `inverter`.
        kind: String,
        /// What kind of device it is, if that is known. Older files lack it.
        known_as: Option<String>,
        device: String,
        feeder: Option<String>,
        /// For how long its power was known. The energies cover that time and no more.
        metered_s: f64,
        energy_kwh: Option<f64>,
        /// What it could have produced, less what it did, as far as a setpoint can be the cause.
        lost_kwh: Option<f64>,
        /// As much of that as its `limit` explains, by what decided the limit. Older files lack it.
        causes: Causes,
        /// What it produced while its loss was not known. Older files lack it.
        unassessed_kwh: Option<f64>,
        /// What it took from the grid while its loss was known, by which `energy_kwh` is less. Older files lack it.
        drawn_kwh: Option<f64>,
        lowest_pu: Option<f64>,
        highest_pu: Option<f64>,
        /// At its fail-safe for any reason. With several outputs, the longest.
        failsafe_s: f64,
        /// These three name the period, so that none is stored twice. `boot` changes when the gateway restarts.
        gateway: String,
        boot: i64,
        period: i64,
    }
}

row! {
    /// One output of one device in one period.
    SetpointRow in "setpoints" {
        time: Time,
        began: Option<Time>,
        /// For how much of the period its gateway knew what was in force. The other figures cover that time and no more.
        watched_s: Option<f64>,
        /// For how long an override held it at a bound, if one did.
        override_s: Option<f64>,
        /// The name, owner and reason of each, in words, if its gateway said.
        overridden_by: Option<String>,
        /// For how long its driver could not write it, if it could not. That time is not watched.
        unwritten_s: Option<f64>,
        device: String,
        feeder: Option<String>,
        output: String,
        /// As the period ended: the value if it was known, and `rule`, `hold`, `failsafe`, `lapsed` or `unwritten`.
        value: Option<f64>,
        source: String,
        least: Option<f64>,
        mean: Option<f64>,
        most: Option<f64>,
        failsafe_s: f64,
        /// Why it was at its fail-safe, if it was for any of the period.
        cause: Option<String>,
        /// The keepers' revision whose program and facts were in force, if the historian knows it.
        revision: Option<i64>,
        /// The program whose claim had won as the period ended, unless an override held it. Older files lack it.
        program: Option<String>,
        /// The rule that wins on the readings at the end of the period, as `FILE:LINE`, and its text.
        rule: Option<String>,
        rule_text: Option<String>,
        /// The inputs, schedules and states that the rule can depend on, with spaces between them.
        rule_inputs: Option<String>,
        /// What that rule gives on those readings. `value` came from readings a moment older, so it may differ a little.
        rule_value: Option<f64>,
        /// The rule's variables, as a JSON list of names and values.
        variables: Option<String>,
        /// The bus of its feeder whose voltage went highest in the period, that voltage, and the feeder's limit.
        peak_bus: Option<String>,
        peak_pu: Option<f64>,
        ceiling_pu: Option<f64>,
        rated_kw: Option<f64>,
    }
}

row! {
    /// One feeder in one period. Gateways that are collected late add another row.
    FeederRow in "feeders" {
        time: Time,
        feeder: String,
        lowest_pu: Option<f64>,
        highest_pu: Option<f64>,
        ceiling_pu: Option<f64>,
        /// The sums of its inverters' means.
        output_kw: Option<f64>,
        available_kw: Option<f64>,
        limit_kw: Option<f64>,
        /// How many inverters those sums cover, and how many the feeder has.
        recorded: i64,
        inverters: i64,
    }
}

row! {
    /// One customer's day on one feeder.
    TotalRow in "totals" {
        device: String,
        feeder: Option<String>,
        metered_s: f64,
        energy_kwh: f64,
        lost_kwh: Option<f64>,
        causes: Causes,
        unassessed_kwh: Option<f64>,
        drawn_kwh: Option<f64>,
        failsafe_s: f64,
    }
}

/// Joins two values, either of which may not be known.
pub fn join(one: Option<f64>, other: Option<f64>, how: fn(f64, f64) -> f64) -> Option<f64> {
    one.into_iter().chain(other).reduce(how)
}

pub fn plus(one: Option<f64>, other: Option<f64>) -> Option<f64> {
    join(one, other, |one, other| one + other)
}

impl DeviceRow {
    /// A gateway closes a period at its first turn after the minute, which is never much later than this.
    const LATE_MS: i64 = 500;

    pub fn is_a_customers(&self) -> bool {
        self.known_as.as_ref().unwrap_or(&self.kind) == poletop_plan::vocabulary::INVERTER
    }

    pub fn start(&self) -> Time {
        self.began.unwrap_or(self.time)
    }

    /// The moments by which it ran late are the next period's, whether or not that has been collected.
    pub fn holds(&self, at: Time) -> bool {
        let end = self.start().0.saturating_add((1_000.0 * self.seconds).round() as i64);
        let late_ms = Some(end.rem_euclid(1_000)).filter(|&ms| ms < DeviceRow::LATE_MS).unwrap_or(0);
        (self.start().0.saturating_sub(DeviceRow::LATE_MS)..end - late_ms).contains(&at.0)
    }
}

impl FeederRow {
    pub fn add(&mut self, other: &FeederRow) {
        self.lowest_pu = join(self.lowest_pu, other.lowest_pu, f64::min);
        self.highest_pu = join(self.highest_pu, other.highest_pu, f64::max);
        self.output_kw = plus(self.output_kw, other.output_kw);
        self.available_kw = plus(self.available_kw, other.available_kw);
        (self.recorded, self.inverters) = (self.recorded + other.recorded, self.inverters.max(other.inverters));
        self.limit_kw = plus(self.limit_kw, other.limit_kw);
    }
}

impl TotalRow {
    pub fn add(&mut self, other: &TotalRow) {
        self.metered_s += other.metered_s;
        self.energy_kwh += other.energy_kwh;
        self.lost_kwh = plus(self.lost_kwh, other.lost_kwh);
        self.causes.add(&other.causes);
        let unassessed = other.unassessed_kwh.or(other.lost_kwh.is_none().then_some(other.energy_kwh));
        self.unassessed_kwh = plus(self.unassessed_kwh, unassessed);
        self.drawn_kwh = plus(self.drawn_kwh, other.drawn_kwh);
        self.failsafe_s += other.failsafe_s;
    }
}
