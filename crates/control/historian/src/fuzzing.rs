//! For the fuzz targets `control_room` and `disks`: any bytes as a gateway's page, as far as the rows that would be stored,
//! or as one of the historian's files.

use std::path::Path;

use poletop_inspect::api::Periods;
use poletop_language::{Grid, Program};

use crate::alarms::Book;
use crate::collect::{Cursors, fetch};
use crate::deployed::Deployed;
use crate::minute;
use crate::store::Time;

/// Gives a function that takes a page from this gateway. It is read as the historian's own copy of some pages too.
pub fn as_a_gateway(name: &'static str, program: Program, grid: &Grid) -> impl Fn(&[u8]) + use<> {
    let deployed = Deployed::new(1, program.into(), grid).expect("the program fits the grid");
    move |bytes| {
        let ask = |_: &_| Ok(Periods { pages: [(name.to_owned(), hex::encode(bytes))].into(), ..Periods::default() });
        let now = (1_800_000_000_000, 60);
        let keep = |time, pages| {
            minute::rows(time, &[pages], (&deployed, Some(&deployed)), &Default::default(), Default::default());
            Ok(())
        };
        if let Ok(pages) = postcard::from_bytes(bytes) {
            keep(Time(now.0), pages).expect("keeping does not fail");
        }
        fetch(&deployed, &Cursors::new(), now, ask, |_| false, keep).expect("asking does not fail");
    }
}

pub fn as_the_log_of_alarms(path: &Path, bytes: &[u8]) {
    std::fs::write(path, bytes).expect("the folder is there");
    let book = Book::open(path).expect("damage is passed over");
    drop((book.alarms(), book.events(usize::MAX, usize::MAX)));
}
