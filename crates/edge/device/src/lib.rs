//! The device link: a stream between a controller and a gateway, which stands in front of one device or many.

#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod codec;
mod gateway;
mod lease;
mod message;
mod sensor;

pub use codec::{CodecError, Decoder, MAX_MESSAGE, encode};
pub use gateway::{Actuation, ConnectionId, DeviceId, Effect, Event, Gateway, MAX_PORTS, Violation};
pub use message::*;
pub use sensor::Offered;
