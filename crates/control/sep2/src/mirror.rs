//! Mirror usage points, by which a client declares its meters once and then posts their bare readings.

use serde::{Deserialize, Serialize};

use crate::identity::digest;
use crate::request::Refusal;
use crate::xml::{Element, Hex, Parsed, scaled};
use crate::{Lfdi, Place, Reading, ReadingKind, Time};

/// For each point. Three phases of five quantities, each with its average, least and most, take 45.
pub(crate) const MOST_METERS: usize = 64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Point {
    pub(crate) mrid: Hex,
    pub(crate) device: Lfdi,
    pub(crate) description: Option<String>,
    pub(crate) role_flags: Hex,
    pub(crate) service: u8,
    pub(crate) status: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Meter {
    pub(crate) mrid: u128,
    kind: ReadingKind,
    power: i8,
    /// How long each reading of a set lasts, or 0.
    interval_s: u32,
}

/// One `MirrorMeterReading`, as it was posted.
#[derive(Debug)]
pub(crate) struct Posted {
    mrid: u128,
    declared: Option<Meter>,
    samples: Vec<Sample>,
}

#[derive(Debug)]
struct Sample {
    value: i64,
    period: Option<(Time, u32)>,
    /// Its meter's `lastUpdateTime`, if it is in no set.
    updated: Option<Time>,
    /// How many come before it in its set, if the period is that of the whole set.
    place: Option<u32>,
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
            if let Some(declared) = posted.declared {
                meters.retain(|meter| meter.mrid != posted.mrid);
                meters.push(declared);
            }
            let meter = meters.iter().find(|meter| meter.mrid == posted.mrid);
            let meter = meter.ok_or_else(|| Refusal::Invalid("a new MirrorMeterReading needs a ReadingType".into()))?;
            for sample in &posted.samples {
                let period = sample.period_by(meter);
                readings.push(Reading {
                    role_flags: self.role_flags.value as u16,
                    kind: meter.kind,
                    value: scaled(sample.value, meter.power)?,
                    start: period.map(|(start, _)| start).or(sample.updated),
                    seconds: period.map_or(0, |(_, seconds)| seconds),
                    has_no_period: period.is_none(),
                    quality_flags: sample.quality_flags,
                    declared_phases: 0,
                    point: self.mrid.value,
                    declared_points: 0,
                    points_with_its_unit: 0,
                    declarations: 0,
                });
            }
        }
        meters.drain(..meters.len().saturating_sub(MOST_METERS));
        Ok((meters, readings))
    }
}

/// Tells a reading what else has been declared, among all of its device's points.
pub(crate) fn note_declarations(points: &[(Point, Vec<Meter>)], reading: &mut Reading) {
    let (role, own) = (reading.role_flags, reading.kind);
    // One inverter's voltage needs no other's.
    let stands_alone = own.unit == 29 && Place::of(role) == Some(Place::Device);
    let is_alike = |it: &Point| it.role_flags.value as u16 == role && (!stands_alone || it.mrid.value == reading.point);
    let alike = points.iter().filter(|(point, _)| is_alike(point));
    let kinds = alike.flat_map(|(_, meters)| meters).map(|meter| meter.kind).filter(|kind| kind.unit == own.unit);
    reading.declared_phases = kinds.fold(0, |all, kind| all | kind.single_phase().unwrap_or(0));
    // Clients name the same measurement in several ways, but for these.
    let sort = |it: ReadingKind| (it.unit, it.single_phase(), it.flow == 19, it.qualifier == 9);
    let in_its_place = points.iter().filter(|(point, _)| Place::of(point.role_flags.value as u16) == Place::of(role));
    reading.declarations = in_its_place.clone().fold(0, |all, (point, _)| all ^ digest(&point.mrid.value));
    let has_its_unit = |(_, meters): &&(Point, Vec<Meter>)| meters.iter().any(|it| it.kind.unit == own.unit);
    reading.points_with_its_unit = in_its_place.clone().filter(has_its_unit).count();
    reading.declared_points =
        in_its_place.filter(|(_, meters)| meters.iter().any(|it| sort(it.kind) == sort(own))).count();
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

    fn read<'a>(element: Element<'a>) -> Parsed<Posted> {
        let mut samples = Vec::new();
        for set in element.all("MirrorReadingSet") {
            let whole = set.required("timePeriod", period)?;
            let numbered =
                |reading: Element<'a>| Ok((reading.optional("localID", |id| id.hex(2))?.map(|id| id.value), reading));
            let mut readings = set.all("Reading").map(numbered).collect::<Parsed<Vec<_>>>()?;
            readings.sort_by_key(|(id, _)| *id);
            for (place, (id, reading)) in (0..).zip(readings) {
                let place = id.map(|_| place);
                samples.extend(Sample::read(reading, Some(whole), place)?);
            }
        }
        let updated = element.optional("lastUpdateTime", Element::value)?;
        let alone = element.optional("Reading", |reading| Sample::read(reading, None, None))?.flatten();
        samples.extend(alone.map(|sample| Sample { updated, ..sample }));
        let mrid = element.required("mRID", |mrid| mrid.hex(16))?.value;
        Ok(Posted { mrid, declared: element.optional("ReadingType", |kind| reading_type(kind, mrid))?, samples })
    }
}

impl Sample {
    /// `None` if it has no value.
    fn read(reading: Element, otherwise: Option<(Time, u32)>, place: Option<u32>) -> Parsed<Option<Sample>> {
        const INT48: i64 = 1 << 47;
        let own = reading.optional("timePeriod", period)?;
        let (period, place) = (own.or(otherwise), place.filter(|_| own.is_none()));
        let quality_flags = reading.optional("qualityFlags", |flags| flags.hex(2))?.map(|flags| flags.value as u16);
        let value = reading.optional("value", |value| value.within(-INT48, INT48))?;
        Ok(value.map(|value| Sample { value, period, updated: None, place, quality_flags }))
    }

    /// Numbered readings follow each other through their set. Where the client has left one out, the rest seem older than they are.
    fn period_by(&self, meter: &Meter) -> Option<(Time, u32)> {
        let (start, seconds) = self.period?;
        let offset = self.place.and_then(|place| place.checked_mul(meter.interval_s));
        Some(match offset.filter(|offset| meter.interval_s > 0 && *offset < seconds) {
            Some(offset) => (start.saturating_add(offset.into()), meter.interval_s),
            None => (start, seconds),
        })
    }
}

fn period(element: Element) -> Parsed<(Time, u32)> {
    Ok((element.required("start", Element::value)?, element.required("duration", Element::value)?))
}

fn reading_type(element: Element, mrid: u128) -> Parsed<Meter> {
    let code = |name| element.optional(name, Element::value::<u8>).map(Option::unwrap_or_default);
    let kind = ReadingKind {
        unit: code("uom")?,
        qualifier: code("dataQualifier")?,
        phase: code("phase")?,
        flow: code("flowDirection")?,
        accumulation: code("accumulationBehaviour")?,
    };
    let power = element.optional("powerOfTenMultiplier", Element::multiplier)?.unwrap_or(0);
    Ok(Meter { mrid, kind, power, interval_s: element.optional("intervalLength", Element::value)?.unwrap_or(0) })
}
