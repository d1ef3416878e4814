//! One TCP connection or serial port, which its units take turns to use. Every answer is checked against its question.
//!
//! Turns go in order of arrival, except that a unit goes first if it has a fail-safe to write, or a reversion timer that is
//! about to end. While one waits, a question whose answer is overdue is given up. And a unit that answers waits behind only
//! one that does not, so that its readings stay fresh however many are silent.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use serde::Deserialize;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use tokio_modbus::client::Client;
use tokio_modbus::slave::SlaveContext;
use tokio_modbus::{ExceptionCode, Request, Response, Slave};

use super::answers::{Answers, HURRIED_PATIENCE, Next, Shape, overdue_after};
use super::bridge::{Bridge, Question};
use super::cadence::{self, Cadence};
use super::failures::{NoAnswer, has_hung_up, if_given, is_a_misfit, is_ignored, is_unanswered, refusal};
use super::framing::Echoes;
use super::medium::Connection;
use super::{Medium, Seat};
use crate::now;

const GAVE_WAY: NoAnswer = NoAnswer::Other("its answer was overdue, and an urgent write was waiting");
const LOST: NoAnswer = NoAnswer::Other("the connection was lost");
/// How long a unit waits for the line before it looks again.
const LOOK_AGAIN: Duration = Duration::from_millis(50);
/// How often a unit whose answer is overdue looks for an urgent one that is waiting.
const GLANCE: Duration = Duration::from_millis(10);
/// So many times running, a bridge may give a read the answer to another.
const MOST_MISFITS: usize = 3;

/// Modbus's four address spaces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Table {
    #[default]
    Holding,
    Input,
    Coil,
    Discrete,
}

fn request_to_read(table: Table, address: u16, count: u16) -> Request<'static> {
    match table {
        Table::Holding => Request::ReadHoldingRegisters(address, count),
        Table::Input => Request::ReadInputRegisters(address, count),
        Table::Coil => Request::ReadCoils(address, count),
        Table::Discrete => Request::ReadDiscreteInputs(address, count),
    }
}

pub struct Line {
    link: Medium,
    echoes: Echoes,
    /// Whether a read has gone since its port was last missing. Only that shows whether it echoes.
    has_carried_a_read: Cell<bool>,
    connection: Cell<Option<Connection>>,
    /// When the last was opened that may lead to other equipment than the one before. One that replaces a sound one by then does not.
    connected: Cell<Duration>,
    sound_until: Cell<Duration>,
    /// When any of its units last passed a [check](super::checks).
    checked: Cell<Duration>,
    bridge: RefCell<Bridge>,
    /// The unit that answered last, whose answer the link may yet repeat.
    last_heard: Cell<Option<u8>>,
    is_taken: Cell<bool>,
    ended_in_silence: Cell<bool>,
    /// Its bridge has been seen to stay busy with a question that was given up, so nothing is gained by hurrying.
    stays_busy: Cell<bool>,
    /// In order of arrival.
    waiting: RefCell<Vec<Rc<Seat>>>,
    freed: Notify,
    /// By unit. It is kept here because several entries of the configuration may share a unit, or follow each other.
    answers: RefCell<BTreeMap<u8, Answers>>,
}

impl Line {
    pub fn new(link: Medium) -> Line {
        let (connection, last_heard, is_taken, ended_in_silence, stays_busy, waiting, freed, answers) =
            Default::default();
        Line {
            link,
            echoes: Echoes::default(),
            has_carried_a_read: Cell::new(false),
            connection,
            connected: Cell::default(),
            sound_until: Cell::default(),
            checked: Cell::default(),
            bridge: RefCell::default(),
            last_heard,
            is_taken,
            ended_in_silence,
            stays_busy,
            waiting,
            freed,
            answers,
        }
    }

    /// Waits for the units ahead.
    pub async fn turn<'a>(&'a self, seat: &'a Rc<Seat>) -> Turn<'a> {
        self.take(seat).await;
        let follows_silence = self.ended_in_silence.get() && self.with_answers(seat, |it| it.is_answering());
        Turn {
            line: self,
            seat,
            has_the_line: true,
            connection: self.connection.take(),
            rank: self.rank(seat),
            follows_silence,
            is_unproven: false,
            may_have_a_repeat: false,
            slowest_in_turn: Duration::ZERO,
            is_a_probe: false,
            closing_marker: Default::default(),
            is_firm: false,
            must_send: false,
            was_deferred: false,
        }
    }

    async fn take(&self, seat: &Rc<Seat>) {
        self.waiting.borrow_mut().push(seat.clone());
        let _waiting = Waiting { line: self, seat };
        while self.is_taken.get() || !self.is_next(seat) {
            // The order can change while the line is free, so the unit that has become next must look again.
            let _ = timeout(LOOK_AGAIN, self.freed.notified()).await;
        }
        self.is_taken.set(true);
        seat.was_held_up.set(false);
    }

    /// One that has not failed by itself.
    fn close(&self, connection: Connection) {
        self.sound_until.set(connection.sound_until());
    }

    fn units(&self) -> usize {
        self.answers.borrow().len()
    }

    /// Whether a question that gets no answer costs the other units more than the wait for it.
    pub fn stays_busy(&self) -> bool {
        self.stays_busy.get()
    }

    fn is_next(&self, seat: &Rc<Seat>) -> bool {
        let place =
            |it: &&Rc<Seat>| Reverse((self.rank(it) == Rank::UrgentAndAnswering, it.was_held_up.get(), self.rank(it)));
        self.waiting.borrow().iter().min_by_key(place).is_some_and(|next| Rc::ptr_eq(next, seat))
    }

    fn rank(&self, seat: &Seat) -> Rank {
        match seat.is_urgent() {
            true if self.with_answers(seat, |it| it.is_of_use()) => Rank::UrgentAndAnswering,
            true => Rank::Urgent,
            false => Rank::Ordinary,
        }
    }

    fn with_answers<T>(&self, seat: &Seat, work: impl FnOnce(&mut Answers) -> T) -> T {
        work(self.answers.borrow_mut().entry(seat.unit.id).or_default())
    }
}

/// The highest goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Ordinary,
    Urgent,
    UrgentAndAnswering,
}

/// A place in the queue, which is given up even if its task is ended.
struct Waiting<'a> {
    line: &'a Line,
    seat: &'a Rc<Seat>,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.line.waiting.borrow_mut().retain(|seat| !Rc::ptr_eq(seat, self.seat));
        self.line.freed.notify_waiters();
    }
}

/// One unit's use of the line.
pub struct Turn<'a> {
    line: &'a Line,
    seat: &'a Rc<Seat>,
    /// It has not while it [rests](Turn::rest).
    has_the_line: bool,
    connection: Option<Connection>,
    /// What it was when the turn began.
    rank: Rank,
    /// The unit has been answering, and the last turn on the line ended with no answer.
    follows_silence: bool,
    is_unproven: bool,
    /// One of the answers since the last proof looks like a repeat of the one before.
    may_have_a_repeat: bool,
    slowest_in_turn: Duration,
    /// The unit is silent, and is being tried out of turn. It is not waited for long, nor at another's cost.
    pub is_a_probe: bool,
    /// A read that is wider than the last, by table, address and count.
    closing_marker: (Table, u16, u16),
    /// While this is set no request is given up early, because one that is sent again may actuate twice.
    pub is_firm: bool,
    /// Whether the value at hand is to be written even if its register shows it.
    pub must_send: bool,
    /// Whether the device said of the last write that it would take long.
    pub was_deferred: bool,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.free_the_line();
    }
}

impl Turn<'_> {
    fn free_the_line(&mut self) {
        if !std::mem::take(&mut self.has_the_line) {
            return;
        }
        let is_of_use = |it: &mut Answers| it.is_of_use();
        self.line.ended_in_silence.set(!self.with_answers(|it| it.is_answering()));
        if !self.with_answers(is_of_use) {
            for seat in self.line.waiting.borrow().iter() {
                seat.was_held_up.set(self.line.with_answers(seat, is_of_use));
            }
        }
        self.line.connection.set(self.connection.take());
        self.line.is_taken.set(false);
        self.line.freed.notify_waiters();
    }

    /// After a refusal. A unit that gives nothing else gets no more of a shared line than one that is silent.
    async fn rest(&mut self) {
        let Some(rest) = self.with_answers(|it| it.rest()).filter(|_| self.line.units() > 1) else { return };
        let end = now() + rest;
        self.free_the_line();
        while now() < end && !(self.rank == Rank::Ordinary && self.seat.is_urgent()) {
            sleep(GLANCE).await;
        }
        self.line.take(self.seat).await;
        (self.has_the_line, self.connection) = (true, self.line.connection.take());
    }

    /// When its connection last had a break.
    pub fn connected(&self) -> Duration {
        self.line.connected.get()
    }

    pub fn note_check(&self) {
        self.line.checked.set(now());
    }

    /// When any unit on the line last passed one.
    pub fn last_check(&self) -> Duration {
        self.line.checked.get()
    }

    pub fn time_for_a_read(&self) -> Duration {
        self.with_answers(|it| it.second_slowest[0])
    }

    /// Whether some unit holds the line up and gives nothing.
    pub fn is_strained(&self) -> bool {
        !self.line.answers.borrow().values().all(Answers::is_of_use)
    }

    pub fn units(&self) -> u32 {
        self.line.units() as u32
    }

    /// Decide what to write only after this, as it can take long.
    pub async fn connect(&mut self) -> Result<()> {
        if self.with_answers(|it| it.doubted_until.take_if(|until| *until <= now())).is_some() {
            // Opening the port again throws the late answers away.
            self.connection = None;
        }
        if self.connection.is_none() {
            let link = &self.line.link;
            let opened = timeout(self.seat.unit.timeout, link.open(&self.line.echoes, self.seat.unit.timeout)).await;
            let opened = opened.unwrap_or(Err(io::ErrorKind::TimedOut.into()));
            let opened = opened.inspect_err(|_| self.line.has_carried_a_read.set(false));
            self.connection = Some(opened.with_context(|| format!("cannot open {link}"))?);
            if matches!(link, Medium::Tcp(_)) && now() >= self.line.sound_until.take() {
                self.line.connected.set(now());
            }
        }
        Ok(())
    }

    /// For a unit that is never read. An adapter's echo of a write would pass for its answer, and that of any read gives it away.
    pub async fn listen_for_an_echo(&mut self, table: Table, address: u16, count: u16) -> Result<()> {
        if matches!(self.line.link, Medium::Serial { .. }) && !self.line.has_carried_a_read.get() {
            // Many such devices refuse a read, or ignore it.
            self.ask(table, address, count).await.ok();
        }
        self.connect().await
    }

    /// For a request that can be sent only once.
    pub async fn connect_surely(&mut self) -> Result<()> {
        if let Some(connection) = self.connection.take_if(|it| it.may_be_ending) {
            self.line.close(connection);
        }
        self.connect().await
    }

    /// A bit is given as a word that is 0 or 1.
    pub async fn read(&mut self, table: Table, address: u16, count: u16) -> Result<Vec<u16>> {
        let words = self.read_unproven(table, address, count).await?;
        self.prove().await?;
        Ok(words)
    }

    /// For several reads in a row. None of them may be believed before [`Turn::prove`].
    pub async fn read_unproven(&mut self, table: Table, address: u16, count: u16) -> Result<Vec<u16>> {
        if let Medium::Tcp(_) = self.line.link {
            let question = Question { unit: self.seat.unit.id, table, address, count };
            return self.read_by_tcp(question).await.with_context(|| format!("cannot read address {address}"));
        }
        // Bits come eight to a byte.
        let step = if matches!(table, Table::Coil | Table::Discrete) { 8 } else { 1 };
        let shape = Shape::of(&request_to_read(table, address, count));
        // Many devices refuse a read that splits a value of two registers.
        let wider = count + 2 * step;
        self.closing_marker = (table, address, wider);
        loop {
            self.check_doubt()?;
            let spoke_last = self.line.last_heard.get() == Some(self.seat.unit.id);
            let next = self.with_answers(|it| it.next_read(shape, address, spoke_last));
            let asked_for = match next {
                Next::Reading => break,
                Next::Unproven => return self.read_after_its_like(table, address, count).await,
                Next::Wider => wider,
                Next::Marker if count > step => count - step,
                Next::Marker => count + step,
                Next::Trial => count,
            };
            let answer = if_given(self.ask(table, address, asked_for).await)?;
            self.with_answers(|it| it.note_read(next, answer.is_none()));
            if let Some(words) = answer.filter(|_| next == Next::Wider) {
                self.check_doubt()?;
                let words = words[..count.into()].to_vec();
                self.note_reading(address, Some(words.clone()));
                return Ok(words);
            }
        }
        let answer = self.ask_for_a_reading(table, address, count).await?;
        self.note_reading(address, answer.as_ref().ok().cloned());
        answer
    }

    /// See [`super::bridge`].
    async fn read_by_tcp(&mut self, question: Question) -> Result<Vec<u16>> {
        let shape = Shape::of(&request_to_read(question.table, question.address, question.count));
        let mut words = self.ask_until_it_fits(question).await?;
        if self.line.bridge.borrow().doubts(question, shape, &words) {
            words = self.read_again(question).await?;
        }
        self.line.bridge.borrow_mut().believe(question, &words);
        Ok(words)
    }

    /// If the wider read is refused, that refusal stands between this read's answer and any that it could be mistaken for.
    async fn read_again(&mut self, question: Question) -> Result<Vec<u16>> {
        let wider = self.line.bridge.borrow().wider(question);
        if let Some(wider) = wider.filter(|_| self.with_answers(|it| it.heeds_wider_reads())) {
            match self.ask_until_it_fits(wider).await {
                Ok(words) => {
                    self.line.bridge.borrow_mut().believe(wider, &words);
                    return Ok(words[..question.count.into()].to_vec());
                }
                Err(error) if is_ignored(&error) => self.with_answers(Answers::note_ignored_wider_read),
                Err(error) if is_unanswered(&error) => return Err(error),
                Err(_) => {}
            }
            self.connect().await?;
        }
        let words = match self.ask_until_it_fits(question).await {
            // Some devices hang up after a refusal.
            Err(error) if has_hung_up(&error) => {
                self.connect().await?;
                self.ask_until_it_fits(question).await?
            }
            words => words?,
        };
        self.line.bridge.borrow_mut().note_in_step();
        Ok(words)
    }

    async fn ask_until_it_fits(&mut self, Question { table, address, count, .. }: Question) -> Result<Vec<u16>> {
        for _ in 1..MOST_MISFITS {
            match self.ask(table, address, count).await {
                Err(error) if is_a_misfit(&error) => {}
                answer => return answer,
            }
        }
        self.ask(table, address, count).await
    }

    /// For a read that the last question's answer would fit as well. See [`super::repeats`].
    async fn read_after_its_like(&mut self, table: Table, address: u16, count: u16) -> Result<Vec<u16>> {
        self.is_unproven = true;
        let before = self.with_answers(|it| it.repeats.last().cloned());
        let mut answer = self.ask_for_a_reading(table, address, count).await?;
        match self.with_answers(|it| (it.repeats.may_be_behind(), it.can_prove())) {
            (true, false) => {
                let first = std::mem::replace(&mut answer, self.ask_for_a_reading(table, address, count).await?).ok();
                // Either the registers have just changed or the unit is behind, and must not fall further behind.
                if first.as_ref() != answer.as_ref().ok() {
                    self.may_have_a_repeat |= before == Some(first);
                    self.expect_silence(overdue_after(self.slowest_in_turn)).await?;
                }
            }
            // A refusal later in this poll would leave it with neither a marker nor a second answer.
            (true, true) => self.may_have_a_repeat = true,
            (false, _) => {}
        }
        self.note_reading(address, answer.as_ref().ok().cloned());
        answer
    }

    /// It fails if there is no answer. The inner error is a refusal.
    async fn ask_for_a_reading(&mut self, table: Table, address: u16, count: u16) -> Result<Result<Vec<u16>>> {
        self.check_doubt()?;
        let answer = self.ask(table, address, count).await.with_context(|| format!("cannot read address {address}"));
        self.check_doubt()?;
        if answer.as_ref().is_err_and(is_unanswered) {
            return answer.map(Ok);
        }
        let words = answer.as_ref().ok().cloned();
        self.with_answers(|it| it.repeats.note_answer((table, address), words, self.is_unproven));
        Ok(answer)
    }

    fn note_reading(&mut self, address: u16, words: Option<Vec<u16>>) {
        self.may_have_a_repeat |= self.with_answers(|it| it.note_reading(address, words));
    }

    /// For holding registers whose content shows what they are, so that no late answer can mislead.
    pub async fn read_despite_doubt(&mut self, address: u16, count: u16) -> Result<Vec<u16>> {
        self.ask(Table::Holding, address, count).await
    }

    /// If a repeat of an older answer was taken for a later one, every answer since was one behind, and the last is still to come.
    pub async fn prove(&mut self) -> Result<()> {
        let may_have_a_repeat = std::mem::take(&mut self.may_have_a_repeat);
        let is_wary = self.with_answers(|it| it.is_wary(now()));
        if !std::mem::take(&mut self.is_unproven) {
            ensure!(!(may_have_a_repeat && is_wary), NoAnswer::Distrusted);
            return Ok(());
        }
        if self.with_answers(|it| it.begin_proof(self.closing_marker.1)) {
            let (table, address, count) = self.closing_marker;
            let answer = if_given(self.ask(table, address, count).await)?;
            self.with_answers(|it| it.note_read(Next::Wider, answer.is_none()));
            self.check_doubt()?;
        } else {
            let timed_out = now() + self.seat.unit.timeout;
            let least = if is_wary { HURRIED_PATIENCE } else { Duration::ZERO };
            self.expect_silence(overdue_after(self.slowest_in_turn).max(least)).await?;
            ensure!(!may_have_a_repeat, NoAnswer::Distrusted);
            match self.with_answers(|it| (it.repeats.may_be_behind(), it.repeats.has_unproven_news())) {
                (true, true) => self.expect_silence_until(timed_out).await?,
                (true, false) => return Ok(()),
                (false, _) => {}
            }
        }
        self.with_answers(|it| it.repeats.note_in_step());
        Ok(())
    }

    async fn expect_silence_until(&mut self, end: Duration) -> Result<()> {
        while now() < end {
            ensure!(!self.must_give_way(), NoAnswer::Distrusted);
            self.expect_silence(GLANCE).await?;
        }
        Ok(())
    }

    async fn expect_silence(&mut self, span: Duration) -> Result<()> {
        let connection = self.connection.take().ok_or(LOST)?;
        if !connection.stays_silent(span).await {
            self.with_answers(|it| it.note_surprise(now()));
            bail!(NoAnswer::Other("one question got two answers"));
        }
        self.connection = Some(connection);
        Ok(())
    }

    /// Opens a connection of its own, and asks nothing on it for so long.
    pub async fn expect_no_hang_up(&mut self, span: Duration) -> Result<()> {
        let stays_open = timeout(self.seat.unit.timeout + span, self.line.link.stays_open(span)).await;
        ensure!(stays_open == Ok(true), NoAnswer::HungUp);
        Ok(())
    }

    async fn ask(&mut self, table: Table, address: u16, count: u16) -> Result<Vec<u16>> {
        let request = request_to_read(table, address, count);
        let count = usize::from(count);
        let words = |response| match response {
            Response::ReadHoldingRegisters(words) | Response::ReadInputRegisters(words) if words.len() == count => {
                Some(words)
            }
            Response::ReadCoils(bits) | Response::ReadDiscreteInputs(bits)
                if bits.len().div_ceil(8) == count.div_ceil(8) =>
            {
                Some(bits.into_iter().take(count).map(u16::from).collect())
            }
            _ => None,
        };
        self.call(request, count, words).await
    }

    /// With function 16, which SunSpec requires.
    pub async fn write_registers(&mut self, address: u16, words: &[u16]) -> Result<()> {
        let echo = Response::WriteMultipleRegisters(address, words.len() as u16);
        self.write(Request::WriteMultipleRegisters(address, words.into()), words.len(), echo).await
    }

    /// With function 6.
    pub async fn write_register(&mut self, address: u16, word: u16) -> Result<()> {
        self.write(Request::WriteSingleRegister(address, word), 1, Response::WriteSingleRegister(address, word)).await
    }

    pub async fn write_coil(&mut self, address: u16, is_on: bool) -> Result<()> {
        self.write(Request::WriteSingleCoil(address, is_on), 1, Response::WriteSingleCoil(address, is_on)).await
    }

    async fn write(&mut self, request: Request<'_>, words: usize, echo: Response) -> Result<()> {
        let outcome = self.call(request, words, |response| (response == echo).then_some(())).await;
        self.was_deferred = outcome.as_ref().err().and_then(refusal) == Some(ExceptionCode::Acknowledge);
        if self.was_deferred { Ok(()) } else { outcome }
    }

    /// Whether the unit has answered its last question, and within this long.
    pub fn has_answered_within(&self, span: Duration) -> bool {
        self.with_answers(|it| it.is_answering()) && now() < self.last_answer() + span
    }

    /// When the unit was last heard.
    pub fn last_answer(&self) -> Duration {
        self.with_answers(|it| it.last.unwrap_or_default())
    }

    /// The longest that the unit has lately taken over a request, more than once.
    pub fn slowest_answer(&self) -> Duration {
        self.with_answers(|it| it.second_slowest[0].max(it.second_slowest[1]))
    }

    /// The same for a request of a write, with the measurements that it must wait for.
    pub fn time_for_a_write(&self) -> Duration {
        self.seat.cadence.get().time_for_a_write(self.slowest_answer(), now())
    }

    /// How many requests may go before the next measurement.
    pub fn room(&self) -> u32 {
        self.seat.cadence.get().room(self.slowest_answer(), now())
    }

    /// Whether the unit is quick enough for each measurement to take so many reads.
    pub fn can_afford(&self, reads: u32) -> bool {
        cadence::can_afford(reads, self.with_answers(|it| it.second_slowest[0]))
    }

    /// The reads until [`Turn::end_measurement`] are those that give samples.
    pub fn begin_measurement(&self) {
        self.seat.with_cadence(|it| it.begin_measurement(now()));
    }

    pub fn measurement_began(&self) -> Duration {
        self.seat.cadence.get().began()
    }

    pub fn end_measurement(&self) {
        self.seat.with_cadence(Cadence::end_measurement);
    }

    /// Whether answers to questions that were given up may still come, so that it cannot be read.
    pub fn is_doubted(&self) -> bool {
        self.check_doubt().is_err()
    }

    fn check_doubt(&self) -> Result<(), NoAnswer> {
        self.with_answers(|it| it.doubted_until).map_or(Ok(()), |until| Err(NoAnswer::DoubtedUntil(until)))
    }

    fn with_answers<T>(&self, work: impl FnOnce(&mut Answers) -> T) -> T {
        self.line.with_answers(self.seat, work)
    }

    /// `accept` gives `None` for an answer that does not fit. The connection is put back only if it is still of use. So a
    /// task that is ended here closes it.
    async fn call<T>(
        &mut self,
        request: Request<'_>,
        words: usize,
        accept: impl FnOnce(Response) -> Option<T>,
    ) -> Result<T> {
        let mut connection = self.connection.take().ok_or(LOST)?;
        if connection.drain() {
            self.with_answers(|it| it.note_surprise(now()));
            if !Shape::of(&request).is_write {
                self.connection = Some(connection);
                bail!(NoAnswer::Distrusted);
            }
        }
        self.seat.with_cadence(Cadence::note_request);
        connection.context.set_slave(Slave(self.seat.unit.id));
        let link = &self.line.link;
        let on_the_wire = link.time_for(17 + 2 * words as u32);
        let (asked, shape) = (now(), Shape::of(&request));
        self.with_answers(|it| it.note_question(shape, asked));
        self.line.has_carried_a_read.set(self.line.has_carried_a_read.get() || !shape.is_write);
        let answer = match self.await_answer(connection.context.call(request), on_the_wire).await {
            Ok(Ok(Ok(response))) => accept(response).map(Ok).ok_or(NoAnswer::Misfit),
            Ok(Ok(Err(exception))) => Ok(Err(exception)),
            Ok(Err(tokio_modbus::Error::Transport(_))) => Err(NoAnswer::HungUp),
            Ok(Err(_)) => Err(NoAnswer::Misfit),
            Err(silence) => Err(silence),
        };
        let answer = match answer {
            Ok(answer) => answer,
            Err(failure) => {
                self.line.bridge.borrow_mut().note_unanswered(shape);
                connection.was_slow_to_wake |= connection.heard.is_none();
                match failure {
                    NoAnswer::HungUp => {}
                    NoAnswer::Misfit if matches!(link, Medium::Tcp(_)) => self.connection = Some(connection),
                    _ if connection.outlives_silence(asked) => self.connection = Some(connection),
                    _ => self.line.close(connection),
                }
                bail!(failure);
            }
        };
        if answer.is_ok() {
            self.line.bridge.borrow_mut().note_answer(shape);
        }
        connection.heard = Some(now());
        if let Medium::Serial { .. } = link {
            // RTU frames are told apart by a silence of 3.5 characters, and of at least 1.75 ms.
            sleep(link.time_for(4).max(Duration::from_millis(2))).await;
        }
        connection.may_be_ending = answer.is_err() && matches!(link, Medium::Tcp(_)) && !connection.was_slow_to_wake;
        self.connection = Some(connection);
        match answer {
            Err(ExceptionCode::GatewayPathUnavailable) => bail!(NoAnswer::NoPath),
            Err(ExceptionCode::GatewayTargetDevice) => bail!(NoAnswer::SilentBehindABridge),
            _ => {}
        }
        self.slowest_in_turn = self.slowest_in_turn.max(now() - asked);
        self.line.last_heard.set(Some(self.seat.unit.id));
        self.with_answers(|it| it.note_answer(now(), answer.is_err(), matches!(link, Medium::Tcp(_))));
        if answer.is_err() {
            self.rest().await;
        }
        Ok(answer?)
    }

    async fn await_answer<T>(&self, answer: impl Future<Output = T>, on_the_wire: Duration) -> Result<T, NoAnswer> {
        let (mut answer, mut patience, sent) = (std::pin::pin!(answer), self.seat.unit.timeout, now() + on_the_wire);
        if self.is_hurried() {
            patience = patience.min(self.with_answers(|it| it.hurried_patience()));
        }
        let mut wait = on_the_wire + patience.min(self.with_answers(|it| it.overdue_after()));
        loop {
            let outcome = timeout(wait, &mut answer).await;
            self.line.stays_busy.set(self.line.stays_busy.get() || self.follows_silence && outcome.is_err());
            match outcome {
                Ok(answer) => return Ok(answer),
                Err(_) if now() >= sent + patience => return Err(NoAnswer::Within(patience)),
                Err(_) if self.must_give_way() => return Err(GAVE_WAY),
                Err(_) => wait = GLANCE,
            }
        }
    }

    /// A bridge may still be busy with a question that was given up, so a unit that has been answering is not hurried after one.
    fn is_hurried(&self) -> bool {
        let is_shared = self.line.units() > 1;
        let spares_others =
            self.seat.unit.may_be_hurried && is_shared && !self.follows_silence && !self.line.stays_busy.get();
        (spares_others || self.is_a_probe) && !self.is_firm
    }

    /// An urgent turn gives way only to a unit that is answering. So a slow one that has been cut short once is not cut
    /// short again by another like it.
    pub fn must_give_way(&self) -> bool {
        let is_ordinary = self.rank == Rank::Ordinary;
        let least = if is_ordinary { Rank::Urgent } else { Rank::UrgentAndAnswering };
        let goes_first = |seat: &Rc<Seat>| {
            self.line.rank(seat) >= least || self.is_a_probe && self.line.with_answers(seat, |it| it.is_answering())
        };
        let is_waited_for = || self.line.waiting.borrow().iter().any(goes_first);
        !self.is_firm && (is_ordinary && self.seat.is_urgent() || is_waited_for())
    }
}
