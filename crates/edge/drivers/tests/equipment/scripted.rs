//! A Modbus device whose registers and faults a test sets by hand, over TCP or on a pseudo-terminal.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::pty::{OpenptFlags, grantpt, openpt, ptsname, unlockpt};
use tempfile::NamedTempFile;

use crate::rig::until;

/// The register map. The limit is in tenths of a kW, and `pulse` cannot be read back.
const MAP: &str = "
    signs_of_life = []
    input.voltage.v = { address = 0 }
    input.power.kw = { address = 2 }
    output.limit = { address = 10, scale = 0.1 }
    output.close = { address = 12 }
    output.pulse = { address = 14, read_back = false }
";
pub const VOLTS: u16 = 0;
pub const POWER: u16 = 2;
pub const LIMIT: u16 = 10;
pub const CLOSE: u16 = 12;
pub const PULSE: u16 = 14;

/// It is also a 5 kW inverter with the models 101, 121, 122 and 123: the number and length of each.
const MODELS: [(u16, u16); 5] = [(101, 50), (121, 30), (122, 44), (123, 24), (0xffff, 0)];
pub const MEASUREMENTS: u16 = 40_004;
pub const WATTS: u16 = 40_004 + 12;
pub const HERTZ: u16 = 40_004 + 14;
pub const PHASES: u16 = 40_004 + 8;
pub const OPERATING_STATE: u16 = 40_004 + 36;
pub const MOST_WATTS: u16 = 40_056;
pub const AVAILABLE_WATTS: u16 = 40_088 + 29;
pub const PERCENT: u16 = 40_134 + 3;
pub const SWITCH: u16 = 40_134 + 7;
pub const TIMER: u16 = 40_134 + 5;
pub const NOT_IMPLEMENTED: u16 = 0xffff;

/// The least that the driver waits for a forwarder to hang up.
const WAIT_FOR_A_HANG_UP: Duration = Duration::from_millis(200);

/// Given a request's function and registers: the exception that it gets, if any. With 0 it gets no answer.
pub type Objection = fn(u8, Range<u16>) -> Option<u8>;

#[derive(Default)]
pub struct State {
    pub objection: Option<Objection>,
    pub registers: BTreeMap<u16, u16>,
    /// Each register that has been written, with its value.
    pub writes: Vec<(u16, u16)>,
    /// The unit of each request.
    pub asked: Vec<u8>,
    /// Writing 0 to these is refused.
    pub refuses_zero: BTreeSet<u16>,
    /// Reading these is refused.
    pub broken: BTreeSet<u16>,
    /// Reading these gets no answer.
    pub silent: BTreeSet<u16>,
    /// Nothing gets an answer.
    pub is_off: bool,
    /// These read as 0, whatever they hold.
    pub read_as_zero: BTreeSet<u16>,
    /// Writing these is refused, and with the second so is any write of several registers.
    pub read_only: BTreeSet<u16>,
    pub takes_single_registers: bool,
    /// A value that is refused, and one that is acknowledged and not taken.
    pub refused: Option<u16>,
    pub ignored: Option<u16>,
    /// Writes are noted and acknowledged, and change no register.
    pub ignores_writes: bool,
    /// Writes are carried out, and then get this exception, or with `Some(None)` no answer.
    pub after_write: Option<Option<u8>>,
    /// It holds each value rounded down to a multiple of this.
    pub step: Option<u16>,
    /// It holds no limit below this.
    pub least: u16,
    /// So many of the next requests are answered by hanging up, over TCP.
    pub hang_ups: u32,
    pub hangs_up_on_reads: bool,
    pub hangs_up_after_refusing: bool,
    /// So many connections are closed as soon as they are accepted, as by a forwarder whose device is off.
    pub dead_ends: u32,
    /// Over TCP, no answer leaves while this is set.
    pub holds_answers: bool,
    /// So many of the next writes are answered as by a bridge that has no path to the device.
    pub pathless_writes: u32,
    /// After each write, so many are answered "busy"; and how many more are to be.
    pub busy_writes: (u32, u32),
    /// So many of the next reads of the limit are answered "busy".
    pub busy_reads: u32,
    /// The next read that begins at each of these is answered "busy".
    pub busy_once: BTreeSet<u16>,
    /// Just before the next read that begins at this register, these are set.
    pub changes_before: Option<(u16, Vec<(u16, u16)>)>,
    /// Its frequency no longer flickers.
    pub is_frozen: bool,
    /// Those changes do not end that, and the next read that begins here is then answered "busy".
    pub busy_after_changes: Option<u16>,
    /// Where each request began.
    pub begun: Vec<u16>,
    /// On a serial line, how long each answer takes.
    pub lag: Duration,
    /// Where each read of registers began.
    pub reads: Vec<u16>,
    /// Over TCP: how long the answers to a read and to a write take, and how many connections are open.
    pub read_time: Duration,
    /// Over TCP: how long a request that gets no answer keeps it from taking another, as a bridge's bus does.
    pub silence_time: Duration,
    pub write_time: Duration,
    pub connections: usize,
    /// Over TCP, the other units get this exception, after the `silence_time`.
    pub neighbours_refusal: Option<u8>,
    /// Over TCP: for how long it ignores each new connection, and the length that each answer claims in its header.
    pub waking_time: Duration,
    pub claimed_length: Option<u8>,
    /// Over TCP, each read that begins at the first of these gets the last answer to one that began at the second, so many times.
    pub mix_up: Option<([u16; 2], u32)>,
    /// Over TCP, each request gets the answer to the one before it.
    pub is_behind: bool,
    /// On a serial line, the next answer with the voltage alone comes twice.
    pub repeats_next: bool,
    /// The repeat waits for the next answer, and the two arrive at once, as through an adapter that gathers bytes.
    pub joins_repeats: bool,
    /// On a serial line, each request is heard by its sender too.
    pub echoes: bool,
    /// On a serial line, this follows each answer.
    pub stray_byte: Option<u8>,
    /// The longest that the answer after a repeat has taken.
    pub slowest_after_a_repeat: Duration,
    /// The next read of this register is answered so late.
    pub late: Option<(u16, Duration)>,
    /// This then takes its place.
    pub late_again: Option<(u16, Duration)>,
}

impl State {
    /// Only unit 1 is there. The answer begins with the unit, as the request does.
    fn answer(&mut self, request: &[u8]) -> Option<Vec<u8>> {
        let words = |bytes: &[u8]| Vec::from_iter(bytes.chunks(2).map(|it| u16::from_be_bytes([it[0], it[1]])));
        let (unit, function, [first, count]) = (request[0], request[1], words(&request[2..6]).try_into().unwrap());
        let exception = |code| Some(vec![unit, function | 0x80, code]);
        self.asked.push(unit);
        // The read of a model begins at its header, and goes by the first point that the driver wants of it.
        let points = [(MEASUREMENTS, 2), (MOST_WATTS, 2), (AVAILABLE_WATTS, 31), (PERCENT, 5)];
        let point = points.into_iter().find(|&(point, offset)| function == 3 && first == point - offset && count > 2);
        let point = point.map_or(first, |(point, _)| point);
        self.begun.push(point);
        if let Some(code) = self.neighbours_refusal.filter(|_| unit != 1) {
            return exception(code);
        }
        if unit != 1 || self.is_off || function == 3 && self.silent.range(first..first + count).count() > 0 {
            return None;
        }
        let registers = first..first + if function == 6 { 1 } else { count };
        if let Some(code) = self.objection.and_then(|objection| objection(function, registers)) {
            return exception(code).filter(|_| code != 0);
        }
        if function == 1 {
            let bytes = count.div_ceil(8) as u8;
            return Some([unit, 1, bytes].into_iter().chain((0..bytes).map(|_| 0xff)).collect());
        }
        if function == 3 {
            if self.broken.range(first..first + count).count() > 0 {
                return exception(4);
            }
            if [LIMIT, PERCENT].contains(&point) && self.busy_reads > 0 {
                self.busy_reads -= 1;
                return exception(6);
            }
            if self.busy_once.remove(&point) {
                return exception(6);
            }
            if let Some((_, changes)) = self.changes_before.take_if(|(at, _)| *at == point) {
                self.registers.extend(changes);
                self.is_frozen &= self.busy_after_changes.is_some();
                self.busy_once.extend(self.busy_after_changes);
            }
            self.reads.push(point);
            if !self.is_frozen {
                self.registers.insert(HERTZ, self.asked.len() as u16);
            }
            let shown = |at| self.registers.get(&at).filter(|_| !self.read_as_zero.contains(&at));
            let bytes = (first..first + count).flat_map(|at| shown(at).unwrap_or(&0).to_be_bytes());
            return Some([unit, 3, 2 * count as u8].into_iter().chain(bytes).collect());
        }
        if self.pathless_writes > 0 {
            self.pathless_writes -= 1;
            return exception(10);
        }
        if self.busy_writes.1 > 0 {
            self.busy_writes.1 -= 1;
            return exception(6);
        }
        self.busy_writes.1 = self.busy_writes.0;
        let values = if function == 6 { vec![count] } else { words(&request[7..]) };
        let is_read_only = self.read_only.range(first..first + values.len() as u16).count() > 0;
        let is_zero = (first..).zip(&values).any(|(at, &value)| value == 0 && self.refuses_zero.contains(&at));
        if Some(values[0]) == self.refused || is_zero || is_read_only || self.takes_single_registers && values.len() > 1
        {
            return exception(3);
        }
        if Some(values[0]) != self.ignored {
            self.writes.extend((first..).zip(values.clone()));
            let held = values.into_iter().map(|it| it - it % self.step.unwrap_or(1));
            self.registers.extend((first..).zip(held).filter(|_| !self.ignores_writes));
            for limit in [LIMIT, PERCENT] {
                self.registers.entry(limit).and_modify(|held| *held = self.least.max(*held));
            }
        }
        self.after_write.map_or(Some(request[..6].to_vec()), |code| exception(code?))
    }
}

pub struct Device {
    state: Arc<Mutex<State>>,
    place: String,
    map: NamedTempFile,
    /// Keeps a pseudo-terminal open while the driver has closed it.
    _port: Option<File>,
}

impl Device {
    fn new(place: String, port: Option<File>) -> Device {
        let mut registers = BTreeMap::from([(VOLTS, 230), (POWER, 3), (WATTS, 3_000), (MOST_WATTS, 5_000)]);
        registers.extend((40_000..).zip(sunspec::SUNS_IDENTIFIER));
        MODELS.into_iter().fold(40_002, |at, (model, length)| {
            registers.extend([(at, model), (at + 1, length)]);
            at + 2 + length
        });
        let map = NamedTempFile::new().unwrap();
        std::fs::write(&map, MAP).unwrap();
        Device { state: Arc::new(Mutex::new(State { registers, ..State::default() })), place, map, _port: port }
    }

    pub fn over_tcp() -> Device {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let device = Device::new(format!("address = '{}'", listener.local_addr().unwrap()), None);
        let state = device.state.clone();
        std::thread::spawn(move || {
            let mut last_hang_up = Instant::now();
            for stream in listener.incoming().flatten() {
                let dead_ends = state.lock().unwrap().dead_ends;
                if dead_ends > 0 {
                    // No driver can tell a forwarder that was held up from a device that has come on, so then it has.
                    let has_come_on = hangs_up_too_late(stream, &mut last_hang_up);
                    state.lock().unwrap().dead_ends = if has_come_on { 0 } else { dead_ends - 1 };
                    continue;
                }
                state.lock().unwrap().connections += 1;
                let _ = serve_tcp(stream, &state);
                state.lock().unwrap().connections -= 1;
            }
        });
        device
    }

    pub fn over_rtu() -> Device {
        let ours = openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY).unwrap();
        grantpt(&ours).and_then(|()| unlockpt(&ours)).unwrap();
        let path = ptsname(&ours, []).unwrap().into_string().unwrap();
        let device = Device::new(format!("serial = '{path}'\nbaud = 115200"), Some(File::open(&path).unwrap()));
        let state = device.state.clone();
        std::thread::spawn(move || serve_rtu(ours.into(), &state));
        device
    }

    /// An entry of the configuration for `d/ID`, by its register map.
    pub fn mapped(&self, id: &str, more: &str) -> String {
        format!("[[modbus]]\ndevice = 'd/{id}'\n{}\nmap = '{}'\n{more}\n", self.place, self.map.path().display())
    }

    pub fn serial_port(&self) -> &str {
        self.place.split('\'').nth(1).unwrap()
    }

    /// From now on its register map has only what cannot be read.
    pub fn map_only_the_pulse(&self) {
        self.set_map(MAP.lines().find(|line| line.contains("pulse")).unwrap());
    }

    pub fn set_map(&self, text: &str) {
        let signs = if text.contains("signs_of_life") { "" } else { "signs_of_life = []\n" };
        std::fs::write(&self.map, format!("{signs}{text}")).unwrap();
    }

    /// The same, as an inverter.
    pub fn sunspec(&self, id: &str, more: &str) -> String {
        format!("[[sunspec]]\ndevice = 'd/{id}'\n{}\n{more}\n", self.place)
    }

    /// Adds a model after the inverter's last, and gives the address of its body.
    pub fn add_model(&self, model: u16, length: u16) -> u16 {
        let end = MODELS.iter().map(|(_, length)| 2 + length).sum::<u16>() + 40_000;
        self.state().registers.extend([(end, model), (end + 1, length), (end + 2 + length, 0xffff)]);
        end + 2
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    pub fn get(&self, register: u16) -> u16 {
        self.state().registers.get(&register).copied().unwrap_or(0)
    }

    pub fn set(&self, register: u16, value: u16) {
        self.state().registers.insert(register, value);
    }

    /// Each value that a register has been written.
    pub fn written(&self, register: u16) -> Vec<u16> {
        self.state().writes.iter().filter(|(at, _)| *at == register).map(|(_, value)| *value).collect()
    }

    #[track_caller]
    pub fn await_value(&self, register: u16, value: u16) {
        until(|| self.get(register) == value);
    }
}

/// Hangs up, and says whether a connection on which nothing was asked may have outlasted the driver's wait.
/// The driver opens each connection only once the last has ended.
fn hangs_up_too_late(stream: TcpStream, last_hang_up: &mut Instant) -> bool {
    let not_yet_open = std::mem::replace(last_hang_up, Instant::now());
    let _ = stream.shutdown(Shutdown::Write);
    not_yet_open.elapsed() >= WAIT_FOR_A_HANG_UP && stream.peek(&mut [0]).is_ok_and(|bytes| bytes == 0)
}

fn serve_tcp(mut stream: TcpStream, shared: &Mutex<State>) -> io::Result<()> {
    let (opened, mut answers, mut last) = (Instant::now(), BTreeMap::new(), None);
    loop {
        let mut header = [0; 6];
        stream.read_exact(&mut header)?;
        let mut request = vec![0; header[5].into()];
        stream.read_exact(&mut request)?;
        let mut state = shared.lock().unwrap();
        if state.hang_ups > 0 || state.hangs_up_on_reads && request[1] == 3 {
            state.hang_ups = state.hang_ups.saturating_sub(1);
            return Ok(());
        }
        if opened.elapsed() < state.waking_time {
            continue;
        }
        let (first, mut answer) = (u16::from_be_bytes([request[2], request[3]]), state.answer(&request));
        answers.insert(first, answer.clone());
        let before = std::mem::replace(&mut last, answer.clone());
        if let Some(([_, other], times)) = state.mix_up.as_mut().filter(|([at, _], times)| *at == first && *times > 0) {
            (answer, *times) = (answers[other].clone(), *times - 1);
        }
        let (answer, claimed_length) = (if state.is_behind { before.or(answer) } else { answer }, state.claimed_length);
        let time = if request[1] == 3 { state.read_time } else { state.write_time };
        let time = if answer.is_some() && request[0] == 1 { time } else { state.silence_time };
        drop(state);
        std::thread::sleep(time);
        until(|| !shared.lock().unwrap().holds_answers);
        let Some(answer) = answer else { continue };
        header[5] = claimed_length.unwrap_or(answer.len() as u8);
        stream.write_all(&[&header, &answer[..]].concat())?;
        if answer[1] >= 0x80 && shared.lock().unwrap().hangs_up_after_refusing {
            return Ok(());
        }
    }
}

/// What is asked while it is late waits, and is answered in turn.
fn serve_rtu(mut port: File, state: &Mutex<State>) -> io::Result<()> {
    let (mut unsent, mut repeated) = (Vec::new(), None);
    loop {
        let mut request = vec![0; 8];
        port.read_exact(&mut request)?;
        if request[1] == 16 {
            request.resize(9 + usize::from(request[6]), 0);
            port.read_exact(&mut request[8..])?;
        }
        if state.lock().unwrap().echoes {
            port.write_all(&request)?;
        }
        let last_repeat: Option<Instant> = repeated.take();
        // If an answer is to be repeated, nothing before it is late.
        let is_early = state.lock().unwrap().repeats_next && request[2..4] != VOLTS.to_be_bytes();
        let late = state.lock().unwrap().late.take_if(|(at, _)| !is_early && request[2..4] == at.to_be_bytes());
        if late.is_some() {
            let mut state = state.lock().unwrap();
            state.late = state.late_again.take().or(state.late);
        }
        let lag = state.lock().unwrap().lag;
        std::thread::sleep(late.map_or(lag, |(_, by)| by));
        let Some(answer) = state.lock().unwrap().answer(&request[..request.len() - 2]) else { continue };
        let shift = |crc: u16, _| crc >> 1 ^ (0xa001 * (crc & 1));
        let crc = answer.iter().fold(0xffff, |crc, &byte| (0..8).fold(crc ^ u16::from(byte), shift));
        let frame = [&answer[..], &crc.to_le_bytes(), state.lock().unwrap().stray_byte.as_slice()].concat();
        let is_for_volts = request[2..4] == VOLTS.to_be_bytes();
        if is_for_volts && std::mem::take(&mut state.lock().unwrap().repeats_next) {
            port.write_all(&frame)?;
            std::thread::sleep(Duration::from_millis(50));
            if state.lock().unwrap().joins_repeats {
                unsent = frame;
                continue;
            }
            repeated = Some(Instant::now());
        }
        port.write_all(&[std::mem::take(&mut unsent), frame].concat())?;
        if let Some(at) = last_repeat {
            let slowest = &mut state.lock().unwrap().slowest_after_a_repeat;
            *slowest = at.elapsed().max(*slowest);
        }
        // Frames are told apart by the silence between them.
        std::thread::sleep(Duration::from_millis(10));
    }
}
