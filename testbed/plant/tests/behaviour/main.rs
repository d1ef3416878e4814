//! The plant, from outside: driven through its device links, and judged by its record.

mod apparatus;
mod closed_loop;
mod devices;
mod episodes;
mod physics;
mod remodels;
mod rig;
