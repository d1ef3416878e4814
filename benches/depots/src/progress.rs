//! Totals, each printed as `NAME TOTAL` whenever it has grown.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{io, thread};

const PRINT_EVERY: Duration = Duration::from_millis(5);

#[derive(Clone, Default)]
pub struct Progress(Arc<Mutex<BTreeMap<Total, usize>>>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Total {
    /// Gateways whose slice of this revision has reached their area's first depot.
    Stocked(u64),
    /// Those whose schedules have, counted again for each save.
    Scheduled,
    /// Those for which it has a stop.
    Stopped,
    /// Gateways that have been sent a permit.
    Permitted,
    /// Holders that have said that they have let go.
    LetGo,
    /// Gateways that the historian has asked for their past.
    Recalled,
}

impl Progress {
    pub fn add(&self, total: Total, count: usize) {
        *self.0.lock().expect("no thread panics").entry(total).or_default() += count;
    }

    pub fn print_until_input_ends(&self) {
        let input = thread::spawn(|| io::copy(&mut io::stdin(), &mut io::sink()));
        let mut printed = BTreeMap::new();
        println!("started 1");
        while !input.is_finished() {
            thread::sleep(PRINT_EVERY);
            let totals = self.0.lock().expect("no thread panics").clone();
            for (total, count) in totals.iter().filter(|&(total, count)| printed.get(total) != Some(count)) {
                match total {
                    Total::Stocked(revision) => println!("stocked-{revision} {count}"),
                    Total::Scheduled => println!("scheduled {count}"),
                    Total::Stopped => println!("stopped {count}"),
                    Total::Permitted => println!("permitted {count}"),
                    Total::LetGo => println!("let-go {count}"),
                    Total::Recalled => println!("recalled {count}"),
                }
            }
            printed = totals;
        }
    }
}
