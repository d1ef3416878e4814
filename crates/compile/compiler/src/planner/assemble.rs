//! Brings a plan's slices, lineage and warnings up to date with its scopes, touching only what has changed.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::ordmap::DiffItem;
use poletop_language::{Diagnostics, Model};
use rayon::prelude::*;

use super::scopes::{PlannedScope, Scopes};
use crate::site_list::{Site, SiteList};
use crate::slices::{Custody, since};
use crate::warnings::Findings;
use crate::{Passes, Plan, SliceEntry, leaves};

impl Plan {
    /// `areas` are those in which the site list has changed. After an error the plan is as it was.
    pub(super) fn assemble(
        &mut self,
        passes: &Passes,
        site_list: &Arc<SiteList>,
        mut scopes: Scopes,
        mut areas: BTreeSet<usize>,
    ) -> Result<(), Diagnostics> {
        let options = passes.options;
        // The lineage is not that of the last plan if that was never saved, or if the keepers have begun a new one.
        let mut hashes = Vec::from_iter(self.lineage.diff(&options.lineage).map(|difference| match difference {
            DiffItem::Add(hash, _) | DiffItem::Remove(hash, _) | DiffItem::Update { new: (hash, _), .. } => *hash,
        }));
        let undated = scopes.clone();
        for (key, scope) in hashes.iter().flat_map(|&hash| undated.with_hash(hash)) {
            let mut plan = scope.plan.clone();
            plan.date(options);
            scopes.remove(key);
            scopes.insert(PlannedScope { plan, ..scope.clone() });
        }
        let earlier = self.scopes.clone();
        let [gone, come] = scopes.since(&earlier);
        let sharing = scopes.sharing_a_gateway_with(&come).into_iter();
        leaves::check(site_list, sharing.map(|(_, scope)| (&scope.plan, &*scope.layout)))?;
        self.scopes = scopes.clone();

        let mut sites = self.follow_custody(site_list, passes, &areas);
        sites.extend(hashes.iter().filter_map(|hash| self.site_by_hash.get(hash)));
        for scope in gone.iter().chain(&come) {
            let tree = &scope.layout.tree;
            sites.extend((0..tree.sites.len()).map(|node| self.custody.site_of(tree, node)));
            areas.extend(&scope.areas);
            hashes.push(scope.plan.hash);
        }
        self.renew_slices(sites, passes, &mut hashes);
        self.lineage = options.lineage.clone();
        for hash in hashes {
            if self.site_by_hash.contains_key(&hash) || scopes.with_hash(hash).next().is_some() {
                self.lineage.insert(hash, since(hash, options));
            } else {
                self.lineage.remove(&hash);
            }
        }
        self.renew_warnings(areas, passes);
        Ok(())
    }

    /// Gives the sites whose slices that may change.
    fn follow_custody(
        &mut self,
        site_list: &Arc<SiteList>,
        passes: &Passes,
        areas: &BTreeSet<usize>,
    ) -> BTreeSet<Site> {
        let hubs = self.scopes.hubs();
        if self.custody.is_for(site_list, passes.options, &hubs) {
            return BTreeSet::new();
        }
        let before = std::mem::replace(&mut self.custody, Custody::new(site_list, passes.options, hubs));
        if self.custody.differs_everywhere_from(&before) {
            return (0..self.custody.hosts.len().max(self.slices.len()) as Site).collect();
        }
        areas.iter().flat_map(|&area| &site_list.areas[area]).copied().collect()
    }

    /// Adds to `hashes` those of the slices that go and come.
    fn renew_slices(&mut self, sites: BTreeSet<Site>, passes: &Passes, hashes: &mut Vec<u64>) {
        for &site in sites.range(..self.slices.len() as Site) {
            let slice = &self.slices[site as usize];
            self.witnesses.remove(site, slice);
            if let Some(entry) = self.entries.remove(&slice.label.site) {
                self.site_by_hash.remove(&entry.hash);
                hashes.push(entry.hash);
            }
        }
        let count = self.custody.hosts.len();
        self.slices.truncate(count);
        let make = |&site: &Site| {
            let scopes = self.scopes.at(self.custody.first_host(site)).into_iter();
            (site, self.custody.slice(site, scopes.map(|(_, it)| (&it.plan, &it.layout.tree)), passes.options))
        };
        let made: Vec<_> =
            Vec::from_iter(sites.range(..count as Site)).into_par_iter().with_min_len(32).map(make).collect();
        for (site, (hash, slice)) in made {
            let place = site as usize;
            self.entries.insert(slice.label.site, SliceEntry { place, revision: slice.label.revision, hash });
            self.site_by_hash.insert(hash, site);
            self.witnesses.insert(site, &slice);
            hashes.push(hash);
            match self.slices.get_mut(place) {
                Some(old) => *old = slice,
                None => self.slices.push(slice),
            }
        }
    }

    fn renew_warnings(&mut self, areas: BTreeSet<usize>, Passes { program, whole, site_list, .. }: &Passes) {
        let districts = self.scopes.districts(areas);
        districts.iter().flatten().for_each(|area| drop(self.findings.remove(area)));
        let of_district = |areas: BTreeSet<usize>| {
            let first = *areas.first().expect("a district has an area");
            let doubts = self.scopes.in_areas(&areas).into_iter().map(|(_, scope)| &scope.doubts);
            (first, Findings::of(program, &self.scopes.layout(site_list, areas), doubts))
        };
        let found: Vec<_> = districts.into_par_iter().map(of_district).collect();
        self.findings.extend(found);
        self.warnings = Model::warnings_of(program, whole);
        self.unfit = Findings::report(program, whole, &Vec::from_iter(self.findings.values()), &mut self.warnings);
    }
}
