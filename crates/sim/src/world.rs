//! The boards, all that lies between them, and the step that takes them to the next moment.

use std::time::Instant;

use poletop_keeper::Ticket;
use poletop_plan::{Contact, ControllerId};
use poletop_plant::Plant;
use poletop_record::Time;
use poletop_roster::Roster;
use poletop_scenario::{Network, Scenario};
use rustc_hash::FxHashMap;

use crate::Options;
use crate::agenda::{Agenda, Event};
use crate::board::{Board, Incarnation, Input};
use crate::compiling::Compiling;
use crate::field::Field;
use crate::operator::Reply;
use crate::transport::{Addressee, Transport};

pub struct World {
    /// By row of `controller.csv`.
    pub boards: Vec<Board>,
    pub around: Surroundings,
    /// The boards that something has reached at this moment.
    stirred: Vec<usize>,
}

/// All that a board can touch.
pub struct Surroundings {
    pub agenda: Agenda,
    pub random: fastrand::Rng,
    pub transport: Transport,
    /// `None` after the end, while the keepers are asked for their history.
    pub field: Option<Field>,
    pub compiling: Compiling,
    /// From keepers, for the operator.
    pub replies: Vec<(Ticket, Reply)>,
    pub options: Options,
    pub ids: Vec<ControllerId>,
    rows: FxHashMap<ControllerId, usize>,
}

impl World {
    /// With every board just switched on, and every disk empty.
    pub fn new(scenario: &Scenario, roster: &Roster, options: Options) -> anyhow::Result<World> {
        anyhow::ensure!(
            scenario.opendss.is_none(),
            "OpenDSS cannot run in a simulation: use `poletop run`, or leave out [plant]"
        );
        let mut random = fastrand::Rng::with_seed(scenario.seed);
        let members = poletop_scenario::Roster::of(&scenario.grid);
        let ids: Vec<_> = roster.members.iter().map(|member| ControllerId::of(&member.name)).collect();
        let routes = crate::board::routes(scenario, options.no_witnesses);
        let mut boards: Vec<_> =
            (0..ids.len()).map(|row| Board::new(row, roster, scenario, &routes, &mut random)).collect();
        let dead_link = (0..ids.len()).filter(|&row| options.dead_link.is_some_and(|ends| ends.contains(&ids[row])));
        let network = Network::new(&members, scenario.links, random.u64(..));
        let mut around = Surroundings {
            agenda: Agenda::default(),
            transport: Transport::new(network, ids.len(), dead_link.collect()),
            random,
            field: Some(Field::new(Plant::new(scenario)?, members)),
            compiling: Compiling::new(scenario),
            replies: Vec::new(),
            options,
            rows: ids.iter().copied().zip(0..).collect(),
            ids,
        };
        boards.iter_mut().for_each(|board| board.start(&mut around));
        Ok(World { boards, around, stirred: Vec::new() })
    }

    pub fn now(&self) -> Time {
        self.around.agenda.now
    }

    /// Goes to the next moment at which anything happens, or to `limit` if that is sooner, and does all of it.
    pub fn step(&mut self, limit: Time) {
        let Surroundings { agenda, field, .. } = &mut self.around;
        let next = [agenda.next_time(), field.as_ref().map(Field::next_time)];
        let now = next.into_iter().flatten().fold(limit, Time::min).max(agenda.now);
        agenda.now = now;
        field.iter_mut().for_each(|field| field.advance(now));
        while let Some((to, link, news)) = self.around.field.as_mut().and_then(|field| field.pop_due(now)) {
            self.deliver_to_start(to, Input::Link(link, news));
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
            Event::Round(transfer) => transport.next_round(transfer, agenda),
            Event::Keeper(to, input) => self.deliver_to_start(to, Input::Keeper(input)),
        }
    }

    fn deliver_to_start(&mut self, to: Incarnation, input: Input) {
        if self.boards[to.board].me == to {
            self.deliver(to.board, input);
        }
    }

    fn deliver(&mut self, board: usize, input: Input) {
        if self.on_board(board, |board, around| board.receive(input, around)) {
            self.stirred.push(board);
        }
    }

    #[expect(clippy::disallowed_methods, reason = "it times the controller, and changes nothing in the run")]
    fn on_board<T>(&mut self, board: usize, work: impl FnOnce(&mut Board, &mut Surroundings) -> T) -> T {
        let (board, began) = (&mut self.boards[board], self.around.options.time_controllers.then(Instant::now));
        let result = work(board, &mut self.around);
        if let Some(began) = began {
            board.host_time += began.elapsed();
        }
        result
    }
}

/// A grid model that is deployed later may name controllers that have no board. What is sent to them goes nowhere.
impl Surroundings {
    pub fn row_of(&self, name: &str) -> Option<usize> {
        self.rows.get(&ControllerId::of(name)).copied()
    }

    pub fn introduce(&mut self, board: usize, contact: &Contact) {
        if let Some(contact) = self.row_of(&contact.name) {
            self.transport.introduce(board, contact);
        }
    }

    pub fn send_datagram(&mut self, from: usize, to: ControllerId, bytes: Vec<u8>) {
        if let Some(&to) = self.rows.get(&to) {
            self.transport.send_datagram(from, to, bytes, &mut self.agenda);
        }
    }

    pub fn send_bulk(&mut self, from: usize, to: ControllerId, addressee: Addressee, bytes: Vec<u8>) {
        if let Some(&to) = self.rows.get(&to) {
            self.transport.send_bulk(from, to, addressee, bytes, &mut self.agenda);
        }
    }
}
