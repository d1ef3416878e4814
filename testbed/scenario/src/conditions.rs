//! How good a link between two nodes is.

use serde::{Deserialize, Serialize};

/// One way, for each packet.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    pub delay_ms: f64,
    /// A uniform extra of 0 to this much.
    pub jitter_ms: f64,
    pub loss: f64,
    pub duplicate: f64,
    /// The share of packets held back for a further 0 to 400 ms.
    pub reorder: f64,
    /// Mean packets lost in a row, at the same overall loss.
    pub burst: f64,
    /// What a pole can send, and receive.
    pub pole_kbit_s: Option<f64>,
    /// A longer packet, with its IP and UDP headers, vanishes with no ICMP.
    pub mtu: Option<f64>,
}

impl Default for Conditions {
    fn default() -> Self {
        Conditions {
            delay_ms: 0.0,
            jitter_ms: 0.0,
            loss: 0.0,
            duplicate: 0.0,
            reorder: 0.0,
            burst: 1.0,
            pole_kbit_s: None,
            mtu: None,
        }
    }
}

/// `None` leaves a condition as it is. An infinite `pole_kbit_s` lifts the cap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ConditionsChange {
    pub delay_ms: Option<f64>,
    /// Added to whatever delay the link has.
    pub extra_delay_ms: Option<f64>,
    pub jitter_ms: Option<f64>,
    pub loss: Option<f64>,
    pub duplicate: Option<f64>,
    pub reorder: Option<f64>,
    pub burst: Option<f64>,
    #[serde(serialize_with = "as_finite")]
    pub pole_kbit_s: Option<f64>,
    pub mtu: Option<f64>,
}

/// JSON has no infinity, and would turn a cap that is lifted into one that is left as it is.
fn as_finite<S: serde::Serializer>(cap: &Option<f64>, serializer: S) -> Result<S::Ok, S::Error> {
    cap.map(|cap| cap.min(f64::MAX)).serialize(serializer)
}

impl Conditions {
    /// The benchmark's fibre, or good private LTE.
    pub const STANDARD: Conditions = Conditions {
        delay_ms: 20.0,
        jitter_ms: 10.0,
        loss: 0.01,
        duplicate: 0.0,
        reorder: 0.0,
        burst: 1.0,
        pole_kbit_s: None,
        mtu: None,
    };
    /// The benchmark's poor LTE.
    pub const HARSH: Conditions = Conditions {
        delay_ms: 100.0,
        jitter_ms: 100.0,
        loss: 0.05,
        burst: 3.0,
        pole_kbit_s: Some(256.0),
        ..Conditions::STANDARD
    };

    pub fn changed(self, change: &ConditionsChange) -> Conditions {
        Conditions {
            delay_ms: change.delay_ms.unwrap_or(self.delay_ms) + change.extra_delay_ms.unwrap_or(0.0),
            jitter_ms: change.jitter_ms.unwrap_or(self.jitter_ms),
            loss: change.loss.unwrap_or(self.loss),
            duplicate: change.duplicate.unwrap_or(self.duplicate),
            reorder: change.reorder.unwrap_or(self.reorder),
            burst: change.burst.unwrap_or(self.burst),
            pole_kbit_s: change.pole_kbit_s.or(self.pole_kbit_s).filter(|cap| cap.is_finite()),
            mtu: change.mtu.or(self.mtu),
        }
    }

    /// The worse of the two in each respect.
    pub fn worst(self, other: Conditions) -> Conditions {
        Conditions {
            delay_ms: self.delay_ms.max(other.delay_ms),
            jitter_ms: self.jitter_ms.max(other.jitter_ms),
            loss: self.loss.max(other.loss),
            duplicate: self.duplicate.max(other.duplicate),
            reorder: self.reorder.max(other.reorder),
            burst: self.burst.max(other.burst),
            pole_kbit_s: self.pole_kbit_s.into_iter().chain(other.pole_kbit_s).reduce(f64::min),
            mtu: self.mtu.into_iter().chain(other.mtu).reduce(f64::min),
        }
    }

    /// The chance of losing a packet, given the fate of the one before it on the same link (Gilbert's model).
    pub(crate) fn chance_of_loss(&self, lost_last: bool) -> f64 {
        // Independent losses already come in runs of 1 / (1 - loss), and nothing shorter is asked for by `burst = 1`.
        if self.burst * (1.0 - self.loss) <= 1.0 {
            self.loss
        } else if lost_last {
            1.0 - 1.0 / self.burst
        } else {
            self.loss / (self.burst * (1.0 - self.loss))
        }
    }
}
