//! What the hosts of one part tell each other: the frames that they have heard, and the choices that they have made of them.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use poletop_plan::NodeId;
use serde::{Deserialize, Serialize};

use super::MirroredBands;
use super::table::Table;
use crate::edge::{Channel, Dated, Heard, Span, Terms};
use crate::order::Mark;
use crate::past::{Picks, Since};
use crate::timing::TICK;
use crate::{Frame, Instant, Remote};

/// More of one child's frames, and of all its twins' choices, than a host gets while an answer is on its way.
const FRAMES_KEPT: usize = 16;
const CHOICES_KEPT: usize = 48;
/// A mirror is closed at about this many bytes, so that it fits in a datagram.
const FULL: usize = 900;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mirror {
    /// The part's channel to its parent.
    pub part: Channel,
    /// Only those that the sender has heard directly.
    pub frames: Vec<Mirrored>,
    pub choice: Option<Choice>,
    /// The parent's last answer, if a twin could use it, and the bands that the parent has put on the part's frames.
    pub answer: Option<Relayed>,
    pub bands: MirroredBands,
    /// The rank of the parent's host that has echoed a frame which the sender made within two ticks.
    pub echoed_by: Option<u8>,
    /// The sender has just told its children some news.
    pub is_telling: bool,
    pub terms: Option<Terms>,
    /// The places of the children that the sender has called in vain. A twin that hears one of them mirrors its frame.
    pub unheard: Vec<u32>,
    /// Those among them of which it knows nothing. A twin says for how long each counts as alive.
    pub unknown: Vec<u32>,
    /// The places of children that it has no frame of to pass on, each with the time for which it counts as alive.
    pub living: Vec<(u32, Span)>,
    pub mark: Option<Mark>,
}

impl Mirror {
    pub fn empty(part: Channel) -> Mirror {
        Mirror {
            part,
            frames: Vec::new(),
            choice: None,
            answer: None,
            bands: MirroredBands::Unknown,
            echoed_by: None,
            is_telling: false,
            terms: None,
            unheard: Vec::new(),
            unknown: Vec::new(),
            living: Vec::new(),
            mark: None,
        }
    }

    /// In words, of each frame and then of the rest.
    pub fn sizes(&self) -> impl Iterator<Item = usize> {
        let frames = self.frames.iter().map(|it| &it.frame).chain(self.answer.iter().map(|it| &it.frame));
        frames.map(|it| it.frame.size()).chain(self.mark.as_ref().map(Mark::size)).chain([self
            .choice
            .as_ref()
            .map_or(0, Choice::size)
            .max(self.unheard.len())
            .max(self.unknown.len())
            .max(self.living.len())])
    }

    /// Of all its bands, unpacked.
    pub fn bytes_of_bands(&self) -> usize {
        self.frames.iter().map(|it| it.bands.size()).sum::<usize>() + self.bands.size()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mirrored {
    pub place: u32,
    /// Which of the child's hosts made it. A gateway has only itself.
    pub host: Option<NodeId>,
    #[serde(with = "postcard::fixint::le")]
    pub boot: u64,
    pub frame: Dated,
    /// The child's next frame should have come by then.
    pub due_in: Span,
    /// Those that the child has put on its answer.
    pub bands: MirroredBands,
}

/// An answer, and the start of the parent's host that made it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relayed {
    pub host: NodeId,
    #[serde(with = "postcard::fixint::le")]
    pub boot: u64,
    pub frame: Dated,
}

/// The frames behind one that the sender has sent up. With them a twin can use the parent's answer to it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Choice {
    /// Of the frame that was sent up.
    pub id: u64,
    /// The [`tag`] of each child's frame, or 0 for none.
    tags: Vec<u16>,
    /// Of their whole names.
    #[serde(with = "postcard::fixint::le")]
    digest: u64,
    pub lineup: Lineup,
}

/// By lane, how the moments of some frames' pasts were lined up. That rests on their dates, which differ from host to host.
pub type Lineup = Vec<Vec<(Since, Picks)>>;

fn digest(names: impl Iterator<Item = u64>) -> u64 {
    names.fold(0, |sum, name| sum.rotate_left(1) ^ name)
}

/// Tells a frame from the others that one child has lately sent, in two bytes. Its id would not, since a site's hosts count at much the same rate.
fn tag(frame: Remote) -> u16 {
    (frame.name() % 0x3fff) as u16 + 1
}

impl Choice {
    pub fn new(id: u64, frames: impl Iterator<Item = Option<Remote>> + Clone, lineup: Lineup) -> Choice {
        let tags = frames.clone().map(|frame| frame.map_or(0, tag)).collect();
        Choice { id, tags, digest: digest(frames.flatten().map(|it| it.name())), lineup }
    }

    /// In words, with any other item as one.
    fn size(&self) -> usize {
        self.tags.len() + self.lineup.len() + self.lineup.iter().flatten().map(|(_, it)| 1 + it.len()).sum::<usize>()
    }
}

/// Which frames a host has yet to pass on, and when it will.
pub struct Outbox {
    places: Vec<usize>,
    /// By place.
    rows: Vec<Passed>,
    /// The places of the children that have been called since the last mirror.
    pub called: BTreeSet<u32>,
    /// Those that have given a sign of life since then, and no frame.
    pub living: BTreeSet<u32>,
    pub due: Instant,
    /// Only word of a silent child goes sooner.
    pub rests_until: Instant,
}

/// The frame of one child that was last passed on.
#[derive(Clone, Copy)]
struct Passed {
    name: u64,
    oldest: Instant,
    /// Whether the child is among those that are waiting.
    is_waiting: bool,
}

impl Outbox {
    pub fn new(children: usize) -> Outbox {
        Outbox {
            places: Vec::new(),
            rows: vec![Passed { name: 0, oldest: Instant::LONG_AGO, is_waiting: false }; children],
            called: BTreeSet::new(),
            living: BTreeSet::new(),
            due: Instant::NEVER,
            rests_until: Instant::LONG_AGO,
        }
    }

    pub fn add(&mut self, place: usize, now: Instant) {
        if !std::mem::replace(&mut self.rows[place].is_waiting, true) {
            self.places.push(place);
        }
        self.due = self.due.min(now + TICK / 2);
    }

    /// It has word of a child that some host is about to do without.
    pub fn hurry(&mut self, due: Instant) {
        (self.due, self.rests_until) = (self.due.min(due), Instant::LONG_AGO);
    }

    /// Adds each frame that has come directly, and has never been passed on.
    pub fn add_the_rest(&mut self, table: &Table, now: Instant) {
        for place in 0..self.rows.len() {
            let row = &mut self.rows[place];
            if let Some(held) =
                table.heard_directly(place).filter(|it| !row.is_waiting && it.remote().name() != row.name)
            {
                // No twin depends on this host for that child, so once is enough.
                row.oldest = held.frame.oldest;
                self.add(place, now);
            }
        }
    }

    /// Whether the twins could give this child up before its next frame, if they never got the one that is waiting.
    pub fn is_ahead(&self, place: usize, frame: &Frame) -> bool {
        let Passed { is_waiting, oldest, .. } = self.rows[place];
        is_waiting && frame.oldest - oldest > 2 * TICK
    }

    /// Gives the frames that are waiting, in batches. Those that are ahead stay, to go once more.
    pub fn take<'a>(&mut self, table: &'a Table, now: Instant) -> Vec<Vec<(usize, &'a Heard)>> {
        let (mut batches, mut batch, mut bytes) = (Vec::new(), Vec::new(), 0);
        self.due = Instant::NEVER;
        for place in std::mem::take(&mut self.places) {
            let Some(heard) = table.heard_directly(place) else {
                self.rows[place].is_waiting = false;
                continue;
            };
            let is_ahead = self.is_ahead(place, &heard.frame);
            self.rows[place] = Passed { name: heard.remote().name(), oldest: heard.frame.oldest, is_waiting: false };
            if is_ahead {
                self.add(place, now);
            }
            let size = 32 + 3 * heard.frame.size();
            if bytes + size > FULL && !batch.is_empty() {
                batches.push(std::mem::take(&mut batch));
                bytes = 0;
            }
            batch.push((place, heard));
            bytes += size;
        }
        batches.push(batch);
        batches
    }
}

/// The choices that a host's twins have lately made, and the frames that they may have made them of.
pub struct Choices {
    /// By name, oldest first.
    choices: VecDeque<(u64, Choice)>,
    /// By place, oldest first.
    frames: Vec<VecDeque<Heard>>,
}

impl Choices {
    pub fn new(children: usize) -> Choices {
        Choices { choices: VecDeque::new(), frames: vec![VecDeque::new(); children] }
    }

    pub fn note_frame(&mut self, place: usize, heard: &Heard, lease: Duration) {
        let frames = &mut self.frames[place];
        if frames.iter().rev().all(|kept| kept.remote() != heard.remote()) {
            while frames.len() >= FRAMES_KEPT || frames.front().is_some_and(|it| heard.came - it.came > lease) {
                frames.pop_front();
            }
            frames.push_back(heard.clone());
        }
    }

    pub fn note_choice(&mut self, name: u64, choice: Choice) {
        if self.choices.len() == CHOICES_KEPT {
            self.choices.pop_front();
        }
        self.choices.push_back((name, choice));
    }

    /// `None` if the choice, or any frame of it, never came.
    pub fn recall(&self, name: u64) -> Option<(Vec<Option<&Heard>>, &Lineup)> {
        let (_, choice) =
            self.choices.iter().rfind(|(it, choice)| *it == name && choice.tags.len() == self.frames.len())?;
        let mut chosen = Vec::with_capacity(choice.tags.len());
        for (&wanted, frames) in choice.tags.iter().zip(&self.frames) {
            chosen.push(if wanted == 0 { None } else { Some(frames.iter().rfind(|it| tag(it.remote()) == wanted)?) });
        }
        let names = chosen.iter().flatten().map(|heard| heard.remote().name());
        (digest(names) == choice.digest).then_some((chosen, &choice.lineup))
    }
}
