//! Brings a plan's slices, lineage and warnings up to date with its scopes, touching only what has changed.

use std::collections::BTreeSet;
use std::sync::Arc;

use imbl::ordmap::DiffItem;
use poletop_language::{Diagnostics, Model, Program};
use rayon::prelude::*;

use super::Request;
use super::scopes::{AllScopes, PlannedScope};
use crate::dropped::Placing;
use crate::site_list::Site;
use crate::slices::{Outdated, since};
use crate::unclaimed::OpenOutput;
use crate::warnings::Findings;
use crate::{Options, Plan, SliceEntry, leaves};

/// Where the lineage notes that a named program, or one that abstains, has been deployed. Only a merge keeps an abstention from the device.
/// See [`Slice::merges_claims`](poletop_plan::Slice::merges_claims).
const MERGES_CLAIMS: u64 = 0;

impl Plan {
    /// `areas` are those in which the site list has changed. After an error the plan is as it was.
    pub(super) fn assemble(
        &mut self,
        request: &Request,
        planned: &[&Program],
        mut scopes: AllScopes,
        areas: &BTreeSet<usize>,
    ) -> Result<(), Diagnostics> {
        let Request { options, ref site_list, grid, .. } = *request;
        // The lineage is not that of the last plan if that was never saved, or if the keepers have begun a new one.
        let mut hashes = Vec::from_iter(self.lineage.diff(&options.lineage).map(|difference| match difference {
            DiffItem::Add(hash, _) | DiffItem::Remove(hash, _) | DiffItem::Update { new: (hash, _), .. } => *hash,
        }));
        for scopes in scopes.each_mut() {
            let undated = scopes.clone();
            for (key, scope) in hashes.iter().flat_map(|&hash| undated.with_hash(hash)) {
                let mut plan = scope.plan.clone();
                plan.date(options);
                scopes.remove(key);
                scopes.insert(PlannedScope { plan, ..scope.clone() });
            }
        }
        let earlier = self.scopes.clone();
        let [gone, come] = scopes.since(&earlier);
        let sharing = scopes.sharing_a_gateway_with(&come);
        leaves::check(site_list, sharing.map(|scope| (&scope.plan, &*scope.layout)))?;
        self.scopes = scopes.clone();

        let Outdated { mut sites, hubs } = self.custody.follow(site_list, options, scopes.hubs(), areas);
        for scope in hubs.into_iter().flat_map(|first_host| scopes.at(first_host)) {
            sites.extend(self.custody.sites_of(&scope.layout.tree));
        }
        sites.extend(hashes.iter().filter_map(|hash| self.site_by_hash.get(hash)));
        for scope in gone.iter().chain(&come) {
            sites.extend(self.custody.sites_of(&scope.layout.tree));
            hashes.push(scope.plan.hash);
        }
        let outputs = options
            .dropped
            .iter()
            .map(Arc::as_ref)
            .filter(|it| !planned.iter().any(|program| program.name.is_main() && it.is_set_by(program)))
            .collect();
        let may_be_claimed = options
            .dropped
            .iter()
            .any(|it| planned.iter().any(|program| !program.name.is_main() && it.is_set_by(program)));
        let open = OpenOutput::all(planned);
        let may_be_claimed = may_be_claimed || !open.is_empty();
        let placing = Placing { outputs, open, may_be_claimed, grid, site_list, scopes: &scopes };
        sites.extend(self.leftovers.follow(&placing, [&gone, &come]));
        let merges_claims =
            options.lineage.contains_key(&MERGES_CLAIMS) || planned.iter().any(|it| !it.name.is_main() || it.abstains);
        if std::mem::replace(&mut self.custody.merges_claims, merges_claims) != merges_claims {
            sites.extend(0..self.custody.hosts.len() as Site);
        }
        self.renew_slices(sites, options, &mut hashes);
        self.lineage = options.lineage.clone();
        for hash in hashes {
            if self.site_by_hash.contains_key(&hash) || scopes.has_hash(hash) {
                self.lineage.insert(hash, since(hash, options));
            } else {
                self.lineage.remove(&hash);
            }
        }
        if merges_claims {
            self.lineage.insert(MERGES_CLAIMS, since(MERGES_CLAIMS, options));
        }
        self.renew_warnings(request, planned, &earlier, areas);
        Ok(())
    }

    /// Adds to `hashes` those of the slices that go and come.
    fn renew_slices(&mut self, sites: BTreeSet<Site>, options: &Options, hashes: &mut Vec<u64>) {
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
            let scopes = self.scopes.at(self.custody.first_host(site));
            let scopes = scopes.map(|it| (&it.plan, &it.layout.tree));
            (site, self.custody.slice(site, scopes, self.leftovers.at(site), options))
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

    /// `areas` are those in which the site list has changed.
    fn renew_warnings(
        &mut self,
        request: &Request,
        planned: &[&Program],
        earlier: &AllScopes,
        areas: &BTreeSet<usize>,
    ) {
        self.findings.retain(|name, _| request.programs.named(name).is_some());
        (self.warnings, self.unfit) = Default::default();
        for &program in planned {
            let (scopes, before) = (self.scopes.of(&program.name), earlier.of(&program.name));
            let changed = scopes.since(&before).into_iter().flatten().flat_map(|scope| &scope.areas);
            let districts = scopes.districts(changed.chain(areas).copied().collect());
            let findings = self.findings.entry(program.name.clone()).or_default();
            districts.iter().flatten().for_each(|area| drop(findings.remove(area)));
            let of_district = |areas: BTreeSet<usize>| {
                let first = *areas.first().expect("a district has an area");
                let doubts = scopes.in_areas(&areas).into_iter().map(|(_, scope)| &scope.doubts);
                (first, Findings::of(program, &scopes.layout(&request.site_list, areas), doubts))
            };
            findings.par_extend(districts.into_par_iter().map(of_district));
            let grid = &request.programs.grid_of(program, request.grid);
            let mut warnings = Model::warnings_of(program, grid);
            // Those about the grid alone are the same for every program.
            warnings.0.retain(|new| self.warnings.0.iter().all(|known| known.title != new.title));
            self.unfit.0.extend(Findings::report(program, grid, &Vec::from_iter(findings.values()), &mut warnings).0);
            self.warnings.0.extend(warnings.0);
        }
    }
}
