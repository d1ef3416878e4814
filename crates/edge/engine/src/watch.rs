//! Notices at once when a reading makes a rule start or stop firing, without running the pass.

use poletop_plan::{Cell, Circuit, Derivation, Formula, Pattern, Step, Template};
use smallvec::SmallVec;

use crate::derive::{Cells, Marked, Scratch, derive};
use crate::pass::Pass;

/// The most derivations that one reading may look at, however many depend on it. The next pass sees to the others.
const MOST_WATCHED: usize = 16;
/// A step of the up pass with no more sources than this is cheap enough to run for each reading.
const SMALL_STEP: usize = 3;

/// A step, counted over both passes, and one of its derivations.
type Place = (u32, u32);
pub type Outcomes = SmallVec<[Result<bool, Marked>; MOST_WATCHED]>;

/// What to look at when one reading changes.
#[derive(Default)]
pub struct Watch {
    /// The small steps that lead from the reading to the derivations, in order.
    links: SmallVec<[u32; 4]>,
    /// Those whose firing depends on values.
    derivations: SmallVec<[Place; 2]>,
}

impl Watch {
    /// One for each reading. `cells` is the number in the up pass.
    pub fn all(circuit: &Circuit, cells: usize) -> Vec<Watch> {
        let given = circuit.optional.len() + circuit.constants.len();
        let mut readers = vec![SmallVec::<[Place; 2]>::new(); cells];
        for (at, step) in circuit.up.iter().chain(&circuit.down).enumerate() {
            for (derivation, place) in step.derivations.iter().zip(0..) {
                // Of the down pass, only what needs nothing but readings.
                if at < circuit.up.len() || derivation.reads().all(|cell| (cell as usize) < given) {
                    derivation.reads().for_each(|cell| readers[cell as usize].push((at as u32, place)));
                }
            }
        }
        (0..circuit.optional.len()).map(|reading| Watch::follow(reading, circuit, &readers)).collect()
    }

    fn follow(reading: usize, circuit: &Circuit, readers: &[SmallVec<[Place; 2]>]) -> Watch {
        let first_step = readers.len() - circuit.up.len();
        let is_small = |step: &Step| step.derivations.len() + step.shares.len() <= SMALL_STEP;
        let mut watch = Watch::default();
        let mut places: SmallVec<[Place; MOST_WATCHED]> = readers[reading].iter().copied().take(MOST_WATCHED).collect();
        let mut next = 0;
        while let Some(&place @ (step, _)) = places.get(next) {
            next += 1;
            if is_conditional(find(circuit, place).0) {
                watch.derivations.push(place);
            }
            if circuit.up.get(step as usize).is_some_and(is_small) && !watch.links.contains(&step) {
                watch.links.push(step);
                places.extend(readers[first_step + step as usize].iter().copied().take(MOST_WATCHED - places.len()));
            }
        }
        let last_watched = watch.derivations.iter().map(|&(step, _)| step).max();
        watch.links.retain(|link| Some(*link) < last_watched);
        watch.links.sort_unstable();
        watch
    }

    pub fn is_empty(&self) -> bool {
        self.derivations.is_empty()
    }

    /// Whether each watched derivation fires now. Brings the links' cells up to date on the way.
    pub fn outcomes(&self, circuit: &Circuit, up: &mut [Cell], scratch: &mut Scratch) -> Outcomes {
        let mut pass = Pass { circuit, steps: &circuit.up, earlier: &[], own: up, scratch };
        self.links.iter().for_each(|&step| _ = pass.update(step as usize));
        let outcome = |&place: &Place| {
            let ((template, derivation), mut fires) = (find(circuit, place), false);
            derive(template, derivation, Cells { earlier: up, own: &[] }, scratch, |_| fires = true).map(|()| fires)
        };
        self.derivations.iter().map(outcome).collect()
    }
}

fn find(circuit: &Circuit, (step, place): Place) -> (&Template, &Derivation) {
    let step = circuit.up.get(step as usize).unwrap_or_else(|| &circuit.down[step as usize - circuit.up.len()]);
    let derivation = &step.derivations[place as usize];
    (&circuit.templates[derivation.template as usize], derivation)
}

/// Whether values, and not just which rows are there, can stop it or make it fault.
fn is_conditional(template: &Template) -> bool {
    !(template.tests.is_empty() && template.assignments.is_empty())
        || template.negations.iter().any(|it| !it.key.is_empty() || it.columns.iter().any(Option::is_some))
        || template.atoms.iter().flatten().any(|pattern| matches!(pattern, Pattern::Equal(_)))
        || template.head.iter().any(|formula| matches!(formula, Formula::Unary(..) | Formula::Binary(..)))
}
