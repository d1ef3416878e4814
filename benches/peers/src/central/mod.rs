//! What a utility would build instead: each controller forwards its readings through NATS to one process, which runs the
//! program in differential-dataflow and sends back the setpoints that changed.
//!
//! With `--straight` there are no poles and no broker: gateways send to that process. `journal/peers.md` has its tuning.

mod broker;
mod centre;
mod dataflow;
mod direct;
mod forwarder;
mod proxy;
mod run;
mod serve;
mod wire;

pub use direct::Direct;
pub use run::{Settings, run};
pub use serve::{serve_centre, serve_forwarder};
