//! Which directives go ahead of a backlog. After a revocation every piece is sealed afresh, and those take minutes to pass on.

use poletop_plan::directive::{Directive, DirectiveId};

/// Of stops, and of other news.
const MOST: usize = 16;

/// The latest stops, and the latest other directives that changed anything here, each in the order in which they came.
#[derive(Clone, Debug, Default)]
pub struct Urgent {
    stops: Vec<DirectiveId>,
    others: Vec<DirectiveId>,
}

impl Urgent {
    pub fn note(&mut self, id: DirectiveId, news: &Directive) {
        let latest = if news.is_a_stop() { &mut self.stops } else { &mut self.others };
        latest.retain(|&other| other != id);
        latest.push(id);
        latest.drain(..latest.len().saturating_sub(MOST));
    }

    pub fn stops(&self) -> &[DirectiveId] {
        &self.stops
    }

    pub fn in_order(&self) -> Vec<DirectiveId> {
        [&self.stops[..], &self.others].concat()
    }
}
