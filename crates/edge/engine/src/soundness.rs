//! Whether a part can be run without a panic. A seal says who made a slice, not that they made it well.

use poletop_plan::{
    Circuit, Derivation, Duty, Field, Fold, Formula, Input, Lane, Mode, Output, Part, Pattern, Source, Step, Template,
};

use crate::frame;

/// Far more than any rule has.
const MOST_VARIABLES: u32 = 1 << 16;
/// The same. A join recurses once for each.
const MOST_ATOMS: usize = 2_048;

/// The width of each cell's rows, or `None` for a constant that has no rows.
type Widths = Vec<Option<usize>>;

/// Every index is in range, and every row is as wide as its reader expects. That a pass ends is up to its fuel.
pub fn is_sound(part: &Part) -> bool {
    part.circuit.children.len() == part.children.len() + part.gateways.len()
        && (part.depth == 0) == part.parent.is_none()
        && part.gateways.iter().all(|leaf| (leaf.shape as usize) < part.shapes.len())
        && is_sound_at(&part.circuit, part.depth, &[], &[])
}

/// The same, of a gateway's circuit.
pub fn is_sound_for(duty: &Duty, circuit: &Circuit) -> bool {
    circuit.children.is_empty() && duty.depth > 0 && is_sound_at(circuit, duty.depth, &duty.inputs, &duty.outputs)
}

fn is_sound_at(circuit: &Circuit, depth: Lane, inputs: &[Input], outputs: &[Output]) -> bool {
    let Some(widths) = widths(circuit, inputs) else { return false };
    let up = &widths[..widths.len() - circuit.from_parent.len() - circuit.down.len()];
    let are_in = |fields: &[Field], widths: &[_]| fields.iter().all(|field| (field.cell as usize) < widths.len());
    (circuit.optional.len(), circuit.setpoints.len()) == (inputs.len(), outputs.len())
        && circuit.reading_ranges.iter().map(|it| it.len()).eq(inputs.iter().map(|it| it.columns.len()))
        && circuit.merge_ranges.len() == circuit.merges.len()
        && is_sound_pass(circuit, &circuit.up, up)
        && is_sound_pass(circuit, &circuit.down, &widths)
        && are_in(&circuit.to_parent, up)
        && circuit.children.iter().all(|child| are_in(&child.down, &widths))
        && circuit.setpoints.iter().zip(outputs).all(|(&cell, output)| has_width(&widths, cell, output.kind.width()))
        && inputs.iter().all(|input| input.lane <= depth)
        && circuit.children.iter().flat_map(|child| &child.up).all(|field| field.lane <= depth)
        && circuit.to_parent.iter().all(|field| field.lane < depth)
        && depth < poletop_plan::DEEPEST
        && circuit.timer_tests.iter().all(|it| (it.step.max(it.atom).max(it.timer) as usize) < widths.len())
        && circuit.views.iter().all(|view| (view.cell as usize) < widths.len())
}

/// `None` if the cells are not numbered as the circuit says that they are.
fn widths(circuit: &Circuit, inputs: &[Input]) -> Option<Widths> {
    let mut widths: Widths = inputs.iter().map(|input| Some(input.columns.len())).collect();
    for constant in &circuit.constants {
        let is_backed = constant.count as usize <= constant.words.len().max(1);
        widths.push(is_backed.then(|| constant.rows().next().map(<[_]>::len))?);
    }
    for child in &circuit.children {
        frame::decode(&child.up, &child.silent, &mut Vec::new()).ok()?;
        add_fields(&child.up, &mut widths)?;
    }
    add_steps(circuit, &circuit.up, &mut widths)?;
    add_fields(&circuit.from_parent, &mut widths)?;
    add_steps(circuit, &circuit.down, &mut widths)?;
    Some(widths)
}

fn add_fields(fields: &[Field], widths: &mut Widths) -> Option<()> {
    let add = |field: &Field| (field.cell as usize == widths.len()).then(|| widths.push(Some(field.width as usize)));
    fields.iter().try_for_each(add)
}

fn add_steps(circuit: &Circuit, steps: &[Step], widths: &mut Widths) -> Option<()> {
    for step in steps {
        let folds = circuit.merges.get(step.merge as usize)?;
        widths.push(Some(Fold::width(folds, step.whole)));
    }
    Some(())
}

fn has_width(widths: &[Option<usize>], cell: u32, wanted: usize) -> bool {
    widths.get(cell as usize).is_some_and(|width| width.is_none_or(|width| width == wanted))
}

fn is_sound_pass(circuit: &Circuit, steps: &[Step], widths: &[Option<usize>]) -> bool {
    steps.iter().enumerate().all(|(at, step)| {
        let folds = &circuit.merges[step.merge as usize];
        let share_width = Fold::width(folds, false);
        let is_sound = |derivation: &Derivation| {
            let template = circuit.templates.get(derivation.template as usize);
            derivation.reads().all(|cell| (cell as usize) < widths.len())
                && template.is_some_and(|template| {
                    template.head.len() == folds.len()
                        && fits(template, derivation)
                        && suits_mode(template, derivation, folds, widths)
                })
        };
        step.cycle as usize <= steps.len() - at
            && step.shares.iter().all(|&share| has_width(widths, share, share_width))
            && step.derivations.iter().all(is_sound)
    })
}

/// A rule that collects has a key and a column for trouble. One that looks up makes shares of the right width.
fn suits_mode(template: &Template, derivation: &Derivation, folds: &[Fold], widths: &[Option<usize>]) -> bool {
    match &template.mode {
        Mode::Plain => true,
        Mode::Latch(_) => folds.len() == 1,
        Mode::Collect { .. } => folds.len() >= 2,
        Mode::LookUp { sources, .. } => {
            let taken_and_given = sources.iter().map(|source| match source {
                Source::Own => (0, 1),
                Source::Total(fold) => (fold.share_width(), fold.share_width()),
                Source::Repeated(fold) => (1, fold.share_width()),
            });
            let taken: usize = taken_and_given.clone().map(|(taken, _)| taken).sum();
            taken_and_given.map(|(_, given)| given).eq(folds.iter().map(|fold| fold.share_width()))
                && derivation.cells.last().is_some_and(|&totals| has_width(widths, totals, 2 + taken))
        }
    }
}

fn fits(template: &Template, derivation: &Derivation) -> bool {
    let patterns = template.atoms.iter().flatten().filter_map(|pattern| match *pattern {
        Pattern::Any => None,
        Pattern::Bind(register) | Pattern::Equal(register) => Some(register),
    });
    let negations = template.negations.iter().flat_map(|it| it.key.iter().chain(it.columns.iter().flatten()));
    let assigned = template.assignments.iter().map(|(register, _)| register);
    let mut registers =
        patterns.chain(negations.chain(assigned).copied()).chain(template.formulas().filter_map(highest_register));
    template.variables <= MOST_VARIABLES
        && template.atoms.len() <= MOST_ATOMS
        && template.ordered.len() == template.atoms.len() + template.negations.len()
        && derivation.cells.len() == template.atoms.len()
        && derivation.negated.iter().all(|negated| (negated.negation as usize) < template.negations.len())
        && registers.all(|register| (register as usize) < template.variables as usize + derivation.constants.len())
}

fn highest_register(formula: &Formula) -> Option<u32> {
    match formula {
        Formula::Register(register) => Some(*register),
        Formula::Literal(_) => None,
        Formula::Unary(_, operand) => highest_register(operand),
        Formula::Binary(_, left, right) => highest_register(left).max(highest_register(right)),
    }
}
