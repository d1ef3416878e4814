//! What one end of an edge knows of one of the neighbour's hosts.

use std::sync::Arc;
use std::time::Duration;

use poletop_plan::NodeId;

use super::bands::Banded;
use super::belief::Heard;
use crate::timing::AWAKE;
use crate::{Frame, Instant};

pub struct Host {
    pub id: NodeId,
    /// Names the start of the host that all the other fields are about.
    pub boot: u64,
    /// When its last note came.
    pub heard: Instant,
    /// The newest number that it has sent us.
    pub number: u64,
    /// The newest of ours that it has echoed.
    pub echoed: u64,
    /// When that last rose, which shows that the link works both ways, however slowly.
    pub replied: Instant,
    /// When it last said that it does not have the plan.
    pub lacked_plan: Instant,
    /// Its newest frame, believed or not.
    pub theirs: Option<Heard>,
    /// The bands that it has put on our rows.
    pub allowed: Banded,
    /// Our frame for it. An answer is to that host's own choice, so each host of a child may have a different one.
    pub ours: Option<Arc<Frame>>,
    pub frame_sent: Carried,
    /// The `oldest` of the freshest frame that it has been sent.
    pub freshest_sent: Instant,
    /// When it was last sent a note.
    pub told: Instant,
    pub bands_sent: Carried,
    pub heavy: Pace,
    /// It is waiting for a frame of ours whose readings were all taken after this.
    pub awaits: Instant,
    /// How many of its asks are waiting for a reply.
    pub asks: u8,
    /// These five are as its last note said.
    pub is_roomy: bool,
    pub is_crowded: bool,
    pub is_polling: bool,
    pub is_strained: bool,
    pub wants: bool,
    /// Whether it is slow, and another host is quick. It then counts as silent, however surely it replies.
    pub is_passed_over: bool,
    /// Whether our last note wanted it.
    pub is_wanted: bool,
}

impl Host {
    /// Until when it wants us, unless it says otherwise.
    pub fn wants_until(&self) -> Instant {
        if self.wants { self.heard + AWAKE } else { Instant::LONG_AGO }
    }

    pub fn new(id: NodeId) -> Host {
        let (theirs, allowed, ours, frame_sent, bands_sent) = Default::default();
        let (boot, heard, number, echoed, asks) = (0, Instant::LONG_AGO, 0, 0, 0);
        Host {
            id,
            boot,
            heard,
            number,
            echoed,
            replied: Instant::LONG_AGO,
            lacked_plan: Instant::LONG_AGO,
            theirs,
            allowed,
            ours,
            frame_sent,
            freshest_sent: Instant::LONG_AGO,
            told: Instant::LONG_AGO,
            bands_sent,
            heavy: Pace { ready_at: Instant::LONG_AGO, is_owed: false },
            awaits: Instant::LONG_AGO,
            asks,
            is_roomy: false,
            is_crowded: false,
            is_polling: false,
            is_strained: false,
            wants: false,
            is_passed_over: false,
            is_wanted: false,
        }
    }
}

/// When a host may be sent its next heavy frame.
#[derive(Clone, Copy)]
pub struct Pace {
    ready_at: Instant,
    /// Whether one has been left out.
    pub is_owed: bool,
}

impl Pace {
    /// Whether one may go now. After a rest, two may go close together.
    pub fn take(&mut self, now: Instant, gap: Duration) -> bool {
        // The gap is shorter once the host is believed.
        self.ready_at = self.ready_at.min(now + gap);
        self.is_owed = now < self.ready_at;
        if !self.is_owed {
            self.ready_at = self.ready_at.max(now - gap) + gap;
        }
        !self.is_owed
    }

    pub fn owed_at(self) -> Option<Instant> {
        self.is_owed.then_some(self.ready_at)
    }
}

/// Something that every note carries until the host has echoed one of them.
#[derive(Clone, Copy, Default)]
pub struct Carried {
    id: u64,
    /// The number of the first note that carried it.
    since: u64,
}

impl Carried {
    pub fn is_unused(self) -> bool {
        self.since == 0
    }

    /// A note has gone without it after all, so an echo will prove nothing.
    pub fn note_left_out(&mut self) {
        self.id = 0;
    }

    /// Whether the note with this `number` must carry the thing with this `id`.
    pub fn is_needed(&mut self, id: u64, number: u64, echoed: u64) -> bool {
        if self.id != id {
            *self = Carried { id, since: number };
        }
        echoed < self.since
    }
}
