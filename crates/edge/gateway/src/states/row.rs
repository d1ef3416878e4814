//! A state's values, and how a rate adds to them.

use poletop_number::Number;
use poletop_plan::{StateColumn, StateSpec};
use poletop_protocol::leaf::Values;

use super::State;
use crate::Instant;
use crate::kept_rows::Columns;

/// A value is held in millionths of its last place. A rate times microseconds is a whole number of those.
pub(super) const FINE: i128 = 1_000_000;

impl State {
    pub(super) fn starts(&self) -> Values {
        self.spec.columns.iter().map(|column| column.start).collect()
    }

    pub(super) fn has_row(&self, row: &[Number]) -> bool {
        self.row().eq(row.iter().copied())
    }

    pub(super) fn row(&self) -> impl Iterator<Item = Number> {
        self.fine.iter().map(|fine| Number::from_millionths(fine / FINE).expect("it is within its range"))
    }

    pub(super) fn set(&mut self, row: &[Number]) {
        self.fine = self.spec.columns.iter().zip(row).map(|(column, &value)| within(column, fine(value))).collect();
    }

    pub(super) fn jump(&mut self, row: &[Number], now: Instant) {
        self.set(row);
        (self.jumped, self.acted, self.timer.held_until) = (now, now, None);
        self.denial = None;
    }

    pub(super) fn integrate(&mut self, now: Instant) {
        if let Some((rate, ends)) = &self.rate {
            let micros = (now.min(*ends) - self.integrated).as_micros() as i128;
            for ((value, rate), column) in self.fine.iter_mut().zip(rate).zip(&self.spec.columns) {
                *value = within(column, *value + i128::from(rate.millionths()) * micros);
            }
        }
        self.integrated = now;
    }
}

/// `None` unless those are just the state's columns.
pub(super) fn in_order_of(spec: &StateSpec, columns: &Columns) -> Option<Values> {
    let value = |column: &StateColumn| Some(columns.iter().find(|it| it.0 == column.name)?.1);
    spec.columns.iter().map(value).collect::<Option<_>>().filter(|_| columns.len() == spec.columns.len())
}

pub(super) fn fine(value: Number) -> i128 {
    i128::from(value.millionths()) * FINE
}

pub(super) fn within(column: &StateColumn, value: i128) -> i128 {
    value.max(fine(column.low)).min(fine(column.high))
}
