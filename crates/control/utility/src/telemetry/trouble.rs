//! Says why a device's readings do not all count, for as long as that is so.

use poletop_language::Sep2Row;
use poletop_protocol::report::NOT_ALL_POSTED;
use poletop_sep2::{FormKind, Place, ReadingKind, Time};

use super::meter::{Unusable, VARS, VOLTS, WATTS, is_a_unit_of_an_input};
use super::{Measured, Telemetry, per_unit};

const MOST_IGNORED: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// With its role.
    Meter(u16, ReadingKind),
    Form(FormKind),
}

/// The last post of a source, which did not count.
#[derive(Clone, Copy)]
pub struct Ignored {
    source: Source,
    cause: Unusable,
    posted: Time,
}

impl Telemetry {
    pub(super) fn note_outcome(&mut self, source: Source, cause: Option<Unusable>, now: Time) {
        self.ignored.retain(|it| it.source != source);
        self.ignored.extend(cause.map(|cause| Ignored { source, cause, posted: now }));
        self.ignored.drain(..self.ignored.len().saturating_sub(MOST_IGNORED));
    }

    /// As bits.
    pub(super) fn ignored_phases(&self, unit: u8) -> u8 {
        let phase = |it: &Ignored| match it.source {
            Source::Meter(_, kind) if kind.unit == unit && !it.cause.may_be_extra => kind.single_phase(),
            _ => None,
        };
        self.ignored.iter().filter_map(phase).fold(0, |all, phase| all | phase)
    }

    pub(super) fn find_trouble(&mut self, row: &Sep2Row, now: Time) {
        let lately = now - 3 * i64::from(row.post_s) - i64::from(row.clock_error_s);
        self.ignored.retain(|it| lately <= it.posted);
        let is_extra = |ignored: &Ignored| {
            let Source::Meter(role, ReadingKind { unit, .. }) = ignored.source else { return false };
            let is_its_like = |it: &Measured| {
                it.meter.unit == unit && it.meter.is_of_the_site == (Place::of(role) == Some(Place::Site))
            };
            let stands_for_it = |it: &Measured| lately <= it.start && (is_its_like(it) || !is_a_unit_of_an_input(unit));
            ignored.cause.may_be_extra && self.measured.iter().any(stands_for_it)
        };
        let beside = |it: &Measured| self.current(|meter| meter.is_beside(it.meter), row);
        let own = |unit| self.measured.iter().any(|it| it.meter.unit == unit && !it.meter.is_of_the_site);
        let volts = self.current(|meter| meter.unit == VOLTS, row);
        self.trouble = if let Some(ignored) = self.ignored.iter().find(|it| !is_extra(it)) {
            Some(ignored.cause.why)
        } else if self.measured.iter().any(|it| beside(it).is_empty() || lately <= it.start && self.lacks_a_twin(it)) {
            Some(NOT_ALL_POSTED)
        } else if !volts.is_empty() && row.nominal_v.is_some_and(|nominal| per_unit(&volts, nominal.to_f64()).is_none())
        {
            Some("its voltage is not between 0.7 and 1.5 times its `nominal_v`")
        } else if own(WATTS) && row.is_forward_out.is_none() && self.can_take_power_in() {
            Some("it can take power in, and has no `forward` in the grid model, so it gives no `power`")
        } else if own(WATTS) && row.is_forward_out.is_none() && self.is_a_hybrid {
            Some("it may have a battery, and has no `forward` in the grid model, so its `power` may be going in")
        } else if own(VARS) && self.is_forward_out(row).is_none() {
            Some("it has no `forward` in the grid model, and has yet to generate, so it gives no `vars`")
        } else if self.measured.iter().any(|it| beside(it).iter().any(|it| it.meter.is_a_maximum)) {
            Some("some of its readings are only maxima, so they may be too high")
        } else {
            None
        };
    }
}
