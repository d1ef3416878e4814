//! Turns a scenario's request into the change that is sent to the keepers, in a real run and in the simulator alike.

use poletop_keeper::{Change, ProgramText};
use poletop_language::leave::{ALL_OTHERS, UNWRITTEN};
use poletop_language::{LIMIT, Number};

use crate::{Override, Overriding, Request};

impl Request {
    /// An override's reason is the request's id, by which a record tells it from others of its name.
    pub fn into_change(self, id: &str) -> Change {
        match self {
            Request::Deploy { program, grid, mut leave } => {
                // A scenario's operator accepts that an output which it does not name is left at its fail-safe.
                leave.insert(ALL_OTHERS.into(), UNWRITTEN.into());
                // A scenario may mean to show what an overloaded board does.
                Change::deploy(Some(ProgramText { name: program.name, text: program.text }), grid.as_ref())
                    .insisting(true)
                    .leaving(leave)
                    .shelving_all()
            }
            Request::Remove(program) => {
                Change::remove(program).leaving([(ALL_OTHERS.into(), UNWRITTEN.into())].into()).shelving_all()
            }
            Request::Put { relation, row } => Change::Put { relation, row, for_s: None, based_on: None },
            Request::PutFile { relation, file } => {
                Change::PutFile { name: format!("{relation}.csv"), relation, text: file.text().to_owned(), for_s: None }
            }
            Request::Schedule { relation, file } => {
                let (name, text) = (format!("{relation}.csv"), file.text().to_owned());
                Change::Schedule {
                    relation,
                    name,
                    text,
                    packed: false,
                    beneath: false,
                    drops_lost: true,
                    unix_s: Some(crate::CALENDAR_S),
                }
            }
            Request::Delete { relation, row } => Change::delete(relation, row),
            Request::Overriding(Overriding::Override(it)) if it.is_a_stop() => Change::Stop { reason: id.into() },
            Request::Overriding(Overriding::Override(Override { name, output, allowed, on, for_s })) => {
                let (at_least, at_most) = (allowed.at_least.map(Number::short), allowed.at_most.map(Number::short));
                let shelve = Vec::from_iter((at_least.is_some() || output != LIMIT).then(|| "*".to_owned()));
                Change::Override { name, output, at_most, at_least, on, for_s, reason: id.into(), shelve }
            }
            Request::Overriding(Overriding::Lift { name }) => Change::lift(name, false),
        }
    }
}
