//! All that is known before any reading: static views, fail-safes and the skeleton. Each can refuse the program.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Arc, OnceLock};

use poletop_language::{
    Diagnostic, Diagnostics, Kind, MAX_STATIC_ROWS, Model, Program, RelationId, Role, Rule, RuleId, Stratum, Value,
};
use rustc_hash::FxHashSet;

use crate::aggregate::{Levels, levels};
use crate::clause::Clause;
use crate::derive::{Derivation, computes};
use crate::limits::{Limits, MAX_ROWS, MAX_VISITS};
use crate::skeleton::Skeleton;
use crate::table::{Cell, Row, Table, Tables};
use crate::{Failsafes, LeftOut, Reference, Undecided, choose, devices};

/// The rows of some static views, as [`Reference::static_rows`] gave them for the same program and the same rows beneath.
pub type Recalled = BTreeMap<RelationId, Arc<[Vec<Value>]>>;

/// Why a program cannot be prepared.
pub(crate) struct Refusal {
    pub diagnostic: Diagnostic,
    /// The rule that is too large, if that is why.
    outgrown: Option<RuleId>,
}

impl From<Diagnostic> for Refusal {
    fn from(diagnostic: Diagnostic) -> Refusal {
        Refusal { diagnostic, outgrown: None }
    }
}

impl<'p> Reference<'p> {
    pub fn prepare(program: &'p Program, model: &'p Model) -> Result<Self, Diagnostics> {
        Reference::without(program, model, LeftOut::new(), &Recalled::new(), Limits::of_grid(model))
            .map_err(|refusal| refusal.diagnostic.into())
    }

    /// Whether some pieces of a grid, with so many rows that no other piece has, take well under their share of the limits.
    /// Any number of such pieces can join a grid that [`Reference::prepare`] has taken, and all of it will still fit.
    pub fn is_light(program: &'p Program, model: &'p Model, own_rows: usize) -> bool {
        Reference::without(program, model, LeftOut::new(), &Recalled::new(), Limits::of_light_pieces(own_rows)).is_ok()
    }

    /// For looking at a program that is in force, whatever its size. A relation with a rule that pairs too many rows is
    /// [left out](Reference::left_out), and so is each that could depend on it. It takes seconds to find such a rule, so
    /// those that are `known` to be too large are not tried. Nor are the `recalled` views run again.
    pub fn prepare_what_fits(
        program: &'p Program,
        model: &'p Model,
        known: &[RuleId],
        recalled: &Recalled,
    ) -> Result<Self, Diagnostics> {
        let (mut left_out, mut known) = (LeftOut::new(), known.iter().copied());
        loop {
            let outgrown = match known.next() {
                Some(rule) => rule,
                None => match Reference::without(program, model, left_out.clone(), recalled, Limits::of_looking(model))
                {
                    Ok(reference) => return Ok(reference),
                    Err(Refusal { diagnostic, outgrown }) => outgrown.ok_or(diagnostic)?,
                },
            };
            let mut reached = vec![program.rules[outgrown].head];
            while let Some(relation) = reached.pop() {
                if let Entry::Vacant(entry) = left_out.entry(relation) {
                    entry.insert(outgrown);
                    let readers = program.rules.iter().filter(|rule| rule.reads().any(|it| it.relation == relation));
                    reached.extend(readers.map(|rule| rule.head));
                }
            }
        }
    }

    pub fn static_rows(&self, view: RelationId) -> impl ExactSizeIterator<Item = Vec<Value>> {
        self.statics[view].rows.iter().map(|row| row.iter().map(|cell| cell.value()).collect())
    }

    fn without(
        program: &'p Program,
        model: &'p Model,
        left_out: LeftOut,
        recalled: &Recalled,
        limits: Limits,
    ) -> Result<Self, Refusal> {
        let is_run = |rule: &RuleId| !left_out.contains_key(&program.rules[*rule].head);
        let varies = |stratum: &&Stratum| {
            stratum.relations.iter().any(|&id| program.relations[id].live || is_output(program, id))
        };
        let (varying, fixed): (Vec<_>, Vec<_>) =
            program.strata.iter().filter(|stratum| stratum.rules.iter().all(is_run)).partition(varies);
        let mut statics = static_views(program, model, &fixed, recalled, limits)?;

        let mut clauses = |form: fn(&'p Program, RuleId) -> Clause<'p>, rules: &[RuleId]| {
            let clauses: Vec<_> = rules.iter().map(|&rule| form(program, rule)).collect();
            clauses.iter().for_each(|clause| clause.index(&mut statics));
            clauses
        };
        let rules_that = |test: &dyn Fn(&Rule) -> bool| -> Vec<RuleId> {
            (0..program.rules.len()).filter(|&rule| test(&program.rules[rule])).filter(is_run).collect()
        };
        let failsafe_clauses = clauses(Clause::whole, &rules_that(&|rule| rule.failsafe));
        let bounds = clauses(Clause::whole, &rules_that(&|rule| program.bounds_failsafe(rule)));
        let strata: Vec<_> = varying.iter().map(|stratum| clauses(Clause::whole, &stratum.rules)).collect();
        let bare_strata: Vec<_> = varying.iter().map(|stratum| clauses(Clause::skeleton, &stratum.rules)).collect();

        refuse_faults_without_readings(program, &statics, &strata, limits)?;
        let failsafes = failsafes(program, &statics, &failsafe_clauses, &bounds, &left_out, limits)?;
        let skeleton = skeleton(program, &statics, &bare_strata, limits)?;
        let sweep = |(stratum, bare): (&&Stratum, &Vec<_>)| {
            stratum.sweep.then(|| levels(program, stratum, bare, skeleton.tables())).transpose()
        };
        let sweeps = varying.iter().zip(&bare_strata).map(sweep).collect::<Result<_, _>>()?;
        Ok(Reference {
            program,
            statics,
            strata,
            sweeps,
            skeleton,
            scopes: OnceLock::new(),
            failsafes,
            own_bounds: program.own_bounds(),
            model,
            latches: program.latches(),
            left_out,
        })
    }
}

fn is_output(program: &Program, relation: RelationId) -> bool {
    matches!(program.relations[relation].kind, Kind::Output { .. })
}

pub(crate) fn static_views<'p>(
    program: &'p Program,
    model: &'p Model,
    strata: &[&'p Stratum],
    recalled: &Recalled,
    limits: Limits,
) -> Result<Tables<'p>, Refusal> {
    let load = |relation: RelationId| {
        let mut table = Table::default();
        model.rows[relation].iter().for_each(|row| table.insert(row.iter().map(Cell::of).collect()));
        if is_output(program, relation) || program.is_type(relation) {
            table.index_by(&[0]);
        }
        Arc::new(table)
    };
    let mut derivation = Derivation::bounded(limits, (0..program.relations.len()).map(load).collect());
    for stratum in strata {
        let clauses: Vec<_> = stratum.rules.iter().map(|&rule| Clause::whole(program, rule)).collect();
        clauses.iter().for_each(|clause| clause.index(&mut derivation.tables));
        if let [view] = stratum.relations[..]
            && let Some(rows) = recalled.get(&view).and_then(|rows| borrow_texts(rows, &derivation.tables))
        {
            let table = Arc::make_mut(&mut derivation.tables[view]);
            rows.into_iter().for_each(|row| table.insert(row));
            continue;
        }
        if stratum.sweep {
            let levels = static_levels(program, stratum, &mut derivation.tables, limits)?;
            derivation.sweep(&clauses, &levels);
            refuse_failure(program, &derivation)?;
            continue;
        }
        if clauses.iter().any(|clause| !clause.recursive_joins.is_empty() && computes(clause.rule)) {
            derivation.computing_recursion(&clauses);
            if derivation.outgrown.is_some() && derivation.faults.is_empty() {
                return Err(endless(program, &clauses).into());
            }
        } else {
            derivation.stratum(&clauses);
        }
        refuse_failure(program, &derivation)?;
    }
    Ok(derivation.tables)
}

/// `None` if some text is in none of the tables, as one that a rule spells out may not be.
fn borrow_texts<'p>(rows: &[Vec<Value>], tables: &Tables<'p>) -> Option<Vec<Row<'p>>> {
    let cells = tables.iter().flat_map(|table| &table.rows).flatten();
    let texts =
        FxHashSet::from_iter(cells.filter_map(|&cell| if let Cell::Text(text) = cell { Some(text) } else { None }));
    let borrow = |value: &Value| match value {
        Value::Number(number) => Some(Cell::Number(*number)),
        Value::Text(text) => texts.get(&**text).map(|&text| Cell::Text(text)),
    };
    rows.iter().map(|row| row.iter().map(borrow).collect()).collect()
}

/// Evaluates a static sweep's skeleton on the side, to learn the order of its groups.
fn static_levels<'p>(
    program: &'p Program,
    stratum: &'p Stratum,
    tables: &mut Tables<'p>,
    limits: Limits,
) -> Result<Levels<'p>, Refusal> {
    let outline = stratum.rules.iter().zip(&stratum.outline).map(|(&id, rule)| Clause::outline(program, id, rule));
    let outline: Vec<_> = outline.collect();
    outline.iter().for_each(|clause| clause.index(tables));
    let mut skeleton = Derivation::bounded(limits, tables.clone());
    skeleton.stratum(&outline);
    refuse_failure(program, &skeleton)?;
    Ok(levels(program, stratum, &outline, &skeleton.tables)?)
}

/// A live view or an output may have rules that read nothing live, and the skeleton computes only part of those.
fn refuse_faults_without_readings<'p>(
    program: &Program,
    statics: &Tables<'p>,
    strata: &[Vec<Clause<'p>>],
    limits: Limits,
) -> Result<(), Refusal> {
    let mut derivation = Derivation::bounded(limits, statics.clone());
    for clause in strata.iter().flatten() {
        if !clause.rule.atoms.iter().chain(&clause.rule.negated).any(|atom| program.relations[atom.relation].live) {
            derivation.each_head(clause, &clause.join, 0, |_, _| false);
        }
    }
    refuse_failure(program, &derivation)
}

/// The `failsafe` rules of `main` must cover every device by themselves. The `bounds` then join them under the output's `take`.
fn failsafes<'p>(
    program: &'p Program,
    statics: &Tables<'p>,
    clauses: &[Clause<'p>],
    bounds: &[Clause<'p>],
    left_out: &LeftOut,
    limits: Limits,
) -> Result<Failsafes<'p>, Refusal> {
    let mut derivation = Derivation::bounded(limits, statics.clone());
    derivation.stratum(clauses);
    let declared = derivation.tables.clone();
    derivation.stratum(bounds);
    refuse_failure(program, &derivation)?;
    let of_output = |output: RelationId| {
        let of_device = |device| {
            let value = |tables| choose(program, tables, output, device);
            match value(&declared).and(value(&derivation.tables)) {
                Ok(value) => Some(Ok((device, value))),
                Err(Undecided::NoCandidate) if !program.name.is_main() => None,
                Err(why) => Some(Err(no_failsafe(program, output, device, why))),
            }
        };
        let sorted: Result<BTreeMap<_, _>, _> = devices(program, statics, output).filter_map(of_device).collect();
        Ok((program.relations[output].name.as_str(), sorted?.into_iter().collect()))
    };
    let is_leased =
        |&relation: &RelationId| is_output(program, relation) && program.relations[relation].role == Role::Plain;
    (0..program.relations.len())
        .filter(is_leased)
        .filter(|output| !left_out.contains_key(output))
        .map(of_output)
        .collect()
}

fn skeleton<'p>(
    program: &'p Program,
    statics: &Tables<'p>,
    strata: &[Vec<Clause<'p>>],
    limits: Limits,
) -> Result<Skeleton<'p>, Refusal> {
    let mut derivation = Derivation::bounded(limits, statics.clone());
    for (input, relation) in program.relations.iter().enumerate() {
        if matches!(relation.kind, Kind::Input { .. }) {
            let table = Arc::make_mut(&mut derivation.tables[input]);
            for device in devices(program, statics, input) {
                let values = relation.columns[1..].iter().map(|_| Cell::DROPPED);
                table.insert([Cell::Text(device)].into_iter().chain(values).collect());
            }
        }
    }
    strata.iter().for_each(|clauses| derivation.stratum(clauses));
    refuse_failure(program, &derivation)?;
    Ok(Skeleton::link(program, derivation.tables, strata))
}

fn refuse_failure(program: &Program, derivation: &Derivation) -> Result<(), Refusal> {
    let Some(faulted) = derivation.faults.first() else {
        let outgrown = derivation.outgrown;
        return outgrown.map_or(Ok(()), |rule| Err(Refusal { diagnostic: too_large(program, rule), outgrown }));
    };
    let rule = &program.rules[faulted.rule];
    // The skeleton has no values for measured variables.
    let structural = |name: &str| rule.variables.iter().any(|variable| variable.name == name && !variable.measured);
    let shown = faulted.variables.iter().filter(|(name, _)| structural(name)).map(|(name, value)| match value {
        Value::Number(number) => format!("{name} = {number}"),
        Value::Text(text) => format!("{name} = {text:?}"),
    });
    let values = shown.collect::<Vec<_>>().join(", ");
    let label = if values.is_empty() { "in this rule".into() } else { format!("when {values}") };
    Err(Diagnostic::error(format!("this rule needs {}, whatever the readings are", faulted.fault))
        .at(&program.source, rule.span, label)
        .help("mend the grid's data, or leave such rows out with a comparison, as in `T > 0, X = P / T`")
        .into())
}

fn too_large(program: &Program, rule: RuleId) -> Diagnostic {
    Diagnostic::error("on this grid, this rule pairs too many rows for a central run")
        .at(&program.source, program.rules[rule].span, "")
        .help(format!("a view's rules may look at {MAX_VISITS} rows, and all views may have {MAX_ROWS}"))
        .help("have its atoms share a variable, such as the feeder")
}

fn endless(program: &Program, clauses: &[Clause]) -> Diagnostic {
    let recursive = clauses.iter().filter(|clause| !clause.recursive_joins.is_empty());
    recursive
        .fold(Diagnostic::error("this recursion does not seem to end"), |diagnostic, clause| {
            diagnostic.at(&program.source, clause.rule.span, "keeps making new rows")
        })
        .help(format!("static recursion may derive {MAX_STATIC_ROWS} rows; stop it with a comparison, as in `N < 100`"))
}

fn no_failsafe(program: &Program, output: RelationId, device: &str, why: Undecided) -> Diagnostic {
    let output = &program.relations[output];
    let (problem, help) = match why {
        Undecided::NoCandidate => ("no fail-safe value", "write a `failsafe` rule that covers every device"),
        Undecided::Conflict => {
            ("several fail-safe values", "give it one, or add `take min` or `take max` to the output")
        }
    };
    Diagnostic::error(format!("device `{device}` has {problem} for `{}`", output.name))
        .at(&program.source, output.span, "each device of this output needs exactly one")
        .help(help)
}
