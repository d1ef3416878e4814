//! The device link: a stream between a controller and a gateway, which stands in front of one device or many.

mod message;

pub use message::*;
