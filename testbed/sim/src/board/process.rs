//! The daemon's part: it hands what arrives to the controller and the keeper, and carries out what they ask.

use std::collections::VecDeque;
use std::time::Duration;

use poletop_controller::{Action, Canvass, Controller};
use poletop_keeper::{Action as KeeperAction, Keeper};
use poletop_plan::NodeId;
use poletop_plan::directive::FromTheField;
use poletop_protocol::link::MAX_DATAGRAM;
use poletop_record::Time;

use super::disk::Disk;
use super::keeper_thread::KeeperThread;
use super::processor::{CELL, DATAGRAM, Processor, TURN};
use super::{Board, Input, KeeperInput};
use crate::agenda::Event;
use crate::compiling::Begun;
use crate::gateways::Address;
use crate::operator::Reply;
use crate::region::Surroundings;
use crate::transport::{Addressee, Arrival, Message};

/// What the socket holds while its process is busy or paused.
const SOCKET_PACKETS: usize = 256;
const SYNC_MICROS: std::ops::Range<u64> = 1_000..30_000;
/// What it takes for the controller to hand something to the keeper on its board.
const BETWEEN_THREADS: Duration = Duration::from_micros(100);
/// About what it takes to read Lakeshore's grid model.
const COVERING: Duration = Duration::from_millis(30);

pub struct Process {
    pub controller: Controller,
    pub keeper: Option<Box<KeeperThread>>,
    pub is_paused: bool,
    processor: Processor,
    unread: VecDeque<Input>,
    /// The time of the earliest `Wake` on the agenda.
    timer: Time,
}

impl Process {
    pub fn new(controller: Controller, keeper: Option<Box<KeeperThread>>, processor: Processor) -> Process {
        Process { controller, keeper, is_paused: false, processor, unread: VecDeque::new(), timer: Time(0) }
    }

    fn wake_by(&mut self, due: Time, board: usize, around: &mut Surroundings) {
        if due < self.timer || self.timer <= around.agenda.now {
            self.timer = due;
            around.agenda.at(due, Event::Wake(board));
        }
    }
}

impl Board {
    /// Call [`Board::run`] after all that arrives at this time.
    pub fn receive(&mut self, input: Input) {
        let is_packet = matches!(input, Input::Packet(_) | Input::FromGateway(..));
        if let Some(process) = self.process.as_mut().filter(|it| !is_packet || it.unread.len() < SOCKET_PACKETS) {
            process.unread.push_back(input);
        }
    }

    /// Reads all that is waiting and does all that is due, as soon as the processor is free.
    pub fn run(&mut self, around: &mut Surroundings) {
        let Some(process) = self.process.as_mut().filter(|process| !process.is_paused) else { return };
        if around.agenda.now < process.processor.busy_until {
            return process.wake_by(process.processor.busy_until, self.me.board, around);
        }
        while let Some(input) = self.process.as_mut().and_then(|process| process.unread.pop_front()) {
            self.read(input, around);
        }
        self.turn(around);
    }

    fn read(&mut self, input: Input, around: &mut Surroundings) {
        let Some(process) = &mut self.process else { return };
        process.processor.charge(DATAGRAM);
        match input {
            Input::Packet(packet) => {
                let arrival = around.transport.receive(packet, &mut around.agenda);
                arrival.into_iter().for_each(|arrival| self.hear_peer(arrival, around));
            }
            Input::Whole(arrival) => self.hear_peer(arrival, around),
            Input::FromGateway(gateway, bytes) => {
                let now = self.clock.monotonic(around.agenda.now);
                process.controller.handle_datagram(now, Address::Gateway(gateway).into(), &bytes);
            }
            Input::Keeper(input) => self.offer_to_keeper(*input, around.agenda.now),
        }
    }

    fn offer_to_keeper(&mut self, input: KeeperInput, now: Time) {
        if let Some(thread) = self.process.as_mut().and_then(|process| process.keeper.as_mut())
            && let Some(input) = thread.offer(now, input)
        {
            hand_over(input, &mut thread.keeper, &mut self.disk);
        }
    }

    fn hear_peer(&mut self, Arrival { from, message }: Arrival, around: &Surroundings) {
        let Some(Process { controller, .. }) = self.process.as_deref_mut() else { return };
        let (now, id) = (self.clock.monotonic(around.agenda.now), around.directory.places[from].id);
        match message {
            Message::Datagram(bytes) => controller.handle_datagram(now, around.address_of(from).into(), &bytes),
            Message::Bulk(Addressee::Controller, bytes) => controller.handle_bulk(now, id, &bytes),
            Message::Bulk(Addressee::Keeper, bytes) => {
                self.offer_to_keeper(KeeperInput::Message(id, bytes), around.agenda.now)
            }
        }
    }

    /// Does all that is due, and sets the timer.
    pub(super) fn turn(&mut self, around: &mut Surroundings) {
        let Some(mut process) = self.process.take() else { return };
        let (time, now) = (around.agenda.now, self.clock.monotonic(around.agenda.now));
        let keeper_due = process.keeper.as_mut().and_then(|it| self.run_keeper(it, &mut process.controller, around));
        if let Some(edition) = self.disk.sync_shelf(time) {
            process.controller.handle_stored(edition);
        }
        if let Some(lateness) = around.machine.lateness(time) {
            process.controller.handle_backlog(now, lateness);
        }
        let cells_before = process.controller.cells();
        let controller_due = process.controller.advance(now);
        process.processor.charge(TURN + CELL.mul_f64((process.controller.cells() - cells_before) as f64));
        while let Some(action) = process.controller.poll_action() {
            process.processor.charge(if let Action::Datagram(_) = action { DATAGRAM } else { Duration::ZERO });
            self.serve_controller(action, around);
        }
        process.processor.settle(time);
        let due = self.clock.time_of(controller_due).min(keeper_due.unwrap_or(Time::NEVER));
        let due = due.min(self.disk.shelf_synced_at());
        assert!(due > time, "{} would spin: it asks to be woken in the past", self.settings.name);
        process.wake_by(due, self.me.board, around);
        self.process = Some(process);
    }

    /// Lets the keeper go on until it has nothing to do or has fallen behind, and says when to call again.
    fn run_keeper(
        &mut self,
        thread: &mut KeeperThread,
        controller: &mut Controller,
        around: &mut Surroundings,
    ) -> Option<Time> {
        let time = around.agenda.now;
        if let Some(until) = thread.behind_until(time) {
            return Some(until);
        }
        if std::mem::take(&mut thread.owes_actions) {
            self.serve_keeper_fully(&mut thread.keeper, controller, around);
        }
        loop {
            let keeper = &mut thread.keeper;
            keeper.handle_controller(
                controller.highest_revision_seen(),
                controller.newest_slice_seen(),
                controller.keepers(),
            );
            keeper.handle_begun(controller.begun_up_to());
            // A story begins with a cluster that is known to be new, so only a keeper that has restarted has to ask.
            keeper.handle_canvass(if self.me.start == 0 { Canvass::Over } else { controller.canvass() });
            let due = keeper.advance(self.clock.monotonic(time), self.clock.wall(time));
            thread.charge(time);
            if let Some(until) = thread.behind_until(time) {
                thread.owes_actions = true;
                return Some(until);
            }
            self.serve_keeper_fully(&mut thread.keeper, controller, around);
            let Some(input) = thread.next_queued() else { return due.map(|due| self.clock.time_of(due)) };
            hand_over(input, &mut thread.keeper, &mut self.disk);
        }
    }

    fn serve_keeper_fully(&mut self, keeper: &mut Keeper, controller: &mut Controller, around: &mut Surroundings) {
        while let Some(action) = keeper.poll_action() {
            self.serve_keeper(action, controller, around);
        }
    }

    fn serve_controller(&mut self, action: Action, around: &mut Surroundings) {
        let now = around.agenda.now;
        match action {
            Action::Datagram(datagram) => {
                let length = datagram.bytes.len();
                assert!(length <= MAX_DATAGRAM, "a datagram of {length} bytes would not fit the link");
                around.send_datagram(self.me.board, datagram);
            }
            Action::Bulk { to, bytes } => around.send_bulk(self.me.board, to, Addressee::Controller, bytes),
            // No operator looks inside a simulation.
            Action::Inspection { .. } | Action::Inspected { .. } => {}
            Action::Contact(contact) => around.introduce(self.me.board, contact.id()),
            Action::Met { peer, .. } => around.introduce(self.me.board, peer),
            // The controller itself drops what the revoked send.
            Action::Revoked(_) => {}
            Action::Notice(text) => tracing::info!("{now} {}: {text}", self.settings.name),
            Action::Store(slice) if slice.label.site != NodeId::of(&self.settings.name).home_site() => {
                self.disk.write_copy(now, slice)
            }
            Action::Store(slice) => self.disk.write_slice(now, slice.label.site, Some(slice)),
            Action::StoreDirectives(all) => self.disk.write_directives(all),
            Action::StoreShelf { edition, parcels } => {
                self.disk.write_shelf(now + Duration::from_micros(around.random.u64(SYNC_MICROS)), edition, parcels);
            }
            Action::StoreDoorbells(all) if !self.disk.is_full => self.disk.synced.doorbells = all,
            Action::StoreRecord(gateway, record) if !self.disk.is_full => {
                self.disk.synced.gateways_records.insert(gateway, record);
            }
            Action::StoreDoorbells(_) | Action::StoreRecord(..) => {}
            Action::StoreEvidence(slices) => self.disk.write_evidence(slices),
            Action::Forget(site) => self.disk.write_slice(now, site, None),
            Action::PermitRequests { relay, requests } if self.settings.may_keep => {
                self.tell_keeper(BETWEEN_THREADS, KeeperInput::PermitRequests(relay, requests), around);
            }
            Action::FromTheField(FromTheField::Found(found)) if self.settings.may_keep => {
                self.tell_keeper(BETWEEN_THREADS, KeeperInput::Found(found), around);
            }
            Action::FromTheField(FromTheField::Lifted(subjects)) if self.settings.may_keep => {
                self.tell_keeper(BETWEEN_THREADS, KeeperInput::Lifted(subjects), around);
            }
            Action::FromTheField(FromTheField::Remembered(gateway, rows)) if self.settings.may_keep => {
                self.tell_keeper(BETWEEN_THREADS, KeeperInput::Remembered(gateway, rows), around);
            }
            Action::FromTheField(FromTheField::Numbered(number)) if self.settings.may_keep => {
                self.tell_keeper(BETWEEN_THREADS, KeeperInput::Numbered(number), around);
            }
            Action::FromTheField(FromTheField::Question(number)) if self.settings.may_keep => {
                self.tell_keeper(BETWEEN_THREADS, KeeperInput::Question(number), around);
            }
            Action::PermitRequests { .. } | Action::FromTheField(_) => {}
            Action::Trace(trace) if around.plant.is_some() => self.traces[self.me.start as usize].push(&trace),
            Action::Trace(_) => {}
        }
    }

    fn serve_keeper(&mut self, action: KeeperAction, controller: &mut Controller, around: &mut Surroundings) {
        match action {
            KeeperAction::Send { to, bytes } => around.send_bulk(self.me.board, to, Addressee::Keeper, bytes),
            KeeperAction::Contact(contact) => around.introduce(self.me.board, contact.id()),
            KeeperAction::Write { record, replace } => {
                self.disk.write_record(record, replace);
                self.tell_keeper(Duration::from_micros(around.random.u64(SYNC_MICROS)), KeeperInput::Synced, around);
            }
            KeeperAction::Archive(records) => around.archive.extend(records),
            KeeperAction::Compile(job) => {
                let begun = Begun::new(job, self.me, around);
                around.jobs.push(begun);
            }
            KeeperAction::Cover(job) => self.tell_keeper(COVERING, KeeperInput::Covered(job.run()), around),
            KeeperAction::Chore(chore) => {
                let takes = if around.options.keepers_work_for_free { Duration::ZERO } else { chore.cost };
                self.tell_keeper(BETWEEN_THREADS + takes, KeeperInput::Done(chore.run()), around);
            }
            KeeperAction::Publish { slices, push, .. } => {
                controller.publish(self.clock.monotonic(around.agenda.now), slices, push);
            }
            KeeperAction::Canvass(slices) => controller.begin_canvass(self.clock.monotonic(around.agenda.now), &slices),
            KeeperAction::SendToGateways(message) => {
                controller.send_to_gateways(self.clock.monotonic(around.agenda.now), message);
            }
            KeeperAction::Answer { ticket, answer } => around.replies.push((ticket, Reply::Answer(answer))),
            KeeperAction::Read { ticket, result } => around.replies.push((ticket, Reply::Read(result))),
            // The record is what the plant and the operator saw, and neither sees a board's log.
            KeeperAction::Alarm(_) => {}
        }
    }
}

fn hand_over(input: KeeperInput, keeper: &mut Keeper, disk: &mut Disk) {
    match input {
        KeeperInput::Message(from, bytes) => keeper.handle_message(from, bytes),
        KeeperInput::Synced => keeper.handle_written(disk.sync_record()),
        KeeperInput::Compiled(compiled) => keeper.handle_compiled(*compiled),
        KeeperInput::Done(done) => keeper.handle_done(done),
        KeeperInput::Submit(ticket, request) => keeper.submit(ticket, *request),
        KeeperInput::Found(found) => keeper.handle_found(found),
        KeeperInput::Lifted(subjects) => keeper.handle_lifted(subjects),
        KeeperInput::Remembered(gateway, rows) => keeper.handle_remembered(gateway, rows),
        KeeperInput::Numbered(number) => keeper.handle_numbered(number),
        KeeperInput::Question(number) => keeper.handle_question(number),
        KeeperInput::Covered(covered) => keeper.handle_covered(covered),
        KeeperInput::Read(ticket) => keeper.read(ticket),
        KeeperInput::PermitRequests(relay, requests) => keeper.handle_permit_requests(relay, requests),
    }
}
