//! When a change was first sent, and the time after which it is no longer wanted.

use std::time::{Duration, Instant};

use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use poletop_keeper::Dated;

use super::auth::{Refusal, refusal};
use super::server::Opened;
use crate::api::{AGE_MS, DATED, WITHIN_MS};

pub struct Times {
    /// At the latest.
    pub first_sent: Instant,
    /// `None` if the client has set none.
    pub deadline: Option<Instant>,
    pub dated: Option<Dated>,
}

impl<S: Sync> FromRequestParts<S> for Times {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Times, Refusal> {
        let (now, age, within) = (Instant::now(), span(parts, AGE_MS)?, span(parts, WITHIN_MS)?);
        let opened = parts.extensions.get::<Opened>().map_or(now, |Opened(opened)| *opened);
        let first_sent = age.and_then(|age| opened.checked_sub(age)).unwrap_or(now);
        Ok(Times { first_sent, deadline: within.map(|within| opened + within), dated: dated(parts)? })
    }
}

fn dated(parts: &Parts) -> Result<Option<Dated>, Refusal> {
    let parse = |text: &str| {
        let (unix_ms, machine) = text.split_once(' ').unwrap_or((text, "0"));
        Some(Dated { unix_ms: unix_ms.parse().ok()?, machine: machine.parse().ok()? })
    };
    let wrong = || refusal(StatusCode::BAD_REQUEST, format!("`{DATED}` must be a number of milliseconds since 1970"));
    parts.headers.get(DATED).map(|text| text.to_str().ok().and_then(parse).ok_or_else(wrong)).transpose()
}

fn span(parts: &Parts, header: &str) -> Result<Option<Duration>, Refusal> {
    let Some(text) = parts.headers.get(header) else { return Ok(None) };
    match text.to_str().ok().and_then(|text| text.parse::<u32>().ok()) {
        Some(ms) => Ok(Some(Duration::from_millis(ms.into()))),
        None => Err(refusal(StatusCode::BAD_REQUEST, format!("`{header}` must be a number of milliseconds"))),
    }
}
