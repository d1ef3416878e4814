//! Finds a device's models, and reads its ratings and measurements.
//!
//! The `sunspec` crate supplies the offsets. Its client is not used, because it panics on a short answer.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use poletop_number::Number;
use sunspec::models::model120::Model120;
use sunspec::models::model121::Model121;
use sunspec::models::model122::Model122;
use sunspec::models::model123::Model123;
use sunspec::models::model702::Model702;
use sunspec::models::model704::Model704;
use sunspec::{FixedSize, Model, Point, SUNS_IDENTIFIER, Value};
use tokio_modbus::ExceptionCode;

use super::measurements::{FORMS, Frame};
use crate::grid::is_blank;
use crate::modbus::{Table, Turn, if_given, refusal};

const BASES: [u16; 3] = [40_000, 0, 50_000];
const END_OF_MODELS: u16 = 0xffff;
/// A broken device could make the list endless.
const MOST_MODELS: usize = 64;

/// Some of a model's registers. They come in one request, because some devices change a scale factor with its value.
#[derive(Clone, Debug)]
pub struct Block {
    pub model: u16,
    /// The address of offset 0.
    pub address: u16,
    /// By offset. Those before the first that was read are 0.
    pub words: Vec<u16>,
}

impl Block {
    /// A point that the standard makes optional.
    pub fn optional<M: Model, T>(&self, point: Point<M, Option<T>>) -> Option<T>
    where
        Option<T>: Value,
    {
        point.from_data(&self.words).ok().flatten()
    }

    /// A point that the standard requires, and a device may still leave out.
    pub fn required<M: Model, T: FixedSize>(&self, point: Point<M, T>) -> Option<T> {
        point.from_data(&self.words).ok().filter(|value| !value.is_invalid())
    }
}

#[derive(Default)]
pub struct Models {
    /// The address and length of each model's body.
    places: BTreeMap<u16, (u16, u16)>,
    /// What each model of ratings and settings last gave.
    ratings: BTreeMap<u16, Block>,
    pub max_kw: Option<Number>,
    pub max_kvar: Option<Number>,
}

impl Models {
    pub async fn discover(turn: &mut Turn<'_>) -> Result<Models> {
        let (mut models, mut address) = (Models::default(), Self::find_first(turn).await?);
        for _ in 0..MOST_MODELS {
            let (model, length) = match turn.read(Table::Holding, address, 2).await {
                Ok(header) if header[0] != END_OF_MODELS && header[0] != 0 => (header[0], header[1]),
                Err(error) if !is_unmapped(&error) => return Err(error),
                // Some devices leave the end marker out.
                _ => break,
            };
            let next = address.checked_add(2).and_then(|body| body.checked_add(length));
            address = next.context("its list of models runs past the last register")?;
            models.places.entry(model).or_insert((address - length, length));
        }
        Ok(models)
    }

    pub fn is_laid_out_as(&self, other: &Models) -> bool {
        self.places == other.places
    }

    async fn find_first(turn: &mut Turn<'_>) -> Result<u16> {
        for base in BASES {
            match turn.read(Table::Holding, base, 2).await {
                Ok(marker) if marker == SUNS_IDENTIFIER => return Ok(base + 2),
                Err(error) if !is_unmapped(&error) => return Err(error),
                _ => {}
            }
        }
        bail!("it has no SunSpec marker at address 40000, 0 or 50000")
    }

    /// From one point of a model to another, or `None` if the device has no such model.
    async fn read<M: Model, A: Value, B: Value>(
        &self,
        turn: &mut Turn<'_>,
        model: u16,
        points: (Point<M, A>, Point<M, B>),
    ) -> Result<Option<Block>> {
        self.read_span(turn, model, span(points)).await
    }

    async fn read_span(
        &self,
        turn: &mut Turn<'_>,
        model: u16,
        Range { start, end }: Range<u16>,
    ) -> Result<Option<Block>> {
        let Some(&(address, length)) = self.places.get(&model) else { return Ok(None) };
        ensure!(end <= length, "its model {model} is too short");
        let words = turn.read(Table::Holding, address + start, end - start).await?;
        Ok(Some(Block { model, address, words: [vec![0; start.into()], words].concat() }))
    }

    /// A model that is refused, or blank, is taken to have what it last gave. Returns false if it has given nothing, and is only busy.
    async fn read_rating<M: Model, A: Value, B: Value>(
        &mut self,
        turn: &mut Turn<'_>,
        model: u16,
        points: (Point<M, A>, Point<M, B>),
    ) -> Result<bool> {
        let outcome = self.read(turn, model, points).await;
        let is_busy = outcome.as_ref().err().and_then(refusal) == Some(ExceptionCode::ServerDeviceBusy);
        let block = if_given(outcome)?.flatten().filter(|block| !is_blank(&block.words));
        self.ratings.extend(block.map(|block| (model, block)));
        Ok(!is_busy || self.ratings.contains_key(&model))
    }

    /// Takes the setting if there is one, and otherwise the rating. A device that gives neither just now, as while it
    /// starts, is taken to have what it last gave.
    pub async fn read_ratings(&mut self, turn: &mut Turn<'_>) -> Result<()> {
        let are_settings_known = self.read_rating(turn, 702, (Model702::W_MAX_RTG, Model702::W_SF)).await?
            && self.read_rating(turn, 121, (Model121::W_MAX, Model121::V_AR_MAX_SF)).await?;
        // A rating never changes.
        if are_settings_known && !(self.ratings.contains_key(&120) && turn.room() == 0) {
            self.read_rating(turn, 120, (Model120::W_RTG, Model120::V_AR_RTG_SF)).await?;
        }
        let (mut kw, mut kvar) = (Vec::new(), Vec::new());
        if let Some(block) = self.ratings.get(&702) {
            let watts = [Model702::W_MAX, Model702::W_MAX_RTG].map(|point| block.optional(point));
            kw.extend(watts.map(|watts| kilo(watts, block.optional(Model702::W_SF))));
        }
        if let Some(block) = self.ratings.get(&121) {
            kw.push(kilo(block.required(Model121::W_MAX), block.required(Model121::W_MAX_SF)));
            kvar.push(kilo(block.optional(Model121::V_AR_MAX_Q1), block.optional(Model121::V_AR_MAX_SF)));
        }
        if let Some(block) = self.ratings.get(&120) {
            kw.push(kilo(block.required(Model120::W_RTG), block.required(Model120::W_RTG_SF)));
            kvar.push(kilo(block.required(Model120::V_AR_RTG_Q1), block.required(Model120::V_AR_RTG_SF)));
        }
        let first =
            |all: Vec<Result<Option<Number>>>| all.into_iter().flatten().flatten().find(|&it| it > Number::ZERO);
        (self.max_kw, self.max_kvar) = (first(kw).or(self.max_kw), first(kvar).or(self.max_kvar));
        Ok(())
    }

    pub fn has_available_kw(&self) -> bool {
        self.places.contains_key(&122)
    }

    pub async fn read_available_kw(&self, turn: &mut Turn<'_>) -> Result<Option<Number>> {
        let Some(block) = self.read(turn, 122, (Model122::W_AVAL, Model122::W_AVAL_SF)).await? else { return Ok(None) };
        kilo(block.optional(Model122::W_AVAL), block.optional(Model122::W_AVAL_SF))
    }

    pub async fn measure(&self, turn: &mut Turn<'_>) -> Result<Frame> {
        for form in &FORMS {
            if let Some(block) = self.read_span(turn, form.model, 0..form.length).await? {
                return Ok(Frame { form, words: block.words });
            }
        }
        bail!("it has none of the models 701, 101, 102 and 103")
    }

    /// The model of its controls, and which of its registers are needed.
    fn controls(&self) -> Option<(u16, Range<u16>)> {
        let newer = (704, span((Model704::W_MAX_LIM_PCT_ENA, Model704::VAR_SET_PCT_SF)));
        let older = (123, span((Model123::W_MAX_LIM_PCT, Model123::V_AR_PCT_SF)));
        [newer, older].into_iter().find(|(model, _)| self.places.contains_key(model))
    }

    pub async fn read_controls(&self, turn: &mut Turn<'_>) -> Result<Option<Block>> {
        let Some((model, offsets)) = self.controls() else { return Ok(None) };
        self.read_span(turn, model, offsets).await
    }

    /// The same in one request with the model's number and length. `None` unless it is still where it was.
    pub async fn find_controls_again(&self, turn: &mut Turn<'_>) -> Result<Option<Block>> {
        let Some((model, Range { end, .. })) = self.controls() else { return Ok(None) };
        let (address, length) = self.places[&model];
        let words = if_given(turn.read_despite_doubt(address - 2, end + 2).await)?.unwrap_or_default();
        Ok(words.strip_prefix(&[model, length]).map(|body| Block { model, address, words: body.to_vec() }))
    }
}

/// The offsets from one point to another.
fn span<M: Model, A: Value, B: Value>((first, last): (Point<M, A>, Point<M, B>)) -> Range<u16> {
    first.offset..last.offset + last.length
}

fn is_unmapped(error: &anyhow::Error) -> bool {
    refusal(error) == Some(ExceptionCode::IllegalDataAddress)
}

pub fn kilo(value: Option<impl Into<i128>>, scale: Option<i16>) -> Result<Option<Number>> {
    scaled(value, scale, 3)
}

/// `value` times ten to the `scale`, in units of ten to the `unit`.
pub fn scaled(value: Option<impl Into<i128>>, scale: Option<i16>, unit: i16) -> Result<Option<Number>> {
    let Some((value, scale)) = value.zip(scale) else { return Ok(None) };
    ensure!((-10..=10).contains(&scale), "{scale} is not a scale factor");
    let exponent = scale - unit + 6;
    let power = 10i128.pow(exponent.unsigned_abs().into());
    let millionths = if exponent < 0 { value.into() / power } else { value.into() * power };
    Number::from_millionths(millionths).ok().context("a value is out of range").map(Some)
}
