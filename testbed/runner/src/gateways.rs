//! Gives a plant's gateways what `poletop init` would give real ones: a certificate each, and whom to call.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use poletop_edge::Config;
use poletop_language::Grid;
use poletop_plan::Contact;
use poletop_plant::Plant;
use poletop_scenario::Scenario;
use poletop_setup::init::Layout;
use poletop_setup::{Member, Membership};
use poletop_trust::{Authority, Identity};

/// A gateway's first handshakes take a few milliseconds. All at once, they would leave the plant seconds behind.
const START_GAP: Duration = Duration::from_millis(8);
/// A plant with very many starts them closer together, so that all are under control before second 0.
const LONGEST_START: Duration = Duration::from_secs(10);

/// `cluster` is the folder that `poletop init` made. The certificates are kept in memory alone.
pub fn start_gateways(plant: &mut Plant, scenario: &Scenario, cluster: &Path, trace: bool) -> Result<()> {
    let (authority, membership) =
        (Authority::load(&Layout(cluster.to_owned()).authority_key())?, Membership::of(&scenario.grid)?);
    let mut issued = BTreeMap::new();
    for gateway in plant.gateways() {
        // A controller that only a later grid has is never started, so its gateways call on their area instead.
        let home = membership.members.iter().find(|member| *member.name == *gateway.controller);
        let home = home.or_else(|| membership.members.iter().find(|member| *member.area == *gateway.area));
        // The plant finds a controller by its name, so these need no address.
        let contact = |member: &Member| Contact { name: member.name.as_str().into(), address: "".into() };
        let contacts: Vec<_> =
            home.into_iter().flat_map(|home| membership.gateway_contacts(home)).map(contact).collect();
        issued.insert(gateway.name.clone(), (authority.issue(&Identity::gateway(&gateway.name))?, contacts));
    }
    let gap = START_GAP.min(LONGEST_START / issued.len().max(1) as u32);
    plant.start_gateways_in_turn(
        gap,
        Box::new(move |gateway, boot| {
            let (credentials, contacts) = &issued[&gateway.name];
            poletop_edge::gateway::core_config(credentials, contacts.clone(), boot, trace)
        }),
    );
    Ok(())
}

/// Where each controller of the scenario's grid listens, by row. That is its `listen` if its configuration is in
/// `cluster` and names one address, and otherwise its address in the cluster's grid.
pub fn controller_addresses(scenario: &Scenario, cluster: &Path) -> Result<Vec<SocketAddr>> {
    let layout = Layout(cluster.to_owned());
    let deployed = Membership::of(&Grid::load(&layout.grid())?)?.members;
    let find = |Member { name, .. }: &Member| {
        let listen = Config::read(&layout.config(name)).ok().map(|config| config.listen);
        let known_as = || {
            let address = deployed.iter().find(|member| member.name == *name)?.address.as_ref()?;
            address.as_str().to_socket_addrs().ok()?.next()
        };
        let address = listen.filter(|listen| !listen.ip().is_unspecified()).or_else(known_as);
        address.with_context(|| format!("{} has no address for `{name}`: run `poletop init` again", cluster.display()))
    };
    Membership::of(&scenario.grid)?.members.iter().map(find).collect()
}
