//! Warnings of what a new program leaves behind, which `poletop check` cannot give: it sees one program alone.

use poletop_language::{Diagnostic, Program, Relation, closest, counted};
use poletop_plan::Slice;

use super::decide::has_gateway;
use super::shelving::{shelved, successor};
use crate::ledger::Content;
use crate::ledger::facts::declared_facts;

pub(super) fn departures(before: &Content, after: &Content) -> Vec<Diagnostic> {
    let Some(old) = before.overview() else { return Vec::new() };
    let shelved = shelved(before, after).into_iter().map(|shelved| {
        let help = match declared_facts(old).any(|fact| fact.name == shelved.fact) {
            true => "rows that were put are kept for a later program; `poletop facts` lists them",
            false => "`poletop history` lists the patches, and `poletop grid get` writes out the model in force",
        };
        Diagnostic::warning(shelved.what).help(help)
    });
    let pairs =
        before.programs.checked().iter().filter_map(|old| Some((old, successor(old, after.programs.checked())?)));
    let renamed = pairs.flat_map(|(old, new)| devices(new).filter_map(move |relation| renamed(relation, old, new)));
    let cut_off = revoked_gateways_brought_back(before, after).into_iter().map(|gateway| {
        Diagnostic::warning(format!("this puts devices behind the revoked gateway {gateway}, so they will fail safe"))
            .help("deploy the grid model that has its replacement")
    });
    shelved.chain(renamed).chain(cut_off).collect()
}

/// As by a rollback to before they were replaced.
pub fn revoked_gateways_brought_back(before: &Content, after: &Content) -> Vec<String> {
    let Some((old, new)) = before.model().zip(after.model()).filter(|(old, new)| old.hash != new.hash) else {
        return Vec::new();
    };
    let is_back = |name: &&str| [old, new].map(|it| it.grid().is_ok_and(|it| has_gateway(&it, name))) == [false, true];
    after.revoked_names().filter(is_back).map(str::to_owned).collect()
}

/// Only a host tells a gateway of a revocation.
pub(super) fn hostless(slices: &[Slice]) -> Option<Diagnostic> {
    let sites = slices.iter().filter(|slice| slice.label.hosts.is_empty()).count();
    (sites > 0).then(|| {
        Diagnostic::warning(format!("no controller is left to host {}", counted(sites, "site"))).help(
            "their gateways are not told of this, and obey the revoked controller for as long as it runs. Switch it off, \
             and add another controller to that area",
        )
    })
}

/// Devices know inputs and outputs by name, so a slip in one cuts the program off from them.
fn renamed(relation: &Relation, old: &Program, new: &Program) -> Option<Diagnostic> {
    let (name, was) = match devices(old).find(|it| it.name == relation.name) {
        Some(earlier) if relation.kind.is_input() => {
            (column_beyond(relation, earlier)?, column_beyond(earlier, relation)?)
        }
        Some(_) => return None,
        None => {
            let gone = devices(old).filter(|earlier| devices(new).all(|it| it.name != earlier.name));
            (relation.name.as_str(), closest(&relation.name, gone.map(|it| it.name.as_str()))?)
        }
    };
    let warning = Diagnostic::warning(format!("this program has `{name}` where the last had `{was}`"));
    Some(
        warning.at(&new.source, relation.span, "").help("unless the devices know it by this name, they will fail safe"),
    )
}

fn devices(program: &Program) -> impl Iterator<Item = &Relation> {
    program.relations.iter().filter(|relation| relation.device_table().is_some())
}

/// The first value of `relation` that `other` lacks.
fn column_beyond<'a>(relation: &'a Relation, other: &Relation) -> Option<&'a str> {
    let mut names = relation.columns[1..].iter().map(|column| column.name.as_str());
    names.find(|name| other.columns.iter().all(|column| column.name != *name))
}
