//! No output returns to a value on readings older than those that made it leave.
//!
//! A case is a computed setpoint that the output has had before, and has left for another within the life of a reading. No
//! reading of its cut may be older than the same one in the cut of that other. It is unchecked if either cut is not known.

use std::sync::Mutex;

use poletop_protocol::Remote;
use rustc_hash::FxHashMap;

use super::MAX_AGE;
use crate::cuts::{Cuts, Origin};
use crate::grants::Computed;
use crate::history::History;
use crate::tally::Tally;

pub struct Reversals<'c, 'a> {
    cuts: &'c Cuts<'a>,
    /// Many outputs share each pair of cuts.
    compared: Mutex<FxHashMap<[Remote; 2], Option<String>>>,
}

impl<'c, 'a> Reversals<'c, 'a> {
    pub fn new(cuts: &'c Cuts<'a>) -> Self {
        Reversals { cuts, compared: Mutex::default() }
    }

    /// `computed` has all the output's computed setpoints, in order.
    pub fn check(&self, history: &History, computed: &[Computed], tally: &mut Tally) {
        // An override moves a value with no new readings.
        let bounds = self.cuts.overrides.of(history);
        for (at, back) in computed.iter().enumerate().take_while(|(_, it)| bounds.count_by(it.write.at) == 0) {
            let value = back.write.value;
            let mut recent = computed[..=at].windows(2).rev().take_while(|it| back.write.at - it[1].write.at < MAX_AGE);
            // A new revision, or the end of a fail-safe, writes the same value again. That is no return.
            let Some([_, away]) = recent.find(|it| it[0].write.value == value) else { continue };
            if away.write.value == value {
                continue;
            }
            let Some((left_on, back_on)) = away.written_on().zip(back.written_on()) else {
                tally.unchecked += 1;
                continue;
            };
            let left = away.write.at;
            let wrong = self
                .older_reading(left_on, back_on)
                .map(|it| format!("left {value} at {left}, and went back to it on {it}"));
            tally.case(history, back.write.at, wrong);
        }
    }

    /// Names a reading that is older in the second cut than in the first.
    fn older_reading(&self, first: &Origin, second: &Origin) -> Option<String> {
        let ((_, newest), (oldest, _)) = first.summary.taken.zip(second.summary.taken)?;
        if newest <= oldest {
            return None;
        }
        let pair = [first.cut, second.cut];
        if let Some(known) = self.compared.lock().expect("no holder panics").get(&pair) {
            return known.clone();
        }
        let (mut taken, mut older) = (FxHashMap::default(), None);
        self.cuts.visit(first.cut, &mut |part, reading| {
            let (input, _) = &part.inputs[reading.input];
            taken.insert((input.name.clone(), input.device.clone()), reading.at);
        });
        self.cuts.visit(second.cut, &mut |part, reading| {
            let (input, _) = &part.inputs[reading.input];
            if let Some(later) = taken.get(&(input.name.clone(), input.device.clone())).filter(|&&at| reading.at < at) {
                older = Some(format!("the {} of {} at {}, not {later}", input.name, input.device, reading.at));
            }
        });
        self.compared.lock().expect("no holder panics").insert(pair, older.clone());
        older
    }
}
