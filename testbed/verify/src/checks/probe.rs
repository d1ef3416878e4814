//! What `probe.rules` betrays to anyone who watches the devices, with no traces and no reference.
//!
//! A case is a computed `oldest`, `drift` or `edition` that is not an override's bound. They count under `stale`, `phantom` and `mixed_revision`.

use std::collections::BTreeMap;

use poletop_language::Number;
use poletop_plan::Revision;
use poletop_record::{Time, Write};

use crate::ages::Ages;
use crate::cuts::Cuts;
use crate::history::History;
use crate::overrides::Bounds;
use crate::tally::Tallies;

const OUTPUTS: [&str; 3] = ["oldest", "drift", "edition"];
/// Edition N of the program gives N + 10 N + 100 N.
const EDITION_STEP: i64 = 111_000_000;

pub struct Probe<'c> {
    ages: &'c Ages,
    is_probe: bool,
    /// When each stamp was last reported, for those that a frozen device repeated.
    repeated: BTreeMap<Number, Time>,
    /// What one device got first under each revision, other than an override's bound, and so what all must get.
    editions: BTreeMap<Revision, Number>,
}

impl<'c> Probe<'c> {
    pub fn new(Cuts { record, overrides, ages, .. }: &'c Cuts) -> Self {
        let mut probe = Probe { ages, is_probe: false, repeated: BTreeMap::new(), editions: BTreeMap::new() };
        let has_outputs = OUTPUTS.iter().all(|&output| record.plant.writes.contains_key(output));
        let Some(stamps) = record.plant.readings.get("stamp").filter(|_| has_outputs) else { return probe };
        probe.is_probe = true;
        for sample in stamps.devices.values().flat_map(|series| series.iter()) {
            if let Some(&stamp) = sample.values.first().filter(|&&stamp| time(stamp) < sample.at) {
                let last = probe.repeated.entry(stamp).or_default();
                *last = sample.at.max(*last);
            }
        }
        for history in History::all(record).filter(|history| history.output == "edition") {
            let bounds = overrides.of(&history);
            for write in history.computed().filter(|write| !bounds.may_have_given(write)) {
                probe.editions.entry(write.revision).or_insert(write.value);
            }
        }
        probe
    }

    pub fn check(&self, history: &History, bounds: &Bounds, tallies: &mut Tallies) {
        let (tally, judge): (_, fn(&Self, &Write) -> Option<String>) = match history.output {
            _ if !self.is_probe => return,
            "oldest" => (&mut tallies.stale, Probe::oldest),
            "drift" => (&mut tallies.phantom, Probe::drift),
            "edition" => (&mut tallies.mixed_revision, Probe::edition),
            _ => return,
        };
        let untouched = history.computed().filter(|write| !bounds.may_have_given(write));
        untouched.for_each(|write| tally.case(history, write.at, judge(self, write)));
    }

    fn oldest(&self, write: &Write) -> Option<String> {
        let taken = self.repeated.get(&write.value).copied().unwrap_or(time(write.value));
        let until = write.expires.max(write.at);
        (until > taken + self.ages.fresh(write.revision, "stamp"))
            .then(|| format!("shows a reading of {taken}, and was good until {until}"))
    }

    fn drift(&self, write: &Write) -> Option<String> {
        (write.value != Number::ZERO).then(|| format!("is {}: two passes saw different readings", write.value))
    }

    fn edition(&self, write: &Write) -> Option<String> {
        let is_pure = write.value.millionths() % EDITION_STEP == 0 && self.editions[&write.revision] == write.value;
        (!is_pure).then(|| format!("is {} under revision {}: editions were mixed", write.value, write.revision))
    }
}

fn time(stamp: Number) -> Time {
    Time(stamp.millionths().try_into().unwrap_or(0))
}
