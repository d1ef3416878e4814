//! Who is in a grid, who its first keepers are, and whom each controller asks when it knows nothing.
//!
//! `poletop init` and the simulator both start from it.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use poletop_edge::Address;
use poletop_language::{Diagnostic, Diagnostics, Grid, Sheet};
use poletop_plan::NodeId;
use poletop_trust::Role;

/// A row of `controller.csv`.
#[derive(Clone, Debug)]
pub struct Member {
    pub name: String,
    pub area: String,
    /// A pole that had to be made a keeper has the role of a substation controller.
    pub role: Role,
    pub address: Option<Address>,
}

#[derive(Clone, Debug)]
pub struct Membership {
    /// In the order of `controller.csv`.
    pub members: Vec<Member>,
    /// The first keepers, by name.
    pub keepers: Vec<String>,
    /// The places of each area's members.
    areas: BTreeMap<String, Vec<usize>>,
}

impl Membership {
    pub fn of(grid: &Grid) -> Result<Membership> {
        Membership::with_keepers(grid, None)
    }

    /// `keepers` are those of a grid that is already running: its first keepers never change.
    pub fn with_keepers(grid: &Grid, keepers: Option<Vec<String>>) -> Result<Membership> {
        let mut members = read_members(controller_sheet(grid)?)?;
        ensure!(!members.is_empty(), "controller.csv has no rows");
        let keepers = keepers.unwrap_or_else(|| choose_keepers(&members));
        for member in members.iter_mut().filter(|member| keepers.contains(&member.name)) {
            member.role = Role::Substation;
        }
        let mut areas = BTreeMap::<String, Vec<usize>>::new();
        for (place, member) in members.iter().enumerate() {
            areas.entry(member.area.clone()).or_default().push(place);
        }
        Ok(Membership { members, keepers, areas })
    }

    fn area_of(&self, member: &Member) -> impl Iterator<Item = &Member> {
        self.areas.get(&member.area).into_iter().flatten().map(|&place| &self.members[place])
    }

    /// Whom a pole asks for its slices before the keepers: its area's substation controllers, which stock them.
    pub fn contacts<'a>(&'a self, member: &'a Member) -> impl Iterator<Item = &'a Member> {
        self.area_of(member).filter(|other| other.role == Role::Substation && member.role == Role::Pole)
    }

    /// Whom a gateway beside `home` asks for its first assignment: that controller, and its area's substation
    /// controllers. If that would be only the one, it asks all the others, or one fault could keep an idle gateway from new work.
    pub fn gateway_contacts<'a>(&'a self, home: &'a Member) -> impl Iterator<Item = &'a Member> {
        let others = || self.area_of(home).filter(|other| other.name != home.name);
        let has_depot = others().any(|other| other.role == Role::Substation);
        [home].into_iter().chain(others().filter(move |other| other.role == Role::Substation || !has_depot))
    }
}

/// The substation whose loss would take a majority of these keepers, in a grid that has several.
pub fn crowded_substation(grid: &Grid, keepers: &[String]) -> Result<Option<String>> {
    let sites = by_substation(grid, keepers)?;
    let has_several = sites.len() > 1;
    Ok(sites.into_iter().find(|(_, there)| has_several && 2 * there.len() > keepers.len()).map(|(area, _)| area))
}

/// Each substation that has more than one of these keepers, with those.
pub fn shared_substations(grid: &Grid, keepers: &[String]) -> Result<Vec<(String, Vec<String>)>> {
    Ok(by_substation(grid, keepers)?.into_iter().filter(|(_, there)| there.len() > 1).collect())
}

/// A pole is in none.
fn by_substation(grid: &Grid, keepers: &[String]) -> Result<BTreeMap<String, Vec<String>>> {
    let mut sites = BTreeMap::<String, Vec<String>>::new();
    for member in read_members(controller_sheet(grid)?)?.into_iter().filter(|it| it.role == Role::Substation) {
        sites.entry(member.area).or_default().extend(Some(member.name).filter(|name| keepers.contains(name)));
    }
    Ok(sites)
}

pub fn controller_sheet(grid: &Grid) -> Result<&Sheet> {
    Ok(grid.sheets.get("controller").context("the grid has no controller.csv")?)
}

/// Five substation controllers, or three if there are fewer than five, made up with poles if need be. No area gets a
/// second keeper before every area has one, so that one substation's fire takes as few as it can.
fn choose_keepers(members: &[Member]) -> Vec<String> {
    let substations = members.iter().filter(|member| member.role == Role::Substation).count();
    let mut keepers: Vec<&Member> = Vec::new();
    for _ in 0..if substations >= 5 { 5 } else { 3 } {
        let others = members.iter().filter(|member| keepers.iter().all(|keeper| keeper.name != member.name));
        let crowd = |member: &Member| keepers.iter().filter(|keeper| keeper.area == member.area).count();
        keepers.extend(others.min_by_key(|member| (member.role != Role::Substation, crowd(member))));
    }
    keepers.into_iter().map(|keeper| keeper.name.clone()).collect()
}

fn read_members(sheet: &Sheet) -> Result<Vec<Member>, Diagnostics> {
    let column = |name| {
        let error = || Diagnostic::error(format!("controller.csv has no column `{name}`"));
        sheet.column(name).ok_or_else(|| Diagnostics::from(error().at(sheet.source(), sheet.header_span(), "")))
    };
    let (id, area, kind) = (column("id")?, column("substation")?, column("kind")?);
    let (mut seen, mut addressed) = (BTreeMap::new(), BTreeMap::new());
    let read = |row| {
        let wrong = |column, title: String| {
            Diagnostics::from(Diagnostic::error(title).at(sheet.source(), sheet.cell_span(row, column), ""))
        };
        let name = sheet.cell(row, id);
        if name.is_empty() {
            return Err(wrong(id, "this controller has no id".to_owned()));
        }
        if let Some(earlier) = seen.insert(NodeId::of(name), name) {
            return Err(wrong(id, format!("this cannot be told from `{earlier}`, above")));
        }
        let role = match sheet.cell(row, kind) {
            "substation" => Role::Substation,
            "pole" => Role::Pole,
            other => return Err(wrong(kind, format!("`{other}` is neither `substation` nor `pole`"))),
        };
        let read_address = |column| {
            let address: Address =
                sheet.cell(row, column).parse().map_err(|error| wrong(column, format!("{error}")))?;
            match addressed.insert(address.normalized(), name) {
                Some(earlier) => Err(wrong(column, format!("this is the address of `{earlier}`, above"))),
                None => Ok(address),
            }
        };
        let address = sheet.column("address").filter(|&it| !sheet.cell(row, it).is_empty()).map(read_address);
        Ok(Member {
            name: name.to_owned(),
            area: sheet.cell(row, area).to_owned(),
            role,
            address: address.transpose()?,
        })
    };
    (0..sheet.row_count()).map(read).collect()
}
