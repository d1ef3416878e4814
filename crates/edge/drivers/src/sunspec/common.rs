//! What a device says of itself in model 1.

use std::ops::Range;

use anyhow::Result;
use sunspec::models::model1::Model1;

use super::reader::Reader;
use crate::identity::text_of;
use crate::modbus::Turn;

pub const MODEL: u16 = 1;
const SERIAL_NUMBER: Range<u16> = Model1::SN.offset..Model1::SN.offset + Model1::SN.length;

/// Which of a list of models is the common one of the equipment that is read. A logger may give its own first, and each device's
/// before that device's other models. `None` if the list has no such equipment.
pub fn position_among(models: &[u16]) -> Option<usize> {
    let of_an_inverter = models.iter().position(|model| matches!(model, 100..200 | 700..800));
    let first = of_an_inverter.or_else(|| models.iter().position(|model| matches!(model, 200..300)))?;
    models[..first].iter().rposition(|&model| model == MODEL)
}

#[derive(Default)]
pub struct Common {
    /// The offset from which the device has been found to give the model.
    given_from: Option<u16>,
    /// Its maker, model, version and serial number, as far as it gave them when they were last not blank.
    texts: Option<Vec<String>>,
}

impl Common {
    /// It is empty if the device has none. If any of its texts has changed, so may its ratings and its models have.
    pub async fn serial_number(&mut self, reader: &mut Reader, turn: &mut Turn<'_>) -> Result<String> {
        let Some(words) = self.read(reader, turn).await? else { return Ok(String::new()) };
        let spans = [Model1::MN.offset, Model1::MD.offset, Model1::OPT.offset, Model1::VR.offset, SERIAL_NUMBER.start];
        let ends = spans.into_iter().skip(1).chain([SERIAL_NUMBER.end]);
        let mut texts =
            Vec::from_iter(spans.into_iter().zip(ends).map(|(at, end)| text_of(&words[at.into()..end.into()])));
        if texts.iter().any(|text| !text.is_empty())
            && self.texts.replace(texts.clone()).is_some_and(|old| old != texts)
        {
            return Err(reader.note_change());
        }
        Ok(texts.pop().unwrap_or_default())
    }

    /// By offset. A device that takes only short reads is asked for the serial number alone.
    async fn read(&mut self, reader: &mut Reader, turn: &mut Turn<'_>) -> Result<Option<Vec<u16>>> {
        if !reader.has_room_for(MODEL, SERIAL_NUMBER.end) {
            return Ok(None);
        }
        for from in self.given_from.map_or(vec![0, SERIAL_NUMBER.start], |from| vec![from]) {
            let span = from..SERIAL_NUMBER.end;
            let words = match self.given_from {
                Some(_) => Some(reader.read_span(turn, MODEL, &span).await?),
                None => reader.try_span(turn, MODEL, &span).await?.ok(),
            };
            if let Some(words) = words {
                self.given_from = Some(from);
                return Ok(Some([vec![0; from.into()], words].concat()));
            }
        }
        Ok(None)
    }
}
