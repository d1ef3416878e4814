//! What one master is told: interrogations, changes, and the outcomes of its commands. It does no I/O.

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use iec104::asdu::Asdu;
use iec104::cot::Cot;
use iec104::types::commands::Qoi;
use iec104::types::information_elements::{Dpi, SelectExecute, Siq, Spi};
use iec104::types::quality_descriptors::Qds;
use iec104::types::{GenericObject, InformationObjects as Objects, MMeNc1, MSpNa1};
use iec104::types_id::TypeId;

use crate::Station;
use crate::commands::{Verdict, change_for};
use crate::image::Value;
use crate::listening::violation;
use crate::points::{Kind, PointId};

/// The common address that means every station.
const EVERY_STATION: u16 = 0xFFFF;
/// So many floats, with their addresses and quality, fill a frame.
const POINTS_IN_A_MESSAGE: usize = 30;
const SELECTED_FOR: Duration = Duration::from_secs(30);
const UNDERSTOOD: [TypeId; 5] =
    [TypeId::C_IC_NA_1, TypeId::C_RD_NA_1, TypeId::C_SC_NA_1, TypeId::C_DC_NA_1, TypeId::C_SE_NC_1];

/// The third byte of a message has its cause, and these two flags.
const NEGATIVE: u8 = 0x40;
const FOR_TEST: u8 = 0x80;

/// A command that is to be saved.
pub struct Order {
    pub point: PointId,
    pub value: f32,
    /// The master's own message. Each reply to it is a copy with another cause.
    message: Vec<u8>,
}

pub struct Session<'s> {
    station: &'s Station,
    common_address: u16,
    /// By point: what this master was last told.
    told: Vec<Value>,
    /// The value that each point was selected for, and when.
    selected: HashMap<PointId, (f32, Instant)>,
    replies: Vec<Vec<u8>>,
}

impl<'s> Session<'s> {
    pub fn new(station: &'s Station, common_address: u16) -> Session<'s> {
        let told = vec![Value::default(); station.points.all.len()];
        Session { station, common_address, told, selected: HashMap::new(), replies: Vec::new() }
    }

    pub fn take_replies(&mut self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.replies)
    }

    /// Answers a message, or gives the order in it, whose verdict is for [`Session::conclude`].
    pub fn handle(&mut self, now: Instant, message: &[u8]) -> io::Result<Option<Order>> {
        let &[type_id, count, _, _, _, _, ..] = message else { return Err(violation("a message with no header")) };
        if !UNDERSTOOD.contains(&type_id.into()) {
            self.refuse(message, Cot::UnknownType);
            return Ok(None);
        }
        // The standard allows one object in each of these. The decoder panics on a read command with a sequence.
        let asdu = (count == 1).then(|| Asdu::parse(message).ok()).flatten();
        let asdu = asdu.ok_or_else(|| violation("a malformed command"))?;
        let is_to_all = asdu.address_field == EVERY_STATION && asdu.type_id == TypeId::C_IC_NA_1;
        if asdu.address_field != self.common_address && !is_to_all {
            self.refuse(message, Cot::UnknownAsduAddress);
            return Ok(None);
        }
        let (ioa, kind, value, step) = match &asdu.information_objects {
            Objects::CIcNa1(it) if asdu.cot == Cot::Activation => {
                self.interrogate(now, message, it[0].object.qoi);
                return Ok(None);
            }
            Objects::CRdNa1(it) if asdu.cot == Cot::Request => {
                match self.point_at(it[0].address, &[Kind::Measurement, Kind::Indication]) {
                    Some(point) => self.report(now, Cot::Request, &[point]),
                    None => self.refuse(message, Cot::UnknownObjectAddress),
                }
                return Ok(None);
            }
            Objects::CSeNc1(it) => (it[0].address, Kind::Command, Some(it[0].object.value), &it[0].object.qos.se),
            Objects::CScNa1(it) => {
                let sco = &it[0].object.sco;
                (it[0].address, Kind::Toggle, Some(f32::from(sco.scs == Spi::On)), &sco.se)
            }
            Objects::CdcNa1(it) => {
                let dco = &it[0].object.dco;
                let value = matches!(dco.dcs, Dpi::On | Dpi::Off).then(|| f32::from(dco.dcs == Dpi::On));
                (it[0].address, Kind::Toggle, value, &dco.se)
            }
            _ => {
                self.refuse(message, Cot::UnknownCause);
                return Ok(None);
            }
        };
        let Some(point) = self.point_at(ioa, &[kind]) else {
            self.refuse(message, Cot::UnknownObjectAddress);
            return Ok(None);
        };
        // Any command to a point ends its selection. One that is marked as a test must change nothing.
        let selected = self.selected.remove(&point).filter(|&(_, at)| now - at <= SELECTED_FOR).map(|(value, _)| value);
        let settings = &self.station.points.all[point];
        match (asdu.cot, value.filter(|_| !asdu.test && !asdu.negative), step) {
            (Cot::Activation, Some(value), SelectExecute::Select) if change_for(settings, value).is_some() => {
                self.selected.insert(point, (value, now));
                self.confirm(message, Cot::ActivationConfirmation);
            }
            (Cot::Activation, Some(value), SelectExecute::Execute) if selected == Some(value) || !settings.select => {
                return Ok(Some(Order { point, value, message: message.to_vec() }));
            }
            (Cot::Activation, ..) => self.refuse(message, Cot::ActivationConfirmation),
            (Cot::Deactivation, ..) if selected.is_some() => self.confirm(message, Cot::DeactivationConfirmation),
            (Cot::Deactivation, ..) => self.refuse(message, Cot::DeactivationConfirmation),
            _ => self.refuse(message, Cot::UnknownCause),
        }
        Ok(None)
    }

    pub fn conclude(&mut self, order: &Order, verdict: Verdict) {
        match verdict {
            Verdict::Saved => {
                self.confirm(&order.message, Cot::ActivationConfirmation);
                self.confirm(&order.message, Cot::ActivationTermination);
            }
            Verdict::OutOfRange | Verdict::Refused => self.refuse(&order.message, Cot::ActivationConfirmation),
            // The protocol has no word for this. The master's own timeout says it best.
            Verdict::Unknown => {}
        }
    }

    /// Sends each value that has turned valid or invalid, or has moved by more than its deadband.
    pub fn report_changes(&mut self, now: Instant) {
        let has_changed = |&point: &PointId| {
            let (told, value) = (self.told[point], self.station.image.read(point, now));
            let has_moved = (value.number - told.number).abs() > self.station.points.all[point].deadband;
            value.is_valid != told.is_valid || has_moved
        };
        let changed: Vec<_> = (0..self.told.len()).filter(has_changed).collect();
        self.report(now, Cot::SpontaneousData, &changed);
    }

    fn interrogate(&mut self, now: Instant, message: &[u8], group: Qoi) {
        // Even a call to every station is answered under this one's address.
        let mut message = message.to_vec();
        message[4..6].copy_from_slice(&self.common_address.to_le_bytes());
        if group != Qoi::Global {
            return self.refuse(&message, Cot::ActivationConfirmation);
        }
        self.confirm(&message, Cot::ActivationConfirmation);
        self.report(now, Cot::InterrogationGeneral, &Vec::from_iter(0..self.told.len()));
        self.confirm(&message, Cot::ActivationTermination);
    }

    /// Sends those of these points that are measurements or indications in this protocol.
    fn report(&mut self, now: Instant, cause: Cot, points: &[PointId]) {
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
        bits.chunks(POINTS_IN_A_MESSAGE).for_each(|it| self.send(TypeId::M_SP_NA_1, cause, it.to_vec().into()));
        floats.chunks(POINTS_IN_A_MESSAGE).for_each(|it| self.send(TypeId::M_ME_NC_1, cause, it.to_vec().into()));
    }

    fn send(&mut self, type_id: TypeId, cot: Cot, information_objects: Objects) {
        let (address_field, originator_address) = (self.common_address, 0);
        let (sequence, test, negative) = (false, false, false);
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
