//! Which machine runs each controller and plant shard, and on which ports. Every machine works out the same answer.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use poletop_language::Grid;
use poletop_scenario::{Roster, Scenario, cells};
use poletop_setup::Membership;

use crate::Share;

/// All ports are fixed, and below those that the kernel hands out, so a killed controller gets its own back.
const FIRST_PORT: u16 = 11_000;
const FIRST_CONTROLLER_PORT: u16 = 12_000;
const MOST_CONTROLLERS: usize = 2_000;
const MOST_ON_A_MACHINE: usize = 1_000;
/// A shard is one thread. With a gateway for each bus this is some 300 sockets, and keeps it well under a core.
const CONTROLLERS_IN_A_SHARD: usize = 32;
/// A grid with more buses to each controller has more shards.
const BUSES_IN_A_SHARD: usize = 600;
/// Each gateway takes a free port, and Linux hands out only some 28,000 for an address.
const BUSES_ON_AN_ADDRESS: usize = 16_000;

#[derive(Clone, Debug)]
pub struct Placement {
    machines: Vec<IpAddr>,
    this: usize,
    /// By controller.
    hosts: Vec<usize>,
    shards: Vec<ShardPlace>,
}

/// A plant process.
#[derive(Clone, Debug)]
pub struct ShardPlace {
    pub name: String,
    pub machine: IpAddr,
    /// Where its gateways have their sockets.
    pub address: IpAddr,
    pub areas: Vec<String>,
    /// Unless it has all of theirs.
    pub feeders: Option<BTreeSet<String>>,
}

impl Placement {
    /// With `plants` of 0, each machine has whole areas and their plant. Otherwise the first `plants` machines have the
    /// plant alone, and the controllers of each area are dealt out over the rest.
    pub fn new(scenario: &Scenario, machines: Vec<IpAddr>, this: usize, plants: usize) -> Result<Placement> {
        Placement::sparing(0, scenario, machines, this, plants)
    }

    pub fn of(scenario: &Scenario, share: &Share) -> Result<Placement> {
        let keepers = if share.keepers_apart { Membership::of(&scenario.grid)?.keepers } else { Vec::new() };
        let (spare, machines) = (share.spare + keepers.len(), share.machines.clone());
        let mut placement = Placement::sparing(spare, scenario, machines, share.machine, share.plants)?;
        for (keeper, machine) in
            Roster::of(&scenario.grid).indexes_of(&keepers).into_iter().zip(share.machines.len() - spare..)
        {
            placement.hosts[keeper] = machine;
        }
        share.shards.into_iter().for_each(|count| placement.share_feeders(&scenario.grid, count.get()));
        Ok(placement)
    }

    /// Puts up to `count` shards, with about as many buses each, in the place of this machine's.
    fn share_feeders(&mut self, grid: &Grid, count: usize) {
        let areas = Vec::from_iter(self.shards_here().flat_map(|shard| shard.areas.clone()));
        let own = Roster::of(grid).0.into_iter().filter(|member| areas.contains(&member.area)).map(|it| it.name);
        let own = BTreeSet::from_iter(own);
        let buses = cells(grid, "bus", ["feeder", "controller"]).into_iter().filter(|[_, at]| own.contains(*at));
        let mut shares = vec![(0, BTreeSet::new()); count];
        for (feeder, buses) in buses.counts_by(|[feeder, _]| feeder).into_iter().sorted_by_key(|it| (it.1, it.0)).rev()
        {
            let lightest = shares.iter_mut().min_by_key(|share| share.0).expect("there is a share");
            lightest.0 += buses;
            lightest.1.insert(feeder.to_owned());
        }
        let (machine, buses) = (self.here(), shares.iter().map(|share| share.0).sum());
        let place = |(shard, (_, feeders))| {
            let (name, address) = (format!("plant-{shard}"), gateways_address(machine, shard, buses));
            ShardPlace { name, machine, address, areas: areas.clone(), feeders: Some(feeders) }
        };
        self.shards = shares.into_iter().filter(|share| share.0 > 0).enumerate().map(place).collect();
    }

    /// As [`Placement::new`], with nothing on the last `spare` machines.
    fn sparing(
        spare: usize,
        scenario: &Scenario,
        machines: Vec<IpAddr>,
        this: usize,
        plants: usize,
    ) -> Result<Placement> {
        let used = machines.len().saturating_sub(spare);
        let members = Roster::of(&scenario.grid).0;
        ensure!(this < machines.len(), "there is no machine {this}: the {} machines count from 0", machines.len());
        ensure!(machines.iter().all_unique(), "each machine needs an address of its own");
        ensure!(plants < used, "with {plants} machines for the plant, none is left for the controllers");
        let plant_machines = if plants == 0 { used } else { plants };
        let buses = cells(&scenario.grid, "bus", ["id"]).len();
        let count = members.len().div_ceil(CONTROLLERS_IN_A_SHARD).max(buses / BUSES_IN_A_SHARD);
        let (count, buses) = (count.next_multiple_of(plant_machines), buses / plant_machines);
        let (mut hosts, mut shards, mut dealt) = (vec![0; members.len()], Vec::new(), 0);
        for (shard, areas) in poletop_plant::shards(scenario, count)?.into_iter().enumerate() {
            let machine = shard % plant_machines;
            for controller in areas.iter().flat_map(|area| members.iter().positions(move |member| member.area == *area))
            {
                hosts[controller] = if plants == 0 { machine } else { plants + dealt % (used - plants) };
                dealt += 1;
            }
            let address = gateways_address(machines[machine], shard, buses);
            let (name, machine) = (format!("plant-{shard}"), machines[machine]);
            shards.push(ShardPlace { name, machine, address, areas, feeders: None });
        }
        let fits = hosts.len() <= MOST_CONTROLLERS && hosts.iter().counts().values().all(|n| *n <= MOST_ON_A_MACHINE);
        ensure!(
            fits,
            "{} controllers are too many processes (at most {MOST_ON_A_MACHINE} on a machine, and {MOST_CONTROLLERS} in all): \
             use `poletop sim`",
            hosts.len()
        );
        Ok(Placement { machines, this, hosts, shards })
    }

    /// The first machine is also the operator's.
    pub fn is_first(&self) -> bool {
        self.this == 0
    }

    pub fn controllers(&self) -> usize {
        self.hosts.len()
    }

    pub fn here(&self) -> IpAddr {
        self.machines[self.this]
    }

    pub fn controllers_here(&self) -> impl Iterator<Item = usize> {
        self.hosts.iter().positions(|host| *host == self.this)
    }

    pub fn shards_here(&self) -> impl Iterator<Item = &ShardPlace> {
        self.shards.iter().filter(|shard| shard.machine == self.here())
    }

    /// Where the controller itself listens: on UDP for its peers and gateways, and on TCP for operators.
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

/// A machine on loopback has any number of addresses, so the shards of a large grid share out several.
fn gateways_address(machine: IpAddr, shard: usize, buses: usize) -> IpAddr {
    match machine {
        IpAddr::V4(own) if own.is_loopback() => {
            let [a, b, c, d] = own.octets();
            Ipv4Addr::new(a, b, c.wrapping_add((shard % (1 + buses / BUSES_ON_AN_ADDRESS)) as u8), d).into()
        }
        _ => machine,
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_grid_on_loopback_has_its_gateways_on_several_addresses() {
        let addresses = |machine: &str, buses| {
            (0..32).map(|shard| gateways_address(machine.parse().unwrap(), shard, buses).to_string()).unique().join(" ")
        };
        assert_eq!(addresses("127.1.255.3", 10_000), "127.1.255.3");
        assert_eq!(addresses("127.1.255.3", 31_500), "127.1.255.3 127.1.0.3");
        assert_eq!(addresses("10.0.0.1", 31_500), "10.0.0.1");
    }
}
