//! The periods that earlier starts had summed up, and that the historian had yet to collect. They are served before this start's.

use poletop_protocol::history::{Cursor, PERIODS_KEPT, Pace, Page, Period, USUAL_PERIOD};

use crate::Gateway;

pub const PAGE_BYTES: usize = 1_000;

/// One page of any length for each start, oldest first.
#[derive(Default)]
pub struct Backlog(Vec<Page>);

impl Backlog {
    /// Forgets what the historian has, and what no gateway that had run on would still have. Gives the first of the rest.
    pub fn page(&mut self, pace: Pace, after: Cursor, boot: u32) -> Option<Page> {
        let collected =
            if after.boot == boot { Some(self.0.len()) } else { self.0.iter().position(|it| it.boot == after.boot) };
        self.0.drain(..collected.unwrap_or(0));
        let oldest_ms = pace.unix_ms.saturating_sub(PERIODS_KEPT as i64 * USUAL_PERIOD.as_millis() as i64);
        for Page { boot, to_unix_ms, periods, .. } in &mut self.0 {
            let is_wanted = |it: Period| {
                (*boot != after.boot || it.number > after.number)
                    && it.began_ms.saturating_add(*to_unix_ms) >= oldest_ms
            };
            let first = periods.iter().position(|bytes| Period::decode(bytes).is_some_and(is_wanted));
            periods.drain(..first.unwrap_or(periods.len()));
        }
        self.0.retain(|page| !page.periods.is_empty());
        let Page { boot, to_unix_ms, inputs, outputs, periods, .. } = self.0.first()?;
        let (inputs, outputs, periods) = (inputs.clone(), outputs.clone(), first_few(periods));
        Some(Page { boot: *boot, to_unix_ms: *to_unix_ms, inputs, outputs, periods, has_more: true })
    }

    /// For the next start, with this one's. Whole starts are left out once the later ones fill an hour.
    pub fn with(&self, own: Page) -> Vec<Page> {
        let (mut all, mut count) = (Vec::new(), 0);
        for page in [own].into_iter().chain(self.0.iter().rev().cloned()) {
            if count < PERIODS_KEPT {
                count += page.periods.len();
                all.insert(0, page);
            }
        }
        all
    }
}

/// As many as fit a page, and at least one.
pub fn first_few<'a>(periods: impl IntoIterator<Item = &'a Vec<u8>>) -> Vec<Vec<u8>> {
    let (mut few, mut bytes) = (Vec::new(), 0);
    for period in periods {
        bytes += period.len();
        if bytes > PAGE_BYTES && !few.is_empty() {
            break;
        }
        few.push(period.clone());
    }
    few
}

impl Gateway {
    /// With what [`Gateway::poll_history`] last gave an earlier start.
    pub fn with_history(mut self, pages: Vec<Page>) -> Gateway {
        self.history.backlog = Backlog(pages);
        self
    }

    /// What to keep on the disk in place of the last, if there is news. There is after a stop, and while the historian is away.
    pub fn poll_history(&mut self) -> Option<Vec<Page>> {
        let own = self.history.take_unsaved(&self.devices)?;
        Some(self.history.backlog.with(own))
    }
}
