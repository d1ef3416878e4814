//! What several programs cost together. Each may fit the boards and the data plans by itself, though their sum does not.

use std::fmt::{self, Display, Formatter};

use poletop_language::{Diagnostic, Diagnostics, Program};
use serde::Serialize;

use super::overload::{Demand, demands};
use super::print::{write_bills, write_loads};
use super::{BUSIEST_SHOWN, Bill, LinkModel, Load};
use crate::Plan;
use crate::cost::{bills, load};
use crate::standbys::Hosting;
use crate::warnings::HOW_TO_FIT;

#[derive(Clone, Debug, Serialize)]
pub struct Together {
    pub programs: usize,
    pub site: Option<String>,
    /// Most bytes first.
    pub busiest: Vec<Load>,
    /// Each gateway's, in order of name.
    pub gateways: Vec<Bill>,
    /// The worst board for each thing that the promises need, and the gateway that is furthest beyond its data plan.
    pub excesses: Vec<String>,
    /// So many of those, which come first, are of boards.
    #[serde(skip)]
    overloads: usize,
}

impl Together {
    /// `None` for a single program. With a `site`, it covers that controller and its gateways alone.
    pub fn new(programs: &[Program], plan: &Plan, site: Option<&str>, links: LinkModel) -> Option<Together> {
        let layouts = programs.iter().filter(|_| programs.len() > 1).filter_map(|it| plan.layout(&it.name));
        let layout = layouts.reduce(|mut all, more| {
            all.scopes.extend(more.scopes);
            all
        })?;
        let only = site.and_then(|name| layout.site_list.sites_by_name().get(name).copied());
        let is_shown = |site| only.is_none_or(|only| only == site);
        let loads = load::predict(&layout, &Hosting::new(layout.site_list, &layout.areas));
        let shown = || loads.iter().filter(|&(site, _)| is_shown(site));

        let all = shown().flat_map(|(site, load)| demands(load, &layout.site_list.at(site).board, links));
        let mut unmet = Vec::from_iter(all.filter(|it| it.resource.is_vital() && it.needs > it.has));
        unmet.sort_by(|a, b| a.resource.cmp(&b.resource).then((b.needs / b.has).total_cmp(&(a.needs / a.has))));
        unmet.dedup_by_key(|it| it.resource);
        let gateways = bills::bills(&layout.scopes, &layout.site_list.seats, |site, _| is_shown(site));
        let planned = gateways.iter().filter_map(|bill| Some((bill.share_of_plan()?, bill.plan_mb?, bill)));
        let fullest = planned.filter(|it| it.0 > 1.0).max_by(|a, b| a.0.total_cmp(&b.0));
        let beyond_its_plan = fullest.map(|(_, plan_mb, Bill { gateway, mb, .. })| {
            format!("gateway `{gateway}` would use {mb:.0} MB a month, and its data plan has {plan_mb}")
        });
        let excesses = unmet.iter().map(Demand::to_string).chain(beyond_its_plan).collect();

        let mut busiest = Vec::from_iter(shown().map(|(_, load)| load.clone()));
        busiest.sort_by(|a, b| b.all_bytes_per_s().total_cmp(&a.all_bytes_per_s()));
        busiest.truncate(BUSIEST_SHOWN);
        Some(Together {
            programs: programs.len(),
            site: site.map(str::to_owned),
            busiest,
            gateways,
            excesses,
            overloads: unmet.len(),
        })
    }

    pub fn warnings(&self) -> Diagnostics {
        let warn = |excess| Diagnostic::warning(format!("under these {} programs together, {excess}", self.programs));
        Diagnostics(self.excesses.iter().map(warn).collect())
    }

    /// Those of the warnings that break the promises, as errors.
    pub fn unfit(&self) -> Diagnostics {
        let errors = self.warnings().0.into_iter().take(self.overloads).map(|it| Diagnostic { is_error: true, ..it });
        Diagnostics(errors.map(|error| error.help(HOW_TO_FIT)).collect())
    }
}

impl Display for Together {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "// All {} programs together.", self.programs)?;
        write_loads(f, &self.busiest)?;
        write_bills(f, &self.gateways, self.site.is_some())
    }
}
