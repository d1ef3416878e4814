//! What one master is told: interrogations, changes, and the outcomes of its commands. It does no I/O.

use std::collections::HashMap;
use std::io;
use std::time::Instant;

use iec104::asdu::Asdu;
use iec104::cot::Cot;
use iec104::types::information_elements::{Siq, Spi};
use iec104::types::quality_descriptors::Qds;
use iec104::types::{GenericObject, InformationObjects as Objects, MMeNc1, MSpNa1};
use iec104::types_id::TypeId;

use super::time_tags::{MastersClock, TimeTag};
use crate::Station;
use crate::commands::{Verdict, as_typed, change_for};
use crate::conversation::{Order, SELECTED_FOR};
use crate::image::Value;
use crate::listening::violation;
use crate::points::{Kind, PointId};

/// The common address that means every station.
const EVERY_STATION: u16 = 0xFFFF;
/// So many floats, with their addresses and quality, fill a frame.
const POINTS_IN_A_MESSAGE: usize = 30;
/// The qualifier of an interrogation of every group.
const EVERY_GROUP: u8 = 20;
/// In a command's qualifier.
const SELECT: u8 = 0x80;
const TIME_TAG: usize = size_of::<TimeTag>();

const ACTIVATION: u8 = Cot::Activation as u8;
const DEACTIVATION: u8 = Cot::Deactivation as u8;
const REQUEST: u8 = Cot::Request as u8;

#[derive(Clone, Copy, PartialEq)]
enum Asked {
    Interrogation,
    Counters,
    Clock,
    Test,
    Read,
    Single,
    Double,
    Float,
}

/// What a type of message asks for, and how many bytes follow its object's address.
fn meaning(type_id: TypeId) -> Option<(Asked, usize)> {
    Some(match type_id {
        TypeId::C_IC_NA_1 => (Asked::Interrogation, 1),
        TypeId::C_CI_NA_1 => (Asked::Counters, 1),
        TypeId::C_CS_NA_1 => (Asked::Clock, TIME_TAG),
        TypeId::C_TS_NA_1 => (Asked::Test, 2),
        TypeId::C_TS_TA_1 => (Asked::Test, 2 + TIME_TAG),
        TypeId::C_RD_NA_1 => (Asked::Read, 0),
        TypeId::C_SC_NA_1 => (Asked::Single, 1),
        TypeId::C_SC_TA_1 => (Asked::Single, 1 + TIME_TAG),
        TypeId::C_DC_NA_1 => (Asked::Double, 1),
        TypeId::C_DC_TA_1 => (Asked::Double, 1 + TIME_TAG),
        TypeId::C_SE_NC_1 => (Asked::Float, 5),
        TypeId::C_SE_TC_1 => (Asked::Float, 5 + TIME_TAG),
        _ => return None,
    })
}

/// The third byte of a message has its cause, and these two flags.
const NEGATIVE: u8 = 0x40;
const FOR_TEST: u8 = 0x80;

pub struct Session<'s> {
    station: &'s Station,
    common_address: u16,
    /// By point: what this master was last told.
    told: Vec<Value>,
    /// The value that each point was selected for, and when.
    selected: HashMap<PointId, (f64, Instant)>,
    clock: MastersClock,
    replies: Vec<Vec<u8>>,
}

impl<'s> Session<'s> {
    pub fn new(station: &'s Station, common_address: u16) -> Session<'s> {
        let told = vec![Value::default(); station.points.all.len()];
        Session {
            station,
            common_address,
            told,
            selected: HashMap::new(),
            clock: MastersClock::default(),
            replies: Vec::new(),
        }
    }

    pub fn take_replies(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.replies)
    }

    /// Answers a message, or gives the order in it, whose verdict is for [`Session::conclude`].
    pub fn handle(&mut self, now: Instant, message: &[u8]) -> io::Result<Option<Order<Vec<u8>>>> {
        let &[type_id, count, cause, _, low, high, ref object @ ..] = message else {
            return Err(violation("a message with no header"));
        };
        let Some((asked, length)) = meaning(type_id.into()) else {
            self.refuse(message, Cot::UnknownType);
            return Ok(None);
        };
        // The standard allows one object in each of these.
        let object = object.split_first_chunk().filter(|(_, body)| count == 1 && body.len() == length);
        let (&[a, b, c], body) = object.ok_or_else(|| violation("a malformed command"))?;
        let (ioa, station) = (u32::from_le_bytes([a, b, c, 0]), u16::from_le_bytes([low, high]));
        let may_be_to_all = matches!(asked, Asked::Interrogation | Asked::Counters | Asked::Clock);
        if station != self.common_address && !(station == EVERY_STATION && may_be_to_all) {
            self.refuse(message, Cot::UnknownAsduAddress);
            return Ok(None);
        }
        // Even a call to every station is answered under this one's address.
        let message = &[&message[..4], &self.common_address.to_le_bytes(), &message[6..]].concat();
        let (kind, value, qualifier) = match (asked, body) {
            (Asked::Float, &[a, b, c, d, qos, ..]) => {
                (Kind::Command, Some(as_typed(f32::from_le_bytes([a, b, c, d]))), qos)
            }
            (Asked::Single, &[sco, ..]) => (Kind::Toggle, Some(f64::from(sco & 1)), sco),
            (Asked::Double, &[dco, ..]) => {
                (Kind::Toggle, [None, Some(0.0), Some(1.0), None][usize::from(dco & 3)], dco)
            }
            _ => {
                self.answer(now, message, asked, ioa, body);
                return Ok(None);
            }
        };
        let Some(point) = self.point_at(ioa, &[kind]) else {
            self.refuse(message, Cot::UnknownObjectAddress);
            return Ok(None);
        };
        // One that is marked as a test must change nothing.
        let value = value.filter(|_| cause & (FOR_TEST | NEGATIVE) == 0);
        let value = value.filter(|&value| self.admits_time_tag(now, point, value, body.last_chunk()));
        Ok(self.command(now, message, point, value, qualifier & SELECT != 0))
    }

    /// No command's own value is as long as a tag. A stop is better late than lost.
    fn admits_time_tag(&self, now: Instant, point: PointId, value: f64, tag: Option<&TimeTag>) -> bool {
        let (points, settings) = (&self.station.points, &self.station.points.all[point]);
        let checked = tag.filter(|_| !(settings.is_the_stop && value != 0.0));
        let objection = checked.and_then(|&tag| self.clock.objection(tag, now, points.time_tags_within));
        objection.inspect(|why| tracing::warn!("a command to `{}` is refused: {why}", settings.name)).is_none()
    }

    /// For all that changes nothing.
    fn answer(&mut self, now: Instant, message: &[u8], asked: Asked, ioa: u32, body: &[u8]) {
        match (asked, cause_of(message)) {
            (Asked::Read, REQUEST) => match self.point_at(ioa, &[Kind::Measurement, Kind::Indication]) {
                Some(point) => self.report(now, Cot::Request, Some(message), &[point]),
                None => self.refuse(message, Cot::UnknownObjectAddress),
            },
            (Asked::Read, _) => self.refuse(message, Cot::UnknownCause),
            _ if ioa != 0 => self.refuse(message, Cot::UnknownObjectAddress),
            (Asked::Interrogation, ACTIVATION) if body != [EVERY_GROUP] => {
                self.refuse(message, Cot::ActivationConfirmation);
            }
            (Asked::Interrogation | Asked::Counters, ACTIVATION) => {
                self.confirm(message, Cot::ActivationConfirmation);
                if asked == Asked::Interrogation {
                    self.report(now, Cot::InterrogationGeneral, Some(message), &Vec::from_iter(0..self.told.len()));
                }
                self.confirm(message, Cot::ActivationTermination);
            }
            // Each is answered whole at once, so there is none to break off.
            (Asked::Interrogation, DEACTIVATION) => self.refuse(message, Cot::DeactivationConfirmation),
            (Asked::Clock, ACTIVATION) => {
                self.clock.set(*body.last_chunk().expect("its length was checked"), now);
                self.confirm(message, Cot::ActivationConfirmation);
            }
            (_, ACTIVATION) => self.confirm(message, Cot::ActivationConfirmation),
            _ => self.refuse(message, Cot::UnknownCause),
        }
    }

    fn command(
        &mut self,
        now: Instant,
        message: &[u8],
        point: PointId,
        value: Option<f64>,
        is_select: bool,
    ) -> Option<Order<Vec<u8>>> {
        // Any command to a point ends its selection.
        let selected = self.selected.remove(&point).filter(|&(_, at)| now - at <= SELECTED_FOR).map(|(value, _)| value);
        let settings = &self.station.points.all[point];
        match (cause_of(message), value) {
            (ACTIVATION, Some(value)) if is_select && change_for(settings, value).is_some() => {
                self.selected.insert(point, (value, now));
                self.confirm(message, Cot::ActivationConfirmation);
            }
            (ACTIVATION, Some(value)) if !is_select && (selected == Some(value) || !settings.select) => {
                return Some(Order { point, value, ticket: message.to_vec() });
            }
            (ACTIVATION, _) => self.refuse(message, Cot::ActivationConfirmation),
            (DEACTIVATION, _) if selected.is_some() => self.confirm(message, Cot::DeactivationConfirmation),
            (DEACTIVATION, _) => self.refuse(message, Cot::DeactivationConfirmation),
            _ => self.refuse(message, Cot::UnknownCause),
        }
        None
    }

    pub fn conclude(&mut self, order: &Order<Vec<u8>>, verdict: Verdict) {
        match verdict {
            Verdict::Saved => {
                self.confirm(&order.ticket, Cot::ActivationConfirmation);
                self.confirm(&order.ticket, Cot::ActivationTermination);
            }
            Verdict::OutOfRange | Verdict::Refused => self.refuse(&order.ticket, Cot::ActivationConfirmation),
            // The protocol has no word for this. The master's own timeout says it best.
            Verdict::Unknown => {}
        }
    }

    /// Sends each value that has turned valid or invalid, or has moved by more than its deadband.
    pub fn report_changes(&mut self, now: Instant) {
        let has_changed = |&point: &PointId| {
            self.station.image.read(point, now).is_news(self.told[point], self.station.points.all[point].deadband)
        };
        let changed: Vec<_> = (0..self.told.len()).filter(has_changed).collect();
        self.report(now, Cot::SpontaneousData, None, &changed);
    }

    /// Sends those of these points that are measurements or indications in this protocol.
    fn report(&mut self, now: Instant, cause: Cot, request: Option<&[u8]>, points: &[PointId]) {
        let (mut floats, mut bits) = (Vec::new(), Vec::new());
        for &id in points {
            let (point, value) = (&self.station.points.all[id], self.station.image.read(id, now));
            self.told[id] = value;
            match (point.kind, point.ioa) {
                (Kind::Measurement, Some(address)) => {
                    let qds = Qds { iv: !value.is_valid, ..Qds::default() };
                    floats.push(GenericObject { address, object: MMeNc1 { value: value.number as f32, qds } });
                }
                (Kind::Indication, Some(address)) => {
                    let siq = Siq { iv: !value.is_valid, spi: Spi::from_byte(value.number as u8), ..Siq::default() };
                    bits.push(GenericObject { address, object: MSpNa1 { siq } });
                }
                _ => {}
            }
        }
        bits.chunks(POINTS_IN_A_MESSAGE)
            .for_each(|it| self.send(TypeId::M_SP_NA_1, cause, request, it.to_vec().into()));
        floats
            .chunks(POINTS_IN_A_MESSAGE)
            .for_each(|it| self.send(TypeId::M_ME_NC_1, cause, request, it.to_vec().into()));
    }

    /// What answers a request has its originator, and its mark of a test.
    fn send(&mut self, type_id: TypeId, cot: Cot, request: Option<&[u8]>, information_objects: Objects) {
        let (address_field, originator_address) = (self.common_address, request.map_or(0, |it| it[3]));
        let (sequence, test, negative) = (false, request.is_some_and(|it| it[2] & FOR_TEST != 0), false);
        let asdu =
            Asdu { type_id, cot, originator_address, address_field, sequence, test, negative, information_objects };
        let mut message = Vec::new();
        asdu.to_bytes(&mut message).expect("thirty values always encode");
        self.replies.push(message);
    }

    fn point_at(&self, ioa: u32, kinds: &[Kind]) -> Option<PointId> {
        let points = &self.station.points;
        points.by_ioa.get(&ioa).copied().filter(|&point| kinds.contains(&points.all[point].kind))
    }

    fn confirm(&mut self, message: &[u8], cause: Cot) {
        self.mirror(message, cause as u8);
    }

    fn refuse(&mut self, message: &[u8], cause: Cot) {
        self.mirror(message, cause as u8 | NEGATIVE);
    }

    fn mirror(&mut self, message: &[u8], cause: u8) {
        let mut reply = message.to_vec();
        reply[2] = reply[2] & FOR_TEST | cause;
        self.replies.push(reply);
    }
}

fn cause_of(message: &[u8]) -> u8 {
    message[2] & !(FOR_TEST | NEGATIVE)
}
