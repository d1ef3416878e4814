//! What a utility would build instead: each controller forwards its readings through NATS to one process, which runs the
//! program in differential-dataflow and sends back the setpoints that changed. `journal/peers.md` has its tuning.

mod broker;
mod centre;
mod dataflow;
mod forwarder;
mod proxy;
mod run;
mod serve;
mod wire;

pub use centre::Centre;
pub use forwarder::Forwarder;
pub use run::{Settings, run};
pub use serve::{serve_centre, serve_forwarder};
