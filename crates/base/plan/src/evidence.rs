//! What is known of the value that a device has. Drivers gather it, gateways judge it, and operators are told the verdict.

use poletop_number::Number;
use serde::{Deserialize, Serialize};

use crate::overrides::Allowed;

/// How far a device is known to be within some bounds. Only `Seen` confirms an override.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Standing {
    /// It has yet to be written or read, or is out of reach.
    #[default]
    Unknown,
    /// The value was handed to equipment that says nothing of it.
    Sent,
    /// It has accepted the value, and cannot be read back.
    Acknowledged,
    /// It was read after the write.
    Seen,
    /// It refuses the value, or holds or produces more than the bounds allow.
    Contradicted,
    /// A stop holds it at its fail-safe, and that is not 0.
    Running,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Evidence {
    /// What it amounts to, for bounds that include both values.
    pub at_best: Standing,
    pub value: Number,
    /// Another value that the device gives a sign of having, such as its power if that is above its limit.
    pub rival: Option<Number>,
    pub taken: Option<Taken>,
}

/// The last write of which a device has given all the sign that it can, with nothing older still on its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Taken {
    pub version: u64,
    /// That of the write, if the device has it as nearly as it can. Otherwise what it has instead.
    pub value: Number,
}

impl Standing {
    /// Whether waiting could bring nothing better.
    pub fn is_settled(self) -> bool {
        matches!(self, Standing::Sent | Standing::Acknowledged | Standing::Seen | Standing::Running)
    }

    /// A device with several outputs has the standing of the gravest.
    pub fn graver(self, other: Standing) -> Standing {
        use Standing::*;
        let order = [Seen, Acknowledged, Sent, Running, Unknown, Contradicted];
        std::cmp::max_by_key(self, other, |it| order.iter().position(|known| known == it))
    }

    /// For an operator.
    pub fn meaning(self) -> &'static str {
        match self {
            Standing::Unknown => "unknown: it has not been reached, or not been read since",
            Standing::Sent => "sent: its client does not say what it holds",
            Standing::Acknowledged => "acknowledged: it cannot be read back",
            Standing::Seen => "seen",
            Standing::Contradicted => "CONTRADICTED: it refuses the value, or holds or produces one out of bounds",
            Standing::Running => "RUNNING: it has an output at a fail-safe that is not 0",
        }
    }
}

impl Evidence {
    /// Of equipment that has this write.
    pub fn seen(version: u64, value: Number) -> Evidence {
        Evidence { at_best: Standing::Seen, value, rival: None, taken: Some(Taken { version, value }) }
    }

    /// What it shows of the writes from this version on.
    pub fn since(self, version: u64) -> Evidence {
        let taken = self.taken.filter(|taken| taken.version >= version);
        taken.map_or(Evidence::default(), |taken| Evidence { value: taken.value, ..self })
    }

    pub fn standing(self, allowed: Allowed) -> Standing {
        let is_within = allowed.includes(self.value) && self.rival.is_none_or(|rival| allowed.includes(rival));
        if is_within || self.at_best == Standing::Unknown { self.at_best } else { Standing::Contradicted }
    }
}
