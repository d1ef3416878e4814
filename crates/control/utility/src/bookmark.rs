//! How far the server's disk had followed the keepers, by which a new start tells whether that disk may be an old one.

use std::time::{Duration, Instant};

use poletop_language::NamedRow;
use poletop_sep2::{Left, Store};

/// The kind of its record.
const BOOKMARK: &str = "bookmark";
/// A change reaches the devices' records by way of their gateways, so it counts as being on the disk only after so long.
const SETTLING: Duration = Duration::from_secs(5);

/// The server's claim to its seat, and a revision.
type Mark = (Option<NamedRow>, u64);

pub struct Bookmark {
    store: Store,
    /// What the disk had, and whether that is its server's last word, until that has been judged.
    left: Option<(Mark, bool)>,
    kept: Mark,
    settling: (u64, Instant),
}

impl Bookmark {
    pub fn new(store: Store, left: &mut Left) -> Bookmark {
        let left = Some((left.take(BOOKMARK).pop().unwrap_or_default(), left.is_the_last_word));
        Bookmark { store, left, kept: Mark::default(), settling: (0, Instant::now()) }
    }

    /// True at most once: if the keepers have had a later start, or a change that the disk's server may have lived to pass on.
    pub fn finds_the_disk_behind(&mut self, claim: Option<&NamedRow>, revision: u64) -> bool {
        self.left
            .take()
            .is_some_and(|(its, is_the_last_word)| its.0.as_ref() != claim || !is_the_last_word && its.1 != revision)
    }

    pub fn note_claim(&mut self, claim: NamedRow) {
        self.keep((Some(claim), self.kept.1));
    }

    pub fn note_revision(&mut self, revision: u64) {
        if self.settling.1.elapsed() >= SETTLING {
            let (settled, _) = std::mem::replace(&mut self.settling, (revision, Instant::now()));
            self.keep((self.kept.0.clone(), settled));
        }
    }

    fn keep(&mut self, mark: Mark) {
        if mark != self.kept {
            self.store.put(BOOKMARK, "", &mark);
            self.kept = mark;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_is_behind_after_a_later_start_or_after_a_change_that_its_server_may_have_seen() {
        let [own, later] = ["1", "2"].map(|start| NamedRow::from_iter([("start".into(), start.into())]));
        let is_behind = |is_the_last_word, claim, revision| {
            let fresh = Bookmark::new(Store::default(), &mut Left::default());
            let mut bookmark = Bookmark { left: Some(((Some(own.clone()), 7), is_the_last_word)), ..fresh };
            bookmark.finds_the_disk_behind(Some(claim), revision)
        };
        assert_eq!([is_behind(false, &own, 7), is_behind(true, &own, 8)], [false; 2]);
        assert_eq!([is_behind(false, &own, 8), is_behind(true, &later, 8)], [true; 2]);
    }
}
