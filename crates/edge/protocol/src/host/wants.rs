//! The bands that a neighbour has given to one host of a part. Each twin keeps a copy, and judges news by it.

use std::time::Duration;

use poletop_plan::Rows;
use serde::{Deserialize, Serialize};

use crate::Instant;
use crate::edge::{Bands, Change};
use crate::timing::TICK;

/// What a mirror says of them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum MirroredBands {
    /// The neighbour does not work with the sender.
    #[default]
    Unknown,
    Digest(u8),
    Whole(Bands),
}

impl MirroredBands {
    /// In bytes, unpacked.
    pub fn size(&self) -> usize {
        if let MirroredBands::Whole(bands) = self { bands.size() } else { 0 }
    }
}

pub struct Wants {
    bands: Option<Bands>,
    /// For how long they count.
    lease: Duration,
    /// When this host last had word of them, and whether that was from the neighbour itself.
    heard: Instant,
    is_first_hand: bool,
    /// The neighbour is known to have given others since.
    is_outdated: bool,
    /// When they were last mirrored whole, and their digest then.
    mirrored: (Instant, u8),
}

impl Wants {
    pub fn unknown(lease: Duration) -> Wants {
        let (heard, mirrored) = (Instant::LONG_AGO, (Instant::LONG_AGO, 0));
        Wants { bands: None, lease, heard, is_first_hand: false, is_outdated: false, mirrored }
    }

    pub fn hear(&mut self, bands: Option<&Bands>, now: Instant) {
        if bands.is_some() {
            (self.bands, self.heard, self.is_first_hand, self.is_outdated) = (bands.cloned(), now, true, false);
        }
    }

    pub fn hear_mirror(&mut self, mirrored: MirroredBands, now: Instant) {
        match mirrored {
            MirroredBands::Unknown => return,
            MirroredBands::Digest(digest) => self.is_outdated = self.bands.as_ref().map(Bands::digest) != Some(digest),
            MirroredBands::Whole(bands) => (self.bands, self.is_outdated) = (Some(bands), false),
        }
        (self.heard, self.is_first_hand) = (now, false);
    }

    /// A busy neighbour's change at nearly every tick, and are not worth following. Others are repeated, in case of loss.
    pub fn mirror(&mut self, now: Instant) -> MirroredBands {
        let Some(bands) = self.bands(now).filter(|_| self.is_first_hand).cloned() else {
            return MirroredBands::Unknown;
        };
        let (at, digest) = self.mirrored;
        if now - at < if digest == bands.digest() { self.lease * 2 } else { TICK * 3 } {
            return MirroredBands::Digest(bands.digest());
        }
        self.mirrored = (now, bands.digest());
        MirroredBands::Whole(bands)
    }

    /// However old they are.
    pub fn last(&self) -> Option<&Bands> {
        self.bands.as_ref()
    }

    pub fn bands(&self, now: Instant) -> Option<&Bands> {
        self.bands.as_ref().filter(|_| now - self.heard < self.lease)
    }

    /// What these rows are to the neighbour, whatever it holds. In doubt they are the greater change.
    pub fn judge(&self, rows: &Rows, now: Instant) -> Change {
        let least = if self.is_outdated { Change::Move } else { Change::None };
        self.bands(now).map_or(Change::News, |bands| bands.judge(rows).max(least))
    }
}
