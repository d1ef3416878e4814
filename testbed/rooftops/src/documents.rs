//! The XML that a client reads and writes.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use poletop_rooftops::NS;
use roxmltree::{Document, Node};
use serde::Serialize;

pub const ACTIVE: u8 = 1;
pub const SUPERSEDED: u8 = 4;

/// The standard's codes.
const VOLTS: u8 = 29;
const WATTS: u8 = 38;
const VARS: u8 = 63;
/// The roles of a client's two mirror usage points, its site and its inverter, with the unit of each meter.
pub const POINTS: [(u16, &[u8]); 2] = [(0x03, &[WATTS, VARS, VOLTS]), (0x49, &[WATTS, VARS])];

/// In watts, by their elements' names.
pub type Limits = BTreeMap<String, f64>;

#[derive(Serialize)]
pub struct Control {
    pub mrid: String,
    pub created: i64,
    pub status: u8,
    pub start: i64,
    /// With any randomisation.
    pub end: i64,
    pub limits: Limits,
    #[serde(skip)]
    pub reply_to: String,
}

fn find<'a, 'i>(node: Node<'a, 'i>, name: &str) -> Option<Node<'a, 'i>> {
    node.descendants().find(|it| it.tag_name().name() == name)
}

fn value<T: std::str::FromStr>(node: Node<'_, '_>, name: &str) -> Result<T> {
    find(node, name).and_then(|it| it.text()?.parse().ok()).with_context(|| format!("no {name}"))
}

/// Where the first link of each name leads.
pub fn links<const N: usize>(text: &str, names: [&str; N]) -> Result<Option<[String; N]>> {
    let document = Document::parse(text)?;
    let found = names.iter().filter_map(|name| Some(find(document.root(), name)?.attribute("href")?.to_owned()));
    Ok(Vec::from_iter(found).try_into().ok())
}

fn limits(node: Node<'_, '_>) -> Result<Limits> {
    let watts = |limit| Ok(value::<f64>(limit, "value")? * 10_f64.powi(value(limit, "multiplier")?));
    let all = node.descendants().filter(|it| it.tag_name().name().ends_with("LimW"));
    all.map(|limit| watts(limit).map(|watts| (limit.tag_name().name().to_owned(), watts))).collect()
}

pub fn default_control(text: &str) -> Result<Limits> {
    limits(Document::parse(text)?.root())
}

pub fn controls(text: &str) -> Result<Vec<Control>> {
    let control = |node: Node<'_, '_>| {
        let random = ["randomizeStart", "randomizeDuration"].map(|name| value(node, name).unwrap_or(0_i64).abs());
        let start = value(node, "start")?;
        Ok(Control {
            mrid: value(node, "mRID")?,
            created: value(node, "creationTime")?,
            status: value(node, "currentStatus")?,
            start,
            end: start + value::<i64>(node, "duration")? + random[0] + random[1],
            limits: limits(node)?,
            reply_to: node.attribute("replyTo").context("no replyTo")?.into(),
        })
    };
    Document::parse(text)?.root_element().children().filter(Node::is_element).map(control).collect()
}

pub fn end_device(lfdi: &str, sfdi: u64, now: i64) -> String {
    format!("<EndDevice {NS}><lFDI>{lfdi}</lFDI><sFDI>{sfdi}</sFDI><changedTime>{now}</changedTime></EndDevice>")
}

pub fn response(lfdi: &str, mrid: &str, status: u8, now: i64) -> String {
    format!(
        "<DERControlResponse {NS}><createdDateTime>{now}</createdDateTime><endDeviceLFDI>{lfdi}</endDeviceLFDI>\
         <status>{status}</status><subject>{mrid}</subject></DERControlResponse>"
    )
}

pub fn status(now: i64) -> String {
    format!(
        "<DERStatus {NS}><genConnectStatus><dateTime>{now}</dateTime><value>07</value></genConnectStatus>\
         <operationalModeStatus><dateTime>{now}</dateTime><value>2</value></operationalModeStatus>\
         <readingTime>{now}</readingTime></DERStatus>"
    )
}

fn meters(lfdi: &str, (role, units): (u16, &[u8]), content: impl Fn(u8) -> String) -> String {
    let meter = |&unit: &u8| {
        format!("<MirrorMeterReading><mRID>{lfdi:.28}{role:02X}{unit:02X}</mRID>{}</MirrorMeterReading>", content(unit))
    };
    units.iter().map(meter).collect()
}

pub fn point(lfdi: &str, point: (u16, &[u8])) -> String {
    let kind = |unit| {
        format!(
            "<ReadingType><dataQualifier>2</dataQualifier><powerOfTenMultiplier>-1</powerOfTenMultiplier>\
             <uom>{unit}</uom></ReadingType>"
        )
    };
    let (role, meters) = (point.0, meters(lfdi, point, kind));
    format!(
        "<MirrorUsagePoint {NS}><mRID>{lfdi:.28}{role:02X}00</mRID><roleFlags>{role:04X}</roleFlags>\
         <serviceCategoryKind>0</serviceCategoryKind><status>1</status><deviceLFDI>{lfdi}</deviceLFDI>{meters}</MirrorUsagePoint>"
    )
}

/// Random averages over the last `seconds`, of 230 to 245 V and up to 400 W of export.
pub fn readings(lfdi: &str, point: (u16, &[u8]), seconds: u32, now: i64) -> String {
    let reading = |unit| {
        let tenths = if unit == VOLTS { fastrand::i32(2_300..2_450) } else { -fastrand::i32(0..4_000) };
        let period = format!("<duration>{seconds}</duration><start>{}</start>", now - i64::from(seconds));
        format!("<Reading><timePeriod>{period}</timePeriod><value>{tenths}</value></Reading>")
    };
    let (count, meters) = (point.1.len(), meters(lfdi, point, reading));
    format!(r#"<MirrorMeterReadingList {NS} all="{count}" results="{count}">{meters}</MirrorMeterReadingList>"#)
}
