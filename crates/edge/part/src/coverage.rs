//! Which gateways a frame lacks, and what is known of why.

use poletop_protocol::{Frame, Instant};

/// The fields of a [`Frame`] that say so. Each is documented there.
#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    pub missing: u32,
    pub lacks: u32,
    pub unreached: u32,
    pub lacks_the_living: bool,
}

impl Coverage {
    pub(crate) fn of(frame: &Frame) -> Coverage {
        let Frame { missing, lacks, unreached, lacks_the_living, .. } = *frame;
        Coverage { missing, lacks, unreached, lacks_the_living }
    }

    /// That of a frame which is made from both.
    pub(crate) fn and(self, other: Coverage) -> Coverage {
        Coverage {
            missing: self.missing.saturating_add(other.missing),
            lacks: self.lacks | other.lacks,
            unreached: self.unreached.saturating_add(other.unreached),
            lacks_the_living: self.lacks_the_living || other.lacks_the_living,
        }
    }

    /// A frame that says this, and nothing else.
    pub(crate) fn frame(self, id: u64, oldest: Instant) -> Frame {
        let Coverage { missing, lacks, unreached, lacks_the_living } = self;
        Frame { missing, lacks, unreached, lacks_the_living, ..Frame::empty(id, oldest) }
    }
}
