//! Some whole areas: their boards and their plant, under one queue of events.

use std::hash::Hash;
use std::sync::Arc;
use std::time::{Duration, Instant};

use poletop_keeper::Ticket;
use poletop_plan::NodeId;
use poletop_plant::Plant;
use poletop_protocol::link::{Datagram, Route};
use poletop_record::Time;
use rustc_hash::FxHasher;

use crate::Options;
use crate::agenda::{Agenda, Event};
use crate::board::{Board, Incarnation, Input};
use crate::compiling::Begun;
use crate::directory::Directory;
use crate::gateways::Address;
use crate::machine::Machine;
use crate::operator::Reply;
use crate::transport::{Addressee, Transport};

/// What even a perfect link to a gateway takes, there and back. Without it a conversation could take no time at all.
const WIRE: Duration = Duration::from_micros(200);

pub struct Region {
    /// In order of row.
    pub boards: Vec<Board>,
    pub around: Surroundings,
    /// The boards that something has reached at this moment.
    stirred: Vec<usize>,
    /// How many moments its last window had, which is a guess at how long the next will take.
    pub moments: usize,
}

/// All that a board can touch.
pub struct Surroundings {
    pub agenda: Agenda,
    pub random: fastrand::Rng,
    pub transport: Transport,
    pub machine: Machine,
    /// `None` after the end, while the keepers are asked for their history.
    pub plant: Option<Plant>,
    pub jobs: Vec<Begun>,
    /// From keepers, for the operator.
    pub replies: Vec<(Ticket, Reply)>,
    /// What keepers have trimmed from their history. One copy stands for all of their archives.
    pub archive: Vec<poletop_keeper::Record>,
    pub options: Options,
    pub directory: Arc<Directory>,
    /// By board: how many new addresses it has had.
    pub moves: Vec<u16>,
    /// For [`Run::packets_digest`](poletop_record::Run::packets_digest).
    pub packets: FxHasher,
}

impl Region {
    /// Switches every board on.
    pub fn new(mut boards: Vec<Board>, mut around: Surroundings) -> Region {
        boards.iter_mut().for_each(|board| board.start(&mut around));
        Region { boards, around, stirred: Vec::new(), moments: 0 }
    }

    /// Goes to the next moment at which anything happens, or to `limit` if that is sooner, and does all of it.
    pub fn step(&mut self, limit: Time) {
        let Surroundings { agenda, plant, machine, packets, .. } = &mut self.around;
        let next = [agenda.next_time(), plant.as_ref().map(Plant::next_time)];
        agenda.now = next.into_iter().flatten().fold(limit, Time::min).max(agenda.now);
        if let Some(plant) = plant {
            if let Some(lateness) = machine.lateness(agenda.now) {
                plant.set_real_time(agenda.now + lateness);
            }
            plant.advance(agenda.now);
            while let Some((gateway, board, bytes)) = plant.poll_datagram() {
                (agenda.now.0, gateway, board, &bytes).hash(packets);
                if let Some(wait) = machine.carry(agenda.now, &bytes) {
                    agenda.after(WIRE + wait, Event::FromGateway(gateway, board, bytes));
                }
            }
        }
        while let Some(event) = self.around.agenda.pop_due() {
            self.happen(event);
        }
        self.stirred.sort_unstable();
        self.stirred.dedup();
        while let Some(board) = self.stirred.pop() {
            self.on_board(board, Board::run);
        }
    }

    pub fn run_until(&mut self, limit: Time) {
        self.moments = 0;
        while self.around.agenda.now < limit {
            self.step(limit);
            self.moments += 1;
        }
    }

    fn happen(&mut self, event: Event) {
        let Surroundings { agenda, transport, .. } = &mut self.around;
        match event {
            Event::Wake(board) => self.stirred.push(board),
            Event::Reached(packet) => {
                if let Some(packet) = transport.pass_modem(packet, agenda) {
                    self.happen(Event::Delivered(packet));
                }
            }
            Event::Delivered(packet) => self.deliver(packet.to.board, Input::Packet(packet)),
            Event::FromGateway(gateway, board, bytes) => self.deliver(board, Input::FromGateway(gateway, bytes)),
            Event::Carried(board, datagram) => self.around.transmit(board, datagram),
            Event::Round(transfer) => transport.next_round(transfer, agenda),
            Event::Whole(to, arrival) => self.deliver_to_start(to, Input::Whole(arrival)),
            Event::Keeper(to, input) => self.deliver_to_start(to, Input::Keeper(input)),
        }
    }

    fn deliver_to_start(&mut self, to: Incarnation, input: Input) {
        if self.boards[self.around.directory.places[to.board].seat].me == to {
            self.deliver(to.board, input);
        }
    }

    fn deliver(&mut self, board: usize, input: Input) {
        self.boards[self.around.directory.places[board].seat].receive(input);
        self.stirred.push(board);
    }

    #[expect(clippy::disallowed_methods, reason = "it times the controller, and changes nothing in the run")]
    fn on_board<T>(&mut self, board: usize, work: impl FnOnce(&mut Board, &mut Surroundings) -> T) -> T {
        let board = &mut self.boards[self.around.directory.places[board].seat];
        let began = self.around.options.time_controllers.then(Instant::now);
        let result = work(board, &mut self.around);
        if let Some(began) = began {
            board.host_time += began.elapsed();
        }
        result
    }
}

/// A grid model that is deployed later may name controllers that have no board. What is sent to them goes nowhere.
impl Surroundings {
    pub fn introduce(&mut self, board: usize, peer: NodeId) {
        if let Some(contact) = self.directory.row_of(peer) {
            self.transport.introduce(board, contact);
        }
    }

    pub fn address_of(&self, board: usize) -> Address {
        Address::Board(board, self.moves[board])
    }

    pub fn send_datagram(&mut self, from: usize, datagram: Datagram) {
        (self.agenda.now.0, from, &datagram.bytes).hash(&mut self.packets);
        match self.machine.carry(self.agenda.now, &datagram.bytes) {
            Some(Duration::ZERO) => self.transmit(from, datagram),
            Some(wait) => self.agenda.after(wait, Event::Carried(from, datagram)),
            None => {}
        }
    }

    fn transmit(&mut self, from: usize, Datagram { to, bytes }: Datagram) {
        let to = match to {
            Route::Contact(to) => self.directory.row_of(to).map(|row| self.address_of(row)),
            Route::Origin(address) => Some(address.into()),
        };
        match (to, &mut self.plant) {
            (Some(Address::Board(to, moves)), _) if moves == self.moves[to] => {
                self.transport.send_datagram(from, to, bytes, &mut self.agenda)
            }
            (Some(Address::Gateway(to)), Some(plant)) => plant.handle_datagram(self.agenda.now, to, from, bytes),
            _ => {}
        }
    }

    pub fn send_bulk(&mut self, from: usize, to: NodeId, addressee: Addressee, bytes: Vec<u8>) {
        (self.agenda.now.0, from, to, &bytes).hash(&mut self.packets);
        if let Some(to) = self.directory.row_of(to) {
            self.transport.send_bulk(from, to, addressee, bytes, &mut self.agenda);
        }
    }
}
