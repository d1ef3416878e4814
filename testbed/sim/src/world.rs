//! All the regions, and the step that takes them on together.
//!
//! A small grid is one region. A large one is several, which run side by side for a window shorter than any link's
//! delay, and then exchange what they sent. Each has its own stream of chance, so the threads' order changes nothing.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use poletop_plan::NodeId;
use poletop_plant::{Outage, Plant};
use poletop_record::Time;
use poletop_scenario::{Fault, Happening, Network, Roster, Scenario};
use rayon::prelude::*;

use crate::Options;
use crate::agenda::{Agenda, Event};
use crate::board::Board;
use crate::compiling::Compiler;
use crate::directory::{Areas, Directory, Place};
use crate::machine::Machine;
use crate::region::{Region, Surroundings};
use crate::transport::{Arrival, Crossing, Transport};

/// The longest step. The operator's timers are looked at after each.
const WINDOW: Duration = Duration::from_millis(10);
const FEWEST_TO_DIVIDE: usize = 500;
const BOARDS_IN_A_REGION: usize = 64;
/// Each keeps a little for every board of the grid.
const MOST_REGIONS: usize = 96;

pub struct World {
    pub regions: Vec<Region>,
    directory: Arc<Directory>,
    compiler: Compiler,
}

impl World {
    /// With every board just switched on, and every disk empty.
    pub fn new(scenario: &Scenario, members: &Roster, areas: Arc<Areas>, options: Options) -> anyhow::Result<World> {
        anyhow::ensure!(
            scenario.opendss.is_none(),
            "OpenDSS cannot run in a simulation: use `poletop run`, or leave out [plant]"
        );
        let plants = Plant::divided(scenario, regions_for(scenario, members.0.len(), options))?;
        let compiler = Compiler::new(scenario, plants.iter().map(|plant| plant.gateways().len()).sum());
        let directory = Arc::new(Directory::new(members, &plants));
        let rows = |&[one, other]: &[_; 2]| Some([directory.row_of(one)?, directory.row_of(other)?]);
        let dead_links = Vec::from_iter(options.dead_links.iter().filter_map(rows));
        let mut seeds = fastrand::Rng::with_seed(scenario.seed);
        let randoms = Vec::from_iter(std::iter::once(seeds.clone()).chain((1..plants.len()).map(|_| seeds.fork())));
        let region = |(index, (mut plant, mut random)): (_, (Plant, fastrand::Rng))| {
            if !options.gateways_last {
                plant.start_gateways(crate::gateways::configure(areas.clone(), scenario.trace));
            }
            let board = |row| Board::new((row, &members.0[row].area), &areas, scenario, &mut random);
            let boards = directory.rows_in(index).map(board).collect();
            let network = Network::new(members, scenario.links, random.u64(..));
            let around = Surroundings {
                agenda: Agenda::default(),
                transport: Transport::new(network, directory.clone(), index, dead_links.clone()),
                machine: Machine::new(options),
                random,
                plant: Some(plant),
                jobs: Vec::new(),
                replies: Vec::new(),
                archive: Vec::new(),
                options,
                directory: directory.clone(),
                moves: vec![0; members.0.len()],
                packets: Default::default(),
            };
            Region::new(boards, around)
        };
        let regions = plants.into_par_iter().zip(randoms).enumerate().map(region).collect();
        Ok(World { regions, directory, compiler })
    }

    pub fn now(&self) -> Time {
        self.regions[0].around.agenda.now
    }

    /// Goes on in time, though not past `limit`. One region alone stops at each moment at which anything happens.
    pub fn step(&mut self, limit: Time) {
        let limit = limit.min(self.now() + WINDOW);
        self.regions.iter_mut().for_each(|region| self.compiler.finish(&mut region.around));
        if let [alone] = &mut self.regions[..] {
            return alone.step(limit);
        }
        self.exchange();
        // The busiest go first, so that no core is left with a long one when the others have finished.
        let mut regions = Vec::from_iter(&mut self.regions);
        regions.sort_by_key(|region| Reverse(region.moments));
        regions.into_iter().par_bridge().for_each(|region| region.run_until(limit));
    }

    pub fn for_each_plant(&mut self, act: impl Fn(&mut Plant) + Send + Sync) {
        self.regions.par_iter_mut().filter_map(|region| region.around.plant.as_mut()).for_each(act);
    }

    fn exchange(&mut self) {
        for region in 0..self.regions.len() {
            for crossing in std::mem::take(&mut self.regions[region].around.transport.outbox) {
                match crossing {
                    Crossing::Packet(at, packet) => self.seat(packet.to.board).1.agenda.at(at, Event::Reached(packet)),
                    Crossing::Heard { from, to, segment } => {
                        let now = self.now();
                        if let Some(message) = self.seat(from).1.transport.note_arrival(segment, now) {
                            let arrival = Arrival { from, message };
                            self.seat(to.board).1.agenda.at(now, Event::Whole(to, arrival));
                        }
                    }
                }
            }
        }
    }

    /// From now on, what is sent to the board's old address is lost.
    pub fn give_new_address(&mut self, row: usize) {
        let now = self.now();
        self.regions.iter_mut().for_each(|region| region.around.moves[row] += 1);
        self.for_each_plant(|plant| plant.handle_outage(now, Outage::Moved(row)));
    }

    pub fn row_of(&self, name: &str) -> Option<usize> {
        self.directory.row_of(NodeId::of(name))
    }

    pub fn board(&self, row: usize) -> &Board {
        let Place { region, seat, .. } = self.directory.places[row];
        &self.regions[region].boards[seat]
    }

    pub fn seat(&mut self, row: usize) -> (&mut Board, &mut Surroundings) {
        let Place { region, seat, .. } = self.directory.places[row];
        let Region { boards, around, .. } = &mut self.regions[region];
        (&mut boards[seat], around)
    }

    pub fn rows(&self) -> std::ops::Range<usize> {
        0..self.directory.places.len()
    }

    pub fn plants(&mut self) -> impl Iterator<Item = &mut Plant> {
        self.regions.iter_mut().filter_map(|region| region.around.plant.as_mut())
    }
}

/// It never depends on the machine, so that a seed gives the same record everywhere.
fn regions_for(scenario: &Scenario, boards: usize, options: Options) -> usize {
    let later = scenario.events.iter().filter_map(|event| match &event.happening {
        Happening::Fault { fault: Fault::Links(change), .. } => change.delay_ms,
        _ => None,
    });
    let can_divide = later.chain([scenario.links.delay_ms]).all(|delay_ms| delay_ms >= WINDOW.as_millis() as f64);
    let by_size = if boards < FEWEST_TO_DIVIDE { 1 } else { MOST_REGIONS.min(boards / BOARDS_IN_A_REGION) };
    if can_divide { options.regions.unwrap_or(by_size) } else { 1 }
}
