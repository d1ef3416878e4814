//! Where a device keeps each thing, in the IEEE 1547 models (701, 702, 704) or the older ones (101-103, 120, 121, 123).

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use poletop_number::Number;
use sunspec::client::{AsyncClient, AsyncDevice, AsyncModbusClient, Config};
use sunspec::models::model1::Model1;
use sunspec::models::model101::Model101;
use sunspec::models::model120::Model120;
use sunspec::models::model121::Model121;
use sunspec::models::model123::{Model123, WMaxLimEna};
use sunspec::models::model701::Model701;
use sunspec::models::model702::Model702;
use sunspec::models::model704::{Model704, WMaxLimPctEna, WMaxLimPctEnaRvrt};
use sunspec::{FixedSize, Model, Point, Value};

use crate::Place;
use crate::limit::{Controls, Reversion, Write};
use crate::modbus::Modbus;

/// To connect and walk the list of models, which a broken device could make endless.
const OPEN_TIME: Duration = Duration::from_secs(5);
const ENABLED: u16 = 1;

pub struct Inverter {
    device: AsyncDevice<Modbus>,
    /// Maker, model and serial number.
    pub identity: String,
    /// `None` for a device that only measures.
    max_kw: Option<Number>,
}

/// Some of a model's registers, each at its own offset. They come in one request, because some devices change a scale
/// factor along with its value.
struct Block(Vec<u16>);

impl Block {
    fn get<M: Model, T: Value>(&self, point: Point<M, T>) -> Result<T> {
        Ok(point.from_data(&self.0)?)
    }

    /// For a point that the standard requires, and a device may still leave out.
    fn implemented<M: Model, T: FixedSize>(&self, point: Point<M, T>) -> Result<Option<T>> {
        Ok(Some(self.get(point)?).filter(|value| !value.is_invalid()))
    }
}

impl Inverter {
    pub async fn connect(place: &Place) -> Result<Inverter> {
        let open = async {
            let config = Config { read_timeout: None, write_timeout: None, ..Config::default() };
            let device = AsyncClient::new(Modbus::connect(&place.address).await?, config).device(place.unit).await?;
            let mut inverter = Inverter { device, identity: String::new(), max_kw: None };
            inverter.identity = inverter.read_identity().await?;
            inverter.max_kw = inverter.read_max_kw().await?;
            Ok(inverter)
        };
        tokio::time::timeout(OPEN_TIME, open).await.context("cannot connect and list its models")?
    }

    fn has<M: Model>(&self) -> bool {
        M::addr(&self.device.models).addr != 0
    }

    async fn read<M: Model, A: Value, B: Value>(&self, first: Point<M, A>, last: Point<M, B>) -> Result<Block> {
        let model = M::addr(&self.device.models);
        self.read_at((model.addr, model.len), first, last).await
    }

    async fn read_at<M: Model, A: Value, B: Value>(
        &self,
        (address, length): (u16, u16),
        first: Point<M, A>,
        last: Point<M, B>,
    ) -> Result<Block> {
        let (start, end) = (first.offset, last.offset + last.length);
        ensure!(end <= length, "model {} is missing or too short", M::ID);
        let words = self.device.client.read_registers(self.device.slave_id, address + start, end - start).await?;
        Ok(Block([vec![0; start.into()], words].concat()))
    }

    async fn read_identity(&self) -> Result<String> {
        let block = self.read(Model1::MN, Model1::SN).await?;
        Ok([Model1::MN, Model1::MD, Model1::SN].map(|point| block.get(point).unwrap_or_default()).join(" "))
    }

    /// The setting if there is one, and otherwise the rating.
    async fn read_max_kw(&self) -> Result<Option<Number>> {
        let mut max_kw = None;
        if self.has::<Model702>() {
            let block = self.read(Model702::W_MAX_RTG, Model702::W_SF).await?;
            let watts = block.get(Model702::W_MAX)?.or(block.get(Model702::W_MAX_RTG)?);
            max_kw = kilo(watts, block.get(Model702::W_SF)?)?;
        }
        if max_kw.is_none() && self.has::<Model121>() {
            let block = self.read(Model121::W_MAX, Model121::W_MAX_SF).await?;
            max_kw = kilo(block.implemented(Model121::W_MAX)?, block.implemented(Model121::W_MAX_SF)?)?;
        }
        if max_kw.is_none() && self.has::<Model120>() {
            let block = self.read(Model120::W_RTG, Model120::W_RTG_SF).await?;
            max_kw = kilo(block.implemented(Model120::W_RTG)?, block.implemented(Model120::W_RTG_SF)?)?;
        }
        Ok(max_kw.filter(|&kw| kw > Number::ZERO))
    }

    /// Kilowatts, and volts from line to neutral.
    pub async fn measure(&self) -> Result<(Option<Number>, Option<Number>)> {
        let models = &self.device.models;
        let older = [
            (models.m101.addr, models.m101.len),
            (models.m102.addr, models.m102.len),
            (models.m103.addr, models.m103.len),
        ];
        let (kw, volts) = if self.has::<Model701>() {
            let block = self.read(Model701::W, Model701::W_SF).await?;
            let volts = block.get(Model701::LNV)?.or(block.get(Model701::VL1)?);
            (kilo(block.get(Model701::W)?, block.get(Model701::W_SF)?)?, scaled(volts, block.get(Model701::V_SF)?, 0)?)
        } else if let Some(model) = older.into_iter().find(|&(address, _)| address != 0) {
            // All three are laid out alike.
            let block = self.read_at(model, Model101::PH_VPH_A, Model101::W_SF).await?;
            let volts = scaled(block.implemented(Model101::PH_VPH_A)?, block.implemented(Model101::V_SF)?, 0)?;
            (kilo(block.implemented(Model101::W)?, block.implemented(Model101::W_SF)?)?, volts)
        } else {
            bail!("it has none of the models 701, 101, 102 and 103");
        };
        if let Some((kw, max_kw)) = kw.zip(self.max_kw) {
            ensure!(kw.abs().to_f64() <= 2.0 * max_kw.to_f64(), "it claims {kw} kW, and can make {max_kw}");
        }
        Ok((kw, volts))
    }

    /// `None` if it cannot be limited.
    pub async fn controls(&self) -> Result<Option<Controls>> {
        let (limit, scale, reversion) = if self.has::<Model704>() {
            let block = self.read(Model704::W_MAX_LIM_PCT_ENA, Model704::W_MAX_LIM_PCT_SF).await?;
            let is_on = block.get(Model704::W_MAX_LIM_PCT_ENA)? == Some(WMaxLimPctEna::Enabled);
            let seconds = block.get(Model704::W_MAX_LIM_PCT_RVRT_TMS)?;
            let reversion = match (seconds, block.get(Model704::W_MAX_LIM_PCT_ENA_RVRT)?) {
                (None, _) => Reversion::None,
                (Some(seconds), None) => Reversion::Timer { seconds },
                (Some(seconds), Some(then)) => {
                    let limit = block.get(Model704::W_MAX_LIM_PCT_RVRT)?;
                    Reversion::ToValue { seconds, limit: limit.filter(|_| then == WMaxLimPctEnaRvrt::Enabled) }
                }
            };
            (block.get(Model704::W_MAX_LIM_PCT)?.filter(|_| is_on), block.get(Model704::W_MAX_LIM_PCT_SF)?, reversion)
        } else if self.has::<Model123>() {
            let block = self.read(Model123::W_MAX_LIM_PCT, Model123::W_MAX_LIM_PCT_SF).await?;
            let is_on = block.get(Model123::W_MAX_LIM_ENA)? == WMaxLimEna::Enabled;
            let seconds = block.get(Model123::W_MAX_LIM_PCT_RVRT_TMS)?;
            let reversion = seconds.map_or(Reversion::None, |seconds| Reversion::Timer { seconds: seconds.into() });
            let limit = block.implemented(Model123::W_MAX_LIM_PCT)?.filter(|_| is_on);
            (limit, block.implemented(Model123::W_MAX_LIM_PCT_SF)?, reversion)
        } else {
            return Ok(None);
        };
        let Some((max_kw, scale)) = self.max_kw.zip(scale) else { return Ok(None) };
        ensure!((-2..=1).contains(&scale), "a percentage cannot have the scale factor {scale}");
        Ok(Some(Controls { max_kw, max_steps: 10u16.pow((2 - scale) as u32), limit, reversion }))
    }

    /// Points that a device does not implement are never written. Where it takes several requests the timer goes
    /// first, so that a connection lost half way cannot leave a limit that never ends.
    pub async fn write(&self, write: Write, controls: &Controls) -> Result<()> {
        let limit = controls.limit.filter(|_| write == Write::Everything);
        let [high, low] = match controls.reversion {
            Reversion::None => [0, 0],
            Reversion::Timer { seconds } | Reversion::ToValue { seconds, .. } => {
                [(seconds >> 16) as u16, seconds as u16]
            }
        };
        let has_timer = controls.reversion != Reversion::None;
        if !self.has::<Model704>() {
            if has_timer {
                self.write_from(Model123::W_MAX_LIM_PCT_RVRT_TMS, &[low]).await?;
            }
            if let Some(limit) = limit {
                self.write_from(Model123::W_MAX_LIM_PCT, &[limit]).await?;
            }
            // Many of these devices act on nothing until this is written.
            return self.write_from(Model123::W_MAX_LIM_ENA, &[ENABLED]).await;
        }
        if let (Some(limit), Reversion::ToValue { limit: Some(then), .. }) = (limit, controls.reversion) {
            return self.write_from(Model704::W_MAX_LIM_PCT_ENA, &[ENABLED, limit, then, ENABLED, high, low]).await;
        }
        if has_timer {
            self.write_from(Model704::W_MAX_LIM_PCT_RVRT_TMS, &[high, low]).await?;
        }
        if let Some(limit) = limit {
            self.write_from(Model704::W_MAX_LIM_PCT_ENA, &[ENABLED, limit]).await?;
        }
        Ok(())
    }

    async fn write_from<M: Model, T: Value>(&self, first: Point<M, T>, words: &[u16]) -> Result<()> {
        let address = M::addr(&self.device.models).addr + first.offset;
        let written = self.device.client.write_registers(self.device.slave_id, address, words).await;
        written.with_context(|| format!("cannot write to register {address}"))
    }
}

fn kilo(value: Option<impl Into<i128>>, scale: Option<i16>) -> Result<Option<Number>> {
    scaled(value, scale, 3)
}

/// `value` times ten to the `scale`, in units of ten to the `unit`.
fn scaled(value: Option<impl Into<i128>>, scale: Option<i16>, unit: i16) -> Result<Option<Number>> {
    let Some((value, scale)) = value.zip(scale) else { return Ok(None) };
    ensure!((-10..=10).contains(&scale), "{scale} is not a scale factor");
    let exponent = scale - unit + 6;
    let power = 10i128.pow(exponent.unsigned_abs().into());
    let millionths = if exponent < 0 { value.into() / power } else { value.into() * power };
    Number::from_millionths(millionths).ok().context("a value is out of range").map(Some)
}
