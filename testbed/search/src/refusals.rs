//! Whether the keepers were right to refuse a request.
//!
//! A random program of the second edition is known to be valid only with the first facts. A later fact may, for example,
//! put a fail-safe outside its output's range. That is the one reason to refuse, and the reference decides it.

use poletop_language::{Model, check};
use poletop_record::{Answer, Operation, Record, Replay, Saved};
use poletop_reference::Reference;
use poletop_scenario::{Happening, Request, Scenario};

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
        history[..saved].iter().for_each(|(_, earlier)| _ = replay.apply(earlier));
        replay.apply(request).is_some_and(|saved| match request {
            Request::Schedule { file, .. } => crate::schedules::does_not_fit(file, saved),
            _ => is_invalid_with_its_facts(saved),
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
    let (program, grid) = (scenario.program.clone(), Some(scenario.grid.clone()));
    std::iter::once(Request::Deploy { program, grid, leave: Default::default() }).chain(later).collect()
}

fn is_invalid_with_its_facts(Saved { program, grid }: &Saved) -> bool {
    check(&program.name, &program.text).is_ok_and(|program| {
        !Model::bind(&program, grid).is_ok_and(|model| Reference::prepare(&program, &model).is_ok())
    })
}
