//! Keeps one controller's copy of the record up to date. The gateway reads whatever that has before it changes it.

use std::sync::Arc;
use std::time::Duration;

use poletop_protocol::record::{Name, Record, RecordTalk, contents};

use crate::Instant;

/// Packets are lost in runs, so what is unanswered is repeated this often, a round trip apart, before the gaps begin to double.
const QUICK_TRIES: u32 = 8;
const MOST_DOUBLINGS: u32 = 10;
/// A controller that has been heard since the last try is not gone, and a jump may be waiting for it.
const MOST_WHILE_HEARD: u32 = 2;

/// A record that the gateway has made or read.
#[derive(Clone, Debug, Default)]
pub struct Version {
    pub record: Arc<Record>,
    name: Name,
    /// Whether it has anything that a host is needed for.
    pub has_more_than_hosts: bool,
    /// It has the rows of this edition. That is 0 for one that was only read.
    pub edition: u64,
}

impl Version {
    pub fn of(record: Record, edition: u64) -> Version {
        let has_more_than_hosts = contents::has_more_than_hosts(&record);
        Version { name: record.name(), has_more_than_hosts, record: Arc::new(record), edition }
    }

    pub fn is_empty(&self) -> bool {
        self.name == Name::NONE
    }
}

#[derive(Clone, Debug)]
enum Theirs {
    Unread(Name),
    /// It has been shown, and the gateway has yet to take it in.
    Shown(Version),
    Read {
        has: Version,
        /// It is sent until it is answered, so that the answer is always a name that the gateway knows.
        sent: Option<Version>,
    },
}

#[derive(Clone, Debug)]
pub struct Exchange {
    theirs: Theirs,
    /// When the gateway first had all that the controller remembers.
    pub read_at: Option<Instant>,
    /// Whether that had a command.
    pub knew_of_a_command: bool,
    pub sent_at: Instant,
    /// Since the last answer.
    tries: u32,
}

impl Exchange {
    pub const NEW: Exchange = Exchange {
        theirs: Theirs::Unread(Name::NONE),
        read_at: None,
        knew_of_a_command: false,
        sent_at: Instant::LONG_AGO,
        tries: 0,
    };

    /// The controller says that it has the record of this name.
    pub fn hear_name(&mut self, name: Name, own: Option<&Version>, now: Instant) {
        let (has, sent) = match &self.theirs {
            Theirs::Unread(unread) if *unread == name && name != Name::NONE => return,
            Theirs::Shown(shown) if shown.name == name => return,
            Theirs::Read { has, sent } => (Some(has), sent.as_ref()),
            _ => (None, None),
        };
        if has.is_some_and(|it| it.name == name) {
            return;
        }
        let known = [sent, own, Some(&Version::default())].into_iter().flatten().find(|it| it.name == name).cloned();
        match known {
            Some(known) => self.note_read(known, now),
            None => (self.theirs, self.tries) = (Theirs::Unread(name), 0),
        }
    }

    pub fn awaits_a_record(&self) -> bool {
        matches!(self.theirs, Theirs::Unread(_))
    }

    pub fn hear_record(&mut self, record: Record) {
        self.theirs = Theirs::Shown(Version::of(record, 0));
    }

    pub fn shown(&self) -> Option<&Version> {
        if let Theirs::Shown(shown) = &self.theirs { Some(shown) } else { None }
    }

    pub fn note_read(&mut self, has: Version, now: Instant) {
        self.knew_of_a_command |= self.read_at.is_none() && contents::last_command(&has.record) > Some(0);
        (self.theirs, self.tries) = (Theirs::Read { has, sent: None }, 0);
        self.read_at.get_or_insert(now);
    }

    /// `None` until it has been read.
    pub fn has(&self) -> Option<&Version> {
        if let Theirs::Read { has, .. } = &self.theirs { Some(has) } else { None }
    }

    /// The latest edition of the rows that the controller is known to have.
    pub fn edition(&self, own: &Version) -> Option<u64> {
        self.has().map(|has| if has.name == own.name { own.edition } else { has.edition })
    }

    /// Whether anything is to be said, if the controller is to have `own`.
    pub fn is_open(&self, own: Option<&Version>) -> bool {
        match &self.theirs {
            Theirs::Shown(_) => false,
            Theirs::Read { has, sent: None } => own.is_some_and(|own| own.name != has.name),
            _ => true,
        }
    }

    /// When that is due, if a reply takes up to `timeout`. The controller was last `heard` then.
    pub fn due(&self, timeout: Duration, heard: Option<Instant>) -> Instant {
        let most = if heard > Some(self.sent_at) { MOST_WHILE_HEARD } else { MOST_DOUBLINGS };
        match self.tries {
            0 => Instant::LONG_AGO,
            tries => self.sent_at + timeout * 2_u32.pow(tries.saturating_sub(QUICK_TRIES).min(most)),
        }
    }

    /// Call it when that is due.
    pub fn say(&mut self, own: Option<&Version>, now: Instant) -> Option<RecordTalk> {
        (self.sent_at, self.tries) = (now, self.tries.saturating_add(1));
        let Theirs::Read { has, sent } = &mut self.theirs else { return Some(RecordTalk::Show) };
        if sent.is_none() {
            *sent = own.cloned();
        }
        Some(RecordTalk::Patch(has.record.patch_to(has.name, &sent.as_ref()?.record)))
    }
}
