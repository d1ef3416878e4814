//! For the fuzz target `control_room`: any bytes as a gateway's page, as far as the rows that would be stored.

use poletop_inspect::api::Periods;
use poletop_language::{Grid, Program};

use crate::collect::{Cursors, fetch};
use crate::deployed::Deployed;
use crate::minute;

/// Gives a function that takes a page from this gateway.
pub fn as_a_gateway(name: &'static str, program: Program, grid: &Grid) -> impl Fn(&[u8]) + use<> {
    let deployed = Deployed::new(1, program, grid).expect("the program fits the grid");
    move |bytes| {
        let ask = |_: &_| Ok(Periods { pages: [(name.to_owned(), hex::encode(bytes))].into(), ..Periods::default() });
        let now = (1_800_000_000_000, 60);
        let keep = |time, pages| {
            minute::rows(time, &[pages], (&deployed, Some(&deployed)), &Default::default(), Default::default());
            Ok(())
        };
        fetch(&deployed, &Cursors::new(), now, ask, |_| false, keep).expect("asking does not fail");
    }
}
