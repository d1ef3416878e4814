//! Modbus TCP. A number is a 32-bit float in two registers, the high word first.
//!
//! The frames are read here, and not by `tokio-modbus`, whose server can be made to panic by one short request.

use std::io::{self, BufReader, Read, Write};
use std::net::Shutdown;
use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use crate::Station;
use crate::commands::{Origin, Verdict, as_typed};
use crate::image::Value;
use crate::incoming::Incoming;
use crate::listening::{Call, violation};
use crate::points::{Bank, Kind, PointId};
use crate::word_order::swapped;

/// Of one master's requests that have not been answered. With more, its connection is closed.
const MOST_WAITING: usize = 1_024;
/// The unit ids that mean "whoever is at this IP address".
const ANY_UNIT: [u8; 2] = [0, 255];
/// What an invalid indication reads as. An invalid number reads as NaN.
const INVALID: u16 = 0xFFFF;

const READ_COILS: u8 = 1;
const READ_HOLDING_REGISTERS: u8 = 3;
const READ_INPUT_REGISTERS: u8 = 4;
const WRITE_COIL: u8 = 5;
const WRITE_COILS: u8 = 15;
const WRITE_REGISTERS: u8 = 16;

#[derive(Clone, Copy)]
enum Exception {
    IllegalFunction = 1,
    IllegalAddress = 2,
    IllegalValue = 3,
    DeviceFailure = 4,
    NoSuchUnit = 10,
    /// "The gateway's target failed to respond": what is asked for is not known.
    NotKnown = 11,
}

struct Request {
    /// A transaction id, a protocol id of 0, the length of the rest, and the unit id.
    header: [u8; 7],
    body: Vec<u8>,
    origin: Origin,
}

enum Turn {
    Answer(Request),
    /// The next reply of the thread that gives stops.
    Stop,
}

/// Requests are read on a thread of their own, so that one that waits behind a command is known to have waited. A stop is
/// given at once, on another, and only its reply waits its turn.
pub fn serve(station: &Station, unit: u16, call: &Call) -> io::Result<()> {
    let (turns, waiting) = mpsc::sync_channel(MOST_WAITING);
    let ((stops, waiting_stops), (tell, stops_replies)) = (mpsc::channel(), mpsc::channel());
    let dispatch = move |request: Request| match request.gives_the_stop(station) {
        true => stops.send(request).is_ok() && turns.try_send(Turn::Stop).is_ok(),
        false => turns.try_send(Turn::Answer(request)).is_ok(),
    };
    thread::scope(|scope| {
        let give_stops = move || waiting_stops.into_iter().try_for_each(|it| tell.send(reply_to(station, unit, it)));
        thread::Builder::new().spawn_scoped(scope, give_stops)?;
        let reading = thread::Builder::new().spawn_scoped(scope, || read_requests(call, dispatch))?;
        let answered = waiting.into_iter().try_for_each(|turn| {
            (&call.stream).write_all(&match turn {
                Turn::Answer(request) => reply_to(station, unit, request),
                Turn::Stop => stops_replies.recv().map_err(io::Error::other)?,
            })
        });
        // This ends the reading too. It fails if the master has gone already.
        call.stream.shutdown(Shutdown::Both).ok();
        answered.and(reading.join().expect("reading does not panic"))
    })
}

impl Request {
    fn gives_the_stop(&self, station: &Station) -> bool {
        let address = match self.body[..] {
            [WRITE_COIL, high, low, 0xFF, 0] => [high, low],
            [WRITE_COILS, high, low, 0, 1, 1, bits] if bits & 1 == 1 => [high, low],
            _ => return false,
        };
        let point = station.points.by_modbus.get(&(Bank::Coils, u16::from_be_bytes(address)));
        point.is_some_and(|&(point, _)| station.points.all[point].is_the_stop)
    }
}

/// `dispatch` says whether there was room for the request.
fn read_requests(call: &Call, dispatch: impl Fn(Request) -> bool) -> io::Result<()> {
    let (master, mut stream) = (call.stream.peer_addr()?, BufReader::new(Incoming::new(&call.stream, call.opened)?));
    loop {
        let mut header = [0; 7];
        match stream.read_exact(&mut header) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(()),
            result => result?,
        }
        let [_, _, 0, 0, 0, length @ 2..=254, _] = header else { return Err(violation("not a Modbus TCP header")) };
        let origin = Origin { master, arrived: stream.get_ref().arrived, received: Instant::now() };
        let mut body = vec![0; usize::from(length) - 1];
        stream.read_exact(&mut body)?;
        call.note_a_master();
        if !dispatch(Request { header, body, origin }) {
            return Err(violation("too many requests at once"));
        }
    }
}

fn reply_to(station: &Station, unit: u16, request: Request) -> Vec<u8> {
    let Request { mut header, body, origin } = request;
    let is_for_us = u16::from(header[6]) == unit || ANY_UNIT.contains(&header[6]);
    let reply = if is_for_us { answer(station, origin, &body) } else { refusal(body[0], Exception::NoSuchUnit) };
    header[5] = reply.len() as u8 + 1;
    [&header[..], &reply].concat()
}

/// The reply to a request, each beginning with its function code.
pub fn answer(station: &Station, origin: Origin, request: &[u8]) -> Vec<u8> {
    let Some((&function, data)) = request.split_first() else { return refusal(0, Exception::IllegalFunction) };
    match carry_out(station, origin, function, data) {
        Ok(data) => [&[function], &data[..]].concat(),
        Err(exception) => refusal(function, exception),
    }
}

fn refusal(function: u8, exception: Exception) -> Vec<u8> {
    vec![function | 0x80, exception as u8]
}

fn carry_out(station: &Station, origin: Origin, function: u8, data: &[u8]) -> Result<Vec<u8>, Exception> {
    let known = [READ_COILS, READ_HOLDING_REGISTERS, READ_INPUT_REGISTERS, WRITE_COIL, WRITE_COILS, WRITE_REGISTERS];
    if !known.contains(&function) {
        return Err(Exception::IllegalFunction);
    }
    // Each of these begins with an address, and then a count or a coil's value.
    let (&head, rest) = data.split_first_chunk::<4>().ok_or(Exception::IllegalValue)?;
    let (first, count) = (u16::from_be_bytes([head[0], head[1]]), u16::from_be_bytes([head[2], head[3]]));
    let write = |bank, value| write(station, origin, bank, first, value).map(|()| head.to_vec());
    match (function, count, rest) {
        (READ_COILS, 1..=2000, []) => read_coils(station, first, count),
        (READ_HOLDING_REGISTERS, 1..=125, []) => read_registers(station, Bank::HoldingRegisters, first, count),
        (READ_INPUT_REGISTERS, 1..=125, []) => read_registers(station, Bank::InputRegisters, first, count),
        (WRITE_COIL, 0 | 0xFF00, []) => write(Bank::Coils, f32::from(count != 0)),
        // One request sets one point, since a reply cannot say that only some of several were saved.
        (WRITE_COILS, 1, [1, bits]) => write(Bank::Coils, f32::from(bits & 1)),
        (WRITE_REGISTERS, 2, &[4, a, b, c, d]) => write(Bank::HoldingRegisters, f32::from_be_bytes([a, b, c, d])),
        _ => Err(Exception::IllegalValue),
    }
}

fn write(station: &Station, origin: Origin, bank: Bank, address: u16, value: f32) -> Result<(), Exception> {
    let Some(&(point, 0)) = station.points.by_modbus.get(&(bank, address)) else {
        return Err(Exception::IllegalAddress);
    };
    if bank == Bank::HoldingRegisters && !station.commands.word_orders.admit(origin.master.ip(), value) {
        let (master, name, meant) = (origin.master, &station.points.all[point].name, swapped(value));
        tracing::warn!(
            "{master} set `{name}` to {value:?}, which is {meant:?} with its words swapped. Send the high word first"
        );
        return Err(Exception::IllegalValue);
    }
    match station.execute(point, as_typed(value), origin) {
        Verdict::Saved => Ok(()),
        Verdict::OutOfRange => Err(Exception::IllegalValue),
        Verdict::Refused => Err(Exception::DeviceFailure),
        Verdict::Unknown => Err(Exception::NotKnown),
    }
}

/// For each address: its point, which word of the point it is, and the point's value.
fn read(station: &Station, bank: Bank, first: u16, count: u16) -> Result<Vec<(PointId, u16, Value)>, Exception> {
    let mut found = Vec::<(PointId, u16, Value)>::new();
    for offset in 0..count {
        let address = first.checked_add(offset).ok_or(Exception::IllegalAddress)?;
        let &(point, word) = station.points.by_modbus.get(&(bank, address)).ok_or(Exception::IllegalAddress)?;
        station.image.wait_for_a_first_poll(point);
        // Both words of a number come from one look at the image, or a poll between them could tear it.
        let of_first_word = found.last().filter(|it| it.0 == point).map(|it| it.2);
        found.push((point, word, of_first_word.unwrap_or_else(|| station.image.read(point, Instant::now()))));
    }
    Ok(found)
}

fn read_registers(station: &Station, bank: Bank, first: u16, count: u16) -> Result<Vec<u8>, Exception> {
    let mut reply = vec![count as u8 * 2];
    for (point, word, Value { number, is_valid, .. }) in read(station, bank, first, count)? {
        if station.points.all[point].kind == Kind::Indication {
            reply.extend(if is_valid { number as u16 } else { INVALID }.to_be_bytes());
        } else {
            let float = if is_valid { number as f32 } else { f32::NAN };
            reply.extend(&float.to_be_bytes()[usize::from(word) * 2..][..2]);
        }
    }
    Ok(reply)
}

/// A coil has no way to be invalid, so one that is fails the request.
fn read_coils(station: &Station, first: u16, count: u16) -> Result<Vec<u8>, Exception> {
    let mut bytes = vec![0; usize::from(count.div_ceil(8))];
    for (at, (_, _, value)) in read(station, Bank::Coils, first, count)?.into_iter().enumerate() {
        if !value.is_valid {
            return Err(Exception::NotKnown);
        }
        bytes[at / 8] |= u8::from(value.number != 0.0) << (at % 8);
    }
    Ok([&[bytes.len() as u8], &bytes[..]].concat())
}
