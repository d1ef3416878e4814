//! What is in force at a site's devices. `sites`, `watch` and `why` all ask here, so that they cannot disagree.

use std::collections::{BTreeMap, BTreeSet};

use poletop_keeper::Bounds;
use poletop_language::{Number, Program};
use poletop_plan::overrides::{Allowed, Override, bounds_of};
use poletop_plan::{Command, DeviceName, Label, OutputKind};
use poletop_protocol::report::{self, OutputReport, Report};

use crate::api::{Bound, Setpoint, Source};
use crate::survey::Picture;
use crate::verdict::Verdict;
use crate::world::{Atlas, Gateway, Output, Port, SiteIndex};

/// A [`Setpoint`] whose value may not be known: the driver could not write it, or it is declared `hold` and has had none.
#[derive(Clone, Copy)]
pub struct Standing {
    pub value: Option<f64>,
    /// Of the command that the rules now give a numbered output.
    pub number: Option<Number>,
    pub source: Source,
    pub version: u64,
    pub revision: u64,
    /// Whether its gateway has spoken of it.
    pub is_reported: bool,
    /// Its equipment has yet to show this value, and may have another for the rest of a long lease.
    pub is_unconfirmed: bool,
}

impl Standing {
    pub fn setpoint(self) -> Option<Setpoint> {
        Some(Setpoint { value: self.value?, source: self.source, version: self.version, revision: self.revision })
    }
}

impl From<Setpoint> for Standing {
    fn from(Setpoint { value, source, version, revision }: Setpoint) -> Standing {
        Standing {
            value: Some(value),
            number: None,
            source,
            version,
            revision,
            is_reported: false,
            is_unconfirmed: false,
        }
    }
}

pub fn allowed(reported: &OutputReport) -> Allowed {
    bounds_of(&reported.overrides)
}

impl From<&Override> for Bound {
    fn from(it: &Override) -> Bound {
        let Override { name, owner, reason, allowed, .. } = it.clone();
        Bound { name, owner, reason, allows: allowed.to_string() }
    }
}

impl Output {
    pub fn reported<'r>(&self, report: &'r Report) -> Option<&'r OutputReport> {
        report.output(&self.port.0, &self.port.1)
    }

    /// By its gateway's word, or else by the keepers'.
    pub fn overrides(&self, reported: Option<&OutputReport>, world: &Atlas, saved: &Bounds) -> Vec<Override> {
        if let Some(reported) = reported {
            return reported.overrides.clone();
        }
        let (program, (name, id)) = (&world.program, &self.port);
        let table = program.relation_named(name).and_then(|output| program.relations[output].device_table());
        let device =
            table.map(|table| DeviceName { table: program.relations[table].name.as_str().into(), id: id.clone() });
        let stopped = self.kind.stop().allowed(self.failsafe());
        device.map(|device| saved.overrides_of(&device, name, stopped)).unwrap_or_default()
    }

    /// A device is under control only if its gateway says so. One that nobody speaks for is presumed to have lapsed,
    /// but under a long lease it may well have its last value still.
    /// `None` for a state.
    pub fn standing(&self, reported: Option<&OutputReport>, world: &Atlas, saved: &Bounds) -> Option<Standing> {
        let bounds = bounds_of(&self.overrides(reported, world, saved));
        // Only its gateway knows a fail-safe that a schedule or a state bounds.
        let known = self.failsafe().filter(|_| !world.outputs_with_own_bounds.contains(&*self.port.0));
        let is_long = |claim: &Output| world.programs.named(&claim.program).is_some_and(|it| it.timing.is_long());
        let may_stand = || self.claims().any(is_long) || world.may_have_an_old_lease(&self.port.0);
        let failsafe = known
            .filter(|_| reported.is_none_or(|it| it.written.is_none()) && !may_stand())
            .map(|failsafe| bounds.bound(failsafe).to_f64());
        let (revision, is_reported) = (self.latest_revision().0, reported.is_some());
        let is_untaken = |it| matches!(Verdict::at_the_equipment(it), Verdict::Untaken | Verdict::Contradicted);
        let is_unconfirmed = reported.filter(|it| it.written.is_some()).is_some_and(is_untaken) && may_stand();
        let mut standing = Standing {
            value: failsafe,
            number: None,
            source: Source::Presumed,
            version: 0,
            revision,
            is_reported,
            is_unconfirmed,
        };
        let Some(OutputReport { written, obeyed, failure, .. }) = reported else {
            return (!self.is_state()).then_some(standing);
        };
        if let Some(written) = written {
            let source = match written.source {
                report::Source::Rule if bounds.is_bounded_at(written.value) => Source::Override,
                report::Source::Rule => Source::Rule,
                report::Source::Failsafe => Source::Failsafe,
                report::Source::Lapse => Source::Lapsed,
            };
            let (value, version, revision) = (Some(written.value.to_f64()), written.version, written.revision.0);
            standing = Standing { value, source, version, revision, ..standing };
        }
        if let Some(&Command::Numbered(_, number)) = obeyed.as_ref().map(|obeyed| &obeyed.command) {
            standing.number = Some(number);
        }
        // Such an output keeps its last value whatever happens, so only the last command tells how it is doing.
        if matches!(self.kind, OutputKind::Hold { .. }) {
            standing.source = match obeyed.as_ref().map(|obeyed| &obeyed.command) {
                Some(Command::Set(_) | Command::Numbered(..)) => Source::Rule,
                Some(Command::Hold) => Source::Hold,
                Some(_) => Source::Failsafe,
                None => Source::Lapsed,
            };
        }
        if failure.is_some() {
            (standing.value, standing.source) = (None, Source::Unwritten);
        }
        (!self.is_state()).then_some(standing)
    }
}

impl Gateway {
    /// How many of its devices obey an older plan than the keepers have for them, or are left at a fail-safe that has since
    /// changed. That may be by an output or a state which the slice with this label has dropped.
    pub fn outdated_devices(&self, report: &Report, slice: &Label) -> usize {
        let planned = BTreeMap::from_iter(self.outputs.iter().map(|it| ((&*it.port.0, &*it.port.1), it)));
        let is_outdated = |&(name, reported): &(&str, &OutputReport)| match planned.get(&(name, &*reported.device)) {
            Some(output) => output.is_behind(reported, slice.revision),
            // A state or a command drives nothing once the gateway has a plan without it.
            None if report.revision >= slice.revision && reported.written.is_none() => false,
            None => reported.obeyed.as_ref().is_some_and(|obeyed| obeyed.revision < slice.revision),
        };
        let all = report.outputs.iter().flat_map(|output| output.devices.iter().map(|it| (&*output.name, it)));
        BTreeSet::from_iter(all.filter(is_outdated).map(|(_, reported)| &reported.device)).len()
    }
}

impl Picture<'_> {
    pub fn setpoints(&self, index: SiteIndex) -> Vec<(&Port, Standing)> {
        let (site, mut all) = (&self.world.sites[index], Vec::new());
        for gateway in site.gateways() {
            let report = self.report(index, gateway.id).map(|told| told.report);
            for output in gateway.outputs.iter().filter(|output| !self.world.is_unwritable(&output.port)) {
                let standing =
                    output.standing(report.and_then(|report| output.reported(report)), self.world, &self.overrides);
                all.extend(standing.map(|standing| (&output.port, standing)));
            }
        }
        all.extend(self.dropped(index));
        all
    }

    /// An override or its lift moves a dropped output, but only while its gateway remembers it. So without that gateway's word, one
    /// has no known value if an override forbids its fail-safe, or if a long lease may still be running.
    pub fn dropped(&self, index: SiteIndex) -> Vec<(&Port, Standing)> {
        let site = &self.world.sites[index];
        let surveys = self.surveys_at(index).filter(|_| !site.dropped.is_empty());
        let outputs = surveys.flat_map(|survey| survey.reports.values().flatten()).flat_map(|report| &report.outputs);
        let each = outputs.flat_map(|output| output.devices.iter().map(|it| ((&output.name, &it.device), it)));
        let reported = BTreeMap::from_iter(each.filter(|(_, it)| it.written.is_some()));
        let value = |(name, id): &Port, failsafe: f64| {
            if let Some(reported) = reported.get(&(name, id)) {
                return reported.written.filter(|_| reported.failure.is_none()).map(|it| it.value.to_f64());
            }
            let is_long = |it: &Program| it.timing.is_long() && it.output(name).is_some();
            if self.world.programs.iter().any(is_long) || self.world.may_have_an_old_lease(name) {
                return None;
            }
            let output = self.world.dropped.iter().find(|it| it.name == **name)?;
            let device = DeviceName { table: output.table.as_str().into(), id: id.clone() };
            let allowed = self.overrides.allowed(&device, name, output.stop.allowed(Some(Number::from_f64(failsafe))));
            allowed.includes(Number::from_f64(failsafe)).then_some(failsafe)
        };
        let standing = |port: &Port, setpoint: Setpoint| Standing {
            value: value(port, setpoint.value),
            is_reported: reported.contains_key(&(&port.0, &port.1)),
            ..setpoint.into()
        };
        site.dropped.iter().map(|(port, setpoint)| (port, standing(port, *setpoint))).collect()
    }

    pub fn count_setpoints(&self, site: SiteIndex, is_wanted: impl Fn(Source) -> bool) -> usize {
        self.setpoints(site).iter().filter(|(_, standing)| is_wanted(standing.source)).count()
    }
}
