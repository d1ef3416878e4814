//! The plant, from outside: driven by hand or through its gateways, and judged by its record.

mod apparatus;
mod closed_loop;
mod devices;
mod episodes;
mod gateways;
mod networks;
mod physics;
mod remodels;
mod rig;
mod service;
