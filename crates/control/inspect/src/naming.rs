//! Which program's relation an operator means. Views and states are each program's own, so `thermal.ahead` says whose.

use poletop_language::{Kind, Program, Relation, RelationId, Role};

use crate::Error;
use crate::world::Atlas;

pub type Found<'a> = (&'a Program, RelationId);

fn is_shared(relation: &Relation) -> bool {
    relation.kind != Kind::View && !relation.is_state() && !matches!(relation.role, Role::Commands { .. })
}

/// Without its program's name, which a state's has in front.
fn own_name<'a>(program: &Program, relation: &'a Relation) -> &'a str {
    let rest = relation.name.strip_prefix(program.name.as_str()).and_then(|rest| rest.strip_prefix('.'));
    rest.filter(|_| !program.name.is_main()).unwrap_or(&relation.name)
}

/// It means the same whichever other programs are in force.
pub fn full_name(program: &Program, relation: &Relation) -> String {
    match program.name.is_main() || is_shared(relation) {
        true => relation.name.clone(),
        false => format!("{}.{}", program.name, own_name(program, relation)),
    }
}

impl Atlas {
    fn all_relations(&self) -> impl Iterator<Item = (&Program, RelationId, &Relation)> + Clone {
        self.programs
            .iter()
            .flat_map(|program| program.relations.iter().enumerate().map(move |(id, it)| (program, id, it)))
    }

    /// Each once, under its [full name](full_name). One that is shared comes with the first program that declares it.
    pub fn relations(&self) -> impl Iterator<Item = (String, &Program, &Relation)> {
        let all = self.all_relations().map(|(program, _, relation)| (full_name(program, relation), program, relation));
        itertools::Itertools::unique_by(all, |(name, ..)| name.clone())
    }

    /// With the other programs' declarations of a shared input, table or output, where those have other columns or ranges.
    pub fn find_each(&self, name: &str) -> Result<(Found<'_>, Vec<Found<'_>>), Error> {
        let first = self.find(name)?;
        let is_by_id =
            |it: &Relation| it.kind.is_input() || it.has_setpoints() || it.kind == Kind::Table && it.key_len == 1;
        let alike = self.all_relations().filter(|(.., it)| is_by_id(it) && is_shared(it) && it.name == name);
        let reads =
            |it: &Relation| (it.kind, Vec::from_iter(it.columns[1..].iter().map(|it| (it.name.clone(), it.range))));
        let mut distinct = Vec::<(&Program, RelationId, &Relation)>::new();
        for one in alike {
            distinct.extend(distinct.iter().all(|known| reads(known.2) != reads(one.2)).then_some(one));
        }
        Ok((first, distinct.into_iter().skip(1).map(|(program, id, _)| (program, id)).collect()))
    }

    /// The program's name may be left out if no other has such a relation.
    pub fn find(&self, name: &str) -> Result<Found<'_>, Error> {
        let all = self.all_relations();
        if let Some((program, id, _)) = all.clone().find(|(program, _, it)| full_name(program, it) == name) {
            return Ok((program, id));
        }
        let is_meant = |(program, _, it): &(&Program, _, &Relation)| {
            let own = own_name(program, it);
            own == name || name.split_once('.') == Some((program.name.as_str(), own))
        };
        match Vec::from_iter(all.filter(is_meant))[..] {
            [(program, id, _)] => Ok((program, id)),
            [] => {
                let names = Vec::from_iter(self.relations().map(|(name, ..)| name));
                let own_names = self.all_relations().map(|(program, _, it)| own_name(program, it));
                Err(Error::unknown("relation", name, names.iter().map(String::as_str).chain(own_names)))
            }
            ref several => {
                let names = Vec::from_iter(several.iter().map(|(program, _, it)| full_name(program, it)));
                Err(Error::Refused(format!("several programs have a `{name}`: say {}", names.join(" or "))))
            }
        }
    }
}
