//! The live rules of `curtail.rules` in differential-dataflow, on one worker.

use std::cell::RefCell;
use std::rc::Rc;

use differential_dataflow::input::{Input, InputSession};
use poletop_language::Number;
use serde::{Deserialize, Serialize};
use timely::WorkerConfig;
use timely::communication::allocator::{Allocator, thread::Thread};
use timely::dataflow::ProbeHandle;
use timely::worker::Worker;

use crate::curtail::{Feeder, Power};

/// A site, one of its parts, and one of that part's inverters.
pub type Place = (u32, u32, u32);
type Changes = Vec<((Place, Number), isize)>;

/// A reading, with what the static tables say of its inverter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PowerRow {
    pub place: Place,
    pub power: Power,
    pub rated: Number,
    pub shares: bool,
}

pub struct Dataflow {
    /// Both are keyed by feeder.
    pub voltage: InputSession<u64, (usize, Number), isize>,
    pub power: InputSession<u64, (usize, PowerRow), isize>,
    changes: Rc<RefCell<Changes>>,
    probe: ProbeHandle<u64>,
    worker: Worker,
}

impl Dataflow {
    pub fn new(feeders: Vec<Feeder>) -> Dataflow {
        let mut worker = Worker::new(WorkerConfig::default(), Allocator::Thread(Thread::default()), None);
        let (changes, probe) = (Rc::new(RefCell::new(Changes::new())), ProbeHandle::new());
        let sink = changes.clone();
        let (voltage, power) = worker.dataflow::<u64, _, _>(|scope| {
            let (voltage_input, voltage) = scope.new_collection::<(usize, Number), isize>();
            let (power_input, power) = scope.new_collection::<(usize, PowerRow), isize>();
            let sharing = power.clone().filter(|(_, row)| row.shares);
            let peak = voltage.reduce(|_, sorted, peak| peak.extend(sorted.last().map(|(pu, _)| (**pu, 1_isize))));
            // The count keeps a total of zero from vanishing.
            let total =
                sharing.clone().explode(|(feeder, row)| Some((feeder, (row.power.kw.millionths() as isize, 1))));
            let state = peak.join_map(total.count(), move |&feeder, &peak, &(total, _): &(isize, isize)| {
                let (its, total) = (&feeders[feeder], Number::from_millionths(total as i128).ok()?);
                Some((feeder, its.state(peak > its.top, peak, total)?))
            });
            let shared = sharing.join_map(state.flat_map(|state| state), |_, row, state| {
                (row.place, state.limit(row.power, row.rated).map_or(row.rated, |limit| limit.min(row.rated)))
            });
            let exempt = power.filter(|(_, row)| !row.shares).map(|(_, row)| (row.place, row.rated));
            let limit = shared.concat(exempt).consolidate();
            limit.inspect(move |(row, _, change)| sink.borrow_mut().push((*row, *change))).probe_with(&probe);
            (voltage_input, power_input)
        });
        Dataflow { voltage, power, changes, probe, worker }
    }

    /// The limits that have come and gone since the last call.
    pub fn settle(&mut self) -> Changes {
        let next = self.voltage.time() + 1;
        self.voltage.advance_to(next);
        self.power.advance_to(next);
        self.voltage.flush();
        self.power.flush();
        self.worker.step_while(|| self.probe.less_than(&next));
        self.changes.take()
    }
}
