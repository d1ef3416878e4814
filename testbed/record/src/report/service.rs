//! The figures that being in fail-safe cannot flatter: offered episodes, and the time that inverters went unserved.

use serde::Serialize;

use crate::{Offer, Record};

/// The episodes that the scenario offered, and that a perfect system could have answered.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Offered {
    pub count: usize,
    /// Those that were missed because some inverter was in fail-safe or held back at the start.
    pub never_began: usize,
    /// The others that were missed.
    pub late: usize,
    /// Shares from 0 to 1, or `None` if there were no episodes. In the second, each counts once for each of its inverters.
    pub within_1s: Option<f64>,
    pub within_1s_by_inverters: Option<f64>,
    /// Holds that are not in `count`, since their sensor or all their inverters were out of service.
    pub unanswerable: usize,
}

/// Inverter-seconds from second 0.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Servable {
    /// While the inverter's gateway was in service.
    pub inverter_s: f64,
    /// How much of that it spent with no computed setpoint.
    pub failsafe_inverter_s: f64,
    pub failsafe_share: Option<f64>,
    /// The share of all inverter-seconds that are not in `inverter_s`.
    pub left_out_share: Option<f64>,
}

impl Offered {
    pub(super) fn of(record: &Record) -> Offered {
        let (offers, unanswerable): (Vec<&Offer>, Vec<_>) = record.plant.offers.iter().partition(|it| it.inverters > 0);
        let is_met = |offer: &Offer| offer.unready == 0 && offer.late == 0;
        let within_1s = |weight: fn(&Offer) -> f64| {
            let met = offers.iter().filter(|offer| is_met(offer)).fold(0.0, |sum, offer| sum + weight(offer));
            share(met, offers.iter().map(|offer| weight(offer)).sum())
        };
        Offered {
            count: offers.len(),
            never_began: offers.iter().filter(|offer| offer.unready > 0).count(),
            late: offers.iter().filter(|offer| offer.unready == 0 && offer.late > 0).count(),
            within_1s: within_1s(|_| 1.0),
            within_1s_by_inverters: within_1s(|offer| offer.inverters.into()),
            unanswerable: unanswerable.len(),
        }
    }
}

impl Servable {
    pub(super) fn of(record: &Record) -> Servable {
        let totals = &record.plant.totals;
        Servable {
            inverter_s: totals.servable_inverter_s,
            failsafe_inverter_s: totals.unserved_inverter_s,
            failsafe_share: share(totals.unserved_inverter_s, totals.servable_inverter_s),
            left_out_share: share(totals.left_out_inverter_s, totals.servable_inverter_s + totals.left_out_inverter_s),
        }
    }
}

fn share(part: f64, whole: f64) -> Option<f64> {
    (whole > 0.0).then(|| part / whole)
}
