//! Saves of a schedule, amid deploys, moves of devices, faults of every kind and lost disks.

use std::sync::Arc;
use std::time::Duration;

use poletop_language::{Sheet, check};
use poletop_record::Saved;
use poletop_scenario::{CALENDAR_S, Happening, ProgramText, Request, Scenario, cells};

use crate::draws::Draws;
use crate::faults::Faults;
use crate::overrides::deploy;
use crate::ranges::WITH_PROGRAMS;
use crate::subject::Subject;
use crate::trial::{add_lull, add_trouble};

const NAME: &str = "allowance";

/// Two spells of trouble, each with its lull. The second finds the rows of the first on the gateways' disks.
/// With `bounds`, the schedule also bounds a fail-safe.
pub fn add(scenario: &mut Scenario, subject: &mut Subject, faults: &Faults, bounds: bool, draws: &mut Draws) {
    let mut plain = subject.program(draws);
    let table = draws.pick(&["inverter", "inverter", "bus", "feeder"]);
    let table = if width_of(table, &plain).is_some() && !subject.ids(table).is_empty() { table } else { "bus" };
    let is_optional = draws.percent(50);
    let is_shared = WITH_PROGRAMS.contains(&scenario.seed);
    let scheduled = |plain: &ProgramText| with_a_schedule(plain, table, is_optional, bounds, is_shared);
    scenario.add(scenario.length, Happening::Operator(deploy(&scheduled(&plain), None)));
    scenario.length += Duration::from_secs(2);
    for _ in 0..2 {
        thaw(scenario);
        let began = scenario.length;
        for step in 0..draws.0.u32(2..9) {
            let request = match if step == 0 { 0 } else { draws.0.u32(..8) } {
                0..4 => draw(table, subject, scenario.length, draws),
                4..6 => deploy(&scheduled(&plain), Some(subject.rewire(draws))),
                _ => match subject.request(&plain, draws) {
                    Request::Deploy { program, grid, leave } => {
                        plain = program;
                        Request::Deploy { program: scheduled(&plain), grid, leave }
                    }
                    other => other,
                },
            };
            scenario.add(scenario.length, Happening::Operator(request));
            let within_ms = draws.pick(&[300, 3_000]);
            scenario.length += draws.ms(1..within_ms);
        }
        add_trouble(began, scenario, faults, draws);
        add_lull(scenario);
    }
}

/// Ends the last lull's freeze now, since the calendar stands still in it.
fn thaw(scenario: &mut Scenario) {
    for event in &mut scenario.events {
        if let Happening::Plant(poletop_scenario::PlantEvent::Freeze { lasting }) = &mut event.happening {
            lasting.get_or_insert(scenario.length - event.at);
        }
    }
}

/// Whether the program lacks the schedule, or the grid one of the file's devices.
pub fn does_not_fit(file: &Sheet, saved: &Saved) -> bool {
    let known = cells(&saved.grid, file.header().next().unwrap_or_default(), ["id"]).concat();
    saved.programs().all(|it| !it.text.contains(NAME))
        || (0..file.row_count()).any(|row| !known.contains(&file.cell(row, 0)))
}

fn width_of(table: &str, program: &ProgramText) -> Option<usize> {
    let program = check(&program.name, &program.text).expect("a subject's programs are valid");
    Some(program.relations[program.relation_named(table)?].columns.len())
}

fn with_a_schedule(
    program: &ProgramText,
    table: &str,
    is_optional: bool,
    bounds: bool,
    is_shared: bool,
) -> ProgramText {
    let Some(width) = width_of(table, program) else { return program.clone() };
    let (device, optional) =
        (format!("{table}(D{})", ", _".repeat(width - 1)), if is_optional { " optional" } else { "" });
    let mut rules = format!("schedule {NAME}({table}; kw: 0..1000) at {table}{optional}.\n");
    // Only an output with a `take` can be shared.
    if !is_shared {
        rules += &format!(
            "output allowed({table}; kw: number) at {table}.\n\
         failsafe allowed(D, 0) if {device}.\n\
         allowed(D, Kw) if {NAME}(D, Kw).\n\
         allowed(D, 2000) if {device}, not {NAME}(D, _).\n"
        );
    }
    if bounds {
        rules += &format!(
            "output granted({table}; kw: number) at {table} take min.\n\
             failsafe granted(D, 600) if {device}.\n\
             granted(D, Kw) if {NAME}(D, Kw).\n\
             granted(D, Most / 3) if {device}, most_allowed(Most).\n\
             most_allowed(max Kw) if {NAME}(_, Kw).\n"
        );
    }
    ProgramText {
        name: program.name.clone(),
        text: if is_shared { format!("{}\n{rules}", program.text) } else { rules + &program.text },
    }
}

/// Rows of any length, with gaps and withdrawals. The calendar is behind the scenario by however long that was frozen.
fn draw(table: &str, subject: &Subject, now: Duration, draws: &mut Draws) -> Request {
    let time = |second| jiff::Timestamp::from_second(CALENDAR_S + second).expect("it is in 2027");
    let (ids, mut text) = (subject.ids(table), format!("{table},from,until,kw\n"));
    for id in if draws.percent(50) { draws.some(&ids, 3) } else { ids } {
        let mut from = draws.0.i64(0..20);
        while from < now.as_secs() as i64 + 30 {
            let until = from + draws.pick(&[1, 3, 3, 10, 60]);
            let kw = if draws.percent(10) { "none".to_owned() } else { draws.0.u32(..1_000).to_string() };
            text += &format!("{id},{},{},{kw}\n", time(from), time(until));
            from = until + draws.pick(&[0, 0, 0, 4]);
        }
    }
    Request::Schedule {
        relation: NAME.into(),
        file: Arc::new(Sheet::parse(NAME.into(), text).expect("it is well formed")),
    }
}
