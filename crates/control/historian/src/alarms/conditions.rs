//! What is wrong at one look, and what that look could not see.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;

use itertools::Itertools;
use poletop_inspect::api::{Cell, Doubts, Rows, Site, Sites};
use poletop_inspect::{Prepared, full_name};
use poletop_language::{RelationId, Type};
use poletop_operator::{Role, Status};
use poletop_plan::vocabulary::{BUS, VOLTAGE};
use poletop_protocol::report::{DISTRUSTED_CLOCK, FAILING_DISK, LACKS_A_PART, LACKS_ITS_PLAN, RUNS_THOUGH_OFF};
use rayon::prelude::*;

use super::{Phases, Unread};
use crate::api::{Alarm, Condition, Priority};
use crate::deployed::{Deployed, FLOOR_PU, Runnable};
use crate::feeders::{Figures, name_of_watched};

/// The system's own conditions must last this long, so that a failover or a lost packet raises nothing.
const BRIEFLY_MS: i64 = 2_000;
/// Time for an inverter to ramp, and for the program to bring a voltage down.
const SETTLING_MS: i64 = 20_000;
/// So many gateways that nobody can ask have an alarm each. More share one, since a blackout hides thousands.
const MOST_UNASKED: usize = 20;
/// How the keys of the alarms about the grid begin.
const OF_THE_GRID: [&[&str]; 15] = [
    &["controller"],
    &["gateway"],
    &["gateways"],
    &["clock"],
    &["disk"],
    &["part"],
    &["plan"],
    &["failsafe"],
    &["unwritten"],
    &["ignoring"],
    &["voltage"],
    &["program"],
    &["historian", "fetch"],
    &["historian", "rules"],
    &["historian", "views"],
];

#[derive(Default)]
pub struct Findings {
    /// Each with how long it must last before it is an alarm.
    pub present: Vec<(Condition, i64)>,
    /// By the key of each condition that stands for many devices, their ids.
    pub devices: BTreeMap<Vec<String>, BTreeSet<String>>,
    unknown: Vec<Unknown>,
    /// The grid was seen, but by a keeper that may be behind. That clears no alarm.
    is_outdated: bool,
    /// How the alarms begin of each keeper that the leader does not hear.
    unheard_keepers: Vec<String>,
}

/// Alarms about which nothing is known, and which are therefore not cleared.
struct Unknown {
    /// How their keys begin. `None` matches anything.
    start: Vec<Option<String>>,
    /// One that was raised later than this has never rested on what cannot be seen.
    since_ms: i64,
}

impl Unknown {
    fn covers(&self, key: &[String]) -> bool {
        self.start.iter().zip(key).all(|(it, cell)| it.as_ref().is_none_or(|it| it == cell))
    }
}

impl Findings {
    pub fn add(&mut self, key: &[&str], priority: Priority, feeder: Option<&str>, lasting_ms: i64, message: String) {
        let (key, feeder) =
            (key.iter().map(|&it| it.to_owned()).collect(), feeder.filter(|it| !it.is_empty()).map(str::to_owned));
        // An error may run over several lines.
        let message = message.split_whitespace().join(" ");
        self.present.push((Condition { key, priority, message, feeder }, lasting_ms));
    }

    fn add_for_all(&mut self, key: &[&str], feeder: Option<&str>, devices: &[impl ToString], message: String) {
        self.add(key, Priority::High, feeder, BRIEFLY_MS, message);
        self.devices
            .insert(key.iter().map(|&it| it.to_owned()).collect(), devices.iter().map(ToString::to_string).collect());
    }

    pub fn cannot_see(&mut self, key: &[&str]) {
        self.cannot_see_since(i64::MAX, key);
    }

    pub fn cannot_see_the_grid(&mut self) {
        OF_THE_GRID.iter().for_each(|start| self.cannot_see(start));
    }

    pub fn may_be_outdated(&mut self) {
        self.is_outdated = true;
    }

    fn cannot_see_since(&mut self, since_ms: i64, key: &[&str]) {
        self.unknown.push(Unknown { start: key.iter().map(|&it| Some(it.to_owned())).collect(), since_ms });
    }

    pub fn is_unknown(&self, alarm: &Alarm) -> bool {
        let is_unheard = |text: &String| self.unheard_keepers.iter().any(|start| text.starts_with(start));
        let is_of = |start: &&[&str]| alarm.condition.key.iter().take(start.len()).eq(start.iter());
        self.unknown_of(alarm).next().is_some()
            || self.is_outdated && OF_THE_GRID.iter().any(is_of)
            || matches!(&alarm.condition.key[..], [kind, text] if kind == "keeper" && is_unheard(text))
    }

    /// Whether that is for a reading that has been lost, and not only because the look failed.
    pub fn has_lost_a_reading(&self, alarm: &Alarm) -> bool {
        self.unknown_of(alarm).any(|unknown| unknown.since_ms < i64::MAX)
    }

    /// Whether this look could not have seen the condition.
    pub fn has_missed(&self, key: &[String]) -> bool {
        self.unknown.iter().any(|it| it.since_ms == i64::MAX && it.covers(key))
    }

    fn unknown_of(&self, alarm: &Alarm) -> impl Iterator<Item = &Unknown> {
        self.unknown.iter().filter(|it| it.since_ms > alarm.active_since_ms && it.covers(&alarm.condition.key))
    }

    /// The historian's own trouble, which an operator must know of since the other alarms rest on it.
    pub fn of_historian(&mut self, what: &str, message: String) {
        self.add(&["historian", what], Priority::High, None, BRIEFLY_MS, message);
    }

    pub fn of_damage(&mut self, files: &[PathBuf]) {
        if let Some(first) = files.first() {
            let message = format!(
                "Files of the history are damaged, and may leave gaps: {}, such as {}.",
                files.len(),
                first.display()
            );
            self.add(&["historian", "damage"], Priority::Low, None, 0, message);
        }
    }

    pub fn of_keepers(&mut self, status: Result<&Status, String>) {
        // The search for a leader has lasted as long as an election already.
        let mut cannot_save =
            |why| self.add(&["keepers"], Priority::High, None, 0, format!("The keepers cannot save: {why}"));
        let status = match status {
            Ok(status) => status,
            Err(why) => {
                cannot_save(format!("none answers, so no other alarm is up to date ({why})."));
                return self.cannot_see(&[]);
            }
        };
        if status.leader.is_none() {
            cannot_save("none of them leads. Control goes on.".to_owned());
            self.cannot_see(&["keeper"]);
            self.cannot_see(&["command"]);
        }
        // With no leader, the keeper that answers may have an old disk or an empty one, and lack what an alarm is about.
        if status.leader.is_none() || status.program.is_none() {
            self.may_be_outdated();
        }
        for keeper in status.keepers.iter().filter(|keeper| keeper.role == Some(Role::DiskFailed)) {
            self.add(
                &["keeper", &keeper.name],
                Priority::High,
                None,
                0,
                format!("Keeper {} cannot write to its disk.", keeper.name),
            );
        }
        for keeper in status.keepers.iter().filter(|it| it.role.is_none()) {
            self.cannot_see(&["keeper", &keeper.name]);
            self.unheard_keepers.push(format!("keeper {}: ", keeper.name));
        }
        for command in &status.commands_in_doubt {
            self.add(&["command", &command.device, &command.output], Priority::High, None, 0, command.to_string());
        }
        // Each keeper has its own list, which begins afresh when it starts.
        for alarm in &status.alarms {
            let priority = if poletop_operator::is_of_a_loss(alarm) { Priority::High } else { Priority::Low };
            self.add(&["keeper", alarm], priority, None, 0, alarm.clone());
        }
    }

    pub fn of_sites(&mut self, deployed: &Deployed, sites: &Sites, revoked: &[String]) {
        let optional: BTreeSet<_> = deployed.layout.gateways.iter().filter(|it| it.1).map(|it| &it.0).collect();
        deployed.gateways_at_lost(&sites.sites).for_each(|gateway| self.cannot_see(&["gateway", gateway]));
        self.of_boards(deployed, &sites.sites, ("clock", DISTRUSTED_CLOCK));
        self.of_boards(deployed, &sites.sites, ("disk", FAILING_DISK));
        self.of_boards(deployed, &sites.sites, ("part", LACKS_A_PART));
        self.of_boards(deployed, &sites.sites, ("plan", LACKS_ITS_PLAN));
        for site in &sites.sites {
            let name = &site.name;
            if !site.home_answers && !revoked.contains(name) {
                let (priority, outcome) = without_its_controller(site, sites);
                self.add(
                    &["controller", name],
                    priority,
                    None,
                    BRIEFLY_MS,
                    format!("Controller {name} does not answer, and {outcome}."),
                );
            }
            for gateway in site.silent_gateways.iter().filter(|gateway| !optional.contains(gateway)) {
                self.of_gateway(deployed, gateway, name, "does not answer");
            }
        }
        let unasked = sites.sites.iter().flat_map(|site| site.unasked_gateways.iter().map(|it| (it, &site.name)));
        let unasked = Vec::from_iter(unasked.filter(|(gateway, _)| !optional.contains(gateway)));
        if unasked.len() > MOST_UNASKED {
            let (count, (first, _)) = (unasked.len(), unasked[0]);
            let message =
                format!("{count} gateways, such as {first}, are not heard, and no host is known to serve their sites.");
            self.add_for_all(&["gateways"], None, &Vec::from_iter(unasked.iter().map(|it| it.0)), message);
        } else {
            for (gateway, site) in unasked {
                self.of_gateway(deployed, gateway, site, "is not heard, and no host is known to serve that site");
            }
        }
    }

    /// The gateways that give this reason for a trouble.
    fn of_boards(&mut self, deployed: &Deployed, sites: &[Site], (kind, why): (&str, &str)) {
        deployed.gateways_not_heard(sites).into_iter().for_each(|gateway| self.cannot_see(&[kind, gateway]));
        // Its hosts have given it time already.
        let lasting_ms = if why == LACKS_ITS_PLAN { 0 } else { BRIEFLY_MS };
        let troubles = sites.iter().flat_map(|site| &site.troubles).filter(|it| it.why == why);
        for place in troubles.map(|it| deployed.place(&it.table, &it.device)).unique_by(|place| &place.gateway) {
            let message = why.replacen("its gateway", &format!("Gateway {}", place.gateway), 1) + ".";
            self.add(&[kind, &place.gateway], Priority::High, place.feeder.as_deref(), lasting_ms, message);
        }
    }

    fn of_gateway(&mut self, deployed: &Deployed, gateway: &str, site: &str, trouble: &str) {
        let feeder = gateway.split_once('/').and_then(|(table, id)| deployed.place(table, id).feeder.as_deref());
        let message = format!("Gateway {gateway}, at site {site}, {trouble}.");
        self.add(&["gateway", gateway], Priority::High, feeder, BRIEFLY_MS, message);
    }

    /// Devices in fail-safe make one alarm for each feeder, since one silent sensor may put a thousand there.
    pub fn of_feeders(&mut self, deployed: &Deployed, feeders: &BTreeMap<Arc<str>, Figures>) {
        for (name, figures) in feeders {
            let (feeder, on) =
                (Some(&**name), if name.is_empty() { String::new() } else { format!(" on feeder {name}") });
            if let [first, rest @ ..] = &figures.failsafes[..] {
                let who =
                    if rest.is_empty() { format!("{first} is") } else { format!("{} devices are", rest.len() + 1) };
                let surely = if figures.has_a_known_failsafe { "" } else { "presumed to be " };
                let when = if figures.may_have_a_lease { ", or will be when a lease ends" } else { "" };
                self.add_for_all(
                    &["failsafe", name],
                    feeder,
                    &figures.failsafes,
                    format!("{who} {surely}in fail-safe{on}{when}."),
                );
            }
            if let [first, rest @ ..] = &figures.unwritten[..] {
                let who = if rest.is_empty() {
                    first.clone()
                } else {
                    format!("{} devices, such as {first},", rest.len() + 1)
                };
                let message = format!("{who} cannot be written{on}, so what is in force there is not known.");
                self.add_for_all(&["unwritten", name], feeder, &figures.unwritten, message);
            }
            if figures.has_a_presumed_failsafe {
                self.cannot_see(&["unwritten", name]);
            }
            for (inverter, kw, limit) in &figures.ignoring {
                let message = format!(
                    "Inverter {inverter}{on} ignores its setpoint: it produces {kw:.2} kW under a limit of {limit:.2}."
                );
                // It is meant to be off, as under a stop or a tag.
                let priority = if *limit <= 0.0 { Priority::High } else { Priority::Low };
                self.add(&["ignoring", inverter], priority, feeder, SETTLING_MS, message);
            }
            figures.unmetered.iter().for_each(|inverter| self.cannot_see(&["ignoring", inverter]));
            let ceiling = deployed.ceiling_pu(name);
            if let Some((pu, bus)) = figures.lowest_pu.as_ref().filter(|(pu, _)| *pu < FLOOR_PU) {
                self.add(
                    &["voltage", name, "low"],
                    Priority::High,
                    feeder,
                    BRIEFLY_MS,
                    format!("Bus {bus}{on} is at {pu:.3} pu, under {FLOOR_PU}."),
                );
            }
            match &figures.highest_pu {
                Some((pu, bus)) if *pu > ceiling => {
                    let message = format!("Bus {bus}{on} stays at {pu:.3} pu, over its limit of {ceiling}.");
                    self.add(&["voltage", name, "high"], Priority::High, feeder, SETTLING_MS, message)
                }
                Some(_) => {}
                None => self.cannot_see(&["voltage", name]),
            }
        }
    }

    /// What drivers have found of devices whose readings are too slow to be held against their limits here. Call it after the last.
    pub fn of_disobedience(&mut self, deployed: &Deployed, sites: &Sites) {
        let known = self.present.iter().filter(|(it, _)| it.key[0] == "ignoring").map(|(it, _)| it.key[1].clone());
        let (known, troubles) = (BTreeSet::from_iter(known), sites.sites.iter().flat_map(|site| &site.troubles));
        for trouble in troubles.filter(|it| it.over_its_limit && !known.contains(&it.device)).unique_by(|it| &it.device)
        {
            let (device, feeder) = (&trouble.device, deployed.place(&trouble.table, &trouble.device).feeder.as_deref());
            self.add(
                &["ignoring", device],
                if trouble.why == RUNS_THOUGH_OFF { Priority::High } else { Priority::Low },
                feeder,
                0,
                format!("{device} ignores its setpoint: {}.", trouble.why),
            );
        }
    }

    /// A feeder's voltage has not recovered if a bus that could have been out of its range has since gone silent.
    pub fn of_unread_voltages(&mut self, deployed: &Deployed, unread: &Unread, phases: &Phases) {
        let of_input = |(input, table)| {
            unread
                .of(input)
                .map(move |(id, since_ms)| (deployed.place(table, id).feeder.as_deref().unwrap_or_default(), since_ms))
        };
        let declared = deployed.program.inputs_known_as(VOLTAGE).map(|(input, table)| (input.name.as_str(), table));
        let inputs = declared.chain([(name_of_watched(deployed, VOLTAGE), BUS)]);
        for (feeder, since_ms) in inputs.flat_map(of_input).chain(phases.lost()) {
            self.cannot_see_since(since_ms, &["voltage", feeder]);
        }
    }

    /// The boards go on as ever, but an alarm that is left out can be neither raised nor cleared.
    pub fn of_rules_left_out(&mut self, deployed: &Deployed) {
        let unknown = deployed.programs.iter().flat_map(|Runnable { program, references }| {
            let relations = program.relations.iter().enumerate();
            relations.filter_map(|(id, it)| references.why_unknown(id).map(|why| (full_name(program, it), why)))
        });
        let (names, reasons): (Vec<_>, Vec<_>) = unknown.unzip();
        if let Some(why) = reasons.first() {
            let names = names.iter().join(", ");
            let message =
                format!("These are unknown to `watch`, `why` and the alarms: {names}. Control goes on. {why}.");
            self.add(&["historian", "rules"], Priority::High, None, 0, message);
        }
    }

    /// The rows of one `alarm` view. A row that could rest on a reading that the keepers lack is not cleared.
    pub fn of_view(&mut self, deployed: &Deployed, (its, id): (&Runnable, RelationId), rows: &Rows, unread: &Unread) {
        let relations = &its.program.relations;
        let (view, name) = (&relations[id], &*full_name(&its.program, &relations[id]));
        let structural = || (0..view.columns.len()).filter(|&at| !view.columns[at].measured);
        let start = || ["program", name].map(str::to_owned).into_iter();
        let doubtful = rows.doubtful.iter().map(|row| (row.clone(), i64::MAX));
        for (row, since_ms) in doubtful.chain(rows_behind(its, id, unread)) {
            let cells = structural().map(|at| row.get(at)?.as_ref().map(Cell::to_string));
            self.unknown.push(Unknown { start: start().map(Some).chain(cells).collect(), since_ms });
        }
        let doubts = Doubts::of(&rows.doubtful);
        for row in rows.table.rows.iter().filter(|row| row.len() == view.columns.len()) {
            let key: Vec<_> = start().chain(structural().map(|at| row[at].to_string())).collect();
            let feeder = view.columns.iter().zip(row).find_map(|(column, cell)| match column.ty {
                Type::Id(table) => deployed.place(&relations[table].name, &cell.to_string()).feeder.as_deref(),
                _ => None,
            });
            let cells = view.columns.iter().zip(row).map(|(column, cell)| format!("{} {cell}", column.name)).join(", ");
            let message = if cells.is_empty() { name.to_owned() } else { format!("{name}: {cells}") };
            let message = if doubts.cover(row) { message + " (in doubt, for want of a reading)" } else { message };
            self.present
                .push((Condition { key, priority: Priority::High, message, feeder: feeder.map(str::to_owned) }, 0));
        }
    }
}

/// What has become of the worst off of the sites that ran on this site's controller. Its own may not be among those.
fn without_its_controller(own: &Site, all: &Sites) -> (Priority, String) {
    let its = all.sites.iter().filter(|it| it.hosts.first() == Some(&own.name) && it.gateways > 0);
    let site = its.min_by_key(|it| (it.holder.is_some(), it.name != own.name)).unwrap_or(own);
    let which = if site.name == own.name { "its site".to_owned() } else { format!("the site {}", site.name) };
    match &site.holder {
        Some(holder) if site.hosts.first() == Some(holder) => (Priority::Low, format!("{holder} still serves {which}")),
        Some(holder) => (Priority::Low, format!("{holder} has taken over {which}")),
        None if site.gateways == 0 => (Priority::Low, format!("{which} has no devices")),
        None => (Priority::High, format!("no standby is known to serve {which}")),
    }
}

/// The rows of a view that could depend on a reading that cannot be had, each with when the last of those was lost.
fn rows_behind(program: &Runnable, view: RelationId, unread: &Unread) -> Vec<(Vec<Option<Cell>>, i64)> {
    let in_one = |prepared| {
        let (readings, times): (Vec<_>, Vec<_>) = unread.newest_first(prepared).into_iter().unzip();
        let rows = Prepared::with_reference(prepared, |reference| reference.first_affecting(view, &readings));
        rows.into_iter().map(move |(row, at)| (row.iter().map(|it| it.as_ref().map(Cell::from)).collect(), times[at]))
    };
    program.references.par_iter().flat_map_iter(in_one).collect()
}
