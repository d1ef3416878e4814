//! Whether the keepers were right to refuse a request.
//!
//! A random program of the second edition is known to be valid only with the first facts. A later fact may, for example,
//! put a fail-safe outside its output's range. The reference decides that. Another reason to refuse is that a stop may
//! hold an output which the change would let go: by declaring it `hold`, or by dropping it where no program has ever claimed it.
//! The last is that it would lose a state which another program has not caught up with.
//! Where programs come and go, a request may also be about one that is not there.

use poletop_language::{LIMIT, Model, Program, Relation, Role, Stop};
use poletop_record::{Answer, Operation, OverrideRequest, Record, Replay, Saved};
use poletop_reference::Reference;
use poletop_scenario::{Happening, Overriding, Request, Scenario, cells};

/// Whether the request would have made some revision invalid that may have been in force while it was being judged.
pub fn is_right(scenario: &Scenario, record: &Record, refused: &Operation) -> bool {
    let requests = requests_of(scenario);
    let sent = || record.operator.iter().zip(&requests);
    assert!(sent().all(|(operation, request)| operation.what == request.to_string()), "requests are sent in order");
    let find = |id: &str| sent().find(|(operation, _)| operation.request == id);
    let history: Vec<_> = record.run.history.iter().flatten().filter_map(|entry| find(&entry.request)).collect();
    let Some((_, request)) = find(&refused.request) else { return false };

    let was_saved_before = |it: &Operation| matches!(it.answer, Answer::Saved(_)) && it.answered < refused.sent;
    let fewest = history.iter().rposition(|(it, _)| was_saved_before(it)).map_or(0, |last| last + 1);
    let most = history.iter().take_while(|(it, _)| it.sent <= refused.answered).count();
    (fewest..=most).any(|saved| {
        let mut replay = Replay::default();
        let earlier = Vec::from_iter(history[..saved].iter().filter_map(|(_, it)| replay.apply(it).cloned()));
        let is_about_nothing = match request {
            Request::Remove(name) => replay.programs().all(|program| program.name != *name),
            Request::Put { relation, .. } | Request::Delete { relation, .. } => {
                let declares = |program: &Program| program.relation_named(relation).is_some();
                !replay.programs().any(declares) && crate::teams::is_a_fact_of_some_edition(relation, scenario)
            }
            _ => false,
        };
        is_about_nothing
            || replay.apply(request).is_some_and(|saved| match request {
                Request::Schedule { file, .. } => crate::schedules::does_not_fit(file, saved),
                _ => {
                    is_invalid_with_its_facts(saved)
                        || escapes_a_stop(saved, record, refused)
                        || may_be_stopped(record, refused) && drops_an_unclaimed_device(&earlier, saved)
                        || earlier.last().is_some_and(|before| loses_a_state([before, saved], record, refused))
                }
            })
    })
}

/// In the order in which they are sent.
fn requests_of(scenario: &Scenario) -> Vec<Request> {
    let mut events: Vec<_> = scenario.events.iter().collect();
    events.sort_by_key(|event| event.at);
    let later = events.into_iter().filter_map(|event| match &event.happening {
        Happening::Operator(request) if !matches!(request, Request::Overriding(_)) => Some(request.clone()),
        _ => None,
    });
    scenario.first_deploys().into_iter().chain(later).collect()
}

pub fn is_invalid_with_its_facts(saved: &Saved) -> bool {
    saved.checked().iter().any(|program| {
        !Model::bind(program, &saved.grid).is_ok_and(|model| Reference::prepare(program, &model).is_ok())
    })
}

fn escapes_a_stop(saved: &Saved, record: &Record, refused: &Operation) -> bool {
    let relations = |saved: &Saved| saved.checked().into_iter().flat_map(|it| it.relations);
    let mut overrides = record.run.overrides.iter().filter(|it| it.operation.sent <= refused.answered);
    let stopped = record.revisions.values().flat_map(relations).filter(is_always_stopped);
    let stopped = Vec::from_iter(stopped.map(|it| it.name));
    overrides.any(|it| matches!(&it.asked, Overriding::Override(terms) if terms.is_a_stop()))
        && relations(saved).any(|it| it.role == Role::Hold && stopped.contains(&it.name))
}

fn may_be_stopped(record: &Record, refused: &Operation) -> bool {
    let all = || record.run.overrides.iter();
    let is_lifted = |stop: &Operation, of: &str| {
        all().any(|OverrideRequest { operation: lift, asked }| {
            matches!((asked, lift.answer), (Overriding::Lift { name }, Answer::Saved(_)) if name == of)
                && stop.answered <= lift.sent
                && lift.answered < refused.sent
        })
    };
    all().any(|OverrideRequest { operation, asked }| {
        matches!(asked, Overriding::Override(terms) if terms.is_a_stop() && !is_lifted(operation, &terms.name))
            && operation.answer != Answer::Refused
            && operation.sent <= refused.answered
    })
}

/// A stop reaches such a device only while some program declares the output. One that was ever claimed stays in the plan.
fn drops_an_unclaimed_device(earlier: &[Saved], after: &Saved) -> bool {
    let Some(before) = earlier.last() else { return false };
    let has_claimed = |saved: &Saved, output: &str, device: &str| {
        saved.checked().iter().filter(|it| it.output(output).is_some()).any(|program| {
            let model = Model::bind(program, &saved.grid).ok();
            let reference = model.as_ref().and_then(|model| Reference::prepare(program, model).ok());
            reference.is_some_and(|it| it.failsafe(output, device).is_some())
        })
    };
    let is_dropped = |it: &&Relation| after.checked().iter().all(|program| program.output(&it.name).is_none());
    before.checked().iter().any(|program| {
        program.relations.iter().filter(|it| is_always_stopped(it)).filter(is_dropped).any(|output| {
            let Some(table) = program.table_of(output) else { return false };
            let mut devices = cells(&before.grid, table, ["id"]).into_iter();
            devices.any(|[id]| {
                after.grid.find(table, "id", id).is_some()
                    && !earlier.iter().any(|it| has_claimed(it, &output.name, id))
            })
        })
    })
}

fn is_always_stopped(output: &Relation) -> bool {
    matches!(output.stop, Stop::At(_)) || output.name == LIMIT && output.role == Role::Plain
}

/// Whether it drops one that has left its start at some device, where another program's namesake has other values.
fn loses_a_state(revisions: [&Saved; 2], record: &Record, refused: &Operation) -> bool {
    let states = |saved: &Saved| {
        Vec::from_iter(saved.checked().into_iter().flat_map(|it| it.relations).filter(Relation::is_state))
    };
    let ([before, after], own_name) =
        (revisions.map(states), |it: &Relation| it.name.rsplit('.').next().map(str::to_owned));
    let row = |state: &Relation, device: &str| {
        let input = record.plant.readings.get(&state.name)?;
        let sample = input.devices.get(device)?.latest(refused.answered)?;
        let value = |name| Some(sample.values[input.columns.iter().position(|it| it == name)?]);
        state.columns[1..].iter().map(|it| value(&it.name)).collect::<Option<Vec<_>>>()
    };
    before.iter().filter(|old| after.iter().all(|it| it.name != old.name)).any(|old| {
        let starts = Vec::from_iter(old.columns.iter().filter_map(|it| it.start));
        let mut devices = record.plant.readings.get(&old.name).into_iter().flat_map(|it| it.devices.keys());
        devices.any(|device| {
            let Some(own) = row(old, device).filter(|own| *own != starts) else { return false };
            after.iter().any(|heir| own_name(heir) == own_name(old) && row(heir, device).as_ref() != Some(&own))
        })
    })
}
