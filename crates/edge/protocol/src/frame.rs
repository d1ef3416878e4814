//! The whole present content of one edge, in one direction. A frame replaces the one before it.

use std::time::Duration;

use poletop_plan::Rows;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::past::{Past, Since};
use crate::timing::Patience;
use crate::{Instant, Places, Unread};

/// Going up, a frame is a *choice*: one reading, or none, from each device below. Going down it is an *answer*.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    /// Rises throughout one start of the sender.
    pub id: u64,
    /// No reading behind it was taken before this. That a reading is missing is dated in the same way. Clocks differ,
    /// so this travels as an age, in the note.
    #[serde(skip, default = "long_ago")]
    pub oldest: Instant,
    /// Going down to a gateway, by output: how many milliseconds later than `oldest` the readings that it could depend on
    /// were taken, at the least, if they are all that gateway's own. It may stop short.
    pub younger_ms: SmallVec<[Option<u16>; 4]>,
    /// How many gateways it should cover and does not.
    pub missing: u32,
    /// How many of those are behind sites that are not heard. The rest are silent themselves.
    pub unreached: u32,
    /// Some are missing because a site or a gateway that is alive does not have this plan, and may be running another.
    pub is_half_delivered: bool,
    /// Some gateway that it covers has heard of a newer assignment, and has yet to get it. So a newer plan may lack that one.
    pub has_a_straggler: bool,
    /// What it lacks that could make a `hold` output seem to have no value. A gateway names only states, since it does not
    /// know what is optional.
    pub unread: Unread,
    /// Whether any readings come over links so poor that a living gateway may be given up.
    pub is_frail: bool,
    /// Some gateways have [just](crate::timing::RECOVERY) come back, so those that it still lacks may be about to.
    pub is_recovering: bool,
    /// The most that speaks against any gateway that it lacks being dead.
    pub silence: Silence,
    /// Its fields, or for a gateway its outputs, that could depend on an optional reading of a gateway that it lacks.
    pub partial: Places,
    /// Its fields, or a gateway's inputs or outputs, that could depend on an [`Absence::Ramp`](crate::Absence::Ramp).
    pub ramping: Places,
    /// Its fields, or a gateway's outputs, that could depend on a timer which shows its end though its atom has dipped since.
    pub premature: Places,
    /// If any timers behind it show their end: each has been told of every dip until this.
    pub watched: Option<Since>,
    /// If its past reaches back beyond the start of any gateway behind it: the latest such start. That gateway shows its
    /// readings as missing until then, though they may have counted.
    pub restarted: Option<Since>,
    /// The sum of the gateways' counts of news. Of two hosts' frames, the one with more has seen more.
    pub news: u32,
    /// Of two frames from one start of one sender that have the same route, the later has no older reading. It changes with a
    /// failover at any level.
    pub route: u64,
    /// Going up, the round trips from the sender to its farthest gateway. Going down, the sender's
    /// [`Patience`]. In milliseconds.
    pub timing_ms: u16,
    /// Going up, by lane: what has happened to the readings that the receiver needs. Going down, the same counts as
    /// they stood in the choices that are answered, so that an answer is pushed to the child that is waiting for it.
    pub stirs: SmallVec<[Stir; 1]>,
    /// Going down, by lane: the id of the receiver's choice that it answers, or 0 if the receiver has no such lane.
    pub answers: SmallVec<[u64; 1]>,
    pub rows: Rows,
    pub past: Past,
}

impl Frame {
    /// Counted as missing by an answer that was made without the parent, so that any other answer beats it.
    pub const ORPHANED: u32 = 1 << 27;

    /// One that has no rows, and lacks nothing.
    pub fn empty(id: u64, oldest: Instant) -> Frame {
        Frame {
            id,
            oldest,
            younger_ms: SmallVec::new(),
            missing: 0,
            unreached: 0,
            is_half_delivered: false,
            has_a_straggler: false,
            unread: Unread::default(),
            is_frail: false,
            is_recovering: false,
            silence: Silence::default(),
            partial: Places::default(),
            ramping: Places::default(),
            premature: Places::default(),
            watched: None,
            restarted: None,
            news: 0,
            route: 0,
            timing_ms: 0,
            stirs: SmallVec::new(),
            answers: SmallVec::new(),
            rows: Rows::default(),
            past: Past::Untimed,
        }
    }

    /// For [`Frame::timing_ms`].
    pub fn timing(time: Duration) -> u16 {
        time.as_millis().try_into().unwrap_or(u16::MAX)
    }

    /// No reading that the command to this output could depend on was taken before this.
    pub fn oldest_behind(&self, output: usize) -> Instant {
        self.oldest + Duration::from_millis(self.younger_ms.get(output).copied().flatten().unwrap_or(0).into())
    }

    pub fn watched_until(&self) -> Option<Instant> {
        self.watched.map(|since| since.time(self.oldest))
    }

    pub fn restarted_at(&self) -> Option<Instant> {
        self.restarted.map(|since| since.time(self.oldest))
    }

    /// Whether the command to this output could depend on no readings but those of the gateway that it is for.
    pub fn is_self_contained(&self, output: usize) -> bool {
        self.younger_ms.get(output).is_some_and(Option::is_some)
    }

    /// In words, with any other item as one.
    pub fn size(&self) -> usize {
        self.rows.words.len()
            + self.rows.shape.len()
            + self.partial.bytes()
            + self.ramping.bytes()
            + self.premature.bytes()
            + self.stirs.len()
            + self.answers.len()
            + self.unread.size()
            + self.younger_ms.len()
            + self.past.size()
    }

    /// For a frame that goes up, the sum of the round trips from its sender to the farthest gateway.
    pub fn depth(&self) -> Duration {
        Duration::from_millis(self.timing_ms.into())
    }

    /// For a frame that comes down, how long its sender waits for its children.
    pub fn patience(&self) -> Patience {
        Patience(Duration::from_millis(self.timing_ms.into()))
    }
}

fn long_ago() -> Instant {
    Instant::LONG_AGO
}

/// What is known of a gateway that has been given up, or of a site that stands for some.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Silence {
    /// It has been called for [longer than loss can explain](crate::timing::LONG_SILENCE), and has said nothing, or
    /// [for longer still](crate::timing::LONG_LATENESS) nothing fresh.
    #[default]
    Long,
    /// It has said nothing of use, but the part that calls it has only lately woken.
    Short,
    /// The same, and so lately that a gateway on a long link could not yet have replied. That is no death on any links.
    Early,
    /// It has been heard lately.
    Broken,
}

/// How often the readings of one lane have left their bands. Only changes in these counts matter, so they wrap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stir {
    /// A reading came, went or left its firm band.
    pub news: u8,
    /// A reading left its calm band.
    pub moves: u8,
}

impl Stir {
    pub fn plus(self, other: Stir) -> Stir {
        Stir { news: self.news.wrapping_add(other.news), moves: self.moves.wrapping_add(other.moves) }
    }
}
