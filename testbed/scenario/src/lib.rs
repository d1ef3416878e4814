//! What a run is asked to do. Real processes and the simulator share all of it: the [`Scenario`], the [`Timeline`]
//! that says what befalls the controllers and when, and the [`Network`] that decides the fate of each packet.

mod agenda;
#[cfg(feature = "keeper")]
mod change;
mod conditions;
mod declare;
mod event;
mod file;
mod gateways;
mod network;
mod overriding;
mod roster;
mod scenario;
mod timeline;
mod within;

pub use agenda::Agenda;
pub use conditions::{Conditions, ConditionsChange};
pub use event::{CALENDAR_S, Disk, Event, Fault, Happening, PlantEvent, Quantity, Request, Who};
pub use gateways::{GatewayLinks, Spells};
pub use network::{Burst, HEADER_BYTES, Lost, Network, NetworkChange, Traffic};
pub use overriding::{Override, Overriding};
pub use roster::{Member, Roster, cells};
pub use scenario::{Curves, Devices, ProgramText, START_LIMIT, Scenario, WrongBands};
pub use timeline::{Action, Group, Timeline};
pub use within::within;
