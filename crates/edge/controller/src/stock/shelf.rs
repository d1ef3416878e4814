//! The copies of slices that a controller has and does not run: those whose revisions have yet to begin, and spares.
//!
//! A revision begins here at any sign that it has begun elsewhere. Such a sign needs no seal, since the slice has one and its
//! change is saved: a liar can only make it begin early.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use poletop_plan::{KeyId, Memory, NodeId, Revision, Revocations, SealedSlice, SiteId, TreeName};

use super::{Parcel, version};
use crate::outside::Outside;
use crate::{Action, Instant};

/// A keeper has one change under way for a site, but several keepers may each have another.
const MOST_PENDING: usize = 4;
/// How many of the revisions that have lately begun are remembered. A sign may come just before its slice.
const MOST_BEGUN: usize = 64;
/// A slice that has begun stays on the shelf this long, by when the disk has it in a file of its own.
const FILING: Duration = Duration::from_secs(6);
/// A spare that has not been offered for this long is dropped, once the keepers have given this controller a later slice.
const SPARE_LIFE: Duration = Duration::from_secs(600);
/// One keeper's questions are further apart than this, unless links have bunched them.
const LEAST_ASKING_GAP: Duration = Duration::from_millis(150);
/// Writing the shelf takes this many times its size in memory.
const COPIES_TO_WRITE: usize = 3;

#[derive(Default)]
pub struct Shelf {
    copies: BTreeMap<(SiteId, Revision), Shelved>,
    begun: VecDeque<Revision>,
    /// Those that have begun and are to be run or kept here.
    ready: Vec<SealedSlice>,
    /// The last edition that was given to the disk, and the last that it has synced.
    edition: u64,
    synced: u64,
    has_changed: bool,
    has_a_spare_begun: bool,
}

pub struct Shelved {
    pub parcel: Parcel,
    sealer: KeyId,
    /// When it came or, once it has begun, when it did or was last offered as a spare.
    since: Instant,
    /// The first edition of the shelf that has it.
    edition: u64,
    /// The other hosts that have said that it is on their disks.
    pub holders: BTreeSet<NodeId>,
    asked: Instant,
    /// The plans that can be running only if it has begun. They are read when they are first needed.
    plans: Option<Vec<(TreeName, Revision)>>,
}

impl Shelved {
    pub fn to_send(&self) -> Parcel {
        Parcel { is_spare: false, ..self.parcel.clone() }
    }

    fn is_pending(&self) -> bool {
        self.parcel.pending.is_some()
    }

    fn read_plans(&mut self, memory: Memory) -> &[(TreeName, Revision)] {
        let Some(pending) = self.parcel.pending else { return &[] };
        self.plans.get_or_insert_with(|| {
            let parts = self.parcel.slice.open_within(memory).map(|slice| slice.parts).unwrap_or_default();
            parts
                .iter()
                .filter(|part| part.revision > pending.replaces)
                .map(|part| (part.tree, part.revision))
                .collect()
        })
    }
}

fn all_of(site: SiteId) -> RangeInclusive<(SiteId, Revision)> {
    (site, Revision(0))..=(site, Revision(u64::MAX))
}

impl Shelf {
    pub fn is_empty(&self) -> bool {
        self.copies.is_empty()
    }

    pub fn get(&self, site: SiteId, revision: Revision) -> Option<&Shelved> {
        self.copies.get(&(site, revision))
    }

    /// The copy, unless its hosts have just been asked about it for a keeper. After a start every keeper asks every depot.
    pub fn take_a_turn_to_ask(&mut self, site: SiteId, revision: Revision, now: Instant) -> Option<&Shelved> {
        let copy = self.copies.get_mut(&(site, revision)).filter(|copy| now - copy.asked >= LEAST_ASKING_GAP)?;
        copy.asked = now;
        Some(copy)
    }

    pub fn newest_pending(&self, site: SiteId) -> Option<&Shelved> {
        self.copies.range(all_of(site)).map(|(_, copy)| copy).rfind(|copy| copy.is_pending())
    }

    /// Those that have begun.
    pub fn spares(&self) -> impl Iterator<Item = &SealedSlice> {
        self.copies.values().filter(|it| it.parcel.is_spare && !it.is_pending()).map(|it| &it.parcel.slice)
    }

    pub fn is_on_disk(&self, copy: &Shelved) -> bool {
        copy.edition <= self.synced
    }

    pub fn has_begun(&self, revision: Revision) -> bool {
        self.begun.contains(&revision)
    }

    pub fn has_room_for(&self, slice: &SealedSlice, memory: Memory) -> bool {
        let bytes = self.copies.values().map(|copy| copy.parcel.slice.body.len()).sum::<usize>() + slice.body.len();
        bytes * COPIES_TO_WRITE <= memory.spare()
    }

    pub fn add(&mut self, parcel: Parcel, sealer: KeyId, now: Instant) {
        let (key, is_pending) = (version(&parcel.slice), parcel.pending.is_some());
        let (since, edition, holders) = (now, self.edition + 1, BTreeSet::new());
        self.copies
            .insert(key, Shelved { parcel, sealer, since, edition, holders, asked: Instant::LONG_AGO, plans: None });
        self.has_changed = true;
        if !is_pending || self.has_begun(key.1) {
            self.begin_copy(key, now);
        }
        let mut pending = self.copies.range(all_of(key.0)).filter(|(_, copy)| copy.is_pending());
        if let Some((&oldest, _)) = pending.nth_back(MOST_PENDING) {
            self.copies.remove(&oldest);
        }
    }

    pub fn note_holder(&mut self, site: SiteId, revision: Revision, host: NodeId) {
        if let Some(copy) = self.copies.get_mut(&(site, revision))
            && copy.parcel.slice.label.hosts.contains(&host)
        {
            copy.holders.insert(host);
        }
    }

    /// All the slices of a revision begin together.
    pub fn begin(&mut self, revision: Revision, now: Instant) {
        if self.has_begun(revision) {
            return;
        }
        self.begun.truncate(MOST_BEGUN);
        self.begun.push_front(revision);
        let due = self.copies.iter().filter(|(key, copy)| key.1 == revision && copy.is_pending());
        for key in Vec::from_iter(due.map(|(&key, _)| key)) {
            self.begin_copy(key, now);
        }
    }

    /// Somebody is running a plan of this tree that this controller lacks, and it is no later than that.
    pub fn begin_plan(&mut self, (tree, latest): (TreeName, Revision), out: &Outside) {
        let mut hosted = self.copies.iter_mut().filter(|(_, copy)| copy.parcel.slice.label.hosts.contains(&out.me));
        let is_it = |plan: &(TreeName, Revision)| plan.0 == tree && plan.1 <= latest;
        let found = hosted.find_map(|(key, copy)| copy.read_plans(out.memory).iter().any(is_it).then_some(key.1));
        if let Some(revision) = found {
            self.begin(revision, out.now);
        }
    }

    fn begin_copy(&mut self, key @ (site, revision): (SiteId, Revision), now: Instant) {
        let Some(copy) = self.copies.get_mut(&key) else { return };
        if copy.parcel.is_spare {
            (self.has_changed, self.has_a_spare_begun) = (true, true);
        } else {
            self.ready.push(copy.parcel.slice.clone());
        }
        (copy.parcel.pending, copy.since) = (None, now);
        self.drop_before(site, revision);
    }

    pub fn drop_before(&mut self, site: SiteId, revision: Revision) {
        self.copies.extract_if((site, Revision(0))..(site, revision), |_, _| true).for_each(drop);
    }

    pub fn has_any_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    pub fn take_ready(&mut self) -> Vec<SealedSlice> {
        std::mem::take(&mut self.ready)
    }

    /// Whether any spare has begun since this was last asked.
    pub fn take_news_of_spares(&mut self) -> bool {
        std::mem::take(&mut self.has_a_spare_begun)
    }

    /// It has been offered again.
    pub fn renew_spare(&mut self, site: SiteId, revision: Revision, now: Instant) {
        if let Some(copy) = self.copies.get_mut(&(site, revision)).filter(|copy| copy.parcel.is_spare) {
            copy.since = now;
        }
    }

    pub fn distrust(&mut self, revocations: &Revocations) {
        self.copies.retain(|_, copy| !revocations.bars(copy.sealer));
    }

    /// `own` is the revision of this controller's own slice. The disk may go on having what is dropped, which is as harmless
    /// as any old disk.
    pub fn tidy(&mut self, now: Instant, own: Option<Revision>) {
        self.copies.retain(|&(_, revision), copy| match copy.parcel.is_spare {
            true => now - copy.since < SPARE_LIFE || Some(revision) >= own,
            false => copy.is_pending() || now - copy.since < FILING,
        });
    }

    pub fn store(&mut self, out: &mut Outside) {
        if std::mem::take(&mut self.has_changed) {
            self.edition += 1;
            let parcels = self.copies.values().map(|copy| copy.parcel.clone()).collect();
            out.actions.push_back(Action::StoreShelf { edition: self.edition, parcels });
        }
    }

    pub fn note_synced(&mut self, edition: u64) {
        self.synced = self.synced.max(edition);
    }
}
