//! What is sent to one client of the socket.
//!
//! A client that keeps up is sent every write and renewal at once. For one that does not, nothing is queued but the names
//! of the outputs that it is behind on, and each line is made from the ledger when the socket has room for it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use poletop_number::Number;
use poletop_plan::DeviceName;
use socket2::Socket;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::Notify;

use super::holding::{Holding, is_below};
use super::protocol::ToClient;
use crate::interface::OutputName;
use crate::ledger::{LEFT, Ledger};
use crate::witness::Sight;
use crate::{Source, Status, Write, now};

/// Errors beyond this many bytes are dropped, for a client that causes them and does not read them.
const MOST_UNSENT: usize = 64 << 10;
/// A write that must not raise a limit gives a new client this long to say what that is.
const FIRST_READING: Duration = Duration::from_secs(1);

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
    /// Bytes that must go first: the rest of a line, and any notices.
    unsent: Vec<u8>,
}

impl State {
    fn status(&self, output: &OutputName) -> Status {
        let trouble = self.troubles.get(output).cloned().or_else(|| self.holdings.get(output)?.trouble(now()));
        trouble.unwrap_or(Status::Written)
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
        let reads_back = state.spoken_of.entry(output.clone()).or_default();
        if sight != Sight::Receipt || !*reads_back {
            *reads_back = sight != Sight::Receipt;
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

    /// Whether the newest write must not raise the output, and would or could.
    fn withholds(&self, state: &mut State, output: &OutputName) -> bool {
        let Some((_, value)) = self.ledger.spared(output).filter(|(spared, _)| spared.lower) else { return false };
        match state.last_read.get(output) {
            Some(&held) if is_below(held, value) => self.ledger.settle(output, Status::Unsupported(LEFT.into())),
            None if now() < self.connected + FIRST_READING => self.wake_by(state, self.connected + FIRST_READING),
            _ => return false,
        }
        state.withheld.insert(output.clone());
        true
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

    /// Tells it what is already in force.
    fn introduce(&self, outputs: Vec<OutputName>) {
        for output in outputs {
            if let Some(write) = self.ledger.newest(&output) {
                self.state.borrow_mut().known.insert(output.clone(), (write, false));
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
                self.ledger.settle(output, Status::Unreachable("its client is not reading".into()));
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

    /// Sends what the socket had no room for, whenever it has. A broken socket is noticed by the task that reads it.
    pub async fn catch_up(self: Rc<Self>) {
        loop {
            self.is_behind.notified().await;
            let _ = self.socket.async_io(Interest::WRITABLE, |_| self.flush(&mut self.state.borrow_mut())).await;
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
        let accepted = state.holdings.iter().filter(|(output, _)| state.accepts(output));
        for (output, due) in Vec::from_iter(accepted.filter_map(|(output, it)| Some((output.clone(), it.due()?)))) {
            match now() < due {
                true => self.wake_by(state, due),
                false => self.ledger.set_status(&output, state.status(&output)),
            }
        }
    }

    /// Sends until there is nothing left, or fails with [`ErrorKind::WouldBlock`].
    fn flush(&self, state: &mut State) -> io::Result<()> {
        loop {
            while !state.unsent.is_empty() {
                let sent = self.send(&state.unsent)?;
                state.unsent.drain(..sent);
            }
            let Some(output) = state.queue.front().cloned() else { return Ok(()) };
            self.update(state, &output)?;
            state.queue.pop_front();
            state.queued.remove(&output);
        }
    }

    fn update(&self, state: &mut State, output: &OutputName) -> io::Result<()> {
        let Some(mut write) = self.ledger.newest(output) else { return Ok(()) };
        if write.has_expired(now()) {
            write.lapse();
        }
        let has_arrived = self.ledger.has_arrived(output);
        if !state.accepts(output) && !state.is_watching || self.ledger.is_resting(output) && !has_arrived {
            return Ok(());
        }
        if !has_arrived && state.accepts(output) && self.withholds(state, output) {
            return Ok(());
        }
        if let Some(holding) = state.holdings.get_mut(output) {
            holding.follow(&output.1, self.wanted(output));
        }
        let status = state.status(output);
        // Nor is a command that the rules no longer give.
        if write.is_left_alone(now()) {
            if state.accepts(output) {
                self.ledger.set_status(output, if has_arrived { status } else { Status::command_ended_unsent() });
            }
            return Ok(());
        }
        // A write that differs only in when it expires is a renewal.
        let is_same = |known: &Write| known.clone().map_expiry(drop) == write.clone().map_expiry(drop);
        // A new revision or override gives a value a new version though it has not moved.
        let still_holds_it = |(known, was_sent): &(Write, bool)| {
            let is_running = *was_sent && known.lease.is_some() && write.lease.is_some() && !known.has_expired(now());
            is_running && (known.value, known.source) == (write.value, write.source)
        };
        let message = match state.known.get(output).filter(|(known, _)| is_same(known)) {
            // The client has no lease to keep for an output that is declared `hold`.
            Some((_, true)) if write.hold.is_some() => return Ok(()),
            Some((_, true)) if write.source == Source::Lapse && !write.is_unnumbered() => None,
            Some((known, true)) if !known.has_expired(now()) => Some(ToClient::renew(&write)),
            Some(_) => Some(ToClient::write(&write, false)),
            None if state.known.get(output).is_some_and(still_holds_it) => Some(ToClient::write(&write, false)),
            None => Some(ToClient::write(&write, !write.may_be_in_force())),
        };
        if let Some(mut line) = message.map(|message| message.to_line()) {
            let sent = self.send(&line)?;
            state.unsent = line.split_off(sent);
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
        Ok(())
    }

    fn send(&self, bytes: &[u8]) -> io::Result<usize> {
        match self.socket.get_ref().send(bytes)? {
            0 => Err(ErrorKind::WriteZero.into()),
            sent => Ok(sent),
        }
    }
}
