//! What the rules that read states still give an output that could depend on a missing reading or a fault.

use std::collections::BTreeMap;

use poletop_language::{Number, RelationId, RuleId, Take};

use crate::Run;
use crate::binding::{self, Binding};
use crate::clause::Clause;

/// The tightest value of a device's [latches](poletop_language::Program::latches), if it is tighter than the declared fail-safe.
#[derive(Clone, Copy)]
pub struct Latched {
    pub value: Number,
    pub rule: RuleId,
    take: Take,
}

impl Latched {
    pub fn is_tighter_than(self, other: Number) -> bool {
        if self.take == Take::Min { self.value < other } else { self.value > other }
    }
}

impl<'p> Run<'_, 'p> {
    /// By output and device. Only bindings count that could depend on no missing reading and no fault.
    pub(crate) fn find_latched(&self) -> BTreeMap<(RelationId, &'p str), Latched> {
        let (reference, mut tightest) = (self.reference, BTreeMap::<_, Latched>::new());
        for clause in reference.strata.iter().flatten() {
            let Some(&take) = reference.latches.get(&clause.id) else { continue };
            let (output, bare) = (clause.rule.head, Clause::skeleton(reference.program, clause.id));
            binding::for_each(clause, &self.tables, |binding| {
                let Ok(row) = binding.head(clause) else { return };
                let (device, own) = (row[0].text(), Latched { value: row[1].number(), rule: clause.id, take });
                let declared = reference.failsafe(&reference.program.relations[output].name, device);
                let to_beat = tightest.get(&(output, device)).map(|it| it.value).or(declared);
                if to_beat.is_some_and(|it| own.is_tighter_than(it)) && self.lacks_nothing((clause, &bare), binding) {
                    tightest.insert((output, device), own);
                }
            });
        }
        tightest
    }

    fn lacks_nothing(&self, (clause, bare): (&Clause<'p>, &Clause<'p>), binding: &Binding<'p>) -> bool {
        let (skeleton, relations) = (&self.reference.skeleton, &self.reference.program.relations);
        let matched = clause.join.iter().zip(&binding.matched).filter(|(it, _)| relations[it.relation].live);
        let read = matched.map(|(it, &number)| (it.relation, &self.tables[it.relation].rows[number]));
        let negated = bare.dropped.iter().flat_map(|lookup| {
            let numbers = binding.matching(lookup, skeleton.tables()).unwrap_or_default();
            numbers.iter().map(|&number| (lookup.relation, &skeleton.tables()[lookup.relation].rows[number]))
        });
        let mut nodes = read.chain(negated).filter_map(|(relation, row)| skeleton.node(relation, row));
        nodes.all(|node| self.marked[node].is_none())
    }
}
