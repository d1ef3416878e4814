//! The inputs that the programs declare. A gateway's assignment names only those that some rule reads, and operators can watch any.

use std::collections::HashMap;
use std::time::Duration;

use poletop_operator::api::Programs;
use poletop_plan::vocabulary::{POWER, VOLTAGE};

/// The longest `fresh` of each, by its name.
#[derive(Default, PartialEq)]
pub struct Declared(HashMap<String, Duration>);

impl Declared {
    /// Shadows count too.
    pub fn by(programs: Programs) -> Declared {
        let texts = programs.programs.into_values().flat_map(|it| [it.in_force, it.shadow]).flatten();
        let relations = texts.filter_map(|text| text.checked().ok()).flat_map(|program| program.relations);
        let mut all = HashMap::<_, Duration>::new();
        for input in relations.filter(|it| it.kind.is_input()) {
            let longest = all.entry(input.name).or_default();
            *longest = input.fresh.unwrap_or_default().max(*longest);
        }
        Declared(all)
    }

    /// `None` if nobody can ask for it. The history takes every device's power and voltage.
    pub fn fresh(&self, input: &str) -> Option<Duration> {
        self.0.get(input).copied().or([POWER, VOLTAGE].contains(&input).then_some(Duration::ZERO))
    }
}
