//! What is sent to one client of the socket.
//!
//! A client that keeps up is sent every write and renewal at once. For one that does not, nothing is queued but the names
//! of the outputs that it is behind on, and each line is made from the ledger when the socket has room for it.
//! Nor does the socket itself hold a queue: an output's next write waits until its last has been read.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use poletop_number::Number;
use poletop_plan::DeviceName;
use poletop_plan::evidence::Taken;
use socket2::Socket;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::Notify;

use super::backlog::Backlog;
use super::commands;
use super::holding::{Holding, PATIENCE, is_below};
use super::protocol::ToClient;
use super::unread::is_any_unread;
use crate::interface::OutputName;
use crate::ledger::{LEFT, Ledger};
use crate::witness::Sight;
use crate::{Source, Status, Write, now};

/// Errors beyond this many bytes are dropped, for a client that causes them and does not read them.
const MOST_UNSENT: usize = 64 << 10;
/// A write that must not raise a limit gives a new client this long to say what that is.
const FIRST_READING: Duration = Duration::from_secs(1);
/// Of one output. A client that reads in bursts needs the latest renewals, and one that is slow at each line needs few.
const MOST_UNREAD: u8 = 8;
/// Nothing tells when a client reads, so that is looked for, at first soon.
const GLANCES: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(50)];
const NOT_READING: &str = "its client is not reading";
const ENDED: &str = "its client keeps the fail-safe that it had, until the gateway has caught up";

pub struct Client {
    pub socket: AsyncFd<Socket>,
    ledger: Rc<Ledger>,
    connected: Duration,
    state: RefCell<State>,
    is_behind: Notify,
    is_due_sooner: Notify,
}

#[derive(Default)]
struct State {
    /// Each device that it offers, with its outputs. `None` accepts any output.
    devices: BTreeMap<DeviceName, Option<Arc<[Arc<str>]>>>,
    is_watching: bool,
    /// Whether it has said that it obeys `ended`, and the fail-safe in each that it has been sent since the output's last write.
    knows_ended: bool,
    ended: BTreeMap<OutputName, Number>,
    /// What it has said about outputs that are not getting through.
    troubles: BTreeMap<OutputName, Status>,
    /// The outputs of which it has said anything, and whether that has included what they hold.
    spoken_of: BTreeMap<OutputName, bool>,
    holdings: BTreeMap<OutputName, Holding>,
    /// What it last read back of each output, and the outputs whose writes are withheld because of that or for want of it.
    last_read: BTreeMap<OutputName, Number>,
    withheld: BTreeSet<OutputName>,
    /// The last write that it knows of for each output, and whether it has been sent that write yet. One that has not
    /// been sent was in force before it asked, and so is not new.
    known: BTreeMap<OutputName, (Write, bool)>,
    /// No lease of those ends sooner, and no holding becomes a trouble.
    next_due: Option<Duration>,
    /// Outputs to bring it up to date on, oldest first, and the same as a set.
    queue: VecDeque<OutputName>,
    queued: BTreeSet<OutputName>,
    /// For its own outputs: how many lines it may have yet to read, and whether a write is among them.
    unread: BTreeMap<OutputName, (u8, bool)>,
    /// Since when the queue has waited for it to read those.
    waiting_since: Option<Duration>,
    backlogs: BTreeMap<OutputName, Backlog>,
    /// The outputs whose last `status` may have been of an earlier write. It is weighed again, since no other need come.
    doubted: BTreeSet<OutputName>,
    /// Bytes that must go first: the rest of a line, and any notices.
    unsent: Vec<u8>,
}

impl State {
    fn status(&self, output: &OutputName) -> Status {
        let trouble = self.troubles.get(output).cloned().or_else(|| self.holdings.get(output)?.trouble(now()));
        trouble.unwrap_or(Status::Written)
    }

    fn reads_back(&self, output: &OutputName) -> bool {
        self.spoken_of.get(output) == Some(&true)
    }

    fn accepts(&self, (device, output): &OutputName) -> bool {
        self.devices.get(device).is_some_and(|outputs| outputs.as_ref().is_none_or(|outputs| outputs.contains(output)))
    }
}

impl Client {
    pub fn new(socket: Socket, ledger: Rc<Ledger>) -> io::Result<Client> {
        socket.set_nonblocking(true)?;
        if !socket.local_addr()?.is_unix() {
            socket.set_tcp_nodelay(true)?;
        }
        Ok(Client {
            socket: super::register(socket)?,
            ledger,
            connected: now(),
            state: RefCell::default(),
            is_behind: Notify::new(),
            is_due_sooner: Notify::new(),
        })
    }

    pub fn offers(&self, device: &DeviceName) -> bool {
        self.state.borrow().devices.contains_key(device)
    }

    pub fn offer(&self, device: DeviceName, outputs: Option<Arc<[Arc<str>]>>) {
        self.state.borrow_mut().devices.insert(device.clone(), outputs);
        self.introduce(self.ledger.outputs_of(&device));
    }

    pub fn note_ended(&self, knows_it: bool) {
        self.state.borrow_mut().knows_ended |= knows_it;
    }

    pub fn watch(&self) {
        self.state.borrow_mut().is_watching = true;
        self.introduce(self.ledger.outputs());
    }

    pub fn withdraw(&self, device: &DeviceName, reason: &str) {
        self.forget(device);
        self.say(&ToClient::Withdrawn { device: device.to_string(), reason });
    }

    /// What it has said of the device is not held to be so of whichever it offers by that name next.
    pub fn forget(&self, device: &DeviceName) {
        let state = &mut *self.state.borrow_mut();
        state.devices.remove(device);
        state.troubles.retain(|output, _| output.0 != *device);
        state.spoken_of.retain(|output, _| output.0 != *device);
        state.holdings.retain(|output, _| output.0 != *device);
        state.last_read.retain(|output, _| output.0 != *device);
        state.backlogs.retain(|output, _| output.0 != *device);
        state.ended.retain(|output, _| output.0 != *device);
    }

    /// The client's own word on an output, which stands until it gives another.
    pub fn set_status(&self, output: OutputName, status: Status, held: Option<Number>) {
        let sight = held.map(Sight::Holds).or((status == Status::Written).then_some(Sight::Receipt));
        let mut state = self.state.borrow_mut();
        match status {
            Status::Written => state.troubles.remove(&output),
            trouble => state.troubles.insert(output.clone(), trouble),
        };
        self.ledger.set_status(&output, state.status(&output));
        drop(state);
        if let Some(sight) = sight {
            self.note_sight(output, sight, now(), true);
        }
    }

    /// An acknowledgement adds nothing from a client that reads the output back. `stands` is as in [`Holding::note`].
    pub fn note_sight(&self, output: OutputName, sight: Sight, at: Duration, stands: bool) {
        let mut state = self.state.borrow_mut();
        if let Sight::Holds(held) = sight {
            state.spoken_of.insert(output.clone(), true);
            self.note_read_back(&mut state, &output, held, at, stands);
        } else if !*state.spoken_of.entry(output.clone()).or_default() {
            self.note_unseen(&state, &output);
            self.ledger.note_sight(&output, sight, at);
        }
        if let Sight::Holds(held) = sight
            && state.accepts(&output)
        {
            let (before, holding) = (state.status(&output), state.holdings.entry(output.clone()).or_default());
            holding.note(&output.1, held, self.wanted(&output), at, stands);
            if let Some(due) = holding.due().filter(|&due| now() < due) {
                self.wake_by(&mut state, due);
            }
            if state.status(&output) != before {
                self.ledger.set_status(&output, state.status(&output));
            }
            state.last_read.insert(output.clone(), held);
            if state.withheld.remove(&output) {
                drop(state);
                self.announce(&output);
            }
        }
    }

    fn note_read_back(&self, state: &mut State, output: &OutputName, held: Number, at: Duration, stands: bool) {
        let is_behind = |state: &State| state.backlogs.get(output).is_some_and(|it| !it.is_empty());
        if is_behind(state) {
            self.has_read_all(state);
        }
        let (taken, as_of) = state.backlogs.get_mut(output).map_or((None, at), |it| it.place(&output.1, held, at));
        taken.into_iter().for_each(|taken| self.ledger.note_taken(output, taken));
        // A value that is out of bounds is so whichever write it is of.
        let as_of = if self.ledger.allowed(output).includes(held) { as_of } else { at };
        self.ledger.note_sight(output, Sight::Holds(held), as_of);
        if stands && is_behind(state) {
            state.doubted.insert(output.clone());
            self.wake_by(state, at + PATIENCE);
        }
    }

    /// All that can be known of an output that is not read back is that its client has read the write.
    fn note_unseen(&self, state: &State, output: &OutputName) {
        if let Some(taken) = state.backlogs.get(output).and_then(Backlog::last_read) {
            self.ledger.note_taken(output, taken);
            self.ledger.tell(output);
        }
    }

    /// A system that cannot tell has only the socket's room to go by.
    fn has_read_all(&self, state: &mut State) -> bool {
        if state.unread.is_empty() {
            return true;
        }
        if !state.unsent.is_empty() || is_any_unread(self.socket.get_ref()).unwrap_or(false) {
            return false;
        }
        state.waiting_since = None;
        for (output, _) in std::mem::take(&mut state.unread).into_iter().filter(|(_, (_, has_a_write))| *has_a_write) {
            state.backlogs.get_mut(&output).into_iter().for_each(|backlog| backlog.note_read(now()));
            if !state.reads_back(&output) {
                self.note_unseen(state, &output);
            }
        }
        true
    }

    /// Whether the newest write must not raise the output, and would or could.
    fn withholds(&self, state: &mut State, output: &OutputName) -> bool {
        let Some((_, value)) = self.ledger.spared(output).filter(|(spared, _)| spared.lower) else { return false };
        if self.awaits_a_reading(state, output) {
            return true;
        }
        let held = state.last_read.get(output).copied();
        self.ledger.note_found(output, held);
        let would_raise = self.ledger.spares(output, held.is_some(), held.is_some_and(|held| is_below(held, value)));
        if would_raise {
            self.ledger.settle(output, Status::Unsupported(LEFT.into()));
            state.withheld.insert(output.clone());
        }
        would_raise
    }

    fn awaits_a_reading(&self, state: &mut State, output: &OutputName) -> bool {
        let is_early = !state.last_read.contains_key(output) && now() < self.connected + FIRST_READING;
        if is_early {
            self.wake_by(state, self.connected + FIRST_READING);
            state.withheld.insert(output.clone());
        }
        is_early
    }

    /// Whether the newest write is an old disk's for all that is known, and is neither sure to tighten nor what an override needs.
    fn only_ends_a_lease(&self, state: &mut State, output: &OutputName) -> bool {
        let Some((spared, value)) = self.ledger.spared(output) else { return false };
        let (allowed, held) = (self.ledger.allowed(output), state.last_read.get(output).copied());
        let tightens = allowed.is_pinned() || spared.lower && (value <= Number::ZERO || held.is_some());
        let is_within = held.map_or(!allowed.is_bounded_at(value), |held| allowed.includes(held));
        state.knows_ended && spared.unknown && !tightens && (is_within || self.awaits_a_reading(state, output))
    }

    fn wanted(&self, output: &OutputName) -> Option<Number> {
        let is_kept = |write: &Write| !write.is_left_alone(now()) && !self.ledger.is_resting(output);
        self.ledger.newest(output).filter(is_kept).map(|write| write.value_at(now()))
    }

    fn wake_by(&self, state: &mut State, time: Duration) {
        if state.next_due.is_none_or(|next| time < next) {
            state.next_due = Some(time);
            self.is_due_sooner.notify_one();
        }
    }

    /// Tells it what is already in force, and any command that no client has had.
    fn introduce(&self, outputs: Vec<OutputName>) {
        for output in outputs {
            if let Some(write) = self.ledger.newest(&output) {
                if write.hold.is_none() || self.ledger.has_arrived(&output) {
                    self.state.borrow_mut().known.insert(output.clone(), (write, false));
                }
                self.announce(&output);
            }
        }
    }

    pub fn announce(&self, output: &OutputName) {
        let state = &mut *self.state.borrow_mut();
        let accepts = state.accepts(output);
        if !accepts && state.devices.contains_key(&output.0) {
            self.ledger.settle(output, Status::Unsupported("its client does not offer this output".into()));
        }
        if !accepts && !state.is_watching {
            return;
        }
        if state.queued.insert(output.clone()) {
            state.queue.push_back(output.clone());
        }
        if self.flush(state).is_err() {
            self.is_behind.notify_one();
            if accepts {
                self.ledger.settle(output, Status::Unreachable(NOT_READING.into()));
            }
        }
    }

    pub fn say(&self, message: &ToClient<'_>) {
        let state = &mut *self.state.borrow_mut();
        if state.unsent.len() < MOST_UNSENT {
            state.unsent.extend(message.to_line());
        }
        if self.flush(state).is_err() {
            self.is_behind.notify_one();
        }
    }

    /// Sends what has had to wait, as the client reads. A broken socket is noticed by the task that reads it.
    pub async fn catch_up(self: Rc<Self>) {
        loop {
            self.is_behind.notified().await;
            let [mut pause, longest] = GLANCES;
            loop {
                let _ = self.socket.async_io(Interest::WRITABLE, |_| self.flush(&mut self.state.borrow_mut())).await;
                tokio::time::sleep(pause).await;
                let state = &mut *self.state.borrow_mut();
                if !self.has_read_all(state) {
                    self.give_up_waiting(state);
                    pause = longest.min(2 * pause);
                } else if state.queue.is_empty() && state.unsent.is_empty() {
                    break;
                }
            }
        }
    }

    fn give_up_waiting(&self, state: &State) {
        let is_late = state.waiting_since.is_some_and(|since| now() >= since + PATIENCE);
        for output in state.queue.iter().take_while(|_| is_late).filter(|output| state.accepts(output)) {
            self.ledger.settle(output, Status::Unreachable(NOT_READING.into()));
        }
    }

    /// Sends each lapse when it is due, however busy the gateway's control thread is.
    pub async fn end_leases(self: Rc<Self>) {
        loop {
            let wait = self.state.borrow().next_due.map_or(Duration::MAX, |next| next.saturating_sub(now()));
            if tokio::time::timeout(wait, self.is_due_sooner.notified()).await.is_err() {
                let withheld = std::mem::take(&mut self.state.borrow_mut().withheld);
                self.take_the_lapsed().iter().chain(&withheld).for_each(|output| self.announce(output));
                self.judge_holdings();
            }
        }
    }

    fn take_the_lapsed(&self) -> Vec<OutputName> {
        let (State { known, next_due, .. }, now) = (&mut *self.state.borrow_mut(), now());
        let deadlines = known.iter().filter_map(|(output, (write, _))| Some((output, write.deadline()?)));
        *next_due = deadlines.clone().map(|(_, deadline)| deadline).filter(|&deadline| deadline > now).min();
        deadlines.filter(|&(_, deadline)| deadline <= now).map(|(output, _)| output.clone()).collect()
    }

    fn judge_holdings(&self) {
        let state = &mut *self.state.borrow_mut();
        for output in std::mem::take(&mut state.doubted) {
            let shown = state.backlogs.get(&output).and_then(Backlog::shown);
            if let Some(held) = shown.filter(|_| !state.troubles.contains_key(&output)) {
                self.note_read_back(state, &output, held, now(), true);
            }
        }
        let accepted = state.holdings.iter().filter(|(output, _)| state.accepts(output));
        for (output, due) in Vec::from_iter(accepted.filter_map(|(output, it)| Some((output.clone(), it.due()?)))) {
            match now() < due {
                true => self.wake_by(state, due),
                false => self.ledger.set_status(&output, state.status(&output)),
            }
        }
    }

    /// Sends until there is nothing left that may go yet, or fails with [`ErrorKind::WouldBlock`].
    fn flush(&self, state: &mut State) -> io::Result<()> {
        loop {
            while !state.unsent.is_empty() {
                let sent = self.send(&state.unsent)?;
                state.unsent.drain(..sent);
            }
            let Some(output) = state.queue.front().cloned() else { return Ok(()) };
            if !self.update(state, &output)? {
                state.waiting_since.get_or_insert_with(now);
                self.is_behind.notify_one();
                return Ok(());
            }
            state.queue.pop_front();
            state.queued.remove(&output);
        }
    }

    /// False if its line must wait until earlier ones have been read.
    fn update(&self, state: &mut State, output: &OutputName) -> io::Result<bool> {
        let Some(mut write) = self.ledger.newest(output) else { return Ok(true) };
        if write.has_expired(now()) {
            write.lapse();
        }
        let has_arrived = self.ledger.has_arrived(output);
        if !state.accepts(output) && !state.is_watching || self.ledger.is_resting(output) && !has_arrived {
            return Ok(true);
        }
        if !has_arrived && state.accepts(output) && self.withholds(state, output) {
            return Ok(true);
        }
        if !has_arrived && state.accepts(output) && self.only_ends_a_lease(state, output) {
            // What is read back later may yet need the write.
            state.withheld.insert(output.clone());
            if state.ended.get(output) != Some(&write.value) {
                let mut line = ToClient::ended(&write).to_line();
                state.unsent = line.split_off(self.send(&line)?);
                state.ended.insert(output.clone(), write.value);
            }
            self.ledger.settle(output, Status::Unsupported(ENDED.into()));
            return Ok(true);
        }
        state.ended.remove(output);
        if let Some(holding) = state.holdings.get_mut(output) {
            holding.follow(&output.1, self.wanted(output));
        }
        let status = state.status(output);
        // Nor is a command that the rules no longer give.
        if write.is_left_alone(now()) {
            if state.accepts(output) {
                self.ledger.set_status(output, if has_arrived { status } else { Status::command_ended_unsent() });
            }
            return Ok(true);
        }
        let is_to_record = !has_arrived && state.accepts(output) && write.hold.is_some_and(|it| it.number.is_some());
        let is_new =
            if is_to_record { commands::is_new(&self.ledger, output, &write) } else { Some(!write.may_be_in_force()) };
        let Some(is_new) = is_new else { return Ok(true) };
        // A write that differs only in when it expires is a renewal.
        let is_same = |known: &Write| known.clone().map_expiry(drop) == write.clone().map_expiry(drop);
        // A new revision or override gives a value a new version though it has not moved.
        let still_holds_it = |(known, was_sent): &(Write, bool)| {
            let is_running = *was_sent && known.lease.is_some() && write.lease.is_some() && !known.has_expired(now());
            is_running && (known.value, known.source) == (write.value, write.source)
        };
        let message = match state.known.get(output).filter(|(known, _)| is_same(known)) {
            // The client has no lease to keep for an output that is declared `hold`.
            Some((_, true)) if write.hold.is_some() => return Ok(true),
            Some((_, true)) if write.source == Source::Lapse && !write.is_unnumbered() => None,
            Some((known, true)) if !known.has_expired(now()) => Some(ToClient::renew(&write)),
            Some(_) => Some(ToClient::write(&write, false)),
            None if state.known.get(output).is_some_and(still_holds_it) => Some(ToClient::write(&write, false)),
            None => Some(ToClient::write(&write, is_new)),
        };
        if let Some(message) = message {
            let (is_a_write, mut line) = (!matches!(message, ToClient::Renew { .. }), message.to_line());
            let is_full = |&(lines, has_a_write): &(u8, bool)| lines >= MOST_UNREAD || has_a_write && is_a_write;
            if state.unread.get(output).is_some_and(is_full) && !self.has_read_all(state) {
                return Ok(false);
            }
            let (began, sent) = (now(), self.send(&line)?);
            state.unsent = line.split_off(sent);
            if state.accepts(output) {
                self.note_line(state, output, is_a_write.then_some((&write, began)));
            }
        }
        if is_to_record {
            commands::note_sent(&self.ledger, output, &write);
        }
        if let Some(deadline) = write.deadline() {
            self.wake_by(state, deadline);
        }
        state.known.insert(output.clone(), (write, true));
        if state.accepts(output) {
            if !state.spoken_of.contains_key(output) {
                self.ledger.note_sight(output, Sight::Mute, now());
            }
            match state.troubles.contains_key(output) || status == Status::Written {
                true => self.ledger.settle(output, status),
                // It has the line, whatever it makes of it.
                false => self.ledger.note_arrival(output),
            }
        }
        Ok(true)
    }

    /// It is a renewal, unless there is a write that was sent at that time.
    fn note_line(&self, state: &mut State, output: &OutputName, write: Option<(&Write, Duration)>) {
        let (lines, has_a_write) = state.unread.entry(output.clone()).or_default();
        (*lines, *has_a_write) = (*lines + 1, *has_a_write || write.is_some());
        if let Some((&Write { version, value, .. }, at)) = write {
            state.backlogs.entry(output.clone()).or_default().note_sent(Taken { version, value }, at);
            if !state.reads_back(output) {
                self.is_behind.notify_one();
            }
        }
    }

    fn send(&self, bytes: &[u8]) -> io::Result<usize> {
        match self.socket.get_ref().send(bytes)? {
            0 => Err(ErrorKind::WriteZero.into()),
            sent => Ok(sent),
        }
    }
}
