//! The whole present content of one edge, in one direction. A frame replaces the one before it.

use std::cmp::Ordering;
use std::time::Duration;

use poletop_plan::{Lane, Revision, Rows, SharesName};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::edge::Dated;
use crate::order::{Proof, Stamps};
use crate::past::{Past, Since, Witnessed};
use crate::plans::{Edition, Revisions};
use crate::{Instant, Places, SlowSamples};

/// Going up, a frame is a *choice*: one reading, or none, from each device below. Going down it is an *answer*.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// Rises throughout one start of the sender.
    pub id: u64,
    /// The plan under which it was made.
    pub edition: Edition,
    /// Going up, what it has, for a receiver that may not know that plan. It is left out once the scope has settled on one.
    pub shares: Option<SharesName>,
    /// Going up, the plans under which any gateway below wants answers. Going down, those that the scope has a use for.
    pub wanted: Revisions,
    /// The same readings under other [plans](crate::plans).
    pub others: Vec<Dated>,
    /// Every reading behind it counts for a whole lease from this time. For a quick sensor that is when its sample was taken. That a
    /// reading is missing is dated in the same way. Clocks differ, so this travels as an age, in the note.
    pub oldest: Instant,
    /// Its other [`Dates`](crate::Dates).
    pub slow: SlowSamples,
    /// How many gateways it should cover and does not. One that withholds an optional state's row counts too.
    pub missing: u32,
    /// A bit for each child whose branch they are in. Children that are 32 places apart share one.
    pub lacks: u32,
    /// How many of them are behind sites that are not heard. The rest are silent themselves.
    pub unreached: u32,
    /// Some are missing though they or their site are known to be alive. They may be running another plan, or have only just started.
    pub lacks_the_living: bool,
    /// Each gateway that it covers has an assignment of at least this revision, and is heard under the plans that have
    /// replaced this one. It is 0 while any is not.
    pub left_for: Revision,
    /// Under plans up to this revision, some of its devices may have been read by other gateways. It is 0 once those plans are long over.
    pub rewired_after: Revision,
    /// Whether it rests on rows of a schedule that some gateway sends up for others.
    pub shares_rows: bool,
    /// In an answer: whether any such gateway may be of another site than its maker's.
    pub shares_far_rows: bool,
    /// Its fields that could depend on an optional reading of a gateway that it lacks.
    pub partial: Places,
    /// Its fields that could depend on a timer which shows its end though its atom has dipped since.
    pub premature: Places,
    pub strays: Strays,
    /// If any timers behind it show their end: each has been told of every dip until this.
    pub watched: Option<Since>,
    /// If its past reaches back beyond the start of any gateway behind it: the latest such start. That gateway shows its
    /// readings as missing until then, though they may have counted.
    pub restarted: Option<Since>,
    /// The sum of the gateways' counts of news. Of two hosts' frames, the one with more has seen more. In an answer,
    /// those below a part that added readings to it count for far more. It wraps.
    pub news: u32,
    /// The same for moves. In a calm scope a move changes no date, so nothing else tells which frame has it.
    pub moves: u16,
    /// When a gateway made it. `None` if that has only just started, and in a host's.
    pub made: Option<Stamps>,
    /// Going up from a host, that of its table. Going down, one for each lane that has readings.
    pub proofs: Box<[Proof]>,
    /// Going up, the sum of the hops from the sender to its farthest gateway.
    pub descent_ms: u16,
    /// Going up, by lane: what has happened to the readings that the receiver needs. Going down, the same counts as
    /// they stood in the choices that are answered, so that an answer is pushed to the child that is waiting for it.
    pub stirs: SmallVec<[Stir; 1]>,
    /// Going down, by lane: the id of the receiver's choice that it answers, or 0 if the cut has none of its readings in that lane.
    pub answers: SmallVec<[u64; 1]>,
    pub rows: Rows,
    pub past: Past,
    /// In the order of their fields.
    pub witnessed: Box<[Witnessed]>,
}

/// States that have obeyed answers which lacked whole sites. If those are alive, as they are when a state's area can send but not
/// receive, its row is not the rules'. Only someone who hears them can tell.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strays {
    /// The greatest [`Frame::unreached`] of those answers.
    pub unreached: u32,
    /// The frame's fields that could depend on such a state.
    pub places: Places,
}

impl Strays {
    pub fn new(unreached: u32, places: Places) -> Strays {
        if places == Places::default() { Strays::default() } else { Strays { unreached, places } }
    }
}

impl Frame {
    /// Counted as missing for each level that an answer was made without, so that any answer from higher up beats it.
    pub const ORPHANED: u32 = 1 << 27;

    /// One that has no rows, and lacks nothing.
    pub fn empty(id: u64, oldest: Instant) -> Frame {
        Frame {
            id,
            edition: Edition::default(),
            shares: None,
            wanted: Revisions::new(),
            others: Vec::new(),
            oldest,
            slow: SlowSamples::default(),
            missing: 0,
            lacks: 0,
            unreached: 0,
            lacks_the_living: false,
            left_for: Revision(0),
            rewired_after: Revision(0),
            shares_rows: false,
            shares_far_rows: false,
            partial: Places::default(),
            premature: Places::default(),
            strays: Strays::default(),
            watched: None,
            restarted: None,
            news: 0,
            moves: 0,
            made: None,
            proofs: Box::default(),
            descent_ms: 0,
            stirs: SmallVec::new(),
            answers: SmallVec::new(),
            rows: Rows::default(),
            past: Past::Untimed,
            witnessed: Box::default(),
        }
    }

    /// For [`Frame::descent_ms`].
    pub fn timing(time: Duration) -> u16 {
        time.as_millis().try_into().unwrap_or(u16::MAX)
    }

    /// Going up, from a child that stands for so many. If they are all dead, or there are none, the frame ages nothing.
    pub fn has_readings_of(&self, gateways: u32) -> bool {
        self.missing < gateways || self.lacks_the_living && gateways > 0
    }

    pub fn watched_until(&self) -> Option<Instant> {
        self.watched.map(|since| since.time(self.oldest))
    }

    pub fn restarted_at(&self) -> Option<Instant> {
        self.restarted.map(|since| since.time(self.oldest))
    }

    pub fn witnessed_at(&self, field: usize) -> Option<&Witnessed> {
        self.witnessed.binary_search_by_key(&field, |it| it.field as usize).ok().map(|at| &self.witnessed[at])
    }

    /// Whether it vouches for some field beyond this time, and the `old` frame does not.
    pub fn is_first_to_witness(&self, after: Instant, old: &Frame) -> bool {
        let has =
            |frame: &Frame, field| frame.witnessed_at(field).is_some_and(|it| it.until.time(frame.oldest) >= after);
        old.as_of() < after
            && self.witnessed.iter().any(|it| has(self, it.field as usize) && !has(old, it.field as usize))
    }

    /// In words, with any other item as one.
    pub fn size(&self) -> usize {
        self.rows.words.len()
            + self.rows.shape.len()
            + self.partial.bytes()
            + self.premature.bytes()
            + self.strays.places.bytes()
            + self.slow.fields()
            + self.stirs.len()
            + self.answers.len()
            + self.proofs.iter().map(|proof| 1 + proof.passed.len()).sum::<usize>()
            + self.past.size()
            + self.witnessed.len()
            + self.others.iter().map(|it| 1 + it.frame.size()).sum::<usize>()
    }

    pub fn proof_of(&self, lane: Lane) -> Option<&Proof> {
        self.proofs.iter().find(|proof| proof.lane == lane)
    }

    pub fn descent(&self) -> Duration {
        Duration::from_millis(self.descent_ms.into())
    }

    /// It is the less full if it lacks any gateway that the other has, as far as their bits tell, and otherwise if it lacks more.
    pub fn fullness_beside(&self, other: &Frame) -> Ordering {
        if self.lacks & !other.lacks == 0 { other.missing.cmp(&self.missing) } else { Ordering::Less }
    }

    /// By lane, one for each kind of count that has gone on since `old`. A site adds up its gateways' counts, so those of a
    /// lane can go right round between two frames. Going up, `news` and `moves` are wider, and show when they may have.
    pub fn stirs_since(&self, old: &Frame) -> impl Iterator<Item = Stir> {
        let may_wrap = |gain: u32| self.answers.is_empty() && gain.cast_signed() > u8::MAX.into();
        let news = may_wrap(self.news.wrapping_sub(old.news));
        let moves = self.moves_beside(old).is_gt() && may_wrap(self.moves.wrapping_sub(old.moves).into());
        old.stirs.iter().zip(&self.stirs).map(move |(old, new)| Stir {
            news: (news || old.news != new.news).into(),
            moves: (moves || old.moves != new.moves).into(),
        })
    }

    /// In the readings of the lower end of its edge.
    pub fn has_counted_news_since(&self, old: &Frame) -> bool {
        self.stirs_since(old).any(|stir| stir.news > 0)
    }

    pub fn news_beside(&self, other: &Frame) -> Ordering {
        self.news.wrapping_sub(other.news).cast_signed().cmp(&0)
    }

    pub fn moves_beside(&self, other: &Frame) -> Ordering {
        self.moves.wrapping_sub(other.moves).cast_signed().cmp(&0)
    }

    /// Whether it says more than `old`, and not only the same on fresher readings. Its values are judged by their bands.
    pub fn has_moved_from(&self, old: &Frame) -> bool {
        self.missing != old.missing || self.has_stirred_since(old)
    }

    /// The same, however many gateways each lacks.
    pub fn has_stirred_since(&self, old: &Frame) -> bool {
        (&self.stirs, self.lacks_the_living, &self.premature) != (&old.stirs, old.lacks_the_living, &old.premature)
            || self.strays != old.strays
            || self.has_more_plans_than(old)
            || self.stirs_since(old).any(|stir| stir != Stir::default())
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn news_at_any_number_of_gateways_at_once_shows_in_their_sum() {
        let sum_of = |gateways: u16| {
            let stir = (0..gateways).fold(Stir::default(), |sum, _| sum.plus(Stir { news: 1, moves: 1 }));
            Frame { news: gateways.into(), moves: gateways, stirs: [stir].into(), ..Frame::empty(1, Instant::LONG_AGO) }
        };
        for gateways in 0..2_000 {
            assert_eq!(sum_of(gateways).has_counted_news_since(&sum_of(0)), gateways > 0, "{gateways}");
            assert_eq!(sum_of(gateways).has_moved_from(&sum_of(0)), gateways > 0, "{gateways}");
        }
    }
}
