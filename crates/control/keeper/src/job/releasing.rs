//! Finds the devices that operators' rows hold, as a tag does, and that a change of the programs or the grid model would let go.
//!
//! The reference says where each fact holds each device, before and after. That takes no reading, so it does not depend on the
//! weather or on a preview. Only the pieces of the grid are run that have such rows, or that change.

use std::collections::{BTreeMap, BTreeSet};

use poletop_compiler::{Pieces, Planner};
use poletop_language::{Grid, Kind, Model, Number, Program, Programs, RelationId, Sheet, Take, counted};
use poletop_reference::{Reference, bounds_beside, restraints_by};

use super::Shelved;
use crate::ledger::Content;
use crate::printable;

/// With more rows than this to look around, the whole grid is run, in parts of this size side by side.
const ROWS_AT_ONCE: usize = 4_000;

/// An output, a device, and whether it is its least value that is bounded. That is then negated, so that less is always tighter.
type Side = (String, String, bool);

/// Rows, each given by its relation and its cells.
type Rows<'a> = Vec<(RelationId, Vec<Option<&'a str>>)>;

#[derive(Default)]
struct Bounds {
    by_facts: BTreeMap<(String, Side), Number>,
    /// What the rules that read none of those facts keep each claimed device within, if anything.
    otherwise: BTreeMap<Side, Option<Number>>,
    /// The facts that move a state, each with an output that reads it. Only readings can show what those hold.
    by_states: BTreeSet<(String, String)>,
}

pub(super) fn released(
    before: &Content,
    after: &Content,
    is_wanted: impl Fn(&str) -> bool,
    planner: &mut Planner,
) -> Vec<Shelved> {
    let relations = before.overview().into_iter().flat_map(|it| &it.relations);
    let has_a_put = |name: &&str| is_wanted(name) && before.facts.of(name).iter().any(|it| it.row.is_some());
    let facts = Vec::from_iter(relations.filter(|it| it.kind == Kind::Fact).map(|it| &*it.name).filter(has_a_put));
    let mut by_fact = BTreeMap::<_, Vec<_>>::new();
    for ((fact, (_, device, is_least)), held) in let_go(before, after, &facts, planner).into_iter().flatten() {
        by_fact.entry(fact).or_default().push((device, if is_least { held.negated() } else { held }));
    }
    let shelved = |(fact, all): (String, Vec<(String, Number)>)| {
        let (device, value) = (printable(&all[0].0), all[0].1.short());
        let others = match BTreeSet::from_iter(all.iter().map(|it| &it.0)).len() - 1 {
            0 => String::new(),
            more => format!(", nor {} that they hold", counted(more, "other device")),
        };
        let what =
            format!("Rows of `{fact}` that operators have saved would no longer hold {device} at {value}{others}");
        Shelved { fact, what, is_an_order: true }
    };
    by_fact.into_iter().map(shelved).collect()
}

/// `None` if there is nothing to compare, or if either cannot be opened. The compiler then says why.
fn let_go(
    before: &Content,
    after: &Content,
    facts: &[&str],
    planner: &mut Planner,
) -> Option<BTreeMap<(String, Side), Number>> {
    let models = [before, after].map(|it| it.open().ok().filter(|_| !facts.is_empty()).map(|(_, grid)| grid));
    let (models, texts) = ([models[0].as_ref()?, models[1].as_ref()?], after.programs.checked());
    let is_kept = |program: &Program| texts.iter().any(|it| it.source == program.source);
    let could_lose =
        |it: &&Program| bears_on_an_output(it, facts) && !(is_kept(it) && changed_rows(it, models).is_empty());
    let losers = Vec::from_iter(before.programs.checked().iter().filter(could_lose));
    losers.first()?;
    let are_all_kept = losers.iter().all(|it| is_kept(it));

    let ((olds, old), (news, new)) = (before.open_to_run().ok()?, after.open_to_run().ok()?);
    let (mut search, mut held) = (Search { facts, planner, pieces: Vec::new() }, Bounds::default());
    for program in losers {
        let of_a_fact =
            |name: &&str| Some(rows_of(program, program.relation_named(name)?, old.sheets.get(*name)?, None));
        let rows = if is_kept(program) {
            changed_rows(program, models)
        } else {
            facts.iter().filter_map(of_a_fact).flatten().collect()
        };
        held.add(search.around(olds, program, &old, rows));
    }
    let (mut held, mut left) = (held.by_facts, Bounds::default());
    news.iter().for_each(|program| left.add(search.around(news, program, &new, devices(program, held.keys()))));
    held.retain(|(fact, side), &mut was| {
        // A device that no program sets any more is another check's business.
        let Some(&otherwise) = left.otherwise.get(side) else { return false };
        let is_let_go =
            |&now: &Number| was <= Number::ZERO && now > Number::ZERO || otherwise.is_some_and(|it| now >= it);
        if left.by_states.contains(&(fact.clone(), side.0.clone())) {
            return false;
        }
        let now = left.by_facts.get(&(fact.clone(), side.clone()));
        now.copied().into_iter().chain(otherwise).all(|it| it > was) && now.is_none_or(is_let_go)
    });

    // The rows did not hold what the grid model's own did. Nor what was held as tightly anyway, if the same rules still read them
    // for that device. But any that keeps a device off is relied on.
    let mut by_the_model = Bounds::default();
    olds.iter()
        .for_each(|program| by_the_model.add(search.around(olds, program, models[0], devices(program, held.keys()))));
    let goes_on = |key: &(String, Side)| are_all_kept && left.by_facts.contains_key(key);
    let bites =
        |side: &Side, was: Number| by_the_model.otherwise.get(side).copied().flatten().is_none_or(|it| it > was);
    held.retain(|key, &mut was| {
        by_the_model.by_facts.get(key).is_none_or(|&it| it > was)
            && (was <= Number::ZERO || bites(&key.1, was) || !goes_on(key))
    });
    Some(held)
}

fn bears_on_an_output(program: &Program, facts: &[&str]) -> bool {
    let outputs = (0..program.relations.len()).filter(|&id| program.relations[id].has_setpoints());
    program.relations_behind(outputs).iter().any(|&it| facts.contains(&&*program.relations[it].name))
}

fn rows_of<'a>(program: &Program, relation: RelationId, sheet: &'a Sheet, rows: Option<Vec<usize>>) -> Rows<'a> {
    let columns = Vec::from_iter(program.relations[relation].columns.iter().map(|it| sheet.column(&it.name)));
    let cells = |row| (relation, columns.iter().map(|&column| Some(sheet.cell(row, column?))).collect());
    rows.unwrap_or_else(|| (0..sheet.row_count()).collect()).into_iter().map(cells).collect()
}

/// Those that the program reads otherwise in the two grid models.
fn changed_rows<'a>(program: &Program, models: [&'a Grid; 2]) -> Rows<'a> {
    let mut all = Rows::new();
    for (id, relation) in program.relations.iter().enumerate().filter(|(_, it)| it.kind.is_stored()) {
        let sheets = models.map(|it| it.sheets.get(&relation.name).map(|sheet| &**sheet));
        let mut each = sheets.into_iter().zip(Sheet::difference_of(sheets));
        let [gone, come] = [(); 2].map(|()| {
            BTreeSet::from_iter(
                each.next()
                    .and_then(|(sheet, rows)| Some(rows_of(program, id, sheet?, Some(rows))))
                    .unwrap_or_default(),
            )
        });
        all.extend(gone.symmetric_difference(&come).cloned());
    }
    all
}

fn devices<'a>(program: &Program, held: impl Iterator<Item = &'a (String, Side)>) -> Rows<'a> {
    let row =
        |(_, (output, device, _)): &'a (String, Side)| Some((program.relation_named(output)?, vec![Some(&**device)]));
    held.filter_map(row).collect()
}

struct Search<'a> {
    facts: &'a [&'a str],
    planner: &'a mut Planner,
    /// For the programs that the planner has no index of.
    pieces: Vec<Pieces>,
}

impl Search<'_> {
    /// Of at least the devices that these rows can bear on.
    fn around(&mut self, all: &Programs, program: &Program, grid: &Grid, rows: Rows) -> Bounds {
        if rows.is_empty() {
            return Bounds::default();
        }
        let (grid, run) = (all.grid_of(program, grid), |part: &Grid| Bounds::of(program, part, self.facts));
        let search = |pieces: &mut Pieces| {
            let locate =
                |(relation, cells): &(RelationId, Vec<_>)| pieces.locate(*relation, cells).filter(|it| !it.is_empty());
            let ids =
                (rows.len() <= ROWS_AT_ONCE).then(|| rows.iter().map(locate).collect::<Option<Vec<_>>>()).flatten();
            match ids.and_then(|ids| pieces.around(&grid, ids.into_iter().flatten())) {
                Some(part) => vec![run(&part)],
                None => pieces.divide(&grid, ROWS_AT_ONCE, run),
            }
        };
        let parts = self.planner.with_pieces(program, search).unwrap_or_else(|| {
            if !self.pieces.iter().any(|it| it.are_of(program)) {
                self.pieces.push(Pieces::new(program));
            }
            search(self.pieces.iter_mut().find(|it| it.are_of(program)).expect("they have just been made"))
        });
        let mut bounds = Bounds::default();
        parts.into_iter().flatten().for_each(|part| bounds.add(part));
        bounds
    }
}

impl Bounds {
    fn of(program: &Program, grid: &Grid, facts: &[&str]) -> Option<Bounds> {
        let (model, mut bounds) = (Model::bind(program, grid).ok()?, Bounds::default());
        let ids = Vec::from_iter(facts.iter().filter_map(|name| program.relation_named(name)));
        let claims = (!program.name.is_main()).then(|| Reference::prepare(program, &model).ok()).flatten();
        let signed = |value: Number, is_least| if is_least { value.negated() } else { value };
        for (id, output) in program.relations.iter().enumerate().filter(|(_, it)| it.has_setpoints()) {
            let side = |device: &str, is_least| (output.name.clone(), device.to_owned(), is_least);
            let claimed: Vec<&str> = match &claims {
                Some(reference) => reference.devices(id).collect(),
                None => model.devices(program, id).map(|it| &**it).collect(),
            };
            let others = bounds_beside(program, &model, id, &ids);
            for (device, is_least) in claimed.into_iter().flat_map(|it| [(it, false), (it, true)]) {
                let other =
                    others.get(device).filter(|_| is_least == (output.kind == Kind::Output { take: Some(Take::Max) }));
                bounds.otherwise.insert(side(device, is_least), other.map(|&it| signed(it, is_least)));
            }
            let states = program.relations_behind([id]).into_iter().filter(|&it| !program.relations[it].is_timer());
            let behind_states = program.relations_behind(states.filter_map(|it| program.commands_of(it)));
            let movers = ids.iter().filter(|fact| behind_states.contains(fact));
            bounds.by_states.extend(movers.map(|&fact| (program.relations[fact].name.clone(), output.name.clone())));
            let all = restraints_by(program, model.clone(), id, &ids).into_iter();
            for (fact, held) in all.filter_map(|it| Some((it.fact, it.held?))) {
                for (value, is_least) in [(held.most, false), (held.least, true)] {
                    let side = side(&held.device, is_least);
                    if let Some(value) = value.filter(|_| bounds.otherwise.contains_key(&side)) {
                        bounds.hold((fact.clone(), side), signed(value, is_least));
                    }
                }
            }
        }
        Some(bounds)
    }

    fn hold(&mut self, key: (String, Side), value: Number) {
        self.by_facts.entry(key).and_modify(|known| *known = value.min(*known)).or_insert(value);
    }

    fn add(&mut self, other: Bounds) {
        other.by_facts.into_iter().for_each(|(key, value)| self.hold(key, value));
        self.by_states.extend(other.by_states);
        for (side, bound) in other.otherwise {
            let known = self.otherwise.entry(side).or_default();
            *known = bound.into_iter().chain(*known).min();
        }
    }
}
