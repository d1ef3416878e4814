//! Live readings for a program, whether or not it is the one that the controllers run.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use poletop_controller::inspect::Survey;
use poletop_language::{Program, Readings, Relation, RelationId, Role};
use poletop_plan::NodeId;
use poletop_protocol::report::{Reading, Report};
use poletop_protocol::timing::PATIENCE;

use crate::Inspector;
use crate::api::Freshness;
use crate::survey::{Picture, Told};
use crate::world::{Prepared, SiteIndex};

/// One input or output of one device.
#[derive(Clone, Copy)]
pub struct Device<'w> {
    pub relation: RelationId,
    pub id: &'w Arc<str>,
    pub site: SiteIndex,
    pub gateway: NodeId,
}

impl Prepared {
    /// The reading that this program would get from a gateway that reports this. One that is out of its range is missing.
    pub fn reading(&self, report: &Report, input: RelationId, device: &Arc<str>) -> Option<Reading> {
        reading(self.program(), report, input, device)
    }

    pub fn all_devices(&self) -> impl Iterator<Item = Device<'_>> {
        let of =
            |relation| self.devices(relation).map(move |(id, site, gateway)| Device { relation, id, site, gateway });
        (0..self.program().relations.len()).flat_map(of)
    }
}

#[derive(Default)]
pub struct Live {
    /// By input, in the order of its devices.
    pub readings: BTreeMap<RelationId, Vec<Reading>>,
    /// The gateways that have not said what they read, and are not known to give their hosts nothing.
    pub unknown: BTreeSet<NodeId>,
}

impl Live {
    pub fn for_reference(&self, prepared: &Prepared) -> Readings {
        let by_device =
            |readings: &[Reading]| readings.iter().map(|it| (it.device.clone(), it.values.to_vec())).collect();
        let name = |input: RelationId| prepared.program().relations[input].name.clone();
        Readings { inputs: self.readings.iter().map(|(&input, readings)| (name(input), by_device(readings))).collect() }
    }

    /// By input, those of these devices that it has no reading of.
    pub fn unread(&self, program: &Program, devices: &[Device]) -> BTreeMap<String, BTreeSet<String>> {
        let read = self.readings.iter().flat_map(|(&input, all)| all.iter().map(move |it| (input, &it.device)));
        let (read, mut unread) = (BTreeSet::from_iter(read), BTreeMap::<_, BTreeSet<_>>::new());
        for device in devices.iter().filter(|it| !read.contains(&(it.relation, it.id))) {
            let input = &program.relations[device.relation];
            if input.kind.is_input() {
                unread.entry(input.name.clone()).or_default().insert(device.id.to_string());
            }
        }
        unread
    }

    pub fn freshness(&self, picture: &Picture) -> Freshness {
        Freshness {
            oldest_ms: self.readings.values().flatten().map(|reading| reading.age_ms).max(),
            unheard: picture.unheard().map(|site| picture.world.name(site)).collect(),
            refresh_ms: picture.refresh.as_millis() as u32,
        }
    }
}

impl Inspector {
    /// From the surveys, which have all that each gateway reads. Gateways for which the program in force has no work are
    /// in no survey, and are asked now.
    pub(crate) fn read(&self, picture: &Picture, program: &Program, devices: &[Device]) -> Live {
        self.read_within(picture, program, devices, |_| Duration::MAX)
    }

    /// As [`Inspector::read`], without those that are too old for this program. A gateway keeps them for the most patient one.
    pub(crate) fn read_to_run(&self, picture: &Picture, program: &Program, devices: &[Device]) -> Live {
        self.read_within(picture, program, devices, |input| oldest_usable(program, input))
    }

    fn read_within(
        &self,
        picture: &Picture,
        program: &Program,
        devices: &[Device],
        oldest: impl Fn(&Relation) -> Duration,
    ) -> Live {
        let (world, relations) = (picture.world, &program.relations);
        let inputs = || devices.iter().filter(|device| relations[device.relation].kind.is_input());
        let idle = inputs().filter(|device| world.sites[device.site].gateway(device.gateway).is_none());
        let idle = self.ask_the_idle(picture, idle.map(|it| (it.gateway, it.site, world.home_of(program, it))));

        let lease_of = |input: &Relation| {
            let readers = world.programs.iter().filter(|it| it.inputs_known_as(input.known_name()).next().is_some());
            readers.map(|it| it.timing.lease()).max().unwrap_or(PATIENCE)
        };
        let mut live = Live::default();
        for &Device { relation, id, site, gateway } in inputs() {
            let Some(Told { report, asked, .. }) = picture.report(site, gateway).or_else(|| idle.report(gateway))
            else {
                let surveys = picture.surveys_at(site).filter(|it| it.reports.contains_key(&gateway));
                // Nobody has asked it, or some host that has still hears it.
                let is_unknown = surveys
                    .map(|survey| may_count(survey, gateway, lease_of(&relations[relation])))
                    .max()
                    .unwrap_or_else(|| !idle.is_silent(gateway));
                live.unknown.extend(is_unknown.then_some(gateway));
                continue;
            };
            let input = &relations[relation];
            // A gateway with no work is sent no rows, so those that it has may have been replaced.
            if input.role == Role::Schedule && world.sites[site].gateway(gateway).is_none() {
                live.unknown.insert(gateway);
                continue;
            }
            let reading = match input.is_state() {
                true => state(program, &world.program, report, relation, id),
                false => reading(program, report, relation, id),
            };
            let reading = reading.filter(|it| Duration::from_millis(it.age_ms.into()) <= oldest(input));
            // Counted from the question, so that an age errs old.
            let aged =
                |it: Reading| Reading { age_ms: it.age_ms.saturating_add(asked.elapsed().as_millis() as u32), ..it };
            live.readings.entry(relation).or_default().extend(reading.map(aged));
        }
        live
    }
}

/// Whether a silent gateway's readings are not known, and need not be missing. Its hosts count them for a lease. And it may
/// have gone to a standby, whose survey was taken too early to show that, so there is time for this survey and for that one's age.
pub fn may_count(survey: &Survey, gateway: NodeId, lease: Duration) -> bool {
    survey.silences_s.get(&gateway).is_some_and(|&seconds| Duration::from_secs(seconds.into()) < lease + 2 * PATIENCE)
}

/// The greatest age of a reading on which a setpoint of this program may rest.
pub fn oldest_usable(program: &Program, input: &Relation) -> Duration {
    input.fresh.unwrap_or(program.timing.promised_age())
}

/// The state that the gateway would have under this program. It stays if its name and columns do, clamped to its new
/// ranges, and otherwise begins at its starts.
fn state(
    program: &Program,
    in_force: &Program,
    report: &Report,
    state: RelationId,
    device: &Arc<str>,
) -> Option<Reading> {
    let (relations, before) = (&program.relations, in_force);
    let (state, table) = (&relations[state], &relations[relations[state].device_table()?].name);
    let (columns, old) = (&state.columns[1..], before.relation_named(&state.name).map(|id| &before.relations[id]));
    let names = |it: &Relation| BTreeSet::from_iter(it.columns.iter().skip(1).map(|it| it.name.clone()));
    let starts =
        || Reading { device: device.clone(), age_ms: 0, values: columns.iter().filter_map(|it| it.start).collect() };
    if old.is_some_and(|old| !old.is_state() || names(old) != names(state)) {
        return Some(starts());
    }
    let reading = report.reading(&state.name, (table, device), columns.iter().map(|it| it.name.as_str()));
    let mut reading = reading.or_else(|| old.is_none().then(starts))?;
    for (value, column) in reading.values.iter_mut().zip(columns) {
        *value = column.range.map_or(*value, |it| (*value).clamp(it.low, it.high));
    }
    Some(reading)
}

/// `None` if it is missing, or out of its range.
fn reading(program: &Program, report: &Report, input: RelationId, device: &Arc<str>) -> Option<Reading> {
    let relations = &program.relations;
    let (input, table) = (&relations[input], &relations[relations[input].device_table()?].name);
    let reading =
        report.reading(input.known_name(), (table, device), input.columns[1..].iter().map(|it| it.name.as_str()));
    reading.filter(|reading| input.admits(&reading.values))
}

pub fn is_missing(program: &Program, report: &Report, input: &poletop_plan::Input) -> bool {
    program.relation_named(&input.name).and_then(|id| reading(program, report, id, &input.device.id)).is_none()
}
