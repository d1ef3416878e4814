//! Which machine runs each controller and plant shard, and on which ports. Every machine works out the same answer.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};

use anyhow::{Context, Result, ensure};
use poletop_scenario::Roster;

/// All ports are fixed, and below those that the kernel hands out, so a killed controller gets its own back.
const FIRST_PORT: u16 = 11_000;
const FIRST_SHARD_PORT: u16 = FIRST_PORT + 1;
const FIRST_CONTROLLER_PORT: u16 = 12_000;
const MOST_CONTROLLERS: usize = 2_000;
const MOST_CONTROLLERS_ON_A_MACHINE: usize = 1_000;
/// A shard is one thread. This keeps it well under a core, and its connections within the limit on open files.
const CONTROLLERS_IN_A_SHARD: usize = 80;

#[derive(Clone, Debug)]
pub struct Placement {
    machines: Vec<IpAddr>,
    this: usize,
    /// By controller.
    hosts: Vec<usize>,
    pub shards: Vec<ShardPlace>,
}

/// A plant process, which has whole areas.
#[derive(Clone, Debug)]
pub struct ShardPlace {
    pub name: String,
    pub address: SocketAddr,
    pub areas: Vec<String>,
}

impl Placement {
    /// With `plants` of 0, each machine has whole areas and their plant. Otherwise the first `plants` machines have the
    /// plant alone, and the controllers of each area are dealt out over the rest.
    pub fn new(roster: &Roster, machines: Vec<IpAddr>, this: usize, plants: usize) -> Result<Placement> {
        ensure!(this < machines.len(), "there is no machine {this}: the {} machines count from 0", machines.len());
        ensure!(plants < machines.len(), "with {plants} machines for the plant, none is left for the controllers");
        ensure!(
            roster.0.len() <= MOST_CONTROLLERS,
            "{} controllers are too many processes: use `poletop sim`",
            roster.0.len()
        );
        let mut areas: BTreeMap<&str, Vec<usize>> = BTreeMap::new();
        for (controller, member) in roster.0.iter().enumerate() {
            areas.entry(&member.area).or_default().push(controller);
        }
        let plant_machines = if plants == 0 { machines.len() } else { plants };
        let count = roster.0.len().div_ceil(CONTROLLERS_IN_A_SHARD).next_multiple_of(plant_machines).min(areas.len());
        let (mut hosts, mut shards, mut dealt) = (vec![0; roster.0.len()], Vec::new(), 0);
        for (shard, its_areas) in balance(&areas, count).into_iter().enumerate() {
            let machine = shard % plant_machines;
            for &controller in its_areas.iter().flat_map(|area| &areas[area.as_str()]) {
                hosts[controller] = if plants == 0 { machine } else { plants + dealt % (machines.len() - plants) };
                dealt += 1;
            }
            let address = SocketAddr::new(machines[machine], FIRST_SHARD_PORT + shard as u16);
            shards.push(ShardPlace { name: format!("plant-{shard}"), address, areas: its_areas });
        }
        let here = hosts.iter().filter(|host| **host == this).count();
        ensure!(
            here <= MOST_CONTROLLERS_ON_A_MACHINE,
            "{here} controllers are too many for one machine: use `poletop sim`"
        );
        Ok(Placement { machines, this, hosts, shards })
    }

    pub fn controllers(&self) -> usize {
        self.hosts.len()
    }

    pub fn here(&self) -> IpAddr {
        self.machines[self.this]
    }

    pub fn is_here(&self, controller: usize) -> bool {
        self.hosts[controller] == self.this
    }

    pub fn shards_here(&self) -> impl Iterator<Item = &ShardPlace> {
        self.shards.iter().filter(|shard| shard.address.ip() == self.here())
    }

    pub fn shard_of(&self, area: &str) -> &ShardPlace {
        self.shards.iter().find(|shard| shard.areas.iter().any(|its| its == area)).expect("every area has a shard")
    }

    /// Where the controller itself listens: on UDP for its peers, and on TCP for operators.
    pub fn private(&self, controller: usize) -> SocketAddr {
        SocketAddr::new(self.machines[self.hosts[controller]], FIRST_CONTROLLER_PORT + 2 * controller as u16)
    }

    /// Where its peers send to it: a socket of its machine's relay.
    pub fn public(&self, controller: usize) -> SocketAddr {
        SocketAddr::new(self.private(controller).ip(), self.private(controller).port() + 1)
    }

    /// The controller whose private address this is.
    pub fn sender(&self, address: SocketAddr) -> Option<usize> {
        let controller = usize::from(address.port().checked_sub(FIRST_CONTROLLER_PORT)? / 2);
        (controller < self.hosts.len() && self.private(controller) == address).then_some(controller)
    }
}

/// Gives each area, largest first, to the group that has the fewest controllers so far.
fn balance(areas: &BTreeMap<&str, Vec<usize>>, groups: usize) -> Vec<Vec<String>> {
    let mut by_size: Vec<_> = areas.iter().collect();
    by_size.sort_by_key(|(_, controllers)| std::cmp::Reverse(controllers.len()));
    let mut groups = vec![(0, Vec::new()); groups];
    for (area, controllers) in by_size {
        let (size, areas) =
            groups.iter_mut().min_by_key(|(size, _)| *size).expect("there is a group if there is an area");
        *size += controllers.len();
        areas.push((*area).to_owned());
    }
    groups.into_iter().map(|(_, areas)| areas).collect()
}

/// Holds an address for one run, so that no other takes its ports.
pub struct Claim {
    pub address: IpAddr,
    _first_port: TcpListener,
}

impl Claim {
    pub fn of(address: IpAddr) -> Result<Claim> {
        let hint = || format!("cannot use {address}:{FIRST_PORT}; is it this machine's, and is no other run using it?");
        Ok(Claim { address, _first_port: TcpListener::bind((address, FIRST_PORT)).with_context(hint)? })
    }

    /// All of 127.0.0.0/8 is loopback, so each run on a machine can have an address to itself.
    pub fn any_loopback() -> Result<Claim> {
        let claim =
            || Claim::of(Ipv4Addr::new(127, fastrand::u8(1..255), fastrand::u8(..), fastrand::u8(1..255)).into());
        claim().or_else(|_| claim())
    }
}
