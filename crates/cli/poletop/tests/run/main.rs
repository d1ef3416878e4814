//! `poletop run`, on real processes. Nothing here asserts a speed, though each run checks the promises, which have some.

mod cases;
mod closed_loop;
mod compare;
mod documents;
mod field;
mod guard;
mod history;
mod inspect;
mod machines;
mod opendss;
mod processes;
mod remodel;
mod scada;
mod slow_meters;
mod teams;
mod trial;
