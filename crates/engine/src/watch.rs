//! Notices at once when a reading makes a rule start or stop firing, without running the pass.

use poletop_plan::{Circuit, Derivation, Formula, Pattern, Step, Template};
use smallvec::SmallVec;

use crate::derive::{Cells, Marked, Scratch, derive};

/// Keeps a reading cheap however many derivations read it. The others are noticed by the next pass.
const MOST_WATCHED: usize = 16;

/// For each reading, the derivations whose firing depends on its values: a step, counted over both passes, and a
/// place in it.
pub struct Watches(Vec<SmallVec<[(u32, u32); 2]>>);

pub type Outcomes = SmallVec<[Result<bool, Marked>; MOST_WATCHED]>;

impl Watches {
    pub fn new(circuit: &Circuit) -> Watches {
        let mut watches = vec![SmallVec::new(); circuit.optional.len()];
        let given = circuit.optional.len() + circuit.constants.len();
        for (step, Step { derivations, .. }) in circuit.up.iter().chain(&circuit.down).enumerate() {
            for (place, derivation) in derivations.iter().enumerate() {
                let computable = step < circuit.up.len() || derivation.reads().all(|cell| (cell as usize) < given);
                if !computable || !is_conditional(template(circuit, derivation)) {
                    continue;
                }
                for cell in derivation.reads() {
                    if let Some(watched) = watches.get_mut(cell as usize).filter(|it| it.len() < MOST_WATCHED) {
                        watched.push((step as u32, place as u32));
                    }
                }
            }
        }
        Watches(watches)
    }

    /// Whether each derivation that watches this reading fires now.
    pub fn outcomes(&self, input: usize, circuit: &Circuit, cells: Cells, scratch: &mut Scratch) -> Outcomes {
        let outcome = |&(step, place): &(u32, u32)| {
            let step = circuit.up.get(step as usize).unwrap_or_else(|| &circuit.down[step as usize - circuit.up.len()]);
            let derivation = &step.derivations[place as usize];
            let mut fires = false;
            derive(template(circuit, derivation), derivation, cells, scratch, |_| fires = true).map(|()| fires)
        };
        self.0[input].iter().map(outcome).collect()
    }
}

fn template<'a>(circuit: &'a Circuit, derivation: &Derivation) -> &'a Template {
    &circuit.templates[derivation.template as usize]
}

/// Whether values, and not just which rows are there, can stop it or make it fault.
fn is_conditional(template: &Template) -> bool {
    !(template.tests.is_empty() && template.negations.is_empty() && template.assignments.is_empty())
        || template.atoms.iter().flatten().any(|pattern| matches!(pattern, Pattern::Equal(_)))
        || template.head.iter().any(|formula| matches!(formula, Formula::Unary(..) | Formula::Binary(..)))
}
