//! The most that an inverter can give, which its percentages are of.

use std::collections::BTreeMap;

use anyhow::Result;
use poletop_number::Number;
use sunspec::models::model120::Model120;
use sunspec::models::model121::Model121;
use sunspec::models::model122::Model122;
use sunspec::models::model702::Model702;

use super::block::{Block, Wanted, is_a_sign, kilo, spans};
use super::reader::{Reader, is_busy};
use crate::modbus::{Turn, if_given};

#[derive(Default)]
pub struct Ratings {
    /// What each model of ratings and settings last gave.
    blocks: BTreeMap<u16, Block>,
    pub max_kw: Option<Number>,
    /// The most that it can inject, and the most that it can absorb while it produces.
    pub max_kvar: Option<Number>,
    pub max_absorbed_kvar: Option<Number>,
    /// The most that its nameplate lets it produce or charge at, whatever its settings are.
    nameplate_kw: Option<Number>,
    /// The greater of its maximum power and its maximum vars, since a setting for watts does not limit vars.
    pub size: Option<Number>,
}

impl Ratings {
    /// A model that is refused, or blank, is taken to have what it last gave. Returns false if it has given nothing, and is only busy.
    async fn read_one(&mut self, reader: &mut Reader, turn: &mut Turn<'_>, wanted: Wanted) -> Result<bool> {
        let outcome = reader.read(turn, &wanted).await;
        let is_busy = outcome.as_ref().is_err_and(is_busy);
        let block = if_given(outcome)?.flatten().filter(|block| !block.is_blank());
        self.blocks.extend(block.map(|block| (wanted.model, block)));
        Ok(!is_busy || self.blocks.contains_key(&wanted.model))
    }

    /// Takes the setting if any model has one, and otherwise the rating. A device that gives neither just now, as while it
    /// starts, is taken to have what it last gave.
    pub async fn read(&mut self, reader: &mut Reader, turn: &mut Turn<'_>) -> Result<()> {
        let capacity = Wanted::new(
            702,
            spans!(Model702: W_MAX_RTG, VAR_MAX_INJ_RTG, VAR_MAX_ABS_RTG, W_CHA_RTE_MAX_RTG, W_MAX, W_SF, VAR_SF),
        );
        let settings = Wanted::new(121, spans!(Model121: W_MAX, V_AR_MAX_Q1, V_AR_MAX_Q4, W_MAX_SF, V_AR_MAX_SF));
        let nameplate = Wanted::new(120, spans!(Model120: W_RTG, W_RTG_SF, V_AR_RTG_Q1, V_AR_RTG_Q4, V_AR_RTG_SF));
        let are_settings_known =
            self.read_one(reader, turn, capacity).await? && self.read_one(reader, turn, settings).await?;
        // A rating never changes.
        if are_settings_known && !(self.blocks.contains_key(&120) && turn.room() == 0) {
            self.read_one(reader, turn, nameplate).await?;
        }
        let (mut kw, mut kvar, mut rated_kvar) = (Vec::new(), Vec::new(), None);
        let (mut absorbed_kvar, mut nameplate_kw) = (Vec::new(), Vec::new());
        if let Some(block) = self.blocks.get(&702) {
            let watts = [Model702::W_MAX, Model702::W_MAX_RTG].map(|point| block.optional(point));
            kw.extend(watts.map(|watts| kilo(unsigned(watts), block.optional(Model702::W_SF))));
            let rated = [Model702::W_MAX_RTG, Model702::W_CHA_RTE_MAX_RTG].map(|point| block.optional(point));
            nameplate_kw.extend(rated.map(|watts| kilo(unsigned(watts), block.optional(Model702::W_SF))));
            let vars =
                [Model702::VAR_MAX_INJ_RTG, Model702::VAR_MAX_ABS_RTG].map(|point| unsigned(block.optional(point)));
            rated_kvar = kilo(vars[0].max(vars[1]), block.optional(Model702::VAR_SF)).ok().flatten();
        }
        if let Some(block) = self.blocks.get(&121) {
            kw.insert(
                kw.len().min(1),
                kilo(unsigned(block.required(Model121::W_MAX)), block.required(Model121::W_MAX_SF)),
            );
            let factor = block.optional(Model121::V_AR_MAX_SF);
            kvar.push(kilo(size(block.optional(Model121::V_AR_MAX_Q1)), factor));
            absorbed_kvar.push(kilo(size(block.optional(Model121::V_AR_MAX_Q4)), factor));
        }
        if let Some(block) = self.blocks.get(&120) {
            let rated = || kilo(unsigned(block.required(Model120::W_RTG)), block.required(Model120::W_RTG_SF));
            kw.push(rated());
            nameplate_kw.push(rated());
            let factor = block.required(Model120::V_AR_RTG_SF);
            kvar.push(kilo(size(block.required(Model120::V_AR_RTG_Q1)), factor));
            absorbed_kvar.push(kilo(size(block.required(Model120::V_AR_RTG_Q4)), factor));
        }
        let first =
            |all: Vec<Result<Option<Number>>>| all.into_iter().flatten().flatten().find(|&it| it > Number::ZERO);
        (self.max_kw, self.max_kvar) = (first(kw).or(self.max_kw), first(kvar).or(self.max_kvar));
        self.max_absorbed_kvar = first(absorbed_kvar).or(self.max_absorbed_kvar);
        self.nameplate_kw =
            nameplate_kw.into_iter().flatten().flatten().filter(|&it| it > Number::ZERO).max().or(self.nameplate_kw);
        self.size = self.max_kw.max(self.max_kvar).max(rated_kvar.filter(|&it| it > Number::ZERO));
        Ok(())
    }

    /// Its maximum, if this power is over twice that. A setting bounds only what it produces, and only if it has no rating.
    pub fn exceeded_twice_by(&self, kw: Number) -> Option<Number> {
        let most = self.nameplate_kw.max(self.max_kw.filter(|_| self.nameplate_kw.is_some() || kw > Number::ZERO));
        most.filter(|most| kw.abs().to_f64() > 2.0 * most.to_f64())
    }
}

fn unsigned(value: Option<u16>) -> Option<u16> {
    value.filter(|&value| !is_a_sign(value))
}

/// A rating, which makers give either sign. -2 may be one, with a scale factor.
fn size(value: Option<i16>) -> Option<u16> {
    unsigned(value.filter(|&value| value != -1).map(i16::unsigned_abs))
}

pub async fn read_available_kw(reader: &mut Reader, turn: &mut Turn<'_>) -> Result<Option<Number>> {
    let wanted = Wanted::new(122, spans!(Model122: W_AVAL, W_AVAL_SF));
    let Some(block) = reader.read(turn, &wanted).await? else { return Ok(None) };
    if block.is_blank() && !block.has_other_points {
        return Ok(None);
    }
    kilo(unsigned(block.optional(Model122::W_AVAL)), block.optional(Model122::W_AVAL_SF))
}
