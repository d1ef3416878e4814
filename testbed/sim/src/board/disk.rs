//! A board's flash: its slices, its keeper's records, and what a crash does to those that were not yet synced.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::time::Duration;

use poletop_controller::{Parcel, StoredDirectives};
use poletop_plan::{NodeId, SealedSlice, SiteId};
use poletop_record::Time;
use poletop_scenario::Disk as Fate;

/// Nothing waits for a slice to be stored, so it may sit in a cache this long.
const SLICE_SYNC: Duration = Duration::from_secs(1);
/// The daemon puts off replacing its copy of another site's slice, for this long at most.
const LEISURE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Disk {
    pub synced: Files,
    pub is_full: bool,
    /// It may have lost what was synced.
    pub was_harmed: bool,
    /// `None` removes a slice.
    cached_slices: VecDeque<(Time, SiteId, Option<SealedSlice>)>,
    /// Copies that are not written yet, and when each came.
    put_off: BTreeMap<SiteId, (Time, SealedSlice)>,
    /// When the shelf will be synced, and its edition.
    cached_shelf: Option<(Time, u64, Vec<Parcel>)>,
    /// The keeper's write in progress, and whether it replaces all the others.
    cached_record: Option<(Vec<u8>, bool)>,
    at_second_zero: Files,
}

#[derive(Clone, Default)]
pub struct Files {
    pub slices: BTreeMap<SiteId, SealedSlice>,
    pub shelf: Vec<Parcel>,
    pub directives: StoredDirectives,
    pub doorbells: Vec<poletop_protocol::link::Doorbell>,
    pub gateways_records: BTreeMap<NodeId, poletop_protocol::record::Record>,
    pub evidence: Vec<SealedSlice>,
    pub records: Vec<Vec<u8>>,
}

impl Disk {
    pub fn write_slice(&mut self, now: Time, site: SiteId, slice: Option<SealedSlice>) {
        self.sync_slices(now - SLICE_SYNC);
        self.put_off.remove(&site);
        if !self.is_full || slice.is_none() {
            self.cached_slices.push_back((now, site, slice));
        }
    }

    /// Of another site's slice.
    pub fn write_copy(&mut self, now: Time, slice: SealedSlice) {
        let site = slice.label.site;
        self.sync_slices(now - SLICE_SYNC);
        if self.is_full || !self.synced.slices.contains_key(&site) {
            return self.write_slice(now, site, Some(slice));
        }
        self.put_off.insert(site, (now, slice));
    }

    pub fn write_shelf(&mut self, synced_at: Time, edition: u64, parcels: Vec<Parcel>) {
        self.cached_shelf = (!self.is_full).then_some((synced_at, edition, parcels));
    }

    pub fn shelf_synced_at(&self) -> Time {
        self.cached_shelf.as_ref().map_or(Time::NEVER, |cached| cached.0)
    }

    /// Gives the edition, if one has just been synced.
    pub fn sync_shelf(&mut self, now: Time) -> Option<u64> {
        let (_, edition, parcels) = self.cached_shelf.take_if(|cached| cached.0 <= now)?;
        self.synced.shelf = parcels;
        Some(edition)
    }

    pub fn write_directives(&mut self, all: StoredDirectives) {
        if !self.is_full {
            self.synced.directives = all;
        }
    }

    /// It is synced before any later write.
    pub fn write_evidence(&mut self, slices: Vec<SealedSlice>) {
        if !self.is_full {
            self.synced.evidence = slices;
        }
    }

    fn sync_slices(&mut self, written_by: Time) {
        while let Some((_, site, slice)) = self.cached_slices.pop_front_if(|cached| cached.0 <= written_by) {
            self.synced.put_slice(site, slice);
        }
        for (site, (_, slice)) in self.put_off.extract_if(.., |_, (since, _)| *since + LEISURE <= written_by) {
            if !self.is_full {
                self.synced.put_slice(site, Some(slice));
            }
        }
    }

    pub fn write_record(&mut self, record: Vec<u8>, replace: bool) {
        assert!(self.cached_record.replace((record, replace)).is_none(), "a keeper makes one write at a time");
    }

    pub fn sync_record(&mut self) -> io::Result<()> {
        let (record, replace) = self.cached_record.take().expect("a sync follows a write");
        if self.is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.synced.put_record(record, replace);
        Ok(())
    }

    pub fn remember(&mut self, now: Time) {
        self.sync_slices(now);
        self.at_second_zero = self.synced.clone();
    }

    /// Each write that was not synced is lost, torn or whole. Replacing a keeper's records is a rename, so never torn.
    pub fn crash(&mut self, now: Time, random: &mut fastrand::Rng) {
        self.sync_slices(now - SLICE_SYNC);
        self.cached_shelf = None;
        let put_off = std::mem::take(&mut self.put_off);
        self.cached_slices.extend(put_off.into_iter().map(|(site, (since, slice))| (since, site, Some(slice))));
        for (_, site, slice) in self.cached_slices.drain(..) {
            match random.u8(..3) {
                0 => {}
                1 => self.synced.put_slice(site, slice.map(|slice| damage(slice, |body| tear(body, random)))),
                _ => self.synced.put_slice(site, slice),
            }
        }
        if let Some((mut record, replace)) = self.cached_record.take().filter(|_| !self.is_full && random.u8(..3) > 0) {
            if !replace && random.bool() {
                tear(&mut record, random);
            }
            self.synced.put_record(record, replace);
        }
    }

    pub fn suffer(&mut self, fate: Fate, random: &mut fastrand::Rng) {
        self.was_harmed |= fate != Fate::Keep;
        match fate {
            Fate::Keep => {}
            Fate::Empty => self.synced = Files::default(),
            Fate::Old => self.synced = self.at_second_zero.clone(),
            Fate::Corrupt => self.synced.corrupt(random),
        }
    }
}

impl Files {
    fn put_slice(&mut self, site: SiteId, slice: Option<SealedSlice>) {
        self.slices.remove(&site);
        self.slices.extend(slice.map(|slice| (site, slice)));
    }

    fn put_record(&mut self, record: Vec<u8>, replace: bool) {
        if replace {
            self.records.clear();
        }
        self.records.push(record);
    }

    fn corrupt(&mut self, random: &mut fastrand::Rng) {
        self.shelf.clear();
        self.doorbells.clear();
        self.gateways_records.clear();
        self.directives = StoredDirectives::default();
        for slice in self.slices.values_mut() {
            if random.bool() {
                *slice = damage(slice.clone(), |body| flip(body, random));
            }
        }
        if !self.records.is_empty() {
            let unlucky = random.usize(..self.records.len());
            flip(&mut self.records[unlucky], random);
        }
    }
}

fn damage(slice: SealedSlice, harm: impl FnOnce(&mut Vec<u8>)) -> SealedSlice {
    let mut body = slice.body.to_vec();
    harm(&mut body);
    SealedSlice { body: body.into(), ..slice }
}

fn tear(bytes: &mut Vec<u8>, random: &mut fastrand::Rng) {
    bytes.truncate(random.usize(..bytes.len().max(1)));
}

fn flip(bytes: &mut [u8], random: &mut fastrand::Rng) {
    if let Some(byte) = bytes.get_mut(random.usize(..bytes.len().max(1))) {
        *byte ^= random.u8(1..);
    }
}
