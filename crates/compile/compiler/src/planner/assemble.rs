//! Brings a plan's slices, lineage and warnings up to date with its scopes, touching only what has changed.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::ordmap::DiffItem;
use poletop_language::{Diagnostics, Model};
use rayon::prelude::*;

use super::scopes::{PlannedScope, Scopes};
use crate::dropped::Placing;
use crate::site_list::{Site, SiteList};
use crate::slices::{Outdated, since};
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

        let Outdated { mut sites, hubs } = self.custody.follow(site_list, options, scopes.hubs(), &areas);
        for (_, scope) in hubs.into_iter().flat_map(|first_host| scopes.at(first_host)) {
            sites.extend(self.custody.sites_of(&scope.layout.tree));
        }
        sites.extend(hashes.iter().filter_map(|hash| self.site_by_hash.get(hash)));
        for scope in gone.iter().chain(&come) {
            sites.extend(self.custody.sites_of(&scope.layout.tree));
            areas.extend(&scope.areas);
            hashes.push(scope.plan.hash);
        }
        let outputs = options.dropped.iter().map(Arc::as_ref).filter(|it| !it.is_set_by(passes.program)).collect();
        let placing = Placing { outputs, grid: passes.whole, site_list, scopes: &scopes };
        sites.extend(self.leftovers.follow(&placing, [&gone, &come]));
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
            let scopes = scopes.map(|(_, it)| (&it.plan, &it.layout.tree));
            (site, self.custody.slice(site, scopes, self.leftovers.at(site), passes.options))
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
