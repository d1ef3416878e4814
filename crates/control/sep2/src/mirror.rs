//! Mirror usage points, by which a client declares its meters once and then posts their bare readings.

use crate::request::Refusal;
use crate::xml::{Element, Hex, Parsed, scaled};
use crate::{Lfdi, Reading, ReadingKind, Time};

/// For each point. Three phases of five quantities, each with its average, least and most, take 45.
pub(crate) const MOST_METERS: usize = 64;

#[derive(Clone, Debug)]
pub(crate) struct Point {
    pub(crate) mrid: Hex,
    pub(crate) device: Lfdi,
    pub(crate) description: Option<String>,
    pub(crate) role_flags: Hex,
    pub(crate) service: u8,
    pub(crate) status: u8,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Meter {
    pub(crate) mrid: u128,
    kind: ReadingKind,
    power: i8,
}

/// One `MirrorMeterReading`, as it was posted.
#[derive(Debug)]
pub(crate) struct Posted {
    pub(crate) mrid: u128,
    declared: Option<(ReadingKind, i8)>,
    samples: Vec<Sample>,
}

#[derive(Debug)]
struct Sample {
    value: i64,
    period: Option<(Time, u32)>,
    quality_flags: Option<u16>,
}

impl Point {
    pub(crate) fn read(root: Element) -> Parsed<(Point, Vec<Posted>)> {
        let root = root.expect("MirrorUsagePoint")?;
        let point = Point {
            mrid: root.required("mRID", |mrid| mrid.hex(16))?,
            device: root.required("deviceLFDI", Element::value)?,
            description: root.optional("description", |text| text.text(32))?,
            role_flags: root.required("roleFlags", |flags| flags.hex(2))?,
            service: root.required("serviceCategoryKind", Element::value)?,
            status: root.required("status", Element::value)?,
        };
        Ok((point, Posted::read_children(root)?))
    }

    /// The meters that the point has after this post, and the readings in it. Those that were declared longest ago make room.
    pub(crate) fn take(&self, meters: &[Meter], post: &[Posted]) -> Parsed<(Vec<Meter>, Vec<Reading>)> {
        let (mut meters, mut readings) = (meters.to_vec(), Vec::new());
        for posted in post {
            if let Some((kind, power)) = posted.declared {
                meters.retain(|meter| meter.mrid != posted.mrid);
                meters.push(Meter { mrid: posted.mrid, kind, power });
            }
            let meter = meters.iter().find(|meter| meter.mrid == posted.mrid);
            let meter = meter.ok_or_else(|| Refusal::Invalid("a new MirrorMeterReading needs a ReadingType".into()))?;
            for sample in &posted.samples {
                readings.push(Reading {
                    role_flags: self.role_flags.value as u16,
                    kind: meter.kind,
                    value: scaled(sample.value, meter.power)?,
                    start: sample.period.map(|(start, _)| start),
                    seconds: sample.period.map_or(0, |(_, seconds)| seconds),
                    quality_flags: sample.quality_flags,
                });
            }
        }
        meters.drain(..meters.len().saturating_sub(MOST_METERS));
        Ok((meters, readings))
    }
}

impl Posted {
    /// One, or a list.
    pub(crate) fn read_root(root: Element) -> Parsed<Vec<Posted>> {
        match root.is("MirrorMeterReadingList") {
            true => Posted::read_children(root),
            false => Ok(vec![Posted::read(root.expect("MirrorMeterReading")?)?]),
        }
    }

    fn read_children(parent: Element) -> Parsed<Vec<Posted>> {
        parent.all("MirrorMeterReading").map(Posted::read).collect()
    }

    fn read(element: Element) -> Parsed<Posted> {
        let mut samples = Vec::new();
        for set in element.all("MirrorReadingSet") {
            let whole = set.required("timePeriod", period)?;
            for reading in set.all("Reading") {
                samples.extend(Sample::read(reading, Some(whole))?);
            }
        }
        let updated = element.optional("lastUpdateTime", Element::value)?.map(|time| (time, 0));
        samples.extend(element.optional("Reading", |reading| Sample::read(reading, updated))?.flatten());
        let mrid = element.required("mRID", |mrid| mrid.hex(16))?.value;
        Ok(Posted { mrid, declared: element.optional("ReadingType", reading_type)?, samples })
    }
}

impl Sample {
    /// `None` if it has no value.
    fn read(reading: Element, otherwise: Option<(Time, u32)>) -> Parsed<Option<Sample>> {
        const INT48: i64 = 1 << 47;
        let period = reading.optional("timePeriod", period)?.or(otherwise);
        let quality_flags = reading.optional("qualityFlags", |flags| flags.hex(2))?.map(|flags| flags.value as u16);
        let value = reading.optional("value", |value| value.within(-INT48, INT48))?;
        Ok(value.map(|value| Sample { value, period, quality_flags }))
    }
}

fn period(element: Element) -> Parsed<(Time, u32)> {
    Ok((element.required("start", Element::value)?, element.required("duration", Element::value)?))
}

fn reading_type(element: Element) -> Parsed<(ReadingKind, i8)> {
    let code = |name| element.optional(name, Element::value::<u8>).map(Option::unwrap_or_default);
    let kind = ReadingKind {
        unit: code("uom")?,
        qualifier: code("dataQualifier")?,
        phase: code("phase")?,
        flow: code("flowDirection")?,
        accumulation: code("accumulationBehaviour")?,
    };
    Ok((kind, element.optional("powerOfTenMultiplier", Element::multiplier)?.unwrap_or(0)))
}
