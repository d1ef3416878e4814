//! How much a program exercises a distributed system, found by running it.

use poletop_language::{Model, Readings};
use poletop_reference::{Reference, Setpoint, Source};

use crate::schema::{OUTPUTS, Sort};
use crate::{World, with_states};

/// Counts of setpoints, on one complete set of readings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Survey {
    pub setpoints: usize,
    /// Not fail-safes.
    pub computed: usize,
    /// Computed, and different when the readings of all *other* sites are drawn again, in one of two tries.
    pub remote: usize,
}

impl World {
    /// # Panics
    /// If the program is refused, which one from [`World::program`] never should be.
    pub fn survey(&self, text: &str, seed: u64) -> Survey {
        let refused = |why| format!("a random program was refused:\n{why}\n{text}");
        self.try_survey(text, seed).unwrap_or_else(|why| panic!("{}", refused(why)))
    }

    pub(crate) fn try_survey(&self, text: &str, seed: u64) -> Result<Survey, poletop_language::Diagnostics> {
        let program = poletop_language::check("random.rules", text)?;
        let model = Model::bind(&program, self.grid())?;
        let reference = Reference::prepare(&program, &model)?;
        let run = |files| {
            let readings = Readings::bind(&program, &model, &files);
            readings.map(|readings| reference.evaluate(&with_states(readings, &program, &model, seed)))
        };
        let first = run(self.complete_readings(seed))?;
        let mut survey = Survey { setpoints: first.setpoints().count(), ..Survey::default() };
        for site in (0..self.members(Sort::Controller).len()).map(Some) {
            let devices =
                OUTPUTS.iter().flat_map(|output| self.members(output.device()).iter().map(move |it| (output, it)));
            let here = devices.filter(|(_, device)| device.site == site);
            let setpoints = here.filter_map(|(output, device)| first.setpoint(output.name, &device.id));
            let computed: Vec<_> = setpoints.filter(|setpoint| setpoint.source == Source::Rule).collect();
            if !computed.is_empty() {
                let redraw = |again| run(self.complete_readings_by_site(|it| if it == site { seed } else { again }));
                let others = [redraw(!seed)?, redraw(!seed ^ 1)?];
                let moves = |it: &&Setpoint| others.iter().any(|run| run.setpoint(it.output, it.device) != Some(**it));
                survey.computed += computed.len();
                survey.remote += computed.iter().filter(moves).count();
            }
        }
        Ok(survey)
    }
}
