//! How a keeper stands, in words for an operator. It can say this with no leader, which is when it matters most.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_plan::{Contact, DeviceName, NodeId, Revision};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::ledger::{Catalogue, Hold, Incarnation};
use crate::text::{printable, shortened};
use crate::wire::{Body, Standing};
use crate::{Action, Keeper, OverrideInForce, ProgramText, Record, RetiredKeys, Snapshot, Unavailable};

/// Several seconds of a poor link.
const LONG_PARCEL_BYTES: usize = 100_000;
const ALARMS_KEPT: usize = 8;
const OVERRIDES_SHOWN: usize = 8;
const TELL_ALARMS_EVERY: Duration = Duration::from_secs(10);
const TOLD_ALARM_BYTES: usize = 500;

/// One keeper's own view. Only a leader's is up to date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub name: String,
    pub role: Role,
    pub leader: Option<String>,
    pub revision: u64,
    /// The files of the programs in force, and the last deploy of any, or of the grid model.
    pub program: Option<Deployed>,
    /// That of `main`, or with no such program the only one.
    pub shadow: Option<Deployed>,
    /// Each that is in force or has a shadow, by its name.
    #[serde(default)]
    pub programs: BTreeMap<String, ProgramStatus>,
    pub keepers: Vec<SeatStatus>,
    pub revoked: Vec<String>,
    /// Absent from an older build's answer, as during an upgrade.
    #[serde(default)]
    pub revoked_operators: Vec<String>,
    #[serde(default)]
    pub retired_keys: Vec<RetiredKeys>,
    /// The statements of revocations whose signers are revoked, or whose keys are retired. It lists 100 at most.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub to_sign_again: Vec<String>,
    /// What has gone wrong since this keeper started, and any loss that no operator has answered.
    pub alarms: Vec<String>,
    /// What this keeper has been compiling for two seconds or more.
    #[serde(default)]
    pub compiling: Vec<Compiling>,
    /// Other long work of this keeper's, and how much of it is left.
    #[serde(default)]
    pub under_way: Vec<String>,
    /// The devices that no gateway may write to, until the one that had them has let go.
    #[serde(default)]
    pub held: Vec<Held>,
    /// The `hold` commands that may or may not have reached their devices, and are not sent unless an operator says so.
    #[serde(default)]
    pub commands_in_doubt: Vec<CommandInDoubt>,
    /// Any stops, and the newest few of the other overrides in force.
    #[serde(default)]
    pub overrides: Vec<OverrideInForce>,
    #[serde(default)]
    pub override_count: usize,
    /// Why those may lack a stop, if they may. Only a leader's status can show that there is none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub overrides_in_doubt: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CommandInDoubt {
    /// As `table/id`.
    pub device: String,
    pub output: String,
    pub value: String,
}

impl std::fmt::Display for CommandInDoubt {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [device, output] = [&self.device, &self.output].map(|name| printable(name));
        write!(
            f,
            "{device} may or may not have had its command {output} = {}, which is withheld so that it cannot act twice. \
             Check the equipment, and then run `poletop command send {device} {output}` or `poletop command dismiss {device} {output}`.",
            self.value
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Held {
    /// As `table/id`.
    pub device: String,
    /// The gateway that a deploy took it from, or `(unknown)` if the keepers have lost the record of that.
    pub holder: String,
}

impl Held {
    pub const UNKNOWN: &str = "(unknown)";
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Compiling {
    pub what: String,
    pub for_s: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Deployed {
    pub name: String,
    pub revision: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProgramStatus {
    pub in_force: Option<Deployed>,
    pub shadow: Option<Deployed>,
}

impl Deployed {
    pub fn new(revision: Revision, text: &ProgramText) -> Deployed {
        Deployed { name: text.name.clone(), revision: revision.0 }
    }

    /// With the files of all the programs that were in force then.
    pub fn all(revision: Revision, programs: &Catalogue) -> Deployed {
        let names = Vec::from_iter(programs.at(revision).map(|(.., text)| text.name.as_str()));
        Deployed { name: names.join(", "), revision: revision.0 }
    }
}

impl ProgramStatus {
    fn of_each(programs: &Catalogue) -> BTreeMap<String, ProgramStatus> {
        let mut all = BTreeMap::<String, ProgramStatus>::new();
        for (name, revision, text) in programs.in_force() {
            all.entry(name.to_string()).or_default().in_force = Some(Deployed::new(revision, text));
        }
        for (name, shadow) in &programs.shadows {
            all.entry(name.to_string()).or_default().shadow = Some(Deployed::new(shadow.revision, &shadow.text));
        }
        all
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SeatStatus {
    pub name: String,
    /// `None` if it has not been heard lately. Followers hear only the leader.
    pub role: Option<Role>,
    /// It has been replaced, and keeps its seat until its successor answers and the archive is safe without it.
    pub leaving: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Leader,
    Follower,
    Electing,
    /// It has restarted, and neither votes nor serves until it has caught up. A seat also shows this while its keeper
    /// copies its archive back.
    Recovering,
    DiskFailed,
    /// Not a keeper.
    Dormant,
}

impl Role {
    fn of(standing: &Standing) -> Role {
        match standing {
            Standing::Leading { .. } => Role::Leader,
            Standing::Following => Role::Follower,
            Standing::Electing { .. } => Role::Electing,
            Standing::Outside | Standing::Pledged { .. } => Role::Recovering,
            Standing::DiskFailed => Role::DiskFailed,
        }
    }
}

impl std::fmt::Display for Role {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.pad(match self {
            Role::Leader => "the leader",
            Role::Follower => "following",
            Role::Electing => "looking for a leader",
            Role::Recovering => "recovering",
            Role::DiskFailed => "unable to write to its disk",
            Role::Dormant => "not a keeper",
        })
    }
}

/// Whether one of a [`Status`]'s alarms says that something which was saved has been lost.
pub fn is_of_a_loss(alarm: &str) -> bool {
    alarm.to_lowercase().contains("have been lost")
}

impl Keeper {
    pub fn role(&self) -> Role {
        match Role::of(&self.standing(self.me)) {
            _ if self.is_dormant() => Role::Dormant,
            Role::Follower if self.outside.is_some() => Role::Recovering,
            role => role,
        }
    }

    pub fn status(&self) -> Status {
        let (ledger, mut listed) = (self.ledger(), BTreeSet::new());
        let content = &ledger.content;
        let programs = ProgramStatus::of_each(&content.programs);
        let seat = |keeper: &Contact| SeatStatus {
            name: keeper.name.to_string(),
            role: self.role_shown_for(keeper),
            leaving: !content.keepers.contains(keeper),
        };
        let held = |(device, hold): (&DeviceName, &Hold)| Held {
            device: device.to_string(),
            holder: hold.gateway.to_string(),
        };
        let missing = ledger.custody.roll_call.missing().filter(|device| !ledger.custody.is_held(device));
        let missing = missing.map(|device| Held { device: device.to_string(), holder: Held::UNKNOWN.to_owned() });
        let in_doubt = ledger.custody.commands_in_doubt().map(|(command, value)| CommandInDoubt {
            device: command.device.to_string(),
            output: command.output.to_string(),
            value: value.to_string(),
        });
        Status {
            name: self.name.clone(),
            role: self.role(),
            leader: self.leader().map(|leader| leader.name.to_string()),
            revision: ledger.revision.0,
            program: content.deploys.last().map(|it| Deployed::all(it.revision, &content.programs)),
            shadow: content.programs.unnamed_shadow().ok().and_then(|name| programs.get(name.as_str())?.shadow.clone()),
            programs,
            keepers: ledger.everyone().filter(|keeper| listed.insert(&keeper.name)).map(seat).collect(),
            compiling: self.desk.compiling(self.now),
            under_way: self.under_way(),
            held: ledger.custody.holds().map(held).chain(missing).collect(),
            commands_in_doubt: in_doubt.collect(),
            overrides: self.overrides(OVERRIDES_SHOWN),
            override_count: self.overrides_in_force().len(),
            overrides_in_doubt: match self.is_leader() {
                true => self.doubt_of_overrides(),
                false => Some(format!("{} is {}", self.name, self.role())),
            },
            revoked: content.revoked_names().map(str::to_owned).collect(),
            retired_keys: content.revoked.iter().filter_map(RetiredKeys::by).collect(),
            to_sign_again: self.to_sign_again(ledger),
            revoked_operators: content.revoked_operators.clone(),
            alarms: self.all_alarms(),
        }
    }

    fn under_way(&self) -> Vec<String> {
        let parcels = self.parcels.progress().filter(|&(.., total)| total >= LONG_PARCEL_BYTES).filter_map(
            |(to, sent, total)| {
                Some(format!(
                    "sending {:.1} MB to {}, {}% done",
                    total as f64 / 1e6,
                    self.contact_of(to)?.name,
                    100 * sent / total
                ))
            },
        );
        let permits = self.permits_backlog().map(|requests| format!("giving permits, with {requests} requests to go"));
        parcels.chain(permits).collect()
    }

    /// What this keeper has, with no check that it is the newest. It is for looking at a grid that has no leader.
    pub fn snapshot(&self) -> Snapshot {
        // An incarnation's ledger is replaced only as it comes in.
        let copy = self.incarnation().0 ^ u64::from(self.outside.is_some());
        let mut snapshot = self.ledger().snapshot(self.clock.time, self.rollout.due, copy);
        snapshot.lost_up_to = self.lost_up_to();
        snapshot.overrides = self.bounds().into();
        snapshot.are_overrides_spreading =
            !self.have_been_covered(&self.ledger().overrides, self.ledger().content.rewired());
        snapshot.schedules = self.saved_schedules();
        snapshot.sealed = self.published_plan().cloned().unwrap_or_default();
        snapshot
    }

    /// The records before this revision are only in the keepers' archives.
    pub fn history_begins(&self) -> Revision {
        self.ledger().history_begins()
    }

    /// Why this operator is to be shown nothing, as far as this keeper knows.
    pub fn bars(&self, operator: &str) -> Option<String> {
        self.ledger().content.bars(operator)
    }

    /// The record of the request with this id, if the ledger has it and it is sure to last.
    pub fn record_of(&self, id: &str) -> Option<Record> {
        let is_sure = |record: &Record| self.is_committed() || Revision(record.revision) <= self.ledger().confirmed;
        self.ledger().record_of(id).filter(is_sure)
    }

    /// A keeper has not recovered until it has its archive back, since another disk cannot safely be lost before then.
    fn role_shown_for(&self, keeper: &Contact) -> Option<Role> {
        let has_archive = self.peers.get(&keeper.id()).filter(|_| keeper.id() != self.me).map(|peer| peer.has_archive);
        match self.role_of(keeper)? {
            Role::Leader | Role::Follower if !has_archive.unwrap_or(self.has_archive()) => Some(Role::Recovering),
            role => Some(role),
        }
    }

    fn role_of(&self, keeper: &Contact) -> Option<Role> {
        let id = keeper.id();
        if id == self.me {
            Some(self.role())
        } else if self.leader().map(Contact::id) == Some(id) {
            Some(Role::Leader)
        } else if self.is_leader() && self.is_active(id) {
            let progress = self.ledger().seats.holder_of(id).and_then(|holder| self.raft.raft.prs().get(holder.0));
            Some(if progress.is_some_and(|it| it.matched > 0) { Role::Follower } else { Role::Recovering })
        } else {
            self.reports().find(|(from, _)| *from == id).map(|(_, report)| Role::of(&report.standing))
        }
    }

    pub(crate) fn leader(&self) -> Option<&Contact> {
        self.raft.store().ledger.seats.keeper_of(Incarnation(self.raft.raft.leader_id)).filter(|_| self.has_leader())
    }

    pub(crate) fn unavailable(&self) -> Unavailable {
        let leader = self.leader().map(|leader| leader.name.to_string());
        let reason = match &self.disk.failure {
            Some((why, _)) => format!("{}: {why}", self.name),
            None => format!("{} is {}", self.name, self.role()),
        };
        Unavailable { reason, leader }
    }

    /// For the log, and for `status`.
    pub fn alarm(&mut self, what: String) {
        let alarm = self.as_an_alarm(&what);
        self.alarms.retain(|earlier| *earlier != alarm);
        self.alarms.truncate(ALARMS_KEPT - 1);
        self.alarms.push_front(alarm.clone());
        self.actions.push_back(Action::Alarm(alarm));
    }

    fn as_an_alarm(&self, what: &str) -> String {
        format!("keeper {}: {what}", self.name)
    }

    fn all_alarms(&self) -> Vec<String> {
        let told = self.peers.values().filter_map(|peer| peer.alarms.as_ref());
        let told = told.filter(|(at, _)| self.now - *at < 4 * TELL_ALARMS_EVERY).flat_map(|(_, alarms)| alarms);
        let overdue = self.alarms_of_overdue_facts().map(|what| self.as_an_alarm(what));
        let (all, mut listed) = (self.alarms.iter().chain(told).cloned().chain(overdue), BTreeSet::new());
        all.chain(self.ledger().alarms())
            .chain(self.alarm_of_missing_devices())
            .chain(self.alarm_of_lost_schedules())
            .chain(self.way_out())
            .filter(|alarm| listed.insert(alarm.clone()))
            .collect()
    }

    /// Operators and the historian see only the leader's status.
    pub(crate) fn tell_alarms(&mut self) {
        let Some(leader) = self.leader().map(Contact::id).filter(|&leader| leader != self.me) else { return };
        let is_due = self.told_alarms.is_none_or(|(to, at)| to != leader || self.now - at >= TELL_ALARMS_EVERY);
        if is_due && !self.alarms.is_empty() {
            self.told_alarms = Some((leader, self.now));
            self.send(leader, Body::Alarms(self.alarms.iter().map(|it| shortened(it, TOLD_ALARM_BYTES)).collect()));
        }
    }

    /// A keeper speaks only of itself.
    pub(crate) fn hear_alarms(&mut self, from: NodeId, alarms: &[String]) {
        let Some(own) = self.contact_of(from).map(|keeper| format!("keeper {}: ", keeper.name)) else { return };
        let alarms = alarms.iter().filter(|it| it.starts_with(&own) && it.len() <= 2 * TOLD_ALARM_BYTES);
        self.peers.entry(from).or_default().alarms = Some((self.now, alarms.take(ALARMS_KEPT).cloned().collect()));
    }

    /// For what may be found again many times a second.
    pub(crate) fn alarm_once(&mut self, what: String) {
        if !self.alarms.iter().any(|alarm| alarm.ends_with(&what)) {
            self.alarm(what);
        }
    }
}
