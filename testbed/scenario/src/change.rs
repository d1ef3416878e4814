//! Turns a scenario's request into the change that is sent to the keepers, in a real run and in the simulator alike.

use poletop_keeper::{Change, ProgramText};
use poletop_language::leave::{ALL_OTHERS, UNWRITTEN};

use crate::Request;

impl From<Request> for Change {
    fn from(request: Request) -> Change {
        match request {
            Request::Deploy { program, grid, mut leave } => {
                // A scenario's operator accepts that an output which it does not name is left at its fail-safe.
                leave.insert(ALL_OTHERS.into(), UNWRITTEN.into());
                // A scenario may mean to show what an overloaded board does.
                Change::deploy(Some(ProgramText { name: program.name, text: program.text }), grid.as_ref())
                    .insisting(true)
                    .leaving(leave)
                    .shelving_all()
            }
            Request::Put { relation, row } => Change::Put { relation, row, for_s: None },
            Request::PutFile { relation, file } => {
                Change::PutFile { name: format!("{relation}.csv"), relation, text: file.text().to_owned(), for_s: None }
            }
            Request::Delete { relation, row } => Change::delete(relation, row),
        }
    }
}
