//! The most that an inverter can give, which its percentages are of.

use std::collections::BTreeMap;

use anyhow::Result;
use poletop_number::Number;
use sunspec::models::model120::Model120;
use sunspec::models::model121::Model121;
use sunspec::models::model122::Model122;
use sunspec::models::model702::Model702;

use super::block::{Block, Wanted, kilo, spans};
use super::reader::{Reader, is_busy};
use crate::modbus::{Turn, if_given};

#[derive(Default)]
pub struct Ratings {
    /// What each model of ratings and settings last gave.
    blocks: BTreeMap<u16, Block>,
    pub max_kw: Option<Number>,
    pub max_kvar: Option<Number>,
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
        let capacity =
            Wanted::new(702, spans!(Model702: W_MAX_RTG, VAR_MAX_INJ_RTG, VAR_MAX_ABS_RTG, W_MAX, W_SF, VAR_SF));
        let settings = Wanted::new(121, spans!(Model121: W_MAX, V_AR_MAX_Q1, W_MAX_SF, V_AR_MAX_SF));
        let nameplate = Wanted::new(120, spans!(Model120: W_RTG, W_RTG_SF, V_AR_RTG_Q1, V_AR_RTG_SF));
        let are_settings_known =
            self.read_one(reader, turn, capacity).await? && self.read_one(reader, turn, settings).await?;
        // A rating never changes.
        if are_settings_known && !(self.blocks.contains_key(&120) && turn.room() == 0) {
            self.read_one(reader, turn, nameplate).await?;
        }
        let (mut kw, mut kvar, mut rated_kvar) = (Vec::new(), Vec::new(), None);
        if let Some(block) = self.blocks.get(&702) {
            let watts = [Model702::W_MAX, Model702::W_MAX_RTG].map(|point| block.optional(point));
            kw.extend(watts.map(|watts| kilo(watts, block.optional(Model702::W_SF))));
            let vars = [Model702::VAR_MAX_INJ_RTG, Model702::VAR_MAX_ABS_RTG].map(|point| block.optional(point));
            rated_kvar = kilo(vars[0].max(vars[1]), block.optional(Model702::VAR_SF)).ok().flatten();
        }
        if let Some(block) = self.blocks.get(&121) {
            kw.insert(kw.len().min(1), kilo(block.required(Model121::W_MAX), block.required(Model121::W_MAX_SF)));
            kvar.push(kilo(block.optional(Model121::V_AR_MAX_Q1), block.optional(Model121::V_AR_MAX_SF)));
        }
        if let Some(block) = self.blocks.get(&120) {
            kw.push(kilo(block.required(Model120::W_RTG), block.required(Model120::W_RTG_SF)));
            kvar.push(kilo(block.required(Model120::V_AR_RTG_Q1), block.required(Model120::V_AR_RTG_SF)));
        }
        let first =
            |all: Vec<Result<Option<Number>>>| all.into_iter().flatten().flatten().find(|&it| it > Number::ZERO);
        (self.max_kw, self.max_kvar) = (first(kw).or(self.max_kw), first(kvar).or(self.max_kvar));
        self.size = self.max_kw.max(self.max_kvar).max(rated_kvar.filter(|&it| it > Number::ZERO));
        Ok(())
    }
}

pub async fn read_available_kw(reader: &mut Reader, turn: &mut Turn<'_>) -> Result<Option<Number>> {
    let wanted = Wanted::new(122, spans!(Model122: W_AVAL, W_AVAL_SF));
    let Some(block) = reader.read(turn, &wanted).await? else { return Ok(None) };
    kilo(block.optional(Model122::W_AVAL), block.optional(Model122::W_AVAL_SF))
}
