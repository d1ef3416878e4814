//! Some devices take one connection, so all units on a link share its line. That is closed as soon as no unit uses it.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use super::{Line, Medium};

#[derive(Default)]
pub struct Lines(RefCell<Vec<(Medium, Weak<Line>)>>);

/// One unit's hold on its line.
pub struct SharedLine {
    pub present: Rc<Line>,
    /// As the unit's entry names it.
    link: Medium,
    all: Rc<Lines>,
}

impl Lines {
    pub fn join(self: &Rc<Lines>, link: &Medium) -> SharedLine {
        SharedLine { present: self.open(link), link: link.clone(), all: self.clone() }
    }

    fn open(&self, link: &Medium) -> Rc<Line> {
        let (mut lines, link) = (self.0.borrow_mut(), link.resolved());
        lines.retain(|(_, line)| line.strong_count() > 0);
        lines.iter().find(|(open, _)| *open == link).and_then(|(_, line)| line.upgrade()).unwrap_or_else(|| {
            let line = Rc::new(Line::new(link.clone()));
            lines.push((link, Rc::downgrade(&line)));
            line
        })
    }
}

impl SharedLine {
    /// After a failure its name may lead to another port.
    pub fn find_again(&mut self) {
        self.present = self.all.open(&self.link);
    }
}
