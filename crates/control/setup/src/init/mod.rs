//! From a grid to all that its controllers, gateways and operators need in order to start.
//!
//! Run again on a changed grid, it keeps the authority, every key, the first keepers, and each configuration's own
//! settings, and brings addresses and contacts up to date.

mod addresses;
mod equipment;
mod gateways;
mod keys;
mod layout;
mod manifest;
mod sep2;
mod writer;

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::{Member, Membership, controller_sheet};
pub use addresses::{AddressBook, Addresses, Endpoint};
use anyhow::{Context, Result, bail, ensure};
pub use gateways::{GatewayPlan, plan_gateways};
pub use keys::{Board, Issued, Keys};
pub use layout::Layout;
use poletop_language::{Gateways, Grid};
use poletop_trust::{Access, Authority, Identity, Profile};
use rayon::prelude::*;

use self::manifest::Manifest;
use self::writer::Writer;
use poletop_edge::config::{Config, Peer};

/// For new configurations.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Writes no folders for gateways. That is for a plant, which makes its gateways' keys in memory.
    pub skip_gateways: bool,
    /// Whether each controller and gateway keeps its totals at [`Layout::counters`].
    pub counters: bool,
    /// One folder for all their traces.
    pub traces: Option<PathBuf>,
    /// People to make profiles for, besides the one named after each role.
    pub operators: Vec<Identity>,
    /// The first keepers, if they are not to be chosen.
    pub keepers: Option<Vec<String>>,
}

#[derive(Debug)]
pub struct Deployment {
    /// With the addresses filled in.
    pub grid: Grid,
    pub membership: Membership,
    /// How many controllers got a new key.
    pub issued: usize,
    /// The names of the gateways that have a folder, in order: those that are run by themselves, and the IEEE 2030.5 server's.
    pub gateways: Vec<String>,
    pub sep2_gateways: Vec<String>,
    /// The buses that name a SunSpec device and no `nominal_v`, as `bus/b3`. They will report no voltage.
    pub without_nominal_v: Vec<String>,
}

/// `place` is asked once about each controller, in the grid's order.
pub fn init(
    grid: &Grid,
    out: &Layout,
    options: &Options,
    place: impl FnMut(&Member) -> Result<Addresses>,
) -> Result<Deployment> {
    Gateways::check_names(grid)?;
    let earlier_grid = out.grid().exists().then(|| Grid::load(&out.grid())).transpose()?;
    let earlier = earlier_grid.as_ref().map(|grid| earlier_keepers(grid, out)).transpose()?;
    let names = earlier.as_ref().map(|keepers| keepers.iter().map(|keeper| keeper.name.clone()).collect());
    let membership = Membership::with_keepers(grid, names.or(options.keepers.clone()))?;
    if let Some(named) = &options.keepers {
        check_keepers(named, &membership)?;
    }
    let placed = membership.members.iter().map(place).collect::<Result<Vec<_>>>()?;
    let addresses = membership.members.iter().map(|member| member.name.as_str()).zip(&placed).collect();

    let was_there =
        |member: &Member| earlier_grid.as_ref().and_then(|it| it.find("controller", "id", &member.name)).is_some();
    let were_there = Vec::from_iter(membership.members.iter().map(was_there));
    let (gateways, before) = rayon::join(
        || if options.skip_gateways { Ok(Vec::new()) } else { plan_gateways(grid, &membership) },
        || earlier_grid.filter(|_| !options.skip_gateways).map(|grid| earlier_gateways(&grid)).unwrap_or_default(),
    );
    let gateways = gateways?;
    check_operator_names(options, &membership, &gateways)?;
    check_operator_roles(options, out)?;
    let manifest = Manifest::read(&out.manifest());
    let mut writer = Writer { out, options, manifest, authority: authority(out)?, addresses, keepers: Vec::new() };
    // A first keeper that has since left the grid stays in the list, as it was.
    let retired = |name: &str| earlier.iter().flatten().find(|keeper| keeper.name == name).cloned();
    writer.keepers = membership.keepers.iter().filter_map(|name| writer.peer(name).or_else(|| retired(name))).collect();

    let controllers = membership.members.par_iter().zip(were_there);
    let controllers = controllers.map(|(member, was_there)| writer.controller(member, &membership, !was_there));
    let (mut digests, are_new): (Vec<_>, Vec<bool>) = controllers.collect::<Result<_>>()?;
    let issued = are_new.into_iter().filter(|&is_new| is_new).count();
    sep2::arrange(out, &gateways)?;
    let departed = writer.departed(before.values(), &gateways)?;
    let written = gateways.par_iter().map(|gateway| writer.gateway(gateway, before.get(&gateway.name), &departed));
    // A moved device's own settings are only in memory between two saves, so no file is saved until all have been read.
    let (of_gateways, configs): (Vec<_>, Vec<_>) = written.collect::<Result<_>>()?;
    let changed = gateways.par_iter().zip(configs).filter_map(|(gateway, config)| Some((gateway, config?)));
    changed.try_for_each(|(gateway, config)| config.save(&out.gateway_config(&gateway.name)))?;
    digests.extend(of_gateways);
    let planned = HashSet::<_>::from_iter(gateways.iter().map(|gateway| &gateway.name));
    before.values().filter(|it| !planned.contains(&it.name)).try_for_each(|it| writer.dropped_gateway(it))?;
    writer.operators(&membership)?;
    let grid = with_addresses(grid, placed.iter().map(|at| at.peers.known_as.as_str()))?;
    replace_grid(&grid, &out.grid()).with_context(|| format!("cannot write {}", out.grid().display()))?;
    Manifest::save(&out.manifest(), &digests)?;
    let without_nominal_v = gateways.iter().flat_map(|gateway| &gateway.without_nominal_v).cloned().collect();
    let [gateways, sep2_gateways] = [false, true]
        .map(|wanted| gateways.iter().filter(|it| it.is_of_the_server == wanted).map(|it| it.name.clone()).collect());
    Ok(Deployment { grid, membership, issued, gateways, sep2_gateways, without_nominal_v })
}

fn check_keepers(named: &[String], membership: &Membership) -> Result<()> {
    let [distinct, first] = [named, &membership.keepers].map(HashSet::<_>::from_iter);
    ensure!(distinct == first, "the first keepers have been chosen already: change them with `poletop keeper replace`");
    ensure!(distinct.len() == named.len() && matches!(named.len(), 3 | 5), "name three or five different keepers");
    for name in named {
        ensure!(membership.members.iter().any(|it| it.name == *name), "there is no controller `{name}` to be a keeper");
    }
    Ok(())
}

/// A revocation goes by name alone, so revoking such a person would shut the node out as well.
fn check_operator_names(options: &Options, membership: &Membership, gateways: &[GatewayPlan]) -> Result<()> {
    let nodes = || membership.members.iter().map(|it| &it.name).chain(gateways.iter().map(|it| &it.name));
    for name in Access::ALL.map(Access::word).into_iter().chain(options.operators.iter().map(|it| it.name.as_str())) {
        ensure!(
            nodes().all(|node| node != name),
            "`{name}` is the name of both an operator and a controller or gateway"
        );
    }
    Ok(())
}

/// A certificate lasts until its name is revoked, so a second one cannot take a role away, or narrow it.
fn check_operator_roles(options: &Options, out: &Layout) -> Result<()> {
    for new in &options.operators {
        ensure!(new.name != sep2::OPERATOR, "`{}` is the name of the IEEE 2030.5 server", new.name);
        let Ok(held) = Profile::load(&out.operator(&new.name)) else { continue };
        let Identity { name, role, remit, .. } = held.credentials.identity();
        let is_narrower = new.remit.as_ref().is_some_and(|new| remit.as_ref().is_none_or(|held| !held.is_within(new)));
        if role.access() > new.role.access() || is_narrower && role.access() > Some(Access::View) {
            let over = remit.as_ref().map(|remit| format!(" over {remit}")).unwrap_or_default();
            bail!(
                "`{name}` has the role {}{over}, and their copy would keep it: `poletop revoke --operator` them, and use a new name",
                role.word()
            );
        }
    }
    Ok(())
}

/// By name. A grid that gives none can have put nothing in any gateway's file.
fn earlier_gateways(grid: &Grid) -> HashMap<String, GatewayPlan> {
    let plans = Membership::of(grid).ok().and_then(|membership| plan_gateways(grid, &membership).ok());
    plans.into_iter().flatten().map(|plan| (plan.name.clone(), plan)).collect()
}

fn earlier_keepers(grid: &Grid, out: &Layout) -> Result<Vec<Peer>> {
    ensure!(out.authority_key().exists(), "{} has a grid but no authority.key: use another folder", out.0.display());
    let members = Membership::of(grid)?.members;
    let config = members.iter().map(|member| out.config(&member.name)).find(|path| path.exists());
    let config = config.context("every controller's node.toml is gone, and with them the list of the first keepers")?;
    Ok(Config::read(&config)?.keepers)
}

fn authority(out: &Layout) -> Result<Authority> {
    if out.authority_key().exists() {
        return keys::load_authority(out);
    }
    let authority = Authority::generate()?;
    authority.save(&out.authority_key())?;
    std::fs::write(out.authority_certificate(), authority.certificate_pem())?;
    Ok(authority)
}

/// The grid with these addresses in `controller.csv`, one for each row.
pub fn with_addresses<'a>(grid: &'a Grid, addresses: impl Iterator<Item = &'a str>) -> Result<Grid> {
    let sheet = controller_sheet(grid)?;
    let old = sheet.column("address");
    let kept = move |(column, cell)| (Some(column) != old).then_some(cell);
    let header: Vec<_> = sheet.header().enumerate().filter_map(kept).chain(["address"]).collect();
    let rows = addresses
        .enumerate()
        .map(|(row, address)| sheet.row(row).enumerate().filter_map(kept).chain([address]).collect());
    let sheet = sheet.with_records([header].into_iter().chain(rows))?;
    let mut grid = grid.clone();
    grid.sheets.insert("controller".to_owned(), Arc::new(sheet));
    Ok(grid)
}

/// A table that the grid no longer has must not linger in the copy.
fn replace_grid(grid: &Grid, folder: &Path) -> Result<()> {
    let (old, mut changed) = (if folder.exists() { Grid::load(folder)? } else { Grid::default() }, grid.clone());
    changed.sheets.retain(|name, sheet| old.sheets.get(name).is_none_or(|old| old.text() != sheet.text()));
    changed.save(folder)?;
    for name in old.sheets.keys().filter(|name| !grid.sheets.contains_key(*name)) {
        std::fs::remove_file(folder.join(format!("{name}.csv")))?;
    }
    Ok(())
}
