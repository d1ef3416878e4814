//! Finds the tags, envelopes and overrides that a change would overrule. Whoever gave them still relies on them.
//!
//! An override overrules a fact or a schedule at each device that it takes beyond where the reference has those rows hold it.
//! Every change is judged by comparing that before and after. A deploy can also take a device away from an override.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_language::belonging::ids_of;
use poletop_language::{Grid, Model, Number, Program, Role, Value, counted};
use poletop_plan::overrides::{LIMIT, Override, Piece};
use poletop_reference::{Held, Restraint, restraints};

use super::covering::{Finder, open_as_switched};
use crate::job::Shelved;
use crate::ledger::{Content, Edit, Fact, Facts, Schedules, facts};
use crate::printable;

/// It ends each such refusal, so that a client can ask its operator.
pub const HOW_TO_OVERRULE: &str =
    "help: to go ahead, confirm it: with `--yes`, or in the API with `\"shelve\": [\"*\"]`";

/// Of the facts, between the present and the end of every timed row. Each costs a run of the grid.
const MOST_STATES: usize = 8;

/// What is saved, with the time before which a schedule's rows no longer count.
#[derive(Clone, Copy)]
pub struct Orders<'a> {
    pub content: &'a Content,
    pub schedules: &'a Schedules,
    pub now_s: i64,
}

/// What the rows of one fact or schedule lose to one override.
pub struct Overruled {
    pub shelved: Shelved,
    /// Whether the change brings any of those devices under that override, and so moves it.
    pub is_brought_under: bool,
}

/// The devices of one override, each as its table and its id. `None` is all.
type Devices = Option<BTreeSet<(String, String)>>;

/// The restraints of each output, each with the table of its devices, as they are needed.
pub(super) struct Restraints<'a> {
    orders: Orders<'a>,
    by_output: BTreeMap<String, Vec<(Arc<str>, Restraint)>>,
}

/// To lower a `limit` overrules nothing.
pub fn could_overrule(terms: &Override) -> bool {
    terms.allowed.at_least.is_some() || terms.output != LIMIT
}

impl<'a> Restraints<'a> {
    pub fn new(orders: Orders<'a>) -> Restraints<'a> {
        Restraints { orders, by_output: BTreeMap::new() }
    }

    /// To a new override, if it would overrule any rows but those of the facts that its operator has named.
    pub fn objection_to(&mut self, pieces: &[&Piece], is_allowed: impl Fn(&str) -> bool) -> Option<String> {
        let terms = Some(&*pieces[0].of).filter(|terms| could_overrule(terms))?;
        let devices = reach_of(&[pieces.to_vec()], self.orders.content).pop()?;
        let mut overruled = self.overruled_by(terms, &devices);
        overruled.retain(|fact, _| !is_allowed(fact));
        let lines = String::from_iter(
            overruled.iter().map(|(fact, its)| format!("it would {}\n", self.orders.moving(terms, fact, its))),
        );
        (!lines.is_empty()).then(|| lines + HOW_TO_OVERRULE)
    }

    /// By fact or schedule, and then by device, which is `None` if that cannot be told.
    fn overruled_by(&mut self, terms: &Override, devices: &Devices) -> BTreeMap<String, Overruling> {
        let orders = self.orders;
        let all = self.by_output.entry(terms.output.clone()).or_insert_with(|| orders.restraints(&terms.output));
        let mut overruled = BTreeMap::<_, Overruling>::new();
        for (table, Restraint { fact, held }) in all {
            let is_overruled = |Held { device, value, least, most }: &Held| {
                let to = terms.allowed.bound(*value);
                (Some(to) < *least || most.is_some_and(|most| to > most)) && has(devices, table, device)
            };
            if held.as_ref().is_none_or(is_overruled) {
                let (key, value) = held.as_ref().map(|it| ((table.to_string(), it.device.clone()), it.value)).unzip();
                let known = overruled.entry(fact.clone()).or_default().entry(key).or_insert(value);
                *known = value.min(*known);
            }
        }
        overruled
    }
}

/// Each device with the value at which it was held.
type Overruling = BTreeMap<Option<(String, String)>, Option<Number>>;

/// The facts in force, and as they will be when timed rows no longer cover others. A row's end cannot be refused.
fn as_timed_rows_end(facts: &Facts) -> Vec<Facts> {
    let mut timed = Vec::from_iter(facts.lifetimes());
    timed.sort_by_key(|&(ends, _)| ends);
    let covers_a_timed_row = |put: &Fact| {
        let is_beneath = |it: &Arc<Fact>| it.revision < put.revision && it.ends > put.ends;
        facts.timed_rows(put.revision).any(|row| facts.near(&row.relation, &row.key).into_iter().any(is_beneath))
    };
    let uncovering = (0..timed.len()).filter(|&at| covers_a_timed_row(timed[at].1)).take(MOST_STATES);
    let after = |at: usize| facts.without(&Vec::from_iter(timed[..=at].iter().map(|(_, put)| put.revision)));
    [facts.clone()].into_iter().chain(uncovering.chain(timed.len().checked_sub(1)).map(after)).collect()
}

fn has(devices: &Devices, table: &str, id: &str) -> bool {
    devices.as_ref().is_none_or(|all| all.contains(&(table.to_owned(), id.to_owned())))
}

impl Orders<'_> {
    /// It names the device that would move furthest.
    fn moving(self, terms: &Override, fact: &str, overruled: &Overruling) -> String {
        let each = overruled.iter().filter_map(|(device, value)| Some((&device.as_ref()?.1, (*value)?)));
        let distance = |value: Number| (terms.allowed.bound(value).to_f64() - value.to_f64()).abs();
        let Some((device, value)) = each.rev().max_by(|a, b| distance(a.1).total_cmp(&distance(b.1))) else {
            return format!(
                "overrule `{fact}` wherever that holds a device, which the program is too intricate to tell"
            );
        };
        let declares = |it: &Program| Some(it.relations[it.relation_named(fact)?].noun());
        let noun = self.content.programs.checked().iter().find_map(declares).unwrap_or_default();
        let verb = if terms.allowed.bound(value) > value { "raise" } else { "lower" };
        let others = match overruled.len() - 1 {
            0 => String::new(),
            more => format!(", and {} that it holds", counted(more, "other device")),
        };
        format!("{verb} {}, which the {noun} `{fact}` holds at {}{others}", printable(device), value.short())
    }

    fn restraints(self, output: &str) -> Vec<(Arc<str>, Restraint)> {
        let Ok((_, grid)) = self.content.open() else { return Vec::new() };
        let states = as_timed_rows_end(&self.content.facts);
        let of_a_program = |(program, facts): (&Program, &Facts)| {
            let table = Arc::<str>::from(program.table_of(program.output(output)?)?);
            let all = restraints(program, self.model(program, &grid, facts)?, program.relation_named(output)?);
            Some(all.into_iter().map(move |it| (table.clone(), it)))
        };
        let each = self.content.programs.checked().iter().flat_map(|it| states.iter().map(move |facts| (it, facts)));
        each.filter_map(of_a_program).flatten().collect()
    }

    /// Each device of a schedule has two rows: the least of each column in those that are to come, and the most.
    fn model(self, program: &Program, grid: &Grid, rows: &Facts) -> Option<Model> {
        let mut model = Model::bind(program, &facts::apply(program, grid.clone(), rows).ok()?).ok()?;
        for ((name, table), schedule) in &self.schedules.all {
            let is_it = |&id: &usize| {
                let relation = &program.relations[id];
                relation.role == Role::Schedule && program.table_of(relation) == Some(table)
            };
            let Some(id) = program.relation_named(name).filter(is_it) else { continue };
            let columns = Vec::from_iter(program.relations[id].columns[1..].iter().map(|it| it.name.as_str().into()));
            for (device, timetable) in &schedule.timetables {
                let rows = timetable.each_row().filter(|row| row.until > self.now_s);
                let rows = Vec::from_iter(rows.filter_map(|row| row.values_of(&columns)));
                for pick in [Number::min, Number::max].into_iter().filter(|_| !rows.is_empty()) {
                    let cells = (0..columns.len()).filter_map(|at| rows.iter().map(|row| row[at]).reduce(pick));
                    model.rows[id]
                        .push([Value::Text(device.clone())].into_iter().chain(cells.map(Value::Number)).collect());
                }
            }
        }
        Some(model)
    }
}

/// For each override: the devices of its pieces, and those that belong to its rows. The end of a switching cannot be refused, so
/// those count too that will belong once every timed one has ended.
fn reach_of(overrides: &[Vec<&Piece>], content: &Content) -> Vec<Devices> {
    let mut all = Vec::from_iter(overrides.iter().map(|pieces| {
        let covers = pieces.iter().flat_map(|piece| piece.covers());
        let each = covers.flat_map(|it| it.ids.iter().map(|id| (it.table.to_string(), id.to_string())));
        (!pieces.iter().any(|piece| piece.is_everywhere())).then(|| BTreeSet::from_iter(each))
    }));
    let timed = content.facts.lifetimes().filter(|(_, fact)| content.is_switched_by(&fact.relation));
    let (timed, mut later) = (Vec::from_iter(timed.map(|(_, fact)| fact.revision)), None);
    if !timed.is_empty() {
        later.insert(content.clone()).edit(Edit::End(timed), content.planned);
    }
    for (program, grid, topology) in [content].into_iter().chain(&later).filter_map(open_as_switched) {
        let mut finder = Finder::new(&program, &grid, &topology);
        for (pieces, devices) in overrides.iter().zip(&mut all) {
            let rows = BTreeSet::from_iter(pieces.iter().flat_map(|piece| piece.covers()).map(|it| &*it.row));
            let members = rows.into_iter().filter_map(|row| finder.members_of(row)).flatten();
            let Some(devices) = devices else { continue };
            devices.extend(members.map(|(_, table, id)| (table.to_owned(), id.to_owned())));
        }
    }
    all
}

/// What these overrides, each given by its pieces, would overrule after a change and do not now.
pub fn overruled_anew(overrides: &[Vec<&Piece>], [before, after]: [Orders; 2]) -> Vec<Overruled> {
    let overrides = Vec::from_iter(overrides.iter().filter(|pieces| could_overrule(&pieces[0].of)).cloned());
    if overrides.is_empty() {
        return Vec::new();
    }
    let [had, has] = [before, after].map(|it| reach_of(&overrides, it.content));
    let ([mut old, mut new], mut all) = ([before, after].map(Restraints::new), Vec::new());
    for ((pieces, had), devices) in overrides.iter().zip(had).zip(has) {
        let terms = &*pieces[0].of;
        let known = old.overruled_by(terms, &had);
        for (fact, mut its) in new.overruled_by(terms, &devices) {
            let is_new = |device: &Option<(String, String)>| match device {
                Some((table, id)) => !self::has(&had, table, id),
                None => devices.iter().flatten().any(|(table, id)| !self::has(&had, table, id)),
            };
            its.retain(|device, _| is_new(device) || known.get(&fact).is_none_or(|it| !it.contains_key(device)));
            if !its.is_empty() {
                let (owner, name) = (printable(&terms.owner), printable(&terms.name));
                let what = format!("the override {name} would {}. It is {owner}'s", after.moving(terms, &fact, &its));
                all.push(Overruled {
                    is_brought_under: its.keys().any(is_new),
                    shelved: Shelved { fact, what, is_an_order: true },
                });
            }
        }
    }
    all
}

/// The overrides that a deploy would leave without effect at some device: its output is declared `hold`, or its table renamed.
/// The stop is judged by the plan.
pub fn escaped(overrides: &[Vec<&Piece>], [before, after]: [&Content; 2]) -> Vec<Shelved> {
    let declared = |content: &Content, name: &str| {
        let of = |it: &Program| it.output(name).and_then(|output| Some((it.table_of(output)?.to_owned(), output.role)));
        content.programs.checked().iter().find_map(of)
    };
    let escaped = |pieces: &Vec<&Piece>| {
        let terms = Some(&*pieces[0].of).filter(|it| !it.is_a_stop())?;
        let [(old_table, old_role), (table, role)] =
            [declared(before, &terms.output)?, declared(after, &terms.output)?];
        if old_role == Role::Hold || role != Role::Hold && table == old_table {
            return None;
        }
        let ([had, has], (_, grid)) =
            ([before, after].map(|it| reach_of(std::slice::from_ref(pieces), it).remove(0)), after.open().ok()?);
        let mut ids = ids_of(&grid, &table).filter(|id| self::has(&had, &old_table, id));
        let id = printable(ids.find(|id| role == Role::Hold || !self::has(&has, &table, id))?);
        let why =
            if role == Role::Hold { "it is declared `hold`".to_owned() } else { format!("that is now in `{table}`") };
        let Override { name, owner, output, .. } = terms;
        let what = format!("{owner}'s override {name} would no longer bound `{output}` at {id}, since {why}");
        Some(Shelved { fact: name.clone(), what: printable(&what), is_an_order: true })
    };
    overrides.iter().filter_map(escaped).collect()
}
