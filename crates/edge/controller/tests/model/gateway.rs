//! One device behind its fence, as in `device/src/gateway.rs` and `lease.rs`, and a judge of what reaches it.

use crate::Flaw;

/// Counts from 0 on each connection.
pub type Channel = u8;
/// A connection's place in the model's list, and a channel on it.
pub type Line = (u8, Channel);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct InForce {
    pub version: u8,
    pub value: bool,
    pub lapsed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ToDevice {
    Claim { epoch: u8 },
    Release,
    Write { version: u8, value: bool },
    Renew { version: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum FromDevice {
    Claimed(Option<InForce>),
    Closed { epoch: u8 },
    Lapsed { version: u8 },
}

pub type Replies = Vec<(Line, FromDevice)>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Device {
    /// The last claim to succeed. It outlives its channel.
    pub fence: Option<(u8, Line)>,
    /// One at most, unless the fence is flawed.
    open: Vec<Line>,
    last: Option<InForce>,
    pub judge: Judge,
}

/// Sees what the plant's record would, and decides nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Judge {
    pub version: u8,
    /// What the equipment is held to, unless it is in fail-safe.
    pub held: Option<bool>,
    pub second_writer: bool,
    pub out_of_order: bool,
    pub duplicate: bool,
}

impl Device {
    pub fn handle(&mut self, from: Line, message: ToDevice, is_late: bool, flaw: Option<Flaw>) -> Replies {
        match message {
            ToDevice::Claim { epoch } => self.claim(from, epoch, flaw),
            _ if !self.open.contains(&from) => Vec::new(),
            ToDevice::Release => {
                self.open.retain(|&line| line != from);
                Vec::new()
            }
            ToDevice::Write { version, value } => self.write(from, InForce { version, value, lapsed: is_late }, flaw),
            ToDevice::Renew { version } if self.last.is_some_and(|last| !last.lapsed && last.version == version) => {
                Vec::new()
            }
            ToDevice::Renew { version } => vec![(from, FromDevice::Lapsed { version })],
        }
    }

    fn claim(&mut self, from: Line, epoch: u8, flaw: Option<Flaw>) -> Replies {
        let yields = |&(held, (connection, _)): &(u8, Line)| epoch > held || (epoch, from.0) == (held, connection);
        if let Some((epoch, _)) = self.fence.filter(|fence| !yields(fence)) {
            return vec![(from, FromDevice::Closed { epoch })];
        }
        let mut replies: Replies = self.open.iter().map(|&line| (line, FromDevice::Closed { epoch })).collect();
        self.open.retain(|_| flaw == Some(Flaw::NoFence));
        self.open.push(from);
        self.fence = Some((epoch, from));
        replies.push((from, FromDevice::Claimed(self.last)));
        replies
    }

    fn write(&mut self, from: Line, write: InForce, flaw: Option<Flaw>) -> Replies {
        let judge = &mut self.judge;
        judge.second_writer |= self.fence.is_none_or(|(_, holder)| holder != from);
        judge.out_of_order |= write.version <= judge.version;
        judge.version = write.version;
        if !write.lapsed {
            judge.duplicate |= judge.held.replace(write.value) == Some(write.value);
            self.last = Some(write);
            return Vec::new();
        }
        let mut replies = if flaw == Some(Flaw::LateWriteLeavesTheLease) { Vec::new() } else { self.lapse() };
        if flaw != Some(Flaw::LateWriteIsForgotten) {
            self.last = Some(write);
        }
        replies.push((from, FromDevice::Lapsed { version: write.version }));
        replies
    }

    pub fn lapse(&mut self) -> Replies {
        self.judge.held = None;
        let Some(running) = self.last.as_mut().filter(|last| !last.lapsed) else { return Vec::new() };
        running.lapsed = true;
        self.open.iter().map(|&line| (line, FromDevice::Lapsed { version: running.version })).collect()
    }
}
