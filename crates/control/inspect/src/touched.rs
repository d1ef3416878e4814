//! Which devices a change to some rows of a fact is for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_keeper::Snapshot;
use poletop_language::{Halt, Model, Number, Program, RelationId, Role, Type};
use poletop_plan::{ProgramName, Revision};
use poletop_reference::restraints;

use crate::bearing::{Among, devices_borne_on};
use crate::world::{Atlas, Port, SiteIndex};
use crate::{Error, Inspector};

type BorneOn<'s> = Vec<(&'s str, Among<'s>)>;

pub struct Touched<'s> {
    fact: &'s str,
    /// The first cells of its rows.
    ids: BTreeSet<&'s str>,
    /// The outputs and states that the rows can affect, each with its devices. `None` if that cannot be told.
    borne_on: Option<BorneOn<'s>>,
    /// The halted programs that overlook some of the rows, each with what those would bear on.
    overlooked: Vec<(&'s ProgramName, Option<BorneOn<'s>>)>,
    /// Whether it can end a program's claim on a device that another goes on setting, and whose plans then stay as they are.
    may_end_a_claim: bool,
    /// Whether some rule that moves a state reads it.
    pub moves_a_state: bool,
}

/// A value that the changed rows would give a device, if their program claimed it.
pub struct Unclaimed {
    pub program: ProgramName,
    pub table: String,
    pub port: Port,
    pub site: SiteIndex,
    pub value: Number,
}

impl<'s> Touched<'s> {
    /// `None` if that is not known, as for a deploy.
    pub fn by(snapshot: &'s Snapshot, atlas: &'s Atlas, revision: Revision) -> Option<Touched<'s>> {
        let (fact, keys) = snapshot.keys_changed_by(revision)?;
        let readers = Vec::from_iter(atlas.programs.iter().filter_map(|it| Some((it, it.relation_named(fact)?))));
        let first = readers.first().and_then(|&(program, fact)| program.relations[fact].columns.first());
        let ids: Among =
            first.and_then(|first| keys.iter().map(|key| key.get(&first.name).map(String::as_str)).collect());
        let in_one = |&(program, fact): &(&'s Program, RelationId), by_totals| {
            devices_borne_on(program, &atlas.deployed, fact, ids.clone(), by_totals)
        };
        let in_all =
            |by_totals| Some(readers.iter().map(|it| in_one(it, by_totals)).collect::<Option<Vec<_>>>()?.concat());
        let borne_on = in_all(true);
        let is_one_of_them =
            |first: Option<&str>| first.zip(ids.as_ref()).is_none_or(|(first, ids)| ids.contains(first));
        let overlooks =
            |it: &Program| Halt::split(&it.source.text).1.is_some_and(|it| it.first_cells(fact).any(is_one_of_them));
        let halted = readers.iter().filter(|(program, _)| overlooks(program));
        // A total takes a row to all its group. If the row is for some devices at first hand, the rest are only bystanders.
        let own = halted.clone().next().and_then(|_| in_all(false)).unwrap_or_default().into_iter();
        let own = own.map(|(_, devices)| devices).collect::<Option<Vec<_>>>().map(|each| each.into_iter().flatten());
        let own = own.map(BTreeSet::from_iter).filter(|it| !it.is_empty());
        let narrow = |(name, devices): (&'s str, Among<'s>)| match (devices, &own) {
            (Some(devices), Some(own)) => (name, Some(&devices & own)),
            (devices, own) => (name, devices.or(own.clone())),
        };
        let overlooked =
            halted.map(|it| (&it.0.name, in_one(it, true).map(|all| all.into_iter().map(narrow).collect()))).collect();
        let covers_by_it = |&(program, fact): &(&Program, RelationId)| {
            let read = program.rules.iter().filter(|rule| rule.failsafe).flat_map(|rule| rule.reads());
            !program.name.is_main() && program.relations_behind(read.map(|atom| atom.relation)).contains(&fact)
        };
        let may_end_a_claim = readers.iter().any(covers_by_it);
        let moves_a_state = readers.iter().any(|&(program, fact)| {
            let commands = (0..program.relations.len()).filter_map(|it| program.commands_of(it));
            program.relations_behind(commands).contains(&fact)
        });
        Some(Touched { fact, ids: ids.unwrap_or_default(), borne_on, overlooked, may_end_a_claim, moves_a_state })
    }

    /// A halted program that may give this output a value as if the rows had not changed.
    pub fn overlooked_at(&self, (output, device): &Port) -> Option<&ProgramName> {
        let has_it = |(name, devices): &(&str, Among)| {
            **name == **output && devices.as_ref().is_none_or(|it| it.contains(&**device))
        };
        self.overlooked.iter().find(|(_, all)| all.as_ref().is_none_or(|all| all.iter().any(has_it))).map(|it| it.0)
    }

    /// `is_replanned` if some plan of the output has changed since.
    pub fn includes(&self, (output, device): &Port, is_replanned: bool) -> bool {
        let may_have_changed = is_replanned || self.may_end_a_claim;
        let Some(borne_on) = &self.borne_on else { return may_have_changed };
        borne_on.iter().filter(|(name, _)| **name == **output).any(|(_, devices)| match devices {
            Some(devices) => devices.contains(&**device) && (may_have_changed || self.ids.contains(&**device)),
            None => may_have_changed,
        })
    }
}

impl Inspector {
    /// A row for a whole feeder may well be meant only for the devices that its program claims. But not if it turns them off.
    ///
    /// A device is left out if the same rows hold it as low in a program that does claim it.
    pub(crate) fn unclaimed(&self, atlas: &Arc<Atlas>, touched: &Touched) -> Result<Vec<Unclaimed>, Error> {
        let mut all = self.held_by(atlas, touched, false)?;
        if !all.is_empty() {
            let claimed = self.held_by(atlas, touched, true)?;
            let claimed = BTreeSet::from_iter(claimed.into_iter().map(|it| (it.port, it.value)));
            let lowest = |port: &Port| claimed.range((port.clone(), Number::LARGEST.negated())..).next();
            all.retain(|it| lowest(&it.port).is_none_or(|(port, value)| *port != it.port || *value > it.value));
        }
        Ok(all)
    }

    /// In each program, of the devices that it `claims`, or else of the others.
    fn held_by(&self, atlas: &Arc<Atlas>, touched: &Touched, claims: bool) -> Result<Vec<Unclaimed>, Error> {
        let mut all = Vec::new();
        for program in atlas.programs.iter().filter(|it| claims || !it.name.is_main()) {
            let Some(fact) = program.relation_named(touched.fact) else { continue };
            let is_leased =
                |id: &RelationId| program.relations[*id].has_setpoints() && program.relations[*id].role == Role::Plain;
            let outputs = (0..program.relations.len()).filter(is_leased);
            let outputs = Vec::from_iter(outputs.filter(|&id| program.relations_behind([id]).contains(&fact)));
            let names_rows = program.relations[fact].columns.first().is_some_and(|it| matches!(it.ty, Type::Id(_)));
            if outputs.is_empty() || !names_rows {
                continue;
            }
            let rows = touched.ids.iter().map(|&id| (touched.fact, vec![id]));
            // Where the program divides by inverter, a row of a bus is in every piece, and so leads to none.
            let borne_on = touched.borne_on.iter().flatten();
            let devices = borne_on.flat_map(|(name, ids)| ids.iter().flatten().map(move |&id| (*name, vec![id])));
            let mut world = self.world_around(atlas, program, rows.chain(devices))?;
            let is_unknown = touched.borne_on.as_ref().is_none_or(|all| all.iter().any(|(_, ids)| ids.is_none()));
            if is_unknown && outputs.iter().any(|&output| world.in_force.devices(output).next().is_none()) {
                world = self.world_of(atlas, program)?;
            }
            for output in outputs {
                let (prepared, relation) = (&world.in_force, &program.relations[output]);
                let is_claimed = |id: &str| prepared.with_reference(|it| it.failsafe(&relation.name, id).is_some());
                let others = prepared.devices(output).filter(|(id, ..)| is_claimed(id) == claims);
                let others = BTreeMap::from_iter(others.map(|(id, site, _)| (&**id, site)));
                if others.is_empty() {
                    continue;
                }
                let mut model = Model::bind(program, &world.grid)?;
                model.rows[fact].retain(|row| row[0].as_text().is_some_and(|id| touched.ids.contains(&**id)));
                let held = restraints(program, model, output).into_iter().filter(|it| it.fact == touched.fact);
                let held = held.filter_map(|it| it.held.and_then(|held| Some((held.device, held.most?))));
                let held = held.filter(|(device, most)| touched.ids.contains(&**device) || *most <= Number::ZERO);
                all.extend(held.filter_map(|(device, value)| {
                    let (site, table) = (*others.get(&*device)?, program.table_of(relation)?.to_owned());
                    let port = (relation.name.as_str().into(), device.into());
                    Some(Unclaimed { program: program.name.clone(), table, port, site, value })
                }));
            }
        }
        Ok(all)
    }
}
