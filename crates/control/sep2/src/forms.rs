//! The flat resources that a client fills in and may read back. Each is a table, in the order of the schema.

use crate::request::Refusal;
use crate::xml::{Element, Fragment, PREFIX, Parsed, Writer, scaled};
use crate::{Field, Fields, FormKind};

#[derive(Clone, Copy)]
enum Shape {
    Integer(i64, i64),
    /// Of at most so many bytes.
    Bits(usize),
    Text(usize),
    /// A multiplier, and a value in this range.
    Scaled(i64, i64),
    PowerFactor,
    /// A value, and since when it has held.
    Dated(&'static Shape),
}

const U8: Shape = Shape::Integer(0, 0xff);
const U16: Shape = Shape::Integer(0, 0xffff);
const U32: Shape = Shape::Integer(0, 0xffff_ffff);
const I16: Shape = Shape::Integer(-0x8000, 0x7fff);
const TIME: Shape = Shape::Integer(i64::MIN, i64::MAX);
const SIGNED: Shape = Shape::Scaled(-0x8000, 0x7fff);
const UNSIGNED: Shape = Shape::Scaled(0, 0xffff);

const CAPABILITY: &[(&str, Shape)] = &[
    ("modesSupported", Shape::Bits(4)),
    ("rtgAbnormalCategory", U8),
    ("rtgMaxA", UNSIGNED),
    ("rtgMaxAh", UNSIGNED),
    ("rtgMaxChargeRateVA", UNSIGNED),
    ("rtgMaxChargeRateW", SIGNED),
    ("rtgMaxDischargeRateVA", UNSIGNED),
    ("rtgMaxDischargeRateW", SIGNED),
    ("rtgMaxV", UNSIGNED),
    ("rtgMaxVA", UNSIGNED),
    ("rtgMaxVar", SIGNED),
    ("rtgMaxVarNeg", SIGNED),
    ("rtgMaxW", SIGNED),
    ("rtgMaxWh", UNSIGNED),
    ("rtgMinPFOverExcited", Shape::PowerFactor),
    ("rtgMinPFUnderExcited", Shape::PowerFactor),
    ("rtgMinV", UNSIGNED),
    ("rtgNormalCategory", U8),
    ("rtgOverExcitedPF", Shape::PowerFactor),
    ("rtgOverExcitedW", SIGNED),
    ("rtgReactiveSusceptance", UNSIGNED),
    ("rtgUnderExcitedPF", Shape::PowerFactor),
    ("rtgUnderExcitedW", SIGNED),
    ("rtgVNom", UNSIGNED),
    ("type", U8),
    ("csipaus:doeModesSupported", Shape::Bits(1)),
];

const SETTINGS: &[(&str, Shape)] = &[
    ("modesEnabled", Shape::Bits(4)),
    ("setESDelay", U32),
    ("setESHighFreq", U16),
    ("setESHighVolt", I16),
    ("setESLowFreq", U16),
    ("setESLowVolt", I16),
    ("setESRampTms", U32),
    ("setESRandomDelay", U32),
    ("setGradW", U16),
    ("setMaxA", UNSIGNED),
    ("setMaxAh", UNSIGNED),
    ("setMaxChargeRateVA", UNSIGNED),
    ("setMaxChargeRateW", SIGNED),
    ("setMaxDischargeRateVA", UNSIGNED),
    ("setMaxDischargeRateW", SIGNED),
    ("setMaxV", UNSIGNED),
    ("setMaxVA", UNSIGNED),
    ("setMaxVar", SIGNED),
    ("setMaxVarNeg", SIGNED),
    ("setMaxW", SIGNED),
    ("setMaxWh", UNSIGNED),
    ("setMinPFOverExcited", Shape::PowerFactor),
    ("setMinPFUnderExcited", Shape::PowerFactor),
    ("setMinV", UNSIGNED),
    ("setSoftGradW", U16),
    ("setVNom", UNSIGNED),
    ("setVRef", UNSIGNED),
    ("setVRefOfs", UNSIGNED),
    ("updatedTime", TIME),
    ("csipaus:doeModesEnabled", Shape::Bits(1)),
];

const STATUS: &[(&str, Shape)] = &[
    ("alarmStatus", Shape::Bits(4)),
    ("genConnectStatus", Shape::Dated(&Shape::Bits(1))),
    ("inverterStatus", Shape::Dated(&U8)),
    ("localControlModeStatus", Shape::Dated(&U8)),
    ("manufacturerStatus", Shape::Dated(&Shape::Text(6))),
    ("operationalModeStatus", Shape::Dated(&U8)),
    ("readingTime", TIME),
    ("stateOfChargeStatus", Shape::Dated(&U16)),
    ("storageModeStatus", Shape::Dated(&U8)),
    ("storConnectStatus", Shape::Dated(&Shape::Bits(1))),
];

const AVAILABILITY: &[(&str, Shape)] = &[
    ("availabilityDuration", U32),
    ("maxChargeDuration", U32),
    ("readingTime", TIME),
    ("reserveChargePercent", U16),
    ("reservePercent", U16),
    ("statVarAvail", SIGNED),
    ("statWAvail", SIGNED),
];

const LOG_EVENT: &[(&str, Shape)] = &[
    ("createdDateTime", TIME),
    ("details", Shape::Text(32)),
    ("extendedData", U32),
    ("functionSet", U8),
    ("logEventCode", U8),
    ("logEventID", U16),
    ("logEventPEN", U32),
    ("profileID", U8),
];

impl FormKind {
    pub(crate) fn element(self) -> &'static str {
        match self {
            FormKind::Capability => "DERCapability",
            FormKind::Settings => "DERSettings",
            FormKind::Status => "DERStatus",
            FormKind::Availability => "DERAvailability",
            FormKind::LogEvent => "LogEvent",
        }
    }

    /// All its fields, and the names of those that it must have.
    fn table(self) -> (&'static [(&'static str, Shape)], &'static [&'static str]) {
        match self {
            FormKind::Capability => (CAPABILITY, &["modesSupported", "rtgMaxW", "type"]),
            FormKind::Settings => (SETTINGS, &["setGradW", "setMaxW", "updatedTime"]),
            FormKind::Status => (STATUS, &["readingTime"]),
            FormKind::Availability => (AVAILABILITY, &["readingTime"]),
            FormKind::LogEvent => (
                LOG_EVENT,
                &["createdDateTime", "functionSet", "logEventCode", "logEventID", "logEventPEN", "profileID"],
            ),
        }
    }
}

#[derive(Debug)]
pub(crate) struct Form {
    pub(crate) kind: FormKind,
    pub(crate) fields: Fields,
    /// The fields again, to be served. It is written afresh, so it holds nothing that was not checked.
    pub(crate) children: Fragment,
}

impl Form {
    pub(crate) fn read(kind: FormKind, root: Element) -> Parsed<Form> {
        let (root, (table, required)) = (root.expect(kind.element())?, kind.table());
        let mut fields = Fields::new();
        let children = Writer::fragment(|writer| {
            for &(name, shape) in table {
                if let Some(field) = root.optional(name, |element| copy(element, name, shape, writer))? {
                    fields.insert(name.trim_start_matches(PREFIX), field);
                }
            }
            Ok(())
        })?;
        match required.iter().find(|name| !fields.contains_key(*name)) {
            Some(name) => Err(Refusal::Malformed(format!("{name} is missing"))),
            None => Ok(Form { kind, fields, children }),
        }
    }
}

/// Reads one field, and writes it again.
fn copy(element: Element, name: &str, shape: Shape, writer: &mut Writer) -> Parsed<Field> {
    let (value, power) = match shape {
        Shape::Integer(least, most) => (element.within(least, most).inspect(|value| writer.leaf(name, value))?, 0),
        Shape::Bits(bytes) => (element.hex(bytes).inspect(|bits| writer.leaf(name, bits))?.value as i64, 0),
        Shape::Text(chars) => return element.text(chars).inspect(|text| writer.leaf(name, text)).map(Field::Text),
        Shape::Scaled(least, most) => {
            let power = element.required("multiplier", Element::multiplier)?;
            let value = element.required("value", |value| value.within(least, most))?;
            writer.element(name, &[], |writer| {
                writer.leaf("multiplier", power);
                writer.leaf("value", value);
            });
            (value, power)
        }
        Shape::PowerFactor => {
            let value: u16 = element.required("displacement", Element::value)?;
            let power = element.required("multiplier", Element::multiplier)?;
            writer.element(name, &[], |writer| {
                writer.leaf("displacement", value);
                writer.leaf("multiplier", power);
            });
            (value.into(), power)
        }
        Shape::Dated(shape) => {
            let since: i64 = element.required("dateTime", Element::value)?;
            return writer.element(name, &[], |writer| {
                writer.leaf("dateTime", since);
                element.required("value", |value| copy(value, "value", *shape, writer))
            });
        }
    };
    scaled(value, power).map(Field::Number)
}
