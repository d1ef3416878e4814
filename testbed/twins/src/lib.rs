//! A timing model of an edge on which no single failure waits to be noticed. `README.md` states its rules, by number.

mod caller;
mod child;
mod frame;
mod gateway;
mod host;
mod network;
mod schedule;
pub mod trials;
mod world;

pub use schedule::{Link, Ms};
pub use world::{Rules, Scope, Tally};

const FIELD: Scope = Scope {
    name: "14",
    shape: &[14],
    to_gateways: Link::STANDARD,
    between: Link::STANDARD,
    weak: None,
    kbit_s: None,
    period: schedule::TICK,
};
const CELLULAR: Scope = Scope { name: "30, cellular", shape: &[30], to_gateways: Link::CELLULAR, ..FIELD };
const HARSH: Scope =
    Scope { name: "14, harsh", to_gateways: Link::HARSH, between: Link::HARSH, kbit_s: Some(256.0), ..FIELD };

pub const SCOPES: [Scope; 12] = [
    FIELD,
    Scope { name: "64", shape: &[64], ..FIELD },
    Scope { name: "6 x 20", shape: &[6, 20], ..FIELD },
    Scope { name: "4 x 4 x 8", shape: &[4, 4, 8], ..FIELD },
    CELLULAR,
    Scope { name: "30, cellular, a tenth harsh", weak: Some(10), ..CELLULAR },
    Scope { name: "4 x 10, cellular", shape: &[4, 10], ..CELLULAR },
    HARSH,
    Scope { name: "4 x 10, harsh", shape: &[4, 10], ..HARSH },
    Scope { name: "14, slow meters", period: 1_000, ..FIELD },
    Scope { name: "6 x 20, slow meters", shape: &[6, 20], period: 1_000, ..FIELD },
    Scope { name: "30, cellular, slow meters", period: 1_000, ..CELLULAR },
];
