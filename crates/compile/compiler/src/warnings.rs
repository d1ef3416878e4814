//! What is legal, but probably not what the operator wants.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use poletop_language::{Diagnostic, Diagnostics, Grid, Kind, Program, RelationId, Role, counted, length_of_time};
use poletop_plan::{Derivation, Rows};

use crate::cost::constants::{BUSY_HOURS, DEFAULT_CORES, FRAMES_PER_S, LEASE_FOR_WIDE_SCOPES_S, OPERATION_CPU_S};
use crate::explain::{
    Bill, DEADLINE_MS, GatewayLoad, LinkModel, Origin, Outlook, Overload, Resource, Slowest, Verdict,
};
use crate::ground::Ground;
use crate::layout::Layout;
use crate::scope::Scope;

/// The share of an output's devices that counts as the whole grid.
const NEARLY_ALL: f64 = 0.9;

pub(crate) const HOW_TO_FIT: &str = "declare the boards' `link`, `kbit_s`, `cores` and `memory_mb` in controller.csv if they are better \
    than this; to deploy it as it is, add --insist";

/// What some scopes add to the warnings. Whether it is worth one depends on the rest of the grid.
#[derive(Clone, Debug, Default)]
pub struct Doubts {
    /// By output, of the setpoints to which no rule applies, whatever the readings: the least device, and how many.
    unruled: BTreeMap<RelationId, (Arc<str>, usize)>,
    /// By output, the one with most setpoints.
    lone_sensors: Vec<LoneSensor>,
}

/// What one district adds to the warnings.
#[derive(Debug)]
pub struct Findings {
    doubts: Doubts,
    /// For each resource, the board that lacks it most, and how many lack it.
    overloaded: Vec<(Overload, usize)>,
    overlong_frame: Option<(String, f64, Origin)>,
    busiest_gateway: Option<GatewayLoad>,
    slowest: Option<Slowest>,
    /// The gateway that exceeds its data plan most, and how many exceed theirs.
    beyond_plans: Option<(Bill, usize)>,
    wide_scope: Option<(String, usize)>,
}

/// The required reading on which most of a scope's setpoints depend.
#[derive(Clone, Debug)]
struct LoneSensor {
    input: RelationId,
    device: Arc<str>,
    output: RelationId,
    setpoints: usize,
}

impl Doubts {
    pub fn of(ground: &Ground, scope: &Scope, gateways: usize) -> Doubts {
        let setpoints = scope.cells.iter().map(|cell| cell.id).filter(|&cell| ground.relation(cell).kind.is_output());
        let unruled = setpoints.filter(|&cell| ground.derivations[cell as usize].is_empty());
        let mut doubts =
            Doubts { lone_sensors: Vec::from_iter(lone_sensor(ground, scope, gateways)), ..Doubts::default() };
        unruled.for_each(|cell| doubts.add_unruled(ground.family(cell).relation, &ground.show_key(cell)[0], 1));
        doubts
    }

    fn sum<'a>(all: impl Iterator<Item = &'a Doubts>) -> Doubts {
        let mut sum = Doubts::default();
        for doubts in all {
            doubts.unruled.iter().for_each(|(&output, (device, count))| sum.add_unruled(output, device, *count));
            for sensor in &doubts.lone_sensors {
                match sum.lone_sensors.iter_mut().find(|it| it.output == sensor.output) {
                    Some(known) if known.setpoints < sensor.setpoints => *known = sensor.clone(),
                    Some(_) => {}
                    None => sum.lone_sensors.push(sensor.clone()),
                }
            }
        }
        sum.lone_sensors.sort_by_key(|sensor| (Reverse(sensor.setpoints), sensor.output));
        sum
    }

    fn add_unruled(&mut self, output: RelationId, device: &Arc<str>, count: usize) {
        let (least, all) = self.unruled.entry(output).or_insert((device.clone(), 0));
        (*least, *all) = (device.min(least).clone(), *all + count);
    }
}

impl Findings {
    pub fn of<'a>(program: &Program, layout: &Layout, doubts: impl Iterator<Item = &'a Doubts>) -> Findings {
        let outlook = Outlook::new(program, layout, None, LinkModel::STANDARD);
        let (overloaded, bills) = (outlook.overloaded(), outlook.beyond_their_plans());
        Findings {
            doubts: Doubts::sum(doubts),
            overloaded: overloaded
                .chunk_by(|a, b| a.resource == b.resource)
                .map(|it| (it[0].clone(), it.len()))
                .collect(),
            overlong_frame: outlook.overlong_frame().map(|(scope, bytes, blame)| (scope.to_owned(), bytes, blame)),
            busiest_gateway: outlook.busiest_gateway(),
            slowest: outlook.slowest(),
            beyond_plans: furthest_beyond_its_plan(bills.iter()).map(|bill| (bill.clone(), bills.len())),
            wide_scope: outlook.wide_scope_on_poor_links(),
        }
    }

    /// Adds the warnings that those of all districts come to. Returns those that break the promises again, as errors.
    pub fn report(program: &Program, grid: &Grid, all: &[&Findings], warnings: &mut Diagnostics) -> Diagnostics {
        let doubts = Doubts::sum(all.iter().map(|it| &it.doubts));
        let each = doubts.unruled.iter();
        warnings.0.extend(each.filter_map(|(&output, (first, count))| unruled(program, output, first, *count)));
        warnings.0.extend(doubts.lone_sensors.iter().filter_map(|sensor| sensor.warning(program, grid)));
        warnings.0.extend(data_plans(program, all).into_iter().chain(wide_scope(program, all)));
        costs(program, all, warnings)
    }
}

fn furthest_beyond_its_plan<'a>(bills: impl Iterator<Item = &'a Bill>) -> Option<&'a Bill> {
    let share = |bill: &Bill| bill.share_of_plan().unwrap_or_default();
    bills.max_by(|a, b| share(a).total_cmp(&share(b)).then(b.gateway.cmp(&a.gateway)))
}

fn data_plans(program: &Program, findings: &[&Findings]) -> Option<Diagnostic> {
    let all = findings.iter().filter_map(|it| it.beyond_plans.as_ref());
    let bill @ Bill { gateway, calm_mb, mb, plan_mb, .. } =
        furthest_beyond_its_plan(all.clone().map(|(bill, _)| bill))?;
    let others = match all.map(|(_, count)| count).sum::<usize>() - 1 {
        0 => String::new(),
        more => format!(" (and so for {})", counted(more, "other gateway")),
    };
    let name = &program.source.name;
    let warning = Diagnostic::warning(format!(
        "under {name}, gateway `{gateway}` would use {mb:.0} MB a month, and its data plan has {}{others}",
        (*plan_mb)?
    ));
    Some(warning.help(match bill.busy_hours_within_plan()? {
        ..=0.0 => format!("even when calm it uses {calm_mb:.0} MB, which only a longer lease can lessen, such as `lease 60 s.`"),
        hours => format!(
            "that is with {BUSY_HOURS} busy hours a day, and the plan has room for {hours:.1}; a slower pace, such as `pace 2 s.`, makes each cost less"
        ),
    }))
}

fn wide_scope(program: &Program, findings: &[&Findings]) -> Option<Diagnostic> {
    let (scope, gateways) = findings.iter().filter_map(|it| it.wide_scope.as_ref()).max_by_key(|it| (it.1, &it.0))?;
    let lease = length_of_time(program.timing.promised_age());
    let warning =
        Diagnostic::warning(format!("a lease of {lease} is short for `{scope}`, which spans areas on poor links"));
    Some(warning.help(format!("any of its {gateways} gateways that is late holds back the leases of all")).help(format!(
        "put the rules that span areas in a program of their own, with a lease of {LEASE_FOR_WIDE_SCOPES_S} s or more, such as `lease 30 s.`"
    )))
}

/// Devices of an output to which no rule applies, whatever the readings.
fn unruled(program: &Program, output: RelationId, first: &str, count: usize) -> Option<Diagnostic> {
    let relation = &program.relations[output];
    // An output with only `failsafe` rules has had its warning.
    if !relation.has_setpoints() || !program.rules.iter().any(|rule| rule.head == output && !rule.failsafe) {
        return None;
    }
    let devices = match count - 1 {
        0 => format!("`{first}`"),
        more => format!("`{first}` and {more} more"),
    };
    let stays = if relation.role == Role::Hold { "is left as it is" } else { "stays at its fail-safe" };
    let warning = Diagnostic::warning(format!("no rule can set `{}` for {devices}", relation.name))
        .at(&program.source, relation.span, format!("it {stays}, whatever the readings"))
        .help("each rule needs a row that is not there: a fact that nobody has put, say, or the sum of an empty group");
    Some(warning)
}

fn lone_sensor(ground: &Ground, scope: &Scope, gateways: usize) -> Option<LoneSensor> {
    let last = scope.last_wanted();
    if gateways < 2 || !ground.relation(last).has_setpoints() {
        return None;
    }
    let output = ground.family(last).relation;
    let setpoints: Vec<bool> = scope.cells.iter().map(|cell| ground.family(cell.id).relation == output).collect();
    // Counting dependants exactly for every sensor would be quadratic, so only the one with most paths is counted.
    let components = scope.components();
    let reads = |cells: &std::ops::Range<usize>| {
        let derivations = &scope.derivations.items[scope.derivations.span(cells.clone())];
        derivations.iter().flat_map(Derivation::reads).map(|read| read as usize)
    };
    let mut paths: Vec<f64> = setpoints.iter().map(|&is_setpoint| f64::from(is_setpoint)).collect();
    for cells in components.iter().rev() {
        let own: f64 = paths[cells.clone()].iter().sum();
        reads(cells).for_each(|read| paths[read] += own);
    }
    let is_needed = |&cell: &usize| ground.relation(scope.cells[cell].id).kind == Kind::Input { optional: false };
    let sensor = (0..paths.len()).rev().filter(is_needed).max_by(|&a, &b| paths[a].total_cmp(&paths[b]))?;
    let mut marked: Vec<bool> = (0..paths.len()).map(|cell| cell == sensor).collect();
    for cells in &components {
        if reads(cells).any(|read| marked[read]) {
            marked[cells.clone()].fill(true);
        }
    }
    let count = marked.iter().zip(&setpoints).filter(|(marked, is_setpoint)| **marked && **is_setpoint).count();
    let sensor = scope.cells[sensor].id;
    let (input, device) = (ground.family(sensor).relation, ground.show_key(sensor).remove(0));
    Some(LoneSensor { input, device, output, setpoints: count })
}

impl LoneSensor {
    /// If its silence would put nearly all of an output's devices into fail-safe.
    fn warning(&self, program: &Program, grid: &Grid) -> Option<Diagnostic> {
        let (input, output) = (&program.relations[self.input], &program.relations[self.output]);
        let devices = grid.sheets.get(&program.relations[output.device_table()?].name)?.row_count();
        (self.setpoints as f64 >= NEARLY_ALL * devices as f64).then(|| {
            let fate = if output.role == Role::Hold { "are left as they are" } else { "fail safe" };
            let (device, count, output) = (&self.device, self.setpoints, &output.name);
            Diagnostic::warning(format!(
                "if `{device}` falls silent, {count} of the {devices} `{output}` setpoints {fate}"
            ))
            .at(&program.source, input.span, "they all could depend on this one reading")
            .help(format!("if the rules can do without it, declare `{}` as `optional`", input.name))
        })
    }
}

/// Adds a warning for each way in which the plan asks too much of the boards that the grid declares. Returns those that
/// break the promises again, as errors.
fn costs(program: &Program, findings: &[&Findings], warnings: &mut Diagnostics) -> Diagnostics {
    let mut unfit = Diagnostics::default();
    let mut report = |title: String, blame: &Origin, label: &str, breaks_promises: bool| {
        let warning = Diagnostic::warning(title)
            .at(&program.source, program.rules[blame.rule].span, label)
            .help("`poletop explain` shows what each board computes and sends");
        unfit.0.extend(breaks_promises.then(|| Diagnostic { is_error: true, ..warning.clone() }.help(HOW_TO_FIT)));
        warnings.push(warning);
    };
    let mut overloaded = BTreeMap::<Resource, (&Overload, usize)>::new();
    for (board, count) in findings.iter().flat_map(|it| &it.overloaded) {
        let (worst, all) = overloaded.entry(board.resource).or_insert((board, 0));
        *all += count;
        if board.needs / board.has > worst.needs / worst.has {
            *worst = board;
        }
    }
    for &(worst, count) in overloaded.values() {
        let others =
            if count > 1 { format!(" (and so for {})", counted(count - 1, "other board")) } else { String::new() };
        let label = match worst.resource {
            Resource::Cpu => "most is computed for this rule",
            Resource::Memory => "most is stored for this rule",
            Resource::Link | Resource::Ceiling | Resource::Bytes | Resource::Frames => "most is sent for this rule",
        };
        report(format!("{worst}{others}"), &worst.blame, label, worst.resource.is_vital());
    }
    let gateways = findings.iter().filter_map(|it| it.busiest_gateway.as_ref());
    if let Some(GatewayLoad { gateway, operations, blame: Some(blame), .. }) =
        gateways.max_by(|a, b| a.operations.total_cmp(&b.operations))
    {
        let cores = FRAMES_PER_S * operations * OPERATION_CPU_S;
        if cores > DEFAULT_CORES {
            let title =
                format!("gateway `{gateway}` could need {cores:.3} of a core, and is taken to have {DEFAULT_CORES}");
            report(title, blame, "most is computed for this rule", true);
        }
    }
    let overlong = findings.iter().filter_map(|it| it.overlong_frame.clone());
    if let Some((scope, bytes, blame)) = overlong.max_by(|a, b| a.1.total_cmp(&b.1)) {
        let [size, most] = [bytes, Rows::MOST_BYTES as f64].map(|bytes| bytes / 1e6);
        let title = format!("`{scope}` can need a frame of {size:.1} MB, and no link carries one of over {most:.1} MB");
        report(title, &blame, "most is sent for this rule", true);
    }
    // A board with too little CPU is slow too, and there is no need to say so twice. A narrow link may also be a slow one.
    let slowest = findings.iter().rev().filter_map(|it| it.slowest.as_ref());
    let slowest = slowest.max_by(|a, b| a.delay.oldest_reading_ms().total_cmp(&b.delay.oldest_reading_ms()));
    let slowest = slowest.filter(|_| !overloaded.contains_key(&Resource::Cpu));
    if let Some(slowest) = slowest.filter(|it| it.verdict != Verdict::InTime) {
        let (scope, delay, fails_safe) = (&slowest.scope, slowest.delay, slowest.verdict == Verdict::FailsSafe);
        let (hops, ms) = (delay.hops, delay.paced_ms - delay.by_pace_ms);
        let (age, most) = (delay.oldest_reading_ms(), delay.most_age_ms);
        let title = match fails_safe {
            true => format!("`{scope}` would fail safe: its readings can be {age:.0} ms old, and {most} is the most"),
            false => format!("`{scope}` can take {hops} hops and {ms:.0} ms, and the deadline is {DEADLINE_MS} ms"),
        };
        report(title, &slowest.blame, "most is sent for this rule", fails_safe);
        // An overfull link is too slow for any lease.
        if fails_safe
            && most == program.timing.promised_age().as_millis() as f64
            && !overloaded.contains_key(&Resource::Link)
        {
            let help = format!("its lease is too short for its links: try `lease {} s.`", (2.0 * age / 1e3).ceil());
            for last in [warnings.0.last_mut(), unfit.0.last_mut()].into_iter().flatten() {
                *last = last.clone().help(help.clone());
            }
        }
    }
    unfit
}
