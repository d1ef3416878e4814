//! The protocol side of an IEEE 2030.5 utility server, with the CSIP-AUS 1.2 extensions.
//!
//! It decides nothing. Its owner tells the [`Fleet`] which clients and devices exist and gives each
//! output a leased [`Setpoint`], and what clients send goes to the owner's [`Utility`]. The crate `poletop-utility` is that
//! owner, and `journal/sep2-server.md` has the reasons.
//!
//! A request passes through `server` (connections and HTTP, over `tls`), `request` (its path and body, by way of `xml`,
//! `forms` and `mirror`) and `answer` (who may ask, and what changes). `tree` writes what is read. `subscriptions` says what a client
//! is to be told unasked. `records` says what outlasts a restart. Only `server`, `notifier` and `store` do I/O.

mod answer;
mod ccm;
mod complaints;
mod controls;
mod fleet;
mod forms;
pub mod fuzzing;
mod identity;
mod interface;
mod mirror;
mod notifier;
mod records;
mod request;
mod seats;
mod server;
mod store;
mod subscriptions;
pub mod tls;
mod tree;
mod xml;

pub use controls::MOST_PERIODS;
pub use fleet::Fleet;
pub use identity::Lfdi;
pub use interface::*;
pub use server::{Clock, Limits, Server};
pub use store::{Left, Store};
pub use subscriptions::Receiver;
