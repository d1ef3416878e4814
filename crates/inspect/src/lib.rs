//! Looking inside a running cluster.

pub mod api;
