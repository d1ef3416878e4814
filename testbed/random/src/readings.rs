//! Random readings, as a file for each input that a random program may declare.

use std::collections::BTreeMap;

use poletop_language::{Grid, Model, Number, Program, Readings};

use crate::World;
use crate::dice::Dice;
use crate::schema::{Declared, INPUTS};
use crate::world::{self, Member};

/// Random programs take roots of readings, divide by `X + 3`, and multiply and add them. These make that fault.
const EXTREMES: &[&str] = &["-3", "-3", "-0.000001", "999999999999.999999", "600000000000", "-700000000000"];

impl World {
    /// Half of these lack some readings, and a quarter have values that cause faults.
    pub fn readings(&self, seed: u64) -> Grid {
        let dice = &mut Dice::new("trouble", seed);
        let (missing, extreme) = (dice.pick(&[0, 0, 0, 0, 3, 3, 8, 40]), dice.pick(&[0, 0, 0, 0, 0, 0, 4, 15]));
        self.readings_from(|input, device| {
            let value = |dice: &mut Dice| {
                if dice.percent(extreme) { dice.pick(EXTREMES).into() } else { ordinary_value(input, dice) }
            };
            let values: Vec<_> = input.columns[1..].iter().map(|_| value(dice)).collect();
            (!dice.percent(missing)).then(|| format!("{},{}", device.id, values.join(",")))
        })
    }

    /// An ordinary reading from every device.
    pub fn complete_readings(&self, seed: u64) -> Grid {
        self.complete_readings_by_site(|_| seed)
    }

    /// A device's reading depends only on the seed of its site.
    pub(crate) fn complete_readings_by_site(&self, seed: impl Fn(Option<usize>) -> u64) -> Grid {
        self.readings_from(|input, device| {
            let dice = &mut Dice::new(&format!("{} {}", input.name, device.id), seed(device.site));
            Some(input.columns[1..].iter().fold(device.id.clone(), |row, _| row + "," + &ordinary_value(input, dice)))
        })
    }

    fn readings_from(&self, mut row: impl FnMut(&Declared, &Member) -> Option<String>) -> Grid {
        let mut files = BTreeMap::new();
        for input in INPUTS {
            let rows = self.members(input.device()).iter().filter_map(|device| row(input, device));
            files.insert(input.name.into(), rows.fold(input.header() + "\n", |text, row| text + &row + "\n"));
        }
        world::parse(files)
    }
}

/// Adds a reading of each of the program's states, timers included. A few are missing, and many are at an end of
/// their range, where a timer has run out.
pub fn with_states(mut readings: Readings, program: &Program, model: &Model, seed: u64) -> Readings {
    let dice = &mut Dice::new("states", seed);
    let missing = dice.pick(&[0, 0, 0, 10]);
    for (id, state) in program.relations.iter().enumerate().filter(|(_, relation)| relation.is_state()) {
        for device in model.devices(program, id) {
            let mut value = |range: poletop_language::Bounds| {
                let drawn: Number = dice.amount().parse().expect("an amount is a number");
                dice.pick(&[range.high, range.high, range.low, drawn.min(range.high)])
            };
            let values = state.columns.iter().filter_map(|column| column.range.map(&mut value)).collect();
            if !dice.percent(missing) {
                readings.inputs.entry(state.name.clone()).or_default().insert(device.clone(), values);
            }
        }
    }
    readings
}

fn ordinary_value(input: &Declared, dice: &mut Dice) -> String {
    match input.name {
        "position" => dice.pick(&["0", "1", "1"]).into(),
        "voltage" if dice.percent(70) => dice.pick(&["0.97", "1", "1.02", "1.05", "1.07"]).into(),
        _ => dice.amount(),
    }
}
