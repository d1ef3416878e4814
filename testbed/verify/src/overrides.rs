//! When each override of a run may have been in force, when it must have been, and at which devices.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use poletop_language::belonging::Belonging;
use poletop_language::{Gateways, Grid, Model, Number, Program, Role};
use poletop_plan::Revision;
use poletop_record::{Answer, FaultKind, Operation, OverrideRequest, Record, Saved, Time, Write};
use poletop_scenario::{Override, Overriding, cells};
use rayon::prelude::*;

use crate::checks::convergence::{Unrest, saved_as};
use crate::history::History;
use crate::reach::{Reach, Span};
use crate::stops::stopped_outputs;

/// For an override or a lift to be in force wherever it can reach, as for any other change.
pub const WITHIN: Duration = Duration::from_secs(5);
/// By how much the keepers may overrun a `for`.
const OVERRUN: Duration = Duration::from_secs(2);

pub struct Overrides<'a> {
    pub imposed: Vec<Imposed<'a>>,
    reach: Reach<'a>,
}

/// An override that was not refused.
pub struct Imposed<'a> {
    pub operation: &'a Operation,
    pub terms: Override,
    /// The earliest and the latest that the keepers can have lifted it.
    pub lifted: Span,
    /// For each deploy that it may have met: the leased devices that belonged to its rows, each with its gateway.
    members: BTreeMap<Revision, BTreeMap<String, String>>,
    confirmed: Option<&'a BTreeMap<Arc<str>, Time>>,
}

/// The overrides that may ever have covered one output of one device.
pub struct Bounds<'o, 'a>(Vec<Bound<'o, 'a>>);

struct Bound<'o, 'a> {
    imposed: &'o Imposed<'a>,
    /// When it may first have reached the device.
    arrives: Span,
    /// When its lift may have.
    leaves: Span,
}

impl<'a> Overrides<'a> {
    pub fn new(record: &'a Record) -> Self {
        let mut imposed = Vec::new();
        for OverrideRequest { operation, asked } in &record.run.overrides {
            let (Overriding::Override(terms), false) = (asked, operation.answer == Answer::Refused) else { continue };
            let (lifted, members) =
                (lifted(record, operation, terms), members_by_deploy(record, operation.sent, terms));
            let others = if terms.is_a_stop() { stopped_outputs(record, members.keys().next()) } else { Vec::new() };
            let confirmed = record.plant.obedience.confirmed.get(&operation.request);
            imposed.push(Imposed { operation, terms: terms.clone(), lifted, members, confirmed });
            let other = |(terms, members)| Imposed { operation, terms, lifted, members, confirmed: None };
            imposed.extend(others.into_iter().map(other));
        }
        Overrides { imposed, reach: Reach::by_way_of_hosts(record) }
    }

    pub fn of(&self, history: &History) -> Bounds<'_, 'a> {
        let covering = self.imposed.iter().filter(|it| it.may_cover(history.output, history.device));
        let bounds = covering.map(|imposed| {
            let gone = self.deadline(imposed, history.device, imposed.lifted.1);
            let arrives = (imposed.operation.sent, imposed.confirmed_by(history.device).unwrap_or(Time::NEVER));
            Bound { imposed, arrives, leaves: (imposed.lifted.0, gone) }
        });
        Bounds(bounds.collect())
    }

    /// By when the device must have what the keepers knew of an override at this time.
    pub fn deadline(&self, imposed: &Imposed, device: &str, known: Time) -> Time {
        imposed.gateways_of(device).map(|gateway| self.reach.deadline(gateway, known)).max().unwrap_or(Time::NEVER)
    }

    /// Whether a stop had been asked for, and its lift need not yet have reached this device of another override.
    pub fn may_stop(&self, other: &Imposed, device: &str, at: Time) -> bool {
        let mut stops = self.imposed.iter().filter(|it| it.terms.is_a_stop());
        stops.any(|it| (it.operation.sent..=self.deadline(other, device, it.lifted.1)).contains(&at))
    }

    pub fn unrest(&self) -> impl Iterator<Item = Unrest> {
        let spans = self.imposed.iter().flat_map(|Imposed { operation, lifted: (from, to), .. }| {
            [(operation.sent, operation.answered), (*from, if *to == Time::NEVER { *from } else { *to })]
        });
        spans.filter(|(from, _)| *from != Time::NEVER).map(|(from, to)| Unrest { from, deadline: to + WITHIN })
    }

    /// Those that had been saved before this span, and that nothing can have lifted until its end.
    pub fn throughout(&self, span: Span, revision: Revision) -> Vec<poletop_reference::Override> {
        let for_the_reference = |it: &Imposed| poletop_reference::Override {
            output: it.terms.output.clone(),
            devices: it.devices().filter(|device| it.must_cover(device, revision, span.0)).cloned().collect(),
            at_least: it.terms.allowed.at_least,
            at_most: it.terms.allowed.at_most,
            is_a_stop: it.terms.name == poletop_plan::overrides::STOP,
        };
        self.imposed.iter().filter(|it| it.must_last(span)).map(for_the_reference).collect()
    }

    /// Whether the record cannot tell if some override had to be in force at a device during a lull.
    pub fn are_in_doubt(&self, output: &str, device: &str, span @ (from, to): Span, revision: Revision) -> bool {
        let may_last = |it: &&Imposed| it.operation.sent <= to && from - WITHIN < it.lifted.1;
        let mut possible = self.imposed.iter().filter(may_last).filter(|it| it.may_cover(output, device));
        possible.any(|it| !it.must_last(span) || !it.must_cover(device, revision, from))
    }
}

impl Imposed<'_> {
    /// Some come more than once.
    pub fn devices(&self) -> impl Iterator<Item = &String> {
        self.members.values().flat_map(BTreeMap::keys)
    }

    pub fn confirmed_by(&self, device: &str) -> Option<Time> {
        self.confirmed?.get(device).copied()
    }

    /// The gateway of a device that still belongs under the last deploy, and the first of the deploys that have all given it that.
    /// There is no such deploy if it has been there all along.
    pub fn last_gateway_of(&self, device: &str) -> Option<(&String, Option<Revision>)> {
        let gateway = self.members.values().next_back()?.get(device)?;
        let unbroken = self.members.iter().rev().take_while(|(_, members)| members.get(device) == Some(gateway));
        let (&since, _) = unbroken.last()?;
        Some((gateway, self.members.range(..since).next().map(|_| since)))
    }

    pub fn gateways_of<'s>(&'s self, device: &'s str) -> impl Iterator<Item = &'s String> {
        self.members.values().filter_map(move |members| members.get(device))
    }

    pub fn may_cover(&self, output: &str, device: &str) -> bool {
        self.terms.output == output
            && (self.terms.is_a_stop() || self.members.values().any(|members| members.contains_key(device)))
    }

    /// Whether a named program has ever claimed it among these rows. It stays in the plan when it loses its last claim.
    pub fn had_a_claim(&self, record: &Record, device: &str) -> bool {
        let merged = crate::claims::merged_from(record).into_iter().flat_map(|from| record.revisions.range(from..));
        merged.filter_map(|(_, saved)| members(saved, &self.terms)).any(|it| it.gateways.contains_key(device))
    }

    fn must_cover(&self, device: &str, revision: Revision, at: Time) -> bool {
        self.members.range(..=revision).next_back().is_some_and(|(_, members)| members.contains_key(device))
            || self.confirmed_by(device).is_some_and(|confirmed| confirmed <= at)
    }

    fn must_last(&self, (from, to): Span) -> bool {
        matches!(self.operation.answer, Answer::Saved(_)) && self.operation.answered <= from && to < self.lifted.0
    }
}

impl Bounds<'_, '_> {
    /// Those that had been asked for, and whose lifts need not yet have reached the device.
    fn possible(&self, at: Time) -> impl Iterator<Item = &Override> + Clone {
        self.0.iter().filter(move |it| (it.arrives.0..=it.leaves.1).contains(&at)).map(|it| &it.imposed.terms)
    }

    pub fn may_apply(&self, at: Time) -> bool {
        self.possible(at).next().is_some()
    }

    /// When each of them, and each lift, may have reached the device.
    pub fn arrivals(&self) -> impl Iterator<Item = Span> {
        self.0.iter().flat_map(|it| [(it.arrives.0, it.arrives.1.min(it.leaves.1)), it.leaves])
    }

    pub fn may_come_or_go(&self, at: Time) -> bool {
        self.arrivals().any(|(from, to)| (from..=to).contains(&at))
    }

    /// Whether one of them, or its lift, may have been on its way.
    pub fn were_changing(&self, at: Time) -> bool {
        let mut spans =
            self.0.iter().map(|it| it.imposed).flat_map(|it| [(it.operation.sent, it.operation.answered), it.lifted]);
        spans.any(|(from, to)| from <= at && (at <= to || at - to <= WITHIN))
    }

    pub fn may_cap_at(&self, value: Number, at: Time) -> bool {
        self.possible(at).any(|it| it.allowed.at_most == Some(value))
    }

    /// Whether what was written is a bound of one of them, and so may not be the program's value.
    pub fn may_have_given(&self, write: &Write) -> bool {
        self.possible(write.at).any(|it| [it.allowed.at_least, it.allowed.at_most].contains(&Some(write.value)))
    }

    /// Whether any of them, or none, would turn what the program gave into what was written.
    pub fn may_turn(&self, given: Number, write: &Write) -> bool {
        let floors = self.possible(write.at).filter_map(|it| it.allowed.at_least).filter(|&least| least > given);
        floors
            .chain([given])
            .any(|raised| raised == write.value || raised > write.value && self.may_cap_at(write.value, write.at))
    }
}

fn lifted(record: &Record, imposing: &Operation, terms: &Override) -> Span {
    let is_saved = |operation: &Operation| matches!(operation.answer, Answer::Saved(_));
    let (mut earliest, mut latest) = (Time::NEVER, Time::NEVER);
    for OverrideRequest { operation: lift, asked } in &record.run.overrides {
        let is_void = lift.answer == Answer::Refused || is_saved(lift) && lift.answered < imposing.sent;
        if !is_void && matches!(asked, Overriding::Lift { name } if *name == terms.name) {
            earliest = earliest.min(lift.sent);
            if is_saved(lift) && imposing.answered <= lift.sent {
                latest = latest.min(lift.answered);
            }
        }
    }
    if let Some(lifetime) = terms.for_s.map(|seconds| Duration::from_secs(seconds.into())) {
        // Keepers who find it in the field have only their calendars to go by.
        let may_be_early = record.faults.iter().any(|fault| fault.kind == FaultKind::Clock);
        earliest = earliest.min(imposing.sent + if may_be_early { Duration::ZERO } else { lifetime.mul_f64(0.999) });
        // Their clock stands still while they have no leader.
        let led = Reach::new(record).clear("", (imposing.answered, record.run.end));
        let ends = led.into_iter().map(|(from, to)| (from + lifetime + OVERRUN, to)).find(|(ends, to)| ends <= to);
        latest = latest.min(ends.filter(|_| !may_be_early).map_or(Time::NEVER, |(ends, _)| ends));
    }
    (earliest, if is_saved(imposing) { latest } else { Time::NEVER })
}

/// Under the last deploy that had been acknowledged when it was sent, and all later ones. With a topology or a named program, any change counts as one.
///
/// A stop also covers a device whose output a deploy has dropped, for as long as it stays at the gateway that left it with a value.
fn members_by_deploy(record: &Record, sent: Time, terms: &Override) -> BTreeMap<Revision, BTreeMap<String, String>> {
    let mut programs =
        record.revisions.values().dedup_by(|a, b| a.programs().eq(b.programs())).flat_map(Saved::checked);
    let can_switch = programs.any(|program| program.topology.is_some() || !program.name.is_main());
    let deploys = record.operator.iter().filter(|it| it.verb == "deploy" || can_switch);
    let earlier = deploys.clone().filter(|it| it.answered < sent && it.answer != Answer::Unknown);
    let first = earlier.filter_map(|it| saved_as(record, it)).max();
    let revisions = deploys.filter_map(|it| saved_as(record, it)).filter(|&it| terms.is_a_stop() || Some(it) >= first);
    let (mut all, mut last) = (BTreeMap::new(), Members::default());
    let revisions = Vec::from_iter(revisions.sorted().filter_map(|it| Some((it, record.revisions.get(&it)?))));
    let each: Vec<_> = revisions.par_iter().map(|(_, saved)| members(saved, terms)).collect();
    for ((revision, saved), members) in revisions.into_iter().zip(each) {
        last = members.unwrap_or_else(|| if terms.is_a_stop() { last.still_in(saved) } else { Members::default() });
        all.extend((Some(revision) >= first).then(|| (revision, last.gateways.clone())));
    }
    all
}

#[derive(Default)]
struct Members {
    table: String,
    /// By device.
    gateways: BTreeMap<String, String>,
}

impl Members {
    fn still_in(mut self, Saved { grid, .. }: &Saved) -> Members {
        let (now, ids) = (Gateways::of(grid), BTreeSet::from_iter(cells(grid, &self.table, ["id"]).concat()));
        self.gateways.retain(|id, gateway| ids.contains(&**id) && now.name(&self.table, id) == *gateway);
        self
    }
}

/// `None` if no program has such an output.
fn members(saved: &Saved, terms: &Override) -> Option<Members> {
    saved.checked().iter().filter_map(|program| claimed_members(program, &saved.grid, terms)).reduce(|mut all, more| {
        all.gateways.extend(more.gateways);
        all
    })
}

fn claimed_members(program: &Program, grid: &Grid, terms: &Override) -> Option<Members> {
    let output = program.output(&terms.output)?;
    let Some(table) = program.table_of(output).filter(|_| output.role != Role::Hold) else {
        return Some(Members::default());
    };
    let topology;
    let mut ids = if terms.is_a_stop() {
        cells(grid, table, ["id"]).concat()
    } else {
        topology = poletop_reference::topology(program, grid).ok()?;
        let mut belonging = Belonging::of(program, grid, &topology);
        let rows = terms.on.iter().filter_map(|row| belonging.rows_of(row)).flatten();
        rows.filter(|row| row.0 == table).map(|(_, id)| id).collect()
    };
    // An override reaches these though no program claims them.
    let is_open = output.name == poletop_language::LIMIT || matches!(output.stop, poletop_language::Stop::At(_));
    if !program.name.is_main() && !is_open {
        let model = Model::bind(program, grid).ok()?;
        let reference = poletop_reference::Reference::prepare(program, &model).ok()?;
        ids.retain(|id| reference.failsafe(&output.name, id).is_some());
    }
    let gateways = Gateways::of(grid);
    let gateways = ids.into_iter().map(|id| (id.to_owned(), gateways.name(table, id))).collect();
    Some(Members { table: table.to_owned(), gateways })
}
