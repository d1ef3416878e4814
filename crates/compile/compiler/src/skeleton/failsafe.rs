//! Works out each device's fail-safe value, and refuses a program that does not give it exactly one.

use poletop_engine::Merger;
use poletop_language::{Diagnostic, Number, Relation, RelationId, Role};

use super::texts::number;
use super::{Join, Skeleton};
use crate::syntax::contribution;

/// For each relation that is a leased output, a value for each row of its skeleton. A named program does not claim a device that has none.
pub type Failsafes = Vec<Vec<Option<Number>>>;

pub fn failsafes(skeleton: &mut Skeleton) -> Result<Failsafes, Diagnostic> {
    let relations = skeleton.program.relations.iter().enumerate();
    let is_leased = |relation: &Relation| relation.kind.is_output() && relation.role == Role::Plain;
    relations.map(|(id, relation)| if is_leased(relation) { of_output(skeleton, id) } else { Ok(Vec::new()) }).collect()
}

fn of_output(skeleton: &mut Skeleton, output: RelationId) -> Result<Vec<Option<Number>>, Diagnostic> {
    let program = skeleton.program;
    let rules = || program.rules.iter().filter(|rule| rule.failsafe && rule.head == output);
    let fold = Vec::from_iter(rules().next().map(|rule| contribution(program, rule, 1).1));
    let mut candidates: Vec<Merger> = skeleton.tables[output].rows().map(|_| Merger::new(&fold)).collect();
    let mut row = Vec::new();
    let mut is_covered = vec![false; candidates.len()];
    let bounds = program.rules.iter().filter(|rule| rule.head == output && program.bounds_failsafe(rule));
    for rule in rules().chain(bounds) {
        let head = [0, 1].map(|column| contribution(program, rule, column).0);
        Join::plan(skeleton, rule, None).run(skeleton, None, |binding| {
            binding.require(&head, &mut row)?;
            if let Some(device) = skeleton.tables[output].find(&row[..1]).map(|device| device as usize) {
                is_covered[device] |= rule.failsafe;
                // A bound only narrows a value that a `failsafe` rule has given.
                if is_covered[device] {
                    candidates[device].add_row(&row[1..]);
                }
            }
            Ok(())
        })?;
    }
    let relation = &program.relations[output];
    let span = rules().next().map_or(relation.span, |rule| rule.span);
    let only = |(device, merger): (&[i64], Merger)| {
        let (name, device) = (&relation.name, skeleton.texts.text(device[0]));
        match merger.into_share().words[..] {
            [value] => Ok(Some(number(value))),
            [] if !program.name.is_main() => Ok(None),
            [] => Err(Diagnostic::error(format!("`{name}` has no fail-safe value for `{device}`"))
                .at(&program.source, span, "this must cover every device")
                .help(format!("widen this rule, or add another `failsafe {name}(...)` for the rest"))),
            [first, second, ..] => {
                Err(Diagnostic::error(format!("`{name}` has several fail-safe values for `{device}`"))
                    .at(&program.source, span, format!("both {} and {}", number(first), number(second)))
                    .help("make the rules exclude each other, or declare the output with `take min` or `take max`"))
            }
        }
    };
    skeleton.tables[output].rows().zip(candidates).map(only).collect()
}
