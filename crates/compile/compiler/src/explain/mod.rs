//! What the compiler made of a program, and what running it will cost.

mod overload;
mod print;
mod rules;
mod together;

use poletop_language::{Diagnostic, Program, RuleId};
use rayon::prelude::*;
use serde::Serialize;

pub use overload::{Overload, Resource};
pub use rules::{LocalRule, Role};
pub use together::Together;

pub use crate::cost::bills::Bill;
pub use crate::cost::boards::LinkModel;
pub use crate::cost::constants::{DEADLINE_MS, MOST_FRAMES_IN_PER_S};
pub use crate::cost::delay::{Delay, Verdict};
pub use crate::cost::load::Load;

use crate::Plan;
use crate::by_site::BySite;
use crate::cost::constants::LEASE_FOR_WIDE_SCOPES_S;
use crate::cost::{bills, load};
use crate::layout::{Layout, ScopeLayout};
use crate::place::Pass;
use crate::site_list::Site;
use crate::standbys::Hosting;

const BUSIEST_SHOWN: usize = 5;

/// Displays as text, and serializes for other programs. With a `site`, it covers that site and its scopes alone.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub program: String,
    pub site: Option<String>,
    pub links: LinkModel,
    pub lease_s: f64,
    pub pace_s: f64,
    /// What they mean, in words, unless they are the usual ones.
    pub times: Vec<String>,
    /// How many scopes are sent as often as under the usual lease, since a timer in each depends on another gateway.
    pub watched_scopes: usize,
    pub controllers: usize,
    pub scopes: usize,
    pub scopes_with_frames: usize,
    pub rules: Vec<LocalRule>,
    /// Rules with no instance anywhere, such as those that read a fact with no rows. The figures leave them out.
    pub idle: Vec<Origin>,
    pub channels: Vec<Channel>,
    /// Most bytes first.
    pub busiest: Vec<Load>,
    /// The board with most traffic, the one with most CPU, and the one with the largest slice.
    pub most_bytes: Option<Peak>,
    pub most_cpu: Option<Peak>,
    pub largest_slice: Option<Peak>,
    pub median_pole_bytes_per_s: Option<f64>,
    /// The one whose rules take most operations.
    pub busiest_gateway: Option<GatewayLoad>,
    /// Each gateway's, in order of name.
    pub gateways: Vec<Bill>,
    /// `None` if no setpoint needs the network.
    pub slowest: Option<Slowest>,
    pub overloaded: Vec<Overload>,
}

/// A rule of the program.
#[derive(Clone, Debug, Serialize)]
pub struct Origin {
    #[serde(skip)]
    pub rule: RuleId,
    /// Only for a rule in a file that the program names with `use`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub file: Option<String>,
    pub line: usize,
    pub text: String,
}

/// One edge of a scope's tree, with the size of the rows in each frame.
#[derive(Clone, Debug, Serialize)]
pub struct Channel {
    pub scope: String,
    pub child: String,
    pub parent: String,
    pub up_bytes: usize,
    pub down_bytes: usize,
}

/// What one gateway does for one scope in each round.
#[derive(Clone, Debug, Serialize)]
pub struct GatewayLoad {
    pub gateway: String,
    pub operations: f64,
    /// The rule that takes most of them.
    pub blame: Option<Origin>,
    pub up_bytes: usize,
    pub down_bytes: usize,
}

#[derive(Clone, Debug, Serialize)]
pub struct Slowest {
    pub scope: String,
    pub sites: usize,
    #[serde(flatten)]
    pub delay: Delay,
    pub verdict: Verdict,
    pub blame: Origin,
}

/// The board that uses most of something, and the rule for which it uses most.
#[derive(Clone, Debug, Serialize)]
pub struct Peak {
    #[serde(flatten)]
    pub load: Load,
    pub blame: Origin,
}

impl Origin {
    fn of(program: &Program, rule: RuleId) -> Origin {
        let (line, text) = program.quote(rule);
        Origin { rule, file: program.used_file(rule), line, text }
    }

    /// `5`, or `5 of grid.rules`.
    fn place(&self) -> String {
        self.file.as_ref().map_or(self.line.to_string(), |file| format!("{} of {file}", self.line))
    }
}

impl Report {
    pub fn new(program: &Program, plan: &Plan, site: Option<&str>, links: LinkModel) -> Result<Report, Diagnostic> {
        let lacks_it = || Diagnostic::error(format!("the plan has no program `{}`", program.name));
        let (layout, rewritten) = (&plan.layout(&program.name).ok_or_else(lacks_it)?, crate::running::rewrite(program));
        let program = &crate::blindness::declare(rewritten.unwrap_or_else(|| program.clone()));
        let unknown = |name| Diagnostic::error(format!("there is no controller `{name}` in controller.csv"));
        let only = site
            .map(|name| layout.site_list.sites_by_name().get(name).copied().ok_or_else(|| unknown(name)))
            .transpose()?;
        let outlook = Outlook::new(program, layout, only, links);

        let mut busiest: Vec<Load> = outlook.sites().map(|(_, load)| load.clone()).collect();
        busiest.sort_by(|a, b| b.all_bytes_per_s().total_cmp(&a.all_bytes_per_s()));
        let mut poles: Vec<f64> = busiest.iter().filter(|it| it.is_pole).map(Load::bytes_per_s).collect();
        poles.sort_by(f64::total_cmp);
        busiest.truncate(BUSIEST_SHOWN);
        Ok(Report {
            program: program.source.name.clone(),
            site: site.map(str::to_owned),
            links,
            lease_s: program.timing.promised_age().as_secs_f64(),
            pace_s: program.timing.pace().as_secs_f64(),
            times: program.times_in_words(),
            watched_scopes: outlook.scopes.iter().filter(|it| it.timing != it.timing.of_frames()).count(),
            controllers: layout.site_list.controllers.len(),
            scopes: outlook.scopes.len(),
            scopes_with_frames: outlook.scopes.iter().filter(|scope| scope.nodes.len() > 1).count(),
            rules: rules::localized(program, layout, only),
            idle: rules::idle(program, layout),
            channels: outlook.channels(),
            busiest,
            most_bytes: outlook.peak(Resource::Bytes, Load::all_bytes_per_s),
            most_cpu: outlook.peak(Resource::Cpu, |load| load.cpu_share),
            largest_slice: outlook.peak(Resource::Memory, |load| load.slice_bytes),
            median_pole_bytes_per_s: poles.get(poles.len() / 2).copied().filter(|_| only.is_none()),
            busiest_gateway: outlook.busiest_gateway(),
            gateways: bills::bills(&outlook.scopes, &layout.site_list.seats, |site, _| outlook.shows(site)),
            slowest: outlook.slowest(),
            overloaded: outlook.overloaded(),
        })
    }
}

/// A plan on its boards. `links` are those of the boards that declare none.
pub(crate) struct Outlook<'a> {
    program: &'a Program,
    layout: &'a Layout<'a>,
    only: Option<Site>,
    links: LinkModel,
    scopes: Vec<&'a ScopeLayout>,
    hosting: Hosting<'a>,
    /// By board: each part that it hosts, by its scope and position.
    hosted: BySite<Vec<(&'a ScopeLayout, usize)>>,
    loads: BySite<Load>,
}

impl<'a> Outlook<'a> {
    pub fn new(program: &'a Program, layout: &'a Layout, only: Option<Site>, links: LinkModel) -> Self {
        let (hosting, mut hosted) = (Hosting::new(layout.site_list, &layout.areas), layout.by_site(|_| Vec::new()));
        for &scope in &layout.scopes {
            for node in 0..scope.nodes.len() {
                hosting.of(&scope.tree, node).iter().for_each(|&host| hosted[host as usize].push((scope, node)));
            }
        }
        let has = |ScopeLayout { tree, .. }: &ScopeLayout, site| {
            tree.sites.contains(&site) || (0..tree.sites.len()).any(|node| hosting.of(tree, node)[0] == site)
        };
        let scopes = layout.scopes.iter().copied().filter(|it| only.is_none_or(|site| has(it, site))).collect();
        Outlook { program, layout, only, links, scopes, loads: load::predict(layout, &hosting), hosting, hosted }
    }

    fn shows(&self, site: Site) -> bool {
        self.only.is_none_or(|only| only == site)
    }

    fn sites(&self) -> impl Iterator<Item = (Site, &Load)> {
        self.loads.iter().filter(|&(site, _)| self.shows(site))
    }

    pub fn busiest_gateway(&self) -> Option<GatewayLoad> {
        let nodes = self.scopes.iter().flat_map(|scope| scope.nodes.iter().zip(&scope.tree.sites));
        let gateways = nodes.filter(|(_, site)| self.shows(**site)).flat_map(|(node, _)| &node.gateways);
        let busiest = gateways.max_by(|a, b| a.operations.total_cmp(&b.operations))?;
        let [up_bytes, down_bytes] = [Pass::Up, Pass::Down].map(|it| busiest.frame(it).likely_bytes.ceil() as usize);
        Some(GatewayLoad {
            gateway: busiest.name.to_string(),
            operations: busiest.operations,
            up_bytes,
            down_bytes,
            blame: busiest.costliest.map(|rule| Origin::of(self.program, rule)),
        })
    }

    /// Of the gateways whose data plans are too small.
    pub fn beyond_their_plans(&self) -> Vec<Bill> {
        let seats = &self.layout.site_list.seats;
        let mut bills = bills::bills(&self.scopes, seats, |_, gateway| seats.plan_mb_of(gateway).is_some());
        bills.retain(|bill| bill.share_of_plan() > Some(1.0));
        bills
    }

    /// A scope that spans areas and has gateways on poor links, if its lease is too short for that; and how many gateways it has.
    pub fn wide_scope_on_poor_links(&self) -> Option<(String, usize)> {
        let is_poor = |&site: &Site| {
            let worst = self.layout.site_list.seats.duties[site as usize].worst_link();
            worst.is_some_and(|link| link != LinkModel::STANDARD)
        };
        let at_risk = self.scopes.iter().filter(|ScopeLayout { tree, timing, .. }| {
            timing.promised_age().as_secs() < LEASE_FOR_WIDE_SCOPES_S
                && tree.is_hub[0]
                && tree.sites.iter().any(is_poor)
        });
        let sizes = at_risk.map(|scope| (scope.nodes.iter().map(|node| node.gateways.len()).sum(), &scope.name));
        sizes.max().map(|(gateways, name)| (name.clone(), gateways))
    }

    fn channels(&self) -> Vec<Channel> {
        let of_scope = |scope: &'a ScopeLayout| {
            let links = scope.tree.links().filter(|&(_, child, parent)| self.shows(child) || self.shows(parent));
            let name = move |node: usize| {
                let contact = &self.layout.site_list.at(scope.tree.sites[node]).contact;
                if scope.tree.is_hub[node] { contact.hub().name.to_string() } else { contact.name.to_string() }
            };
            links.map(move |(node, ..)| Channel {
                scope: scope.name.clone(),
                child: name(node),
                parent: name(scope.tree.parents[node]),
                up_bytes: scope.nodes[node].frame(Pass::Up).likely_bytes.ceil() as usize,
                down_bytes: scope.nodes[node].frame(Pass::Down).likely_bytes.ceil() as usize,
            })
        };
        self.scopes.iter().copied().flat_map(of_scope).collect()
    }

    pub fn slowest(&self) -> Option<Slowest> {
        let with_frames = self.scopes.par_iter().rev().filter(|scope| {
            scope.nodes.len() > 1 || self.layout.site_list.seats.duties[scope.tree.sites[0] as usize].has_own_links()
        });
        let delays = with_frames
            .map(|scope| (scope, Delay::of(scope, &self.loads, self.layout.site_list, &self.hosting, self.links)));
        let (scope, delay) = delays.max_by(|a, b| a.1.oldest_reading_ms().total_cmp(&b.1.oldest_reading_ms()))?;
        let sends = scope.nodes.iter().flat_map(|node| node.sends.values());
        let heaviest = || overload::greatest(scope.nodes[0].effort.by_rule.clone());
        let blame = Origin::of(self.program, overload::greatest(sends.map(overload::sent)).or_else(heaviest)?);
        Some(Slowest { scope: scope.name.clone(), sites: scope.nodes.len(), delay, verdict: delay.verdict(), blame })
    }

    fn peak(&self, resource: Resource, amount: impl Fn(&Load) -> f64) -> Option<Peak> {
        let (site, load) = self.sites().max_by(|a, b| amount(a.1).total_cmp(&amount(b.1)))?;
        Some(Peak { load: load.clone(), blame: self.blame(site, resource)? })
    }
}
