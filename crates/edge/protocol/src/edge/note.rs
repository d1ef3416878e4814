//! The one message of an edge.

use std::sync::Arc;
use std::time::Duration;

use poletop_plan::{NodeId, TreeName};
use serde::{Deserialize, Serialize};

use super::{Bands, Post, Span, Terms};
use crate::Frame;
use crate::link::Sender;
use crate::timing::PATIENCE;

/// An edge of a scope's tree, named by its lower end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Channel {
    pub tree: TreeName,
    pub child: u32,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Note {
    pub channel: Channel,
    pub header: Header,
    /// `None` if the sender has no frame that it can date for the receiver.
    pub frame: Option<Dated>,
    /// The sender's bands on the receiver's rows, until the receiver shows that it has them.
    pub bands: Option<Bands>,
    /// A digest of the receiver's bands that the sender works to, or 0.
    pub banded: u8,
    /// The sender is waiting for a frame whose readings were all taken after this many milliseconds from now.
    pub awaits_ms: Option<i16>,
    /// The sender goes on sending its answer until it has a [receipt](crate::Message::NoteReceipt) with this number.
    pub receipt: Option<u8>,
}

impl Note {
    /// With no bands, and awaiting nothing.
    pub fn new(channel: Channel, header: Header, frame: Option<Dated>) -> Note {
        Note { channel, header, frame, bands: None, banded: 0, awaits_ms: None, receipt: None }
    }

    /// Names travel as their distance from the receiver's first, so that those of its own choices are short. 0 is no name.
    pub(crate) fn shift_names(&mut self, by: u64) {
        if let Some(Dated { frame, .. }) = &mut self.frame {
            shift_names(frame, by);
        }
    }

    pub fn is_call(&self) -> bool {
        matches!(self.header, Header::Down(Down { is_call: true, .. }))
    }

    pub fn is_up(&self) -> bool {
        matches!(self.header, Header::Up(_))
    }
}

fn shift_names(frame: &mut Arc<Frame>, by: u64) {
    if frame.all().any(|it| !it.answers.is_empty()) {
        let Frame { answers, others, .. } = Arc::make_mut(frame);
        answers.iter_mut().filter(|name| **name != 0).for_each(|name| *name = name.wrapping_add(by));
        others.iter_mut().for_each(|inner| shift_names(&mut inner.frame, by));
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Header {
    Up(Up),
    Down(Down),
}

/// From a child to a host of its parent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Up {
    /// For the host to echo. It wraps, but not within a lease.
    pub number: u8,
    pub kind: Kind,
    /// Whether this is the best host that echoes the child.
    pub is_chosen: bool,
    /// The last few answers were to a twin's frames, and it could not use them.
    pub is_unserved: bool,
    /// The child will send again by then.
    pub due_in: Span,
}

impl Up {
    /// Whether the child wants this host's answers.
    pub fn counts_on_us(&self) -> bool {
        self.is_chosen || self.kind == Kind::Plain
    }
}

/// What a frame asks of the host that gets it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    /// An echo within [`Rhythm::linger`](super::Rhythm::linger), and each answer that moves.
    #[default]
    Plain,
    /// An echo at once.
    Urgent,
    /// An echo at once from the chosen host. The others need give none, since they will tell the news to all.
    News,
    /// Nothing, but from the chosen host. Two hosts would otherwise keep each other busy with calls.
    Reply,
}

/// From a host to a child.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Down {
    /// The number of the child's last note that asked for an echo, if that came lately.
    pub echo: Option<u8>,
    /// The child's frame is overdue.
    pub is_call: bool,
    pub terms: Option<Terms>,
}

/// A frame as it travels. Clocks differ, so it has an age in place of a date.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dated {
    pub age_ms: u32,
    pub frame: Arc<Frame>,
}

impl Dated {
    /// `None` if it is too old to be of use under that lease, or cannot be dated for that node.
    pub fn new(frame: &Arc<Frame>, lease: Duration, to: NodeId, post: &impl Post) -> Option<Dated> {
        let ((age, age_as_of), mut frame) = (Dated::ages(frame, lease, to, post)?, frame.clone());
        (age < lease).then_some(())?;
        if frame.as_of() > frame.oldest {
            Arc::make_mut(&mut frame).slow.set_as_of_after(age.saturating_sub(age_as_of));
        }
        // A clock may have stood still between the readings of one and those of another.
        if !frame.others.is_empty() {
            let others = frame.others.iter().filter_map(|inner| Dated::new(&inner.frame, lease, to, post)).collect();
            Arc::make_mut(&mut frame).others = others;
        }
        Some(Dated { age_ms: age.as_micros().div_ceil(1_000) as u32, frame })
    }

    /// Those of its `oldest` and its `as_of`, for that node. Nothing from before their session can be dated by that. Under a long lease
    /// a slow meter's next sample may be minutes off, so its last is then dated by how old it was as of a time that can.
    pub fn ages(frame: &Frame, lease: Duration, to: NodeId, post: &impl Post) -> Option<(Duration, Duration)> {
        let (age, between) = (post.age_for(to, frame.oldest), frame.as_of() - frame.oldest);
        let age_as_of = if between.is_zero() { age } else { post.age_for(to, frame.as_of()) };
        let age = age.or(age_as_of.filter(|_| lease > PATIENCE).map(|it| it + between + between / 500))?;
        Some((age, age_as_of.unwrap_or(age).min(age.saturating_sub(between))))
    }

    /// Dates it on the receiver's clock. The sender's may run a little slow.
    pub fn arrive(self, sender: Sender) -> Arc<Frame> {
        let mut frame = self.frame;
        let between = (frame.as_of() - frame.oldest).min(Duration::from_millis(self.age_ms.into()));
        let Frame { oldest, slow, others, .. } = Arc::make_mut(&mut frame);
        slow.set_as_of_after(between + between / 1_000);
        *oldest = sender.sent - Duration::from_micros(u64::from(self.age_ms) * 1_001);
        *others = others.drain(..).map(|inner| Dated { age_ms: 0, frame: inner.arrive(sender) }).collect();
        frame
    }
}
