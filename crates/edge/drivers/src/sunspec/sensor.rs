//! Chooses which model of measurements to read, where a device has several and fills in only some of each.

use std::time::Duration;

use anyhow::{Context, Result};

use super::forms::{FORMS, Form};
use super::measurements::{Frame, Fullness};
use super::quirks::Quirk;
use super::reader::Reader;
use crate::modbus::{Turn, if_given, is_unanswered};
use crate::now;

const NO_FORM: &str = "it has none of the models 701, 101 to 103, 111 to 113, 201 to 204 and 211 to 214";
/// How often the other models are looked at, while the chosen one has never given everything.
const COMPARISON: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Sensor {
    /// With the most that it has ever given. So a glitch or a night does not unseat it.
    chosen: Option<(&'static Form, Fullness)>,
    comparison_due: Duration,
}

impl Sensor {
    pub async fn measure(&mut self, reader: &mut Reader, turn: &mut Turn<'_>) -> Result<Frame> {
        let best = FORMS.iter().find(|form| reader.has(form.model)).context(NO_FORM)?;
        let (chosen, fullness) = self.chosen.get_or_insert((best, Fullness::default()));
        let mut outcome = read(reader, turn, chosen).await;
        *fullness = outcome.as_ref().map(Frame::fullness).unwrap_or_default().max(*fullness);
        if fullness.is_whole() || now() < self.comparison_due || outcome.as_ref().is_err_and(is_unanswered) {
            return outcome;
        }
        self.comparison_due = now() + COMPARISON;
        // A meter that is listed after an inverter measures the whole house.
        let is_rival =
            |it: &&Form| reader.has(it.model) && it.model != chosen.model && it.is_a_meter == best.is_a_meter;
        for rival in Vec::from_iter(FORMS.iter().filter(is_rival)) {
            if let Some(frame) = if_given(read(reader, turn, rival).await)?.filter(|it| it.fullness() > *fullness) {
                (*chosen, *fullness, outcome) = (rival, frame.fullness(), Ok(frame));
                reader.quirks.insert(Quirk::IncompleteMeasurements);
            }
        }
        outcome
    }
}

async fn read(reader: &mut Reader, turn: &mut Turn<'_>, form: &'static Form) -> Result<Frame> {
    Ok(Frame { form, block: reader.read(turn, &form.wanted()).await?.context(NO_FORM)? })
}
