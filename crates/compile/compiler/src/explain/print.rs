//! A report as text, and as a graph.

use std::fmt::{self, Display, Formatter};

use poletop_language::counted;

use super::{Bill, DEADLINE_MS, GatewayLoad, LinkModel, LocalRule, Origin, Peak, Report, Role, Slowest, Verdict};
use crate::cost::constants::BUSY_HOURS;
use crate::cost::load::{Load, Month};

const OVERLOADS_SHOWN: usize = 5;

/// With a site, each of its gateways. Otherwise the median, the dearest, and the one whose data plan is fullest.
pub(super) fn write_bills(f: &mut Formatter, gateways: &[Bill], has_a_site: bool) -> fmt::Result {
    let mut bills = Vec::from_iter(gateways);
    if !has_a_site && !bills.is_empty() {
        bills.sort_by(|a, b| a.mb.total_cmp(&b.mb));
        let planned = bills.iter().copied().filter_map(|bill| Some((bill.share_of_plan()?, bill)));
        let fullest = planned.max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, bill)| bill);
        bills = [bills[bills.len() / 2], bills[bills.len() - 1]].into_iter().chain(fullest).collect();
        bills.dedup_by_key(|bill| &bill.gateway);
    }
    let Some(width) = bills.iter().map(|it| it.gateway.len().max("gateway".len())).max() else { return Ok(()) };
    let which = if !has_a_site { "the median gateway and the dearest" } else { "each gateway" };
    writeln!(f, "\nMegabytes a month on its own link, for {which}:")?;
    let titles = ["calm", &format!("{BUSY_HOURS} h busy a day"), "busy", "its plan"].map(|it| format!("{it:>16}"));
    writeln!(f, "  {:width$}{}", "gateway", titles.concat())?;
    for Bill { gateway, calm_mb, mb, busy_mb, plan_mb } in bills {
        let plan = plan_mb.map_or("-".to_owned(), |it| it.to_string());
        writeln!(f, "  {gateway:width$}{calm_mb:16.0}{mb:16.0}{busy_mb:16.0}{plan:>16}")?;
    }
    Ok(())
}

pub(super) fn write_loads(f: &mut Formatter, busiest: &[Load]) -> fmt::Result {
    writeln!(f, "\nThe busiest boards, if every reading keeps changing and every row is there:")?;
    let width = busiest.iter().map(|it| it.site.len()).max().unwrap_or(0).max("site".len());
    let titles = ["frames in/s", "bytes in/s", "bytes out/s", "gateway B/s", "rows in", "operations", "slice bytes"];
    writeln!(f, "  {:width$}{}     CPU", "site", titles.map(|it| format!("{it:>13}")).concat())?;
    for it in busiest {
        let traffic = [it.frames_in_per_s, it.bytes_in_per_s, it.bytes_out_per_s, it.gateway_bytes_per_s];
        let figures = traffic.into_iter().chain([it.rows_in, it.operations, it.slice_bytes]);
        let figures: String = figures.map(|it| format!("{it:13.0}")).collect();
        writeln!(f, "  {:width$}{figures}{:7.1}%", it.site, 100.0 * it.cpu_share)?;
    }
    writeln!(f, "  In megabytes a month, with other controllers and then with gateways:")?;
    writeln!(f, "  {:width$}{}", "site", ["calm", "busy", "calm", "busy"].map(|it| format!("{it:>13}")).concat())?;
    for it in busiest {
        let Month { calm, busy, gateways_calm, gateways_busy } = it.mb_per_month;
        let figures = [calm, busy, gateways_calm, gateways_busy].map(|it| format!("{it:13.0}"));
        writeln!(f, "  {:width$}{}", it.site, figures.concat())?;
    }
    Ok(())
}

impl Report {
    /// The trees, for Graphviz. An arrow points from a child to its parent.
    pub fn to_dot(&self) -> String {
        let mut dot = format!("digraph {:?} {{\n  rankdir=BT;\n  node [shape=box];\n", self.program);
        for it in &self.channels {
            let label = format!("{} B up, {} B down", it.up_bytes, it.down_bytes);
            dot += &format!("  {:?} -> {:?} [label={label:?}, tooltip={:?}];\n", it.child, it.parent, it.scope);
        }
        dot + "}\n"
    }

    fn write_rules(&self, f: &mut Formatter) -> fmt::Result {
        let sections = [
            ("Run once, by the compiler", Role::Static..=Role::Static, false),
            ("Going up, at the gateways", Role::Up..=Role::Merge, true),
            ("Going up, at the sites", Role::Up..=Role::Merge, false),
            ("Coming down, at the sites", Role::Down..=Role::SendDown, false),
            ("Coming down, at the gateways", Role::Down..=Role::SendDown, true),
        ];
        for (title, roles, at_gateways) in sections {
            let is_in_it = |rule: &&LocalRule| roles.contains(&rule.role) && (rule.gateways > 0) == at_gateways;
            let mut rules = self.rules.iter().filter(is_in_it).peekable();
            if rules.peek().is_some() {
                writeln!(f, "\n// ---- {title}")?;
            }
            rules.try_for_each(|rule| write!(f, "{rule}"))?;
        }
        if !self.idle.is_empty() {
            writeln!(f, "\n// ---- Run nowhere with the grid's present rows, and not counted below")?;
            writeln!(f, "// To see what a fact will cost, give it a row in a CSV file of its name.")?;
        }
        self.idle.iter().try_for_each(|rule| writeln!(f, "{}  // line {}", rule.text, rule.place()))
    }

    fn write_bills(&self, f: &mut Formatter) -> fmt::Result {
        write_bills(f, &self.gateways, self.site.is_some())?;
        if self.watched_scopes > 0 && !self.gateways.is_empty() {
            let scopes = counted(self.watched_scopes, "scope");
            writeln!(f, "  The lease saves nothing in {scopes}, where a timer depends on another gateway's readings.")?;
        }
        Ok(())
    }

    fn write_traffic(&self, f: &mut Formatter) -> fmt::Result {
        write_loads(f, &self.busiest)?;
        if let Some(bytes) = self.median_pole_bytes_per_s {
            writeln!(f, "  The median pole: {bytes:.0} bytes a second, in and out.")?;
        }
        if let Some(GatewayLoad { gateway, operations, up_bytes, down_bytes, .. }) = &self.busiest_gateway {
            writeln!(
                f,
                "  The busiest gateway: {gateway}, {operations:.0} operations a round, {up_bytes} B of rows up and {down_bytes} down."
            )?;
        }
        if let Some(Peak { load, blame }) = &self.most_bytes {
            let (busy, calm) = (load.all_bytes_per_s() / 1e3, load.all_calm_bytes_per_s / 1e3);
            writeln!(f, "  Most traffic: {}, {busy:.1} kB/s ({calm:.1} when calm), mostly for {blame}", load.site)?;
            let (needs, ceiling) = (load.link_kbit_s(), load.ceiling_kbit_s);
            writeln!(
                f,
                "  With room for a failover, its link needs {needs:.0} kbit/s each way. Its ceiling is {ceiling:.0}."
            )?;
        }
        if let Some(Peak { load, blame }) = &self.most_cpu {
            writeln!(f, "  Most CPU: {}, {:.1}% of a core, mostly for {blame}", load.site, 100.0 * load.cpu_share)?;
        }
        if let Some(Peak { load, blame }) = &self.largest_slice {
            writeln!(f, "  Largest slice: {}, {:.1} kB, mostly for {blame}", load.site, load.slice_bytes / 1e3)?;
        }
        for it in self.overloaded.iter().take(OVERLOADS_SHOWN) {
            let verdict = if it.resource.is_vital() { "OVERLOADED" } else { "Over budget" };
            writeln!(f, "  {verdict}: {it}, mostly for {}", it.blame)?;
        }
        match self.overloaded.len().saturating_sub(OVERLOADS_SHOWN) {
            0 => Ok(()),
            more => writeln!(f, "  And {}.", counted(more, "other overload")),
        }
    }
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let place = self
            .site
            .as_ref()
            .map_or(format!("on {}", counted(self.controllers, "controller")), |it| format!("at {it}"));
        let scopes = counted(self.scopes, "scope");
        writeln!(f, "// {} {place}: {scopes}, {} with frames between sites.", self.program, self.scopes_with_frames)?;
        self.write_rules(f)?;
        self.write_traffic(f)?;
        self.write_bills(f)?;
        if !self.times.is_empty() {
            writeln!(f, "\n{}", self.times.join("\n"))?;
        }
        writeln!(f, "\nThe deadline of {DEADLINE_MS} ms, on links of {}:", self.links)?;
        match &self.slowest {
            _ if self.overloaded.iter().any(|it| it.resource.is_vital()) => {
                writeln!(f, "  NOT MET: an overloaded board falls behind, so devices will fail safe.")
            }
            Some(slowest) => write!(f, "{slowest}"),
            None => writeln!(f, "  Met: no setpoint needs a message between sites."),
        }
    }
}

impl Display for LocalRule {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let line = self.origin.place();
        let sites = if self.gateways > 0 { counted(self.gateways, "gateway") } else { counted(self.sites, "site") };
        let (instances, rows) = (counted(self.instances, "instance"), counted(self.instances, "row"));
        match self.role {
            Role::Static => return writeln!(f, "{}  // line {line}", self.text),
            Role::Up | Role::Down => writeln!(f, "\n// line {line}: {instances} at {sites}")?,
            Role::SendUp | Role::SendDown => writeln!(f, "\n// for line {line}: {rows} a round from {sites}")?,
            Role::Merge => writeln!(f, "\n// for line {line}: {rows} a round merged at {sites}")?,
        }
        writeln!(f, "{}", self.text)
    }
}

impl Display for Slowest {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Slowest { scope, sites, delay, verdict, blame } = self;
        writeln!(
            f,
            "  The slowest scope, that of {scope}, has {} and takes {} hops.",
            counted(*sites, "site"),
            delay.hops
        )?;
        writeln!(
            f,
            "  At worst {:.0} ms when rows come or go, {:.0} ms when only values change.",
            delay.urgent_ms, delay.paced_ms
        )?;
        match verdict {
            Verdict::InTime => return writeln!(f, "  Met."),
            Verdict::Late => writeln!(f, "  NOT MET: setpoints will be computed, but can be late.")?,
            Verdict::FailsSafe => {
                let most_s = delay.most_age_ms / 1e3;
                writeln!(f, "  NOT MET: readings can be over {most_s} s old on arrival, so devices will fail safe.")?
            }
        }
        writeln!(f, "  Most is sent for {blame}")
    }
}

impl Display for Origin {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "line {}: {}", self.place(), self.text)
    }
}

impl Display for LinkModel {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "{} ms + 0 to {} and {:.1}% loss", self.delay_ms, self.jitter_ms, self.loss * 100.0)?;
        self.pole_kbit_s.map_or(Ok(()), |kbit_s| write!(f, ", with {kbit_s} kbit/s for each pole"))
    }
}
