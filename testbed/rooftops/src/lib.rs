//! The IEEE 2030.5 client of the tests and of the fleet. It shares only the cipher and the LFDI with the server.
//!
//! `tls` and `http` do no I/O. Tests use them through a blocking [`Client`], and the fleet's program through tokio.

mod blocking;
mod http;
mod tls;

pub use blocking::{AGES, Client, is_closed, socket};
pub use http::{Answer, NS, request};
pub use tls::{certificate_and_key, identity, lfdi, settings};
