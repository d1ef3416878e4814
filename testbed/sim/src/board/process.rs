//! The daemon's part: it hands what arrives to the controller and the keeper, and carries out what they ask.

use std::time::Duration;

use poletop_controller::{Action, Controller, MAX_PACKET};
use poletop_keeper::{Action as KeeperAction, Keeper};
use poletop_plan::ControllerId;
use poletop_record::Time;

use super::links::{LONGEST_UNREAD, Links};
use super::{Board, Input, KeeperInput};
use crate::agenda::Event;
use crate::operator::Reply;
use crate::region::Surroundings;
use crate::transport::{Addressee, Arrival, Message};

/// What a paused process's socket holds.
const SOCKET_PACKETS: usize = 256;
const SYNC_MICROS: std::ops::Range<u64> = 1_000..30_000;

pub struct Process {
    pub controller: Controller,
    pub keeper: Option<Box<Keeper>>,
    pub links: Links,
    /// There while it is paused.
    pub backlog: Option<Backlog>,
    /// The time of the earliest `Wake` on the agenda.
    timer: Time,
}

#[derive(Default)]
pub struct Backlog {
    pub inputs: Vec<Input>,
    packets: usize,
}

impl Process {
    pub fn new(controller: Controller, keeper: Option<Box<Keeper>>) -> Process {
        Process { controller, keeper, links: Links::default(), backlog: None, timer: Time(0) }
    }
}

impl Backlog {
    fn add(&mut self, input: Input) {
        let is_packet = matches!(input, Input::Packet(_));
        self.packets += usize::from(is_packet);
        if !is_packet || self.packets <= SOCKET_PACKETS {
            self.inputs.push(input);
        }
    }
}

impl Board {
    /// Whether it wakes the process. If so, call [`Board::run`] after all that arrives at this time.
    pub fn receive(&mut self, input: Input, around: &mut Surroundings) -> bool {
        let Some(process) = &mut self.process else { return false };
        if let Some(backlog) = &mut process.backlog {
            backlog.add(input);
            return false;
        }
        let now = self.clock.monotonic(around.agenda.now);
        match input {
            Input::Packet(packet) => {
                let arrival = around.transport.receive(packet, &mut around.agenda);
                self.hear_peer(arrival, around);
            }
            Input::Whole(arrival) => self.hear_peer(arrival, around),
            Input::Link(link, news) => {
                let had_unread = process.links.has_unread();
                let wakes = process.links.receive(now, link, news, &mut process.controller);
                if process.links.has_unread() && !had_unread {
                    around.agenda.after(LONGEST_UNREAD, Event::Wake(self.me.board));
                }
                return wakes;
            }
            Input::Keeper(input) => {
                let Some(keeper) = &mut process.keeper else { return false };
                match *input {
                    KeeperInput::Synced => keeper.handle_written(self.disk.sync_record()),
                    KeeperInput::Compiled(compiled) => keeper.handle_compiled(compiled),
                    KeeperInput::Submit(ticket, request) => keeper.submit(ticket, request),
                    KeeperInput::Read(ticket) => keeper.read(ticket),
                }
            }
        }
        true
    }

    fn hear_peer(&mut self, arrival: Arrival, around: &Surroundings) {
        let Some(Process { controller, keeper, .. }) = &mut self.process else { return };
        let (now, from) = (self.clock.monotonic(around.agenda.now), around.directory.places[arrival.from].id);
        if arrival.has_connected {
            controller.handle_peer_connected(now, from);
        }
        match (arrival.message, keeper) {
            (Some(Message::Datagram(bytes)), _) => controller.handle_packet(now, from, &bytes),
            (Some(Message::Bulk(Addressee::Controller, bytes)), _) => controller.handle_bulk(now, from, &bytes),
            (Some(Message::Bulk(Addressee::Keeper, bytes)), Some(keeper)) => keeper.handle_message(from, bytes),
            (Some(Message::Bulk(Addressee::Keeper, _)), None) | (None, _) => {}
        }
    }

    /// Does all that is due, and sets the timer.
    pub fn run(&mut self, around: &mut Surroundings) {
        let Some(mut process) = self.process.take_if(|process| process.backlog.is_none()) else { return };
        let (time, now) = (around.agenda.now, self.clock.monotonic(around.agenda.now));
        process.links.look(time, process.timer <= time, now, &mut process.controller);
        let keeper_due = process.keeper.as_mut().and_then(|keeper| {
            keeper.handle_controller(process.controller.highest_revision_seen(), process.controller.keepers());
            keeper.advance(now, self.clock.wall(time))
        });
        while let Some(action) = process.keeper.as_mut().and_then(|keeper| keeper.poll_action()) {
            self.serve_keeper(action, &mut process.controller, around);
        }
        let controller_due = process.controller.advance(now);
        while let Some(action) = process.controller.poll_action() {
            self.serve_controller(action, &mut process.links, around);
        }
        let due = self.clock.time_of(keeper_due.map_or(controller_due, |due| due.min(controller_due)));
        assert!(due > time, "{} would spin: it asks to be woken in the past", self.settings.name);
        if due < process.timer || process.timer <= time {
            process.timer = due;
            around.agenda.at(due, Event::Wake(self.me.board));
        }
        if process.links.must_look() {
            around.agenda.at(time, Event::Wake(self.me.board));
        }
        self.process = Some(process);
    }

    fn serve_controller(&mut self, action: Action, links: &mut Links, around: &mut Surroundings) {
        let now = around.agenda.now;
        match (action, &mut around.field) {
            (Action::Packet { to, bytes }, _) => {
                assert!(bytes.len() <= MAX_PACKET, "a packet of {} bytes would not fit the link", bytes.len());
                around.send_datagram(self.me.board, to, bytes);
            }
            (Action::Bulk { to, bytes }, _) => around.send_bulk(self.me.board, to, Addressee::Controller, bytes),
            // No operator looks inside a simulation.
            (Action::Inspection { .. } | Action::Inspected { .. }, _) => {}
            (Action::Contact(contact), _) => around.introduce(self.me.board, &contact),
            // The controller itself drops what the revoked send.
            (Action::Revoked(_), _) => {}
            (Action::Attend { link, promptly }, _) => links.attend(link, promptly),
            (Action::Notice(text), _) => tracing::info!("{now} {}: {text}", self.settings.name),
            (Action::Store(slice), _) if slice.label.site != ControllerId::of(&self.settings.name).home_site() => {
                self.disk.write_copy(now, slice)
            }
            (Action::Store(slice), _) => self.disk.write_slice(now, slice.label.site, Some(slice)),
            (Action::Forget(site), _) => self.disk.write_slice(now, site, None),
            (Action::Trace(trace), Some(_)) => self.traces[self.me.start as usize].push(&trace),
            (Action::OpenLink { link, .. }, Some(field)) => links.open(link, field.open(now, self.me, link)),
            (Action::SendLink { link, messages }, Some(field)) => {
                if let Some(connection) = links.connection(link) {
                    field.send(now, connection, messages);
                }
            }
            (Action::CloseLink { link }, Some(field)) => {
                links.close(link).into_iter().for_each(|connection| field.close(now, connection));
            }
            (Action::Trace(_) | Action::OpenLink { .. } | Action::SendLink { .. } | Action::CloseLink { .. }, None) => {
            }
        }
    }

    fn serve_keeper(&mut self, action: KeeperAction, controller: &mut Controller, around: &mut Surroundings) {
        match action {
            KeeperAction::Send { to, bytes } => around.send_bulk(self.me.board, to, Addressee::Keeper, bytes),
            KeeperAction::Contact(contact) => around.introduce(self.me.board, &contact),
            KeeperAction::Write { record, replace } => {
                self.disk.write_record(record, replace);
                self.tell_keeper(Duration::from_micros(around.random.u64(SYNC_MICROS)), KeeperInput::Synced, around);
            }
            KeeperAction::Archive(records) => around.archive.extend(records),
            KeeperAction::Compile(job) => {
                let (takes, compiled) = around.compiling.run(job, &mut around.random);
                self.tell_keeper(takes, KeeperInput::Compiled(compiled), around);
            }
            KeeperAction::Publish { slices, push, .. } => {
                controller.publish(self.clock.monotonic(around.agenda.now), slices, push);
            }
            KeeperAction::Answer { ticket, answer } => around.replies.push((ticket, Reply::Answer(answer))),
            KeeperAction::Read { ticket, result } => around.replies.push((ticket, Reply::Read(result))),
            // The record is what the plant and the operator saw, and neither sees a board's log.
            KeeperAction::Alarm(_) => {}
        }
    }
}
