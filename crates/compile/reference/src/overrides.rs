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
}

impl Run<'_, '_> {
    /// Bounds its setpoints and its lines. Its rows and commands stay what the rules give.
    pub fn under(mut self, overrides: Vec<Override>) -> Self {
        self.overrides = overrides;
        self
    }

    /// Every `at_most` comes after every `at_least`, and so wins.
    pub fn bounded(&self, output: &str, device: &str, value: Number) -> Number {
        let its = self.overrides.iter().filter(|it| it.output == output && it.devices.contains(device));
        let raised = its.clone().filter_map(|it| it.at_least).fold(value, Number::max);
        its.filter_map(|it| it.at_most).fold(raised, Number::min)
    }
}
