//! The time after which a change is no longer wanted.

use std::time::{Duration, Instant};

use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;

use super::auth::{Refusal, refusal};
use super::server::Opened;
use crate::api::WITHIN_MS;

/// `None` if the client has set none.
pub struct Deadline(pub Option<Instant>);

impl<S: Sync> FromRequestParts<S> for Deadline {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Deadline, Refusal> {
        let Some(header) = parts.headers.get(WITHIN_MS) else { return Ok(Deadline(None)) };
        let within_ms = header.to_str().ok().and_then(|text| text.parse::<u32>().ok());
        match parts.extensions.get::<Opened>().zip(within_ms) {
            Some((Opened(opened), ms)) => Ok(Deadline(Some(*opened + Duration::from_millis(ms.into())))),
            None => Err(refusal(StatusCode::BAD_REQUEST, format!("`{WITHIN_MS}` must be a number of milliseconds"))),
        }
    }
}
