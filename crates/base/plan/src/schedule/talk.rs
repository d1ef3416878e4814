//! What nodes say to each other about bundles and booklets. The controller's `schedules` has the rules.

use serde::{Deserialize, Serialize};

use super::{Edition, Mark, SealedBooklet};
use crate::SiteId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ScheduleTalk {
    /// Between controllers: the sender may have newer bundles for the receiver. Answered by `Have`.
    News,
    /// Unless it is fetching from another source, it says how many bytes of a batch it has, and is sent a piece in a stream.
    Have {
        bundles: Vec<(SiteId, Mark)>,
        wanted_from: Option<usize>,
    },
    /// The same, for each later piece.
    More(usize),
    /// A piece is still on its way.
    Coming,
    /// There are no newer ones.
    Nothing,
    /// To those who have sent `News`. It is repeated until the same is `Noted`.
    Taken(Vec<(SiteId, Uptake)>),
    Noted(Vec<(SiteId, Uptake)>),

    /// From a host to a gateway. Answered by `Has`.
    Offer(Edition),
    /// If it `wants` the host's, it is answered by `Booklet`.
    Has {
        booklet: Mark,
        wants: bool,
    },
    Booklet(Box<SealedBooklet>),
    /// Goes ahead of all that a host sends a gateway which has yet to show that it has this booklet.
    Owed(Mark),
    /// From a gateway: the save that its rows are from. It tells each controller that it meets, and its hosts for as long as that
    /// `is_lost`, who then tell the keepers.
    Follows {
        save: u64,
        is_lost: bool,
    },
}

/// Which of a site's gateways have their booklets from the bundle with this digest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Uptake {
    #[serde(with = "postcard::fixint::le")]
    pub digest: u64,
    bits: Vec<u8>,
}

impl Uptake {
    pub fn none(digest: u64, gateways: usize) -> Uptake {
        Uptake { digest, bits: vec![0; gateways.div_ceil(8)] }
    }

    pub fn has(&self, place: usize) -> bool {
        self.bits.get(place / 8).is_some_and(|byte| byte >> (place % 8) & 1 == 1)
    }

    pub fn add(&mut self, place: usize) {
        self.bits[place / 8] |= 1 << (place % 8);
    }

    /// One of another bundle adds nothing.
    pub fn with(&self, other: &Uptake) -> Uptake {
        let mut both = self.clone();
        if other.digest == self.digest {
            both.bits.iter_mut().zip(&other.bits).for_each(|(own, theirs)| *own |= theirs);
        }
        both
    }
}
