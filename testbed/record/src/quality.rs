//! How well the grid was controlled from second 0, by the physics' true values and not by noisy readings.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Quality {
    /// What the inverters would have produced if nothing had held them back.
    pub available_kwh: f64,
    pub peak: Option<Peak>,
    /// The one that lost the greatest share of its energy. There is none if the sun never shone.
    pub worst_customer: Option<Customer>,
    /// How long each moment of `course` lasts.
    pub moment_s: f64,
    pub course: Vec<Moment>,
}

/// The highest voltage at any bus.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Peak {
    pub pu: f64,
    pub bus: String,
    /// From second 0.
    pub at_s: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Customer {
    pub inverter: String,
    pub lost_kwh: f64,
    /// Of what it could have produced.
    pub lost_share: f64,
}

/// The highest voltage in a short stretch of time, and the means of all the inverters' total power. Those are whole
/// numbers, so that they add up alike however the plant is sharded.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Moment {
    pub highest_pu: f64,
    pub output_w: i64,
    pub available_w: i64,
    pub output_var: i64,
}

impl Quality {
    /// Enough for a plot.
    pub const MOST_MOMENTS: usize = 600;

    /// The least multiple of 200 ms with which a run of this length fits in [`Quality::MOST_MOMENTS`].
    pub fn moment_for(length: Duration) -> Duration {
        let multiple = length.as_millis().div_ceil(200 * Quality::MOST_MOMENTS as u128).max(1);
        Duration::from_millis(200) * multiple.try_into().unwrap_or(u32::MAX)
    }

    /// Takes in other feeders.
    pub fn merge(&mut self, other: Quality) {
        self.available_kwh += other.available_kwh;
        let higher = |a: Peak, b: Peak| if (b.pu, &a.bus) > (a.pu, &b.bus) { b } else { a };
        self.peak = self.peak.take().into_iter().chain(other.peak).reduce(higher);
        self.worst_customer =
            self.worst_customer.take().into_iter().chain(other.worst_customer).reduce(Customer::worse);
        if self.moment_s == 0.0 {
            (self.moment_s, self.course) = (other.moment_s, other.course);
        } else if other.moment_s > 0.0 {
            // Feeders step at different instants, so one may have finished a last moment that another has not.
            self.course.truncate(other.course.len());
            for (ours, theirs) in self.course.iter_mut().zip(other.course) {
                ours.highest_pu = ours.highest_pu.max(theirs.highest_pu);
                ours.output_w += theirs.output_w;
                ours.available_w += theirs.available_w;
                ours.output_var += theirs.output_var;
            }
        }
    }
}

impl Customer {
    /// `None` if it had nothing to lose.
    pub fn new(inverter: &str, available_kwh: f64, produced_kwh: f64) -> Option<Customer> {
        let lost_kwh = (available_kwh - produced_kwh).max(0.0);
        (available_kwh > 0.0).then(|| Customer {
            inverter: inverter.into(),
            lost_kwh,
            lost_share: lost_kwh / available_kwh,
        })
    }

    /// A tie goes to the first by name.
    pub fn worse(self, other: Customer) -> Customer {
        if (other.lost_share, &self.inverter) > (self.lost_share, &other.inverter) { other } else { self }
    }
}
