//! The ways in which a request fails, and what each says of the device.

use std::fmt;
use std::time::Duration;

use anyhow::Result;
use tokio_modbus::ExceptionCode;

/// A question got no answer that can be used.
#[derive(Debug)]
pub enum NoAnswer {
    Within(Duration),
    /// It has answered late, and is not read until then.
    DoubtedUntil(Duration),
    /// The bridge could not pass it on.
    NoPath,
    SilentBehindABridge,
    HungUp,
    /// There are signs that an answer came twice. The unit is well, and may be read again at once.
    Distrusted,
    Misfit,
    /// Its registers no longer mean what they did when it was opened.
    Changed,
    Other(&'static str),
}

impl fmt::Display for NoAnswer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            NoAnswer::Within(patience) => write!(f, "it did not answer within {} ms", patience.as_millis()),
            NoAnswer::DoubtedUntil(_) => write!(f, "it has answered late, and its answers cannot be told apart yet"),
            NoAnswer::HungUp => write!(f, "it hung up, or its answer was garbled"),
            NoAnswer::Distrusted => write!(f, "one question got two answers"),
            NoAnswer::Misfit => write!(f, "its answer does not fit the question"),
            NoAnswer::Changed => write!(f, "its models have moved or it has been updated, so it is read afresh"),
            NoAnswer::NoPath => write!(f, "the bridge in front of it has no path to it"),
            NoAnswer::SilentBehindABridge => write!(f, "the bridge in front of it gets no answer"),
            NoAnswer::Other(reason) => reason.fmt(f),
        }
    }
}

impl std::error::Error for NoAnswer {}

/// The exception, if the error is that the device heard the request and refused it.
pub fn refusal(error: &anyhow::Error) -> Option<ExceptionCode> {
    error.downcast_ref().copied()
}

/// Whether the device was not heard. Otherwise it answered, with a refusal or with something that makes no sense.
pub fn is_unanswered(error: &anyhow::Error) -> bool {
    error.is::<NoAnswer>()
}

/// Whether the device had the question and all its time, and gave no answer.
pub fn is_ignored(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(NoAnswer::Within(_) | NoAnswer::SilentBehindABridge | NoAnswer::HungUp))
}

pub fn has_hung_up(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(NoAnswer::HungUp))
}

pub fn is_distrusted(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(NoAnswer::Distrusted))
}

/// The error of a driver that finds its device to be otherwise than it was when it was opened.
pub fn changed() -> anyhow::Error {
    NoAnswer::Changed.into()
}

pub fn is_changed(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(NoAnswer::Changed))
}

pub fn is_a_misfit(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(NoAnswer::Misfit))
}

/// Whether a write that failed with this error may have been carried out all the same.
pub fn may_have_acted(error: &anyhow::Error) -> bool {
    use ExceptionCode::*;
    let is_refused =
        matches!(refusal(error), Some(IllegalFunction | IllegalDataAddress | IllegalDataValue | ServerDeviceBusy));
    !is_refused && !matches!(error.downcast_ref(), Some(NoAnswer::NoPath))
}

/// When to read the device again, if the error is that its answers may be late ones.
pub fn doubted_until(error: &anyhow::Error) -> Option<Duration> {
    if let NoAnswer::DoubtedUntil(until) = error.downcast_ref()? { Some(*until) } else { None }
}

/// For what the driver can do without: it is an error only if the device was not heard.
pub fn if_given<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if is_unanswered(&error) => Err(error),
        answered => Ok(answered.ok()),
    }
}
