//! The lines that pass over the socket. Times are seconds on `CLOCK_BOOTTIME`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use poletop_number::Number;
use poletop_plan::{DeviceName, Revision, Timing};
use serde::{Deserialize, Serialize};

use crate::interface::parse_device;
use crate::{Sample, Source, Status, Write, now};

pub const VERSION: u32 = 1;
/// A time that was rounded to milliseconds may be this far ahead.
const ROUNDING: Duration = Duration::from_millis(1);

#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "lowercase", deny_unknown_fields)]
pub enum FromClient {
    Offer {
        devices: Vec<String>,
        outputs: Option<Arc<[Arc<str>]>>,
        #[serde(default)]
        identities: BTreeMap<String, String>,
        #[serde(default)]
        own_timer: bool,
        /// Whether it obeys [`ToClient::Ended`].
        #[serde(default)]
        ended: bool,
    },
    Watch {},
    Readings {
        taken: f64,
        readings: Vec<Reading>,
    },
    /// From a client that stands for no device.
    Observed {
        readings: Vec<Observation>,
    },
    Status {
        device: String,
        output: Arc<str>,
        status: StatusName,
        reason: Option<String>,
        value: Option<f64>,
    },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Reading {
    pub device: String,
    input: Arc<str>,
    /// A column that is `null` is left out.
    values: BTreeMap<Arc<str>, Option<f64>>,
}

impl Reading {
    pub fn into_sample(self, device: DeviceName, (taken, before_boot): (Duration, Duration)) -> Result<Sample> {
        let given = BTreeMap::from_iter(self.values.into_iter().filter_map(|(column, value)| Some((column, value?))));
        for (column, value) in &given {
            ensure!(value.abs() < 1e12, "`{column}` of {device} must be below 10^12 in size");
        }
        let values = given.values().map(|&value| Number::from_f64(value)).collect();
        let columns = given.into_keys().collect();
        Ok(Sample { device, input: self.input, columns, values, taken, before_boot, arrived: now(), shown_for: None })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Observation {
    device: String,
    input: Arc<str>,
    values: BTreeMap<Arc<str>, Option<f64>>,
    taken: f64,
    /// How often its meter reports.
    every_s: Option<f64>,
}

impl Observation {
    pub fn into_sample(self) -> Result<Sample> {
        let Observation { device, input, values, taken, every_s } = self;
        let name = parse_device(&device)?;
        ensure!(every_s.is_none_or(|it| (0.0..=86_400.0).contains(&it)), "`every_s` must be from 0 to 86400");
        // It may be an average that is dated from its start, and the next may be half a period late.
        let shown_for = every_s.map(|every_s| Duration::from_secs_f64(2.5 * every_s));
        Ok(Sample { shown_for, ..Reading { device, input, values }.into_sample(name, past_time(taken)?)? })
    }
}

/// For [`Sample::taken`] and [`Sample::before_boot`].
pub fn past_time(seconds: f64) -> Result<(Duration, Duration)> {
    let now = now();
    let time = Duration::try_from_secs_f64(seconds.abs()).ok().filter(|&time| seconds < 0.0 || time <= now + ROUNDING);
    let before_boot = |time: Duration| (Duration::ZERO, time.min(2 * Timing::LONGEST_FRESH));
    time.map(|time| if seconds < 0.0 { before_boot(time) } else { (time.min(now), Duration::ZERO) }).with_context(
        || {
            format!(
                "`taken` must be a past time in seconds on CLOCK_BOOTTIME, which now reads {:.3}",
                now.as_secs_f64()
            )
        },
    )
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum StatusName {
    Written,
    Unreachable,
    Unsupported,
}

impl StatusName {
    pub fn with(self, reason: Option<String>) -> Status {
        let reason = reason.as_deref().unwrap_or("its client gave no reason").chars().take(200).collect();
        match self {
            StatusName::Written => Status::Written,
            StatusName::Unreachable => Status::Unreachable(reason),
            StatusName::Unsupported => Status::Unsupported(reason),
        }
    }
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "lowercase")]
pub enum ToClient<'a> {
    Hello {
        protocol: u32,
        now: f64,
    },
    Write {
        device: String,
        output: &'a str,
        value: f64,
        source: Source,
        revision: Revision,
        version: u64,
        host: &'a str,
        failsafe: Option<f64>,
        expires: Option<f64>,
        new: bool,
        #[serde(skip_serializing_if = "Option::is_none")]
        number: Option<f64>,
    },
    Renew {
        device: String,
        output: &'a str,
        /// The lease may have ended at the client before it reads this.
        value: f64,
        version: u64,
        expires: Option<f64>,
    },
    Ended {
        device: String,
        output: &'a str,
        /// For a client that has had no write.
        failsafe: f64,
    },
    Withdrawn {
        device: String,
        reason: &'a str,
    },
    Error {
        line: Option<u64>,
        message: &'a str,
    },
}

impl<'a> ToClient<'a> {
    pub fn write(write: &'a Write, new: bool) -> ToClient<'a> {
        ToClient::Write {
            device: write.device.to_string(),
            output: &write.output,
            value: write.value.to_f64(),
            source: write.source,
            revision: write.revision,
            version: write.version,
            host: &write.host,
            failsafe: write.failsafe().map(Number::to_f64),
            expires: write.expires().map(|expires| expires.as_secs_f64()),
            new,
            number: write.hold.and_then(|hold| hold.number).map(Number::to_f64),
        }
    }

    pub fn ended(write: &'a Write) -> ToClient<'a> {
        ToClient::Ended { device: write.device.to_string(), output: &write.output, failsafe: write.value.to_f64() }
    }

    pub fn renew(write: &'a Write) -> ToClient<'a> {
        let expires = write.expires().map(|expires| expires.as_secs_f64());
        ToClient::Renew {
            device: write.device.to_string(),
            output: &write.output,
            value: write.value.to_f64(),
            version: write.version,
            expires,
        }
    }

    pub fn to_line(&self) -> Vec<u8> {
        let mut line = serde_json::to_vec(self).expect("these messages have only strings for keys");
        line.push(b'\n');
        line
    }
}
