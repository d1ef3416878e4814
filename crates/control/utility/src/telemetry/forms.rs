//! What a device says of itself in its capability, its settings, its status and its availability.

use poletop_language::Sep2Row;
use poletop_sep2::{Field, Fields, FormKind, Output, Time};

use super::trouble::Source;
use super::{RATING, Telemetry, believe};
use crate::driver::Moment;

/// The standard's types of DER: a battery, a car and a charger; and solar with storage, which hybrid inverters give with no battery too.
const STORAGE: std::ops::RangeInclusive<f64> = 80.0..=82.0;
const HYBRID: f64 = 83.0;

fn number(fields: &Fields, name: &str) -> Option<f64> {
    if let Some(Field::Number(number)) = fields.get(name) { Some(number.to_f64()) } else { None }
}

impl Telemetry {
    pub fn hear_form(&mut self, kind: FormKind, fields: &Fields, row: &Sep2Row, moment: Moment) {
        let number = |name| number(fields, name);
        self.has_storage |= number("stateOfChargeStatus") > Some(0.0)
            || number("storConnectStatus").is_some_and(|bits| bits % 2.0 == 1.0)
            || number("type").is_some_and(|it| STORAGE.contains(&it));
        self.is_a_hybrid |= number("type") == Some(HYBRID) || number("rtgMaxChargeRateW") > Some(0.0);
        match kind {
            FormKind::Capability => self.lacked[0] = left_out(fields, ["modesSupported", "doeModesSupported"]),
            FormKind::Settings => {
                self.lacked[1] = left_out(fields, ["modesEnabled", "doeModesEnabled"]);
                // Its `updatedTime` is when they last changed.
                number("setMaxW").inspect(|watts| self.set(RATING, &[watts / 1_000.0], moment.time(), row, moment));
            }
            FormKind::Status | FormKind::Availability => {
                let time = believe(number("readingTime").map(|time| (time as Time, 0)), row, moment);
                self.note_outcome(Source::Form(kind), time.err().map(Into::into), moment.time());
                if let Some((time, watts)) = time.ok().zip(number("statWAvail")) {
                    self.reserve = Some((watts.max(0.0) / 1_000.0, time));
                    self.add_up_flows(row, moment);
                }
                time.ok()
                    .filter(|_| kind == FormKind::Status)
                    .inspect(|&time| self.hear_status(fields, time, row, moment));
            }
            FormKind::LogEvent => {}
        }
        self.find_trouble(row, moment.time());
    }

    /// A status has the time of its last update. One that is put again says that nothing has changed since, though a charge drifts.
    fn hear_status(&mut self, fields: &Fields, time: Time, row: &Sep2Row, moment: Moment) {
        let number = |name| number(fields, name);
        let as_of = match self.status {
            Some((last, _)) if time < last => return,
            Some((last, as_of)) => as_of.max(if time == last { moment.time() } else { time }),
            None => time,
        };
        self.status = Some((time, as_of));
        let connections = ["genConnectStatus", "storConnectStatus"].into_iter().filter_map(number);
        let inputs = [
            ("connected", connections.map(|bits| bits % 2.0).reduce(f64::max), as_of),
            ("mode", number("operationalModeStatus"), as_of),
            ("faults", number("alarmStatus"), as_of),
            ("charge", number("stateOfChargeStatus").map(|hundredths| hundredths / 10_000.0), time),
        ];
        for (input, value, start) in inputs {
            value.inspect(|&value| self.set(input, &[value], start, row, moment));
        }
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
