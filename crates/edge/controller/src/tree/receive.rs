//! What a node does with each message from a neighbour.

use poletop_engine::Change;

use super::downlink::Incoming;
use super::neighbour::Verdict;
use super::{Host, Node};
use crate::Remote;
use crate::timing::FRAME_LIFE;
use crate::wire::{Authority, Channel, Flags, Frame, Message};

impl Node {
    /// Whether the message was for this node. `from` has no number yet.
    pub fn receive(&mut self, from: Remote, message: &Message, host: &mut Host) -> bool {
        match *message {
            Message::Up(ref frame) => self.child_on(frame.channel).map(|child| self.hear_up(child, from, frame, host)),
            Message::Ack(channel, number) => {
                self.child_on(channel).map(|child| self.children[child].hear_ack(from.controller, number))
            }
            Message::ChildNotReady(channel) => self.child_on(channel).map(|child| {
                let child = &mut self.children[child].child;
                if child.may_speak(from.controller, host.out) && child.holder.is_none() {
                    child.heard = host.out.now;
                }
            }),
            _ => self.hear_parent(from, message, host),
        }
        .is_some()
    }

    fn child_on(&self, channel: Channel) -> Option<usize> {
        (channel.plan == self.part.plan).then(|| self.children.iter().position(|link| link.channel == channel))?
    }

    fn hear_up(&mut self, child: usize, from: Remote, frame: &Frame, host: &mut Host) {
        let (downlink, now) = (&mut self.children[child], host.out.now);
        let choice = Remote { number: frame.number, ..from };
        let oldest = frame.oldest.before(now);
        match downlink.child.judge(choice, frame.authority(), host.out) {
            Verdict::Ignored => return,
            Verdict::Repeated => {
                downlink.frame.iter_mut().for_each(|held| held.flags = frame.flags);
                downlink.answer_again(host.out);
            }
            Verdict::New if now - oldest >= FRAME_LIFE => host.out.counters.late_answers += 1,
            Verdict::New => {
                let Ok(change) = self.evaluator.set_child(child, Some(&frame.rows)) else {
                    host.out.counters.malformed += 1;
                    return;
                };
                self.prompted |= change == Change::Rows || frame.flags.contains(Flags::URGENT);
                self.stepped |= frame.flags.contains(Flags::STEP);
                downlink.child.take(choice, frame.authority(), host.out);
                downlink.frame = Some(Incoming { choice, oldest, flags: frame.flags });
                downlink.owed = true;
            }
        }
        if !self.whole && host.authority.is_holder {
            host.out.send(from.controller, Message::ParentNotReady(frame.channel));
        }
    }

    fn hear_parent(&mut self, from: Remote, message: &Message, host: &mut Host) -> Option<()> {
        let uplink = self.parent.as_mut()?;
        match *message {
            Message::Down(ref frame, choice) if frame.channel == uplink.channel => {
                let sender = Remote { number: frame.number, ..from };
                if uplink.hear_answer(sender, frame, choice, host.out) {
                    self.overlap.released = !frame.flags.contains(Flags::NEEDED);
                    if frame.flags.contains(Flags::URGENT) {
                        self.had_news = host.out.now;
                    }
                    self.answer_with(choice, sender, frame, host);
                }
            }
            Message::Call { channel, epoch, .. } if channel == uplink.channel => {
                if !uplink.hear_call(from, Authority::holder(epoch), host.out) && host.authority.is_holder {
                    host.out.send(from.controller, Message::ChildNotReady(channel));
                }
            }
            Message::ParentNotReady(channel) if channel == uplink.channel => {
                uplink.hear_not_ready(from.controller, host.out);
            }
            Message::ParentMoved(channel) if channel == uplink.channel => {
                uplink.parent.holder.take_if(|(holder, _)| holder.controller == from.controller);
            }
            _ => return None,
        }
        Some(())
    }
}
