//! What overrides make of a run's setpoints. No rule can read an output, so they come after all the rules.

use std::collections::BTreeSet;

use poletop_language::Number;

use crate::Run;

#[derive(Clone, Debug)]
pub struct Override {
    pub output: String,
    pub devices: BTreeSet<String>,
    pub at_least: Option<Number>,
    pub at_most: Option<Number>,
    pub is_a_stop: bool,
}

impl Run<'_, '_> {
    /// Bounds its setpoints and its lines. Its rows and commands stay what the rules give.
    pub fn under(mut self, overrides: Vec<Override>) -> Self {
        self.overrides = overrides;
        self
    }

    /// Every `at_most` comes after every `at_least`, and so wins. The stops come after all the others.
    pub fn bounded(&self, output: &str, device: &str, value: Number) -> Number {
        let its = self.overrides.iter().filter(|it| it.output == output && it.devices.contains(device));
        [false, true].into_iter().fold(value, |value, are_stops| {
            let these = its.clone().filter(|it| it.is_a_stop == are_stops);
            let raised = these.clone().filter_map(|it| it.at_least).fold(value, Number::max);
            these.filter_map(|it| it.at_most).fold(raised, Number::min)
        })
    }
}
