//! Ties each output to its [memos](crate::memos).

use poletop_number::Number;
use poletop_plan::overrides::Allowed;

use super::{Outputs, Port, Right};
use crate::memos::{BLANK, Memo, Memos, Topic};
use crate::outside::Outside;

impl Outputs {
    /// Says whether an answer that was refused may now be taken.
    pub fn read_memos(&mut self, memos: &Memos, out: &mut Outside) -> bool {
        for (device, name, topic, memo) in memos.all().filter(|it| it.2 != Topic::Acted) {
            let Some(port) = self.ports.find_mut(device, |port| port.is(device, name)) else { continue };
            match (topic, memo) {
                (Topic::Had, [Some(own), ..]) => port.recall_its_own(own),
                (Topic::Stopped, [at_least, at_most, ..]) => port.recall_a_stop(Allowed { at_least, at_most }, out),
                (Topic::Unleased, _) if port.is_hold() => port.writer.owed = None,
                _ => {}
            }
        }
        let mut has_news = false;
        for port in self.held_ports().filter(|port| port.awaits_reports && port.may_keep_memos(memos)) {
            let memo = || memos.get(&port.device, &port.name, Topic::Acted);
            has_news |= port.held.recall_its_deed(memo, memos, out);
        }
        has_news
    }

    pub fn write_memos(&mut self, memos: &mut Memos) {
        let is_over = |&(device, name, topic, _): &(_, &str, _, _)| {
            let port = || self.ports.find(device, |port| port.is(device, name) && port.may_keep_memos(memos));
            topic != Topic::Acted && port().is_some_and(|port| port.memo(topic) == Some(BLANK))
        };
        let over = memos.all().filter(is_over).map(|(device, name, topic, _)| (device.clone(), name.to_owned(), topic));
        for (device, name, topic) in Vec::from_iter(over) {
            memos.set(&device, &name, topic, BLANK);
        }
        for port in self.ports.iter_mut() {
            if !port.may_keep_memos(memos) {
                continue;
            }
            for topic in [Topic::Had, Topic::Stopped, Topic::Unleased] {
                if let Some(memo) = port.memo(topic).filter(|&memo| memo != BLANK) {
                    memos.set(&port.device, &port.name, topic, memo);
                }
            }
            if let Some(memo) = port.held.take_a_new_deed(memos).filter(|_| port.awaits_reports) {
                memos.set(&port.device, &port.name, Topic::Acted, memo);
            }
        }
    }
}

impl Port {
    /// It then has the newest plan, every override and every memo.
    fn may_keep_memos(&self, memos: &Memos) -> bool {
        memos.are_complete && self.right == Right::Write && self.assigned.is_some()
    }

    /// `None` if it knows no better than the memo.
    fn memo(&self, topic: Topic) -> Option<Memo> {
        match topic {
            Topic::Had => self.unclaimed().map_or(Some(BLANK), |it| Some([it.own_if_owed()?, None, None, None])),
            Topic::Stopped => Some(self.bounding.defiance().map_or(BLANK, |it| [it.at_least, it.at_most, None, None])),
            Topic::Unleased if self.is_leased() => Some(BLANK),
            Topic::Unleased => {
                (self.was_leased && self.debt().is_none()).then_some([Some(Number::ONE), None, None, None])
            }
            Topic::Acted | Topic::Ahead | Topic::Came => None,
        }
    }
}
