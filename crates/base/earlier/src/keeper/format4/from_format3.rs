//! What a ledger of format 3 is in format 4.

use super::*;
use crate::keeper::{Column, Declarations, Declared, format3 as old};

impl old::Ledger {
    pub fn upgrade(self, declarations: Declarations) -> Option<Ledger> {
        let old::Custody { writers, holds, states, unclaimed, commands } = self.custody;
        let of_a_device = |(device, (speaker, sent)): (_, (_, Vec<_>))| {
            (device, (speaker, sent.into_iter().map(<Command as From<old::Command>>::from).collect()))
        };
        let commands = commands.into_iter().map(of_a_device).collect();
        Some(Ledger {
            era: self.era,
            term: self.term,
            index: self.index,
            founder: self.founder,
            voters: self.voters,
            outgoing: self.outgoing,
            revision: self.revision,
            confirmed: self.confirmed,
            loss: self.loss,
            content: content(self.content, declarations),
            warned: self.warned,
            history: whole_records(self.history, &self.certificates)?,
            saved: self.saved,
            refusals: self.refusals,
            custody: Custody { writers, holds, states, unclaimed, commands, roll_call: RollCall::default() },
            operator_revocations: self.operator_revocations,
            ..Ledger::default()
        })
    }
}

fn content(old: old::Content, declarations: Declarations) -> Content {
    let models = BTreeMap::from_iter(old.models.into_iter().map(|(hash, it)| (hash, model(hash, it.files))));
    let deploy = |old::Deploy { revision, program, model }| Deploy {
        revision,
        program,
        model: models.get(&model).map_or(model, |it| it.hash),
        is_patch: false,
    };
    let deploys = Vec::from_iter(old.deploys.into_iter().map(deploy));
    let in_force = deploys.last().filter(|_| old.goes_by_present_keys).and_then(|it| declarations(&it.program));
    let key_of = |relation: &str| {
        in_force.iter().flatten().filter(|it| it.name == relation).find_map(|it| match it.kind {
            Declared::Fact { key } => it.columns.get(..key),
            Declared::State { .. } => None,
        })
    };
    let fact = |old::Fact { revision, relation, key, row, ends }| {
        let fact = Fact { revision, relation, key, row, ends, operator: String::new() };
        match key_of(&fact.relation) {
            Some(key) => with_the_key(key, fact),
            None => Some(fact),
        }
    };
    Content {
        facts: Facts::of(old.facts.into_iter().filter_map(fact).collect()),
        deploys,
        models: models.into_values().map(|model| (model.hash, model)).collect(),
        patched: Vec::new(),
        shadow: old.shadow,
        dropped: old.dropped,
        keepers: old.keepers,
        revoked: old.revoked.into_iter().map(Revocation::from).collect(),
        revoked_operators: old.revoked_operators,
        planned: old.planned,
        lineage: old.lineage,
    }
}

/// Format 3 separated cells only by commas. A file whose header has none must now say so, if it has another separator.
///
/// The model then needs a new hash, since keepers that have the same one take themselves to have the same text.
fn model(mut hash: Hash, mut files: BTreeMap<String, String>) -> Model {
    let mut is_changed = false;
    for text in files.values_mut() {
        let body = text.trim_start_matches('\u{feff}');
        let header = body.split(['\r', '\n']).find(|line| !line.trim().is_empty()).unwrap_or_default();
        if header.trim_start_matches('"').starts_with("sep=") || header.contains([';', '\t']) && !header.contains(',') {
            (*text, is_changed) = (format!("sep=,\n{body}"), true);
        }
    }
    if is_changed {
        let hashes = files.iter().map(|(name, text)| (name, *blake3::hash(text.as_bytes()).as_bytes()));
        hash = blake3::hash(&postcard::to_stdvec(&Vec::from_iter(hashes)).expect("text always encodes")).into();
    }
    Model { hash, files }
}

/// In format 4 a put or a delete covers rows by the key that it was made with. In the first releases it went by that of the program
/// in force, and a delete that lacked any of those columns covered nothing.
fn with_the_key(key: &[Column], mut fact: Fact) -> Option<Fact> {
    let cells_of = |row: &Row| {
        let spelt = |column: &Column, text: &String| if column.is_number { facts::spelt(text) } else { text.clone() };
        Row::from_iter(key.iter().filter_map(|it| Some((it.name.clone(), spelt(it, row.get(&it.name)?)))))
    };
    match &fact.row {
        Some(row) => fact.key.extend(cells_of(row)),
        None => fact.key = Some(cells_of(&fact.key)).filter(|cells| cells.len() == key.len())?,
    }
    Some(fact)
}
