//! What one master is told, and when: responses, unsolicited reports and their confirmations. It does no I/O.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use super::controls::{Controls, Progress, Step, Ticket};
use super::events::{Events, ReaderId};
use super::reading::{CLASSES, Reading};
use super::request::{Cursor, Fault, Header, Range};
use crate::commands::Verdict;
use crate::conversation::{Order, SELECTED_FOR};
use crate::listening::violation;
use crate::{Station, lock};

const CONFIRM_WITHIN: Duration = Duration::from_secs(5);
/// A master that has confirmed none of so many empty reports does not know of reports, and is left alone.
const MOST_ANNOUNCEMENTS: u8 = 3;

// A fragment's first byte has these flags, and its number.
const FIRST: u8 = 0x80;
const FINAL: u8 = 0x40;
const NEEDS_CONFIRMING: u8 = 0x20;
const UNSOLICITED: u8 = 0x10;
const NUMBERS: u8 = 16;

// Its second is its function.
const CONFIRM: u8 = 0;
const READ: u8 = 1;
const WRITE: u8 = 2;
const SELECT: u8 = 3;
const OPERATE: u8 = 4;
const DIRECT_OPERATE: u8 = 5;
const DIRECT_OPERATE_UNANSWERED: u8 = 6;
const ENABLE_REPORTS: u8 = 20;
const DISABLE_REPORTS: u8 = 21;
const MEASURE_DELAY: u8 = 23;
const RECORD_TIME: u8 = 24;
const RESPONSE: u8 = 129;
const REPORT: u8 = 130;
/// Those that ask for no response, even if they are not supported.
const UNANSWERED: [u8; 5] = [DIRECT_OPERATE_UNANSWERED, 8, 10, 12, 33];

// Among the two bytes of indications that follow in a response.
const HAS_RESTARTED: u8 = 0x80;
const HAS_OVERFLOWED: u8 = 0x08;
/// One object of group 52: a delay of 0 ms.
const NO_DELAY: [u8; 6] = [52, 2, 0x07, 1, 0, 0];

/// A fragment that has been sent, and is yet to be confirmed. There is one at a time.
struct Awaited {
    /// Its number, and whether it is unsolicited, as its confirmation will have them.
    mark: u8,
    until: Instant,
    events: Vec<u64>,
    /// What is to follow it.
    rest: Reading,
}

/// The last request that was not a read. It is not carried out again if it is repeated.
struct Request {
    bytes: Vec<u8>,
    at: Instant,
    response: Option<Vec<u8>>,
}

pub struct Session<'s> {
    station: &'s Station,
    events: Arc<Mutex<Events>>,
    reader: ReaderId,
    controls: Controls,
    last: Option<Request>,
    awaited: Option<Awaited>,
    /// The number and objects of a read that waits until a report is confirmed, since it may ask for the same events.
    deferred: Option<(u8, Vec<u8>)>,
    /// Reports begin with an empty one. This is how often it may yet be sent, until it is confirmed.
    announcements: Option<u8>,
    next_report: u8,
    replies: Vec<Vec<u8>>,
}

impl<'s> Session<'s> {
    pub fn new(station: &'s Station, events: Arc<Mutex<Events>>) -> Session<'s> {
        let reader = lock(&events).join();
        Session {
            station,
            events,
            reader,
            controls: Controls::default(),
            last: None,
            awaited: None,
            deferred: None,
            announcements: Some(MOST_ANNOUNCEMENTS),
            next_report: 0,
            replies: Vec::new(),
        }
    }

    /// Its master has sent something, if only to test the link.
    pub fn note_life(&self) {
        lock(&self.events).reader(self.reader).may_be_replaced = false;
    }

    pub fn end(self, now: Instant) {
        lock(&self.events).leave(self.reader, now);
    }

    /// Answers a fragment, or gives the orders in it, whose verdicts are for [`Session::conclude`].
    pub fn handle(&mut self, now: Instant, fragment: &[u8]) -> io::Result<Vec<Order<Ticket>>> {
        let &[control, function, ref objects @ ..] = fragment else {
            return Err(violation("a request with no header"));
        };
        if control & (FIRST | FINAL) != FIRST | FINAL {
            return Err(violation("a request of several fragments"));
        }
        if function == CONFIRM {
            self.confirm(now, control & (UNSOLICITED | (NUMBERS - 1)));
            return Ok(Vec::new());
        }
        if let Some(last) = self.last.as_ref().filter(|last| last.bytes == fragment && now - last.at <= SELECTED_FOR) {
            self.replies.extend(last.response.clone());
            return Ok(Vec::new());
        }
        // The master has given up whatever it asked before. An operate must be the very next request after its select.
        let (number, last) = (control % NUMBERS, self.last.take());
        if function != OPERATE || last.is_none_or(|last| (last.bytes[0] % NUMBERS + 1) % NUMBERS != number) {
            self.controls.abandon();
        }
        self.awaited.take_if(|it| it.mark & UNSOLICITED == 0 || function == DISABLE_REPORTS && !it.events.is_empty());
        self.deferred = (function == READ).then(|| (number, objects.to_vec()));
        if function == READ {
            self.read_if_free(now);
            return Ok(Vec::new());
        }
        self.last = Some(Request { bytes: fragment.to_vec(), at: now, response: None });
        match self.carry_out(now, function, objects) {
            Ok(Progress::Saving(orders)) => return Ok(orders),
            Ok(Progress::Done(objects)) => self.respond(None, &objects),
            Err(fault) => self.respond(Some(fault), &[]),
        }
        Ok(Vec::new())
    }

    fn carry_out(&mut self, now: Instant, function: u8, objects: &[u8]) -> Result<Progress, Fault> {
        let mut control = |step| self.controls.begin(&self.station.points, now, step, objects);
        match function {
            SELECT => return control(Step::Select),
            OPERATE => return control(Step::Operate),
            DIRECT_OPERATE | DIRECT_OPERATE_UNANSWERED => return control(Step::Direct),
            MEASURE_DELAY => return Ok(Progress::Done(NO_DELAY.into())),
            RECORD_TIME => {}
            WRITE => self.write(Cursor(objects))?,
            ENABLE_REPORTS => lock(&self.events).reader(self.reader).reported_classes |= classes(Cursor(objects))?,
            DISABLE_REPORTS => lock(&self.events).reader(self.reader).reported_classes &= !classes(Cursor(objects))?,
            _ => return Err(Fault::UnknownFunction),
        }
        Ok(Progress::Done(Vec::new()))
    }

    /// A master may clear the flag of a restart. It may also set the time, which changes nothing: times are the machine's.
    fn write(&mut self, mut cursor: Cursor) -> Result<(), Fault> {
        while let Some(Header { group, variation, range }) = cursor.header()? {
            match (group, variation) {
                (80, 1) if range == Range::Between(7..=7) && cursor.take()? == [0] => {
                    lock(&self.events).reader(self.reader).is_new = false
                }
                (50, 1 | 3) if range == Range::AtMost(1) => _ = cursor.take::<6>()?,
                (80, 1) | (50, 1 | 3) => return Err(Fault::BadParameter),
                _ => return Err(Fault::UnknownObject),
            }
        }
        Ok(())
    }

    pub fn conclude(&mut self, order: &Order<Ticket>, verdict: Verdict) {
        if let Some(objects) = self.controls.conclude(&order.ticket, verdict) {
            self.respond(None, &objects);
        }
    }

    /// To the last request that was not a read.
    fn respond(&mut self, fault: Option<Fault>, objects: &[u8]) {
        let indications = self.indications(fault, &[]);
        if let Some(last) = self.last.as_mut().filter(|last| !UNANSWERED.contains(&last.bytes[1])) {
            let response = [&[FIRST | FINAL | (last.bytes[0] % NUMBERS), RESPONSE], &indications, objects].concat();
            self.replies.push(last.response.insert(response).clone());
        }
    }

    /// They say which classes have events, other than these that are being sent.
    fn indications(&self, fault: Option<Fault>, sent: &[u64]) -> [u8; 2] {
        let mut events = lock(&self.events);
        let others = events.owed_to(self.reader).iter().filter(|(number, _)| sent.binary_search(number).is_err());
        let classes = others.fold(0, |bits, (_, event)| bits | 1 << self.station.points.all[event.point].dnp3_class());
        [
            classes | (HAS_RESTARTED * u8::from(events.reader(self.reader).is_new)),
            fault.map_or(0, |fault| fault as u8)
                | (HAS_OVERFLOWED * u8::from(events.reader(self.reader).has_overflowed)),
        ]
    }

    fn confirm(&mut self, now: Instant, mark: u8) {
        // A read does not wait for the empty report, and so may have taken its place.
        if mark == UNSOLICITED | ((self.next_report + NUMBERS - 1) % NUMBERS) {
            self.announcements = None;
        }
        let Some(Awaited { events, rest, .. }) = self.awaited.take_if(|it| it.mark == mark) else { return };
        lock(&self.events).confirm(self.reader, &events);
        if !rest.is_done() && mark & UNSOLICITED == 0 {
            self.send(now, (mark + 1) % NUMBERS, rest);
        }
    }

    fn read_if_free(&mut self, now: Instant) {
        let is_free = self.awaited.as_ref().is_none_or(|it| it.events.is_empty());
        if let Some((number, objects)) = self.deferred.take_if(|_| is_free) {
            lock(&self.events).note_changes(self.station, now);
            let reading = Reading::of(self.station, lock(&self.events).owed_to(self.reader), &objects);
            self.send(now, FIRST | number, reading);
        }
    }

    /// Sends one fragment, whose first byte begins as `control`. A report has only one, and what does not fit goes in the next.
    fn send(&mut self, now: Instant, mut control: u8, mut reading: Reading) {
        let is_a_report = control & UNSOLICITED != 0;
        let (objects, events) = reading.next_fragment(self.station, &mut lock(&self.events), now);
        let indications = self.indications(reading.fault, &events);
        if is_a_report || reading.is_done() {
            control |= FINAL;
        }
        if is_a_report || !reading.is_done() || !events.is_empty() {
            let mark = control & !(FIRST | FINAL);
            self.awaited = Some(Awaited { mark, until: now + CONFIRM_WITHIN, events, rest: reading });
            control |= NEEDS_CONFIRMING;
        }
        self.replies
            .push([&[control, if is_a_report { REPORT } else { RESPONSE }], &indications, &objects[..]].concat());
    }

    /// Sees to changed values and to confirmations that have not come, and gives all the fragments that are to be sent.
    pub fn take_replies(&mut self, now: Instant) -> Vec<Vec<u8>> {
        lock(&self.events).note_changes(self.station, now);
        // Its events stay, and go again with any newer ones.
        self.awaited.take_if(|it| it.until <= now);
        self.read_if_free(now);
        if self.awaited.is_none()
            && let Some(report) = self.report_due()
        {
            self.announcements = self.announcements.map(|left| left.saturating_sub(1));
            self.send(now, FIRST | UNSOLICITED | self.next_report, report);
            self.next_report = (self.next_report + 1) % NUMBERS;
        }
        std::mem::take(&mut self.replies)
    }

    fn report_due(&self) -> Option<Reading> {
        let mut events = lock(&self.events);
        let classes = events.reader(self.reader).reported_classes;
        if let Some(left) = self.announcements {
            return (left > 0 || classes != 0).then(Reading::default);
        }
        let report =
            Reading::of_events(self.station, events.owed_to(self.reader), |it| classes >> it.dnp3_class() & 1 == 1);
        Some(report).filter(|report| !report.is_done())
    }
}

/// A bit for each class of events that is named.
fn classes(mut cursor: Cursor) -> Result<u8, Fault> {
    let mut bits = 0;
    while let Some(header) = cursor.header()? {
        let Header { group: CLASSES, variation: variation @ 2..=4, range: Range::All } = header else {
            return Err(Fault::UnknownObject);
        };
        bits |= 1 << (variation - 1);
    }
    Ok(bits)
}
