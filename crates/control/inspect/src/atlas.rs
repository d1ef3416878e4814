//! The sites of one revision, as its sealed slices give them. Nothing is compiled, and a slice is opened only if it is needed.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use poletop_controller::inspect::{Checkup, Reply, SiteSurvey, Survey};
use poletop_keeper::{DroppedOutput, Snapshot, cannot_write};
use poletop_language::feeders::Topology;
use poletop_language::{Diagnostics, Grid, Number, Program, Programs};
use poletop_plan::{
    Contact, Input, Label, NodeId, OutputKind, Part, PlanName, ProgramName, Revision, SealedSlice, SiteId, Slice,
};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::api::{Setpoint, Source};
use crate::scope::Position;

/// In inputs and outputs.
const LARGE_GATEWAY: usize = 50;
/// For so long after a deploy is saved, the plan before may still renew leases. A site is overdue after that.
const CHANGE_OF_PLAN: Duration = Duration::from_secs(10);

/// An index into [`Atlas::sites`], and a row of `controller.csv`.
pub type SiteIndex = usize;
/// The name of an input or output, and a device's id.
pub type Port = (Arc<str>, Arc<str>);

pub struct Atlas {
    pub revision: Revision,
    /// See [`Snapshot::copy`].
    pub copy: u64,
    pub programs: Programs,
    /// Their [overview](Programs::overview).
    pub program: Program,
    /// Those of their outputs whose fail-safes a schedule or a state bounds.
    pub outputs_with_own_bounds: FxHashSet<String>,
    pub sites: Vec<Site>,
    /// How many of them are not hubs.
    controllers: usize,
    by_id: FxHashMap<SiteId, SiteIndex>,
    by_gateway: OnceLock<FxHashMap<NodeId, SiteIndex>>,
    by_host: OnceLock<FxHashMap<NodeId, Vec<SiteIndex>>>,
    /// By host, the digest of its slices, and its reply to a checkup if it is well.
    expected: OnceLock<FxHashMap<NodeId, (u32, Arc<Reply>)>>,
    /// Without the facts that operators have put.
    pub deployed: Grid,
    /// With them. Few looks need that, so it is made from the snapshot only then.
    in_force: OnceLock<Result<Grid, Diagnostics>>,
    topology: OnceLock<Result<Topology, Diagnostics>>,
    snapshot: Option<Snapshot>,
    unwritable: OnceLock<FxHashSet<Port>>,
    /// By output, when the last long lease ends that a program which has been replaced may have left.
    bequests: OnceLock<FxHashMap<String, SystemTime>>,
    /// The outputs that were set earlier, and that nothing writes now, if only at some devices.
    pub dropped: Vec<Arc<DroppedOutput>>,
}

pub struct Site {
    pub home: Contact,
    pub label: Label,
    sealed: SealedSlice,
    /// Revisions share it for as long as the slice stays the same.
    work: Arc<OnceLock<Work>>,
    /// Its devices' share of [`Atlas::dropped`].
    pub dropped: Vec<(Port, Setpoint)>,
}

struct Work {
    has_parts: bool,
    gateways: Vec<Gateway>,
}

pub struct Gateway {
    pub id: NodeId,
    pub name: Arc<str>,
    /// Each with whether it is optional.
    pub inputs: Vec<(Input, bool)>,
    pub outputs: Vec<Output>,
}

/// One output or state of one device, as the first program that sets it has it.
pub struct Output {
    pub program: ProgramName,
    pub port: Port,
    pub kind: OutputKind,
    pub plan: PlanName,
    /// At which that plan last changed.
    pub revision: Revision,
    /// Of the part that its gateway hangs on.
    pub position: Position,
    /// The same, for each other program that sets it.
    pub others: Vec<Output>,
}

impl Site {
    pub fn open(&self) -> Option<Slice> {
        self.sealed.open()
    }

    fn work(&self) -> &Work {
        self.work.get_or_init(|| {
            let (parts, dropped) = self.open().map(|slice| (slice.parts, slice.dropped)).unwrap_or_default();
            Work { has_parts: !parts.is_empty(), gateways: Gateway::of_site(&parts, dropped.into_keys()) }
        })
    }

    pub fn has_work(&self) -> bool {
        self.gateway_count() > 0 || self.work().has_parts
    }

    pub fn gateway_count(&self) -> usize {
        self.sealed.gateways.len()
    }

    pub fn gateway_ids(&self) -> &[NodeId] {
        &self.sealed.gateways
    }

    /// Those that the program in force has work for, in order of id.
    pub fn gateways(&self) -> &[Gateway] {
        if self.gateway_count() == 0 { &[] } else { &self.work().gateways }
    }

    pub fn gateway(&self, id: NodeId) -> Option<&Gateway> {
        Some(&self.gateways()[self.gateways().binary_search_by_key(&id, |gateway| gateway.id).ok()?])
    }
}

impl Gateway {
    /// One with only optional inputs may be for a bus that has no meter.
    pub fn is_optional(&self) -> bool {
        self.outputs.is_empty() && self.inputs.iter().all(|&(_, is_optional)| is_optional)
    }

    /// `others` have dropped outputs, and may have nothing else.
    fn of_site(parts: &[Arc<Part>], others: impl Iterator<Item = Arc<str>>) -> Vec<Gateway> {
        let idle = |name: Arc<str>| Gateway { id: NodeId::of(&name), name, inputs: Vec::new(), outputs: Vec::new() };
        let mut gateways = BTreeMap::from_iter(others.map(idle).map(|gateway| (gateway.id, gateway)));
        for (part, leaf) in parts.iter().flat_map(|part| part.gateways.iter().map(move |leaf| (part, leaf))) {
            let gateway = gateways.entry(NodeId::of(&leaf.name)).or_insert_with(|| idle(leaf.name.clone()));
            gateway.inputs.extend(leaf.inputs.iter().map(|input| (input.clone(), input.is_optional)));
            gateway.outputs.extend(leaf.outputs.iter().map(|it| Output {
                program: part.program.clone(),
                others: Vec::new(),
                port: (it.name.clone(), it.device.id.clone()),
                kind: it.kind.clone(),
                plan: part.plan,
                revision: part.revision,
                position: part.position,
            }));
        }
        if parts.iter().any(|part| part.program != parts[0].program) {
            gateways.values_mut().for_each(Gateway::join_programs);
        }
        gateways.into_values().collect()
    }

    /// Leaves one entry for each port and each reading, however many programs have it.
    fn join_programs(&mut self) {
        self.outputs.sort_by(|one, other| (&one.port, &one.program).cmp(&(&other.port, &other.program)));
        for output in std::mem::take(&mut self.outputs) {
            match self.outputs.last_mut().filter(|first| first.port == output.port) {
                Some(first) => first.others.push(output),
                None => self.outputs.push(output),
            }
        }
        self.inputs.sort_by_key(|(it, is_optional)| (it.name.clone(), it.device.clone(), *is_optional));
        self.inputs.dedup_by(|(one, _), (other, _)| (&one.name, &one.device) == (&other.name, &other.device));
    }
}

impl Output {
    /// One for each program.
    pub fn claims(&self) -> impl Iterator<Item = &Output> {
        [self].into_iter().chain(&self.others)
    }

    /// The tightest of all its programs'.
    pub fn failsafe(&self) -> Option<Number> {
        let OutputKind::Leased { take: Some(take), .. } = self.kind else { return self.kind.failsafe() };
        self.claims().filter_map(|it| it.kind.failsafe()).reduce(|a, b| if take.prefers(b, a) { b } else { a })
    }

    /// At which the plan of any of its programs last changed.
    pub fn latest_revision(&self) -> Revision {
        self.others.iter().map(|it| it.revision).fold(self.revision, Revision::max)
    }

    pub fn is_state(&self) -> bool {
        matches!(self.kind, OutputKind::State(_))
    }
}

impl Atlas {
    pub fn prepare(snapshot: &Snapshot, earlier: Option<&Atlas>) -> Result<Atlas, Diagnostics> {
        let (grid, programs) = (snapshot.as_deployed()?.1, snapshot.programs().linked()?.programs.clone());
        let mut atlas = Atlas {
            copy: snapshot.copy,
            snapshot: Some(snapshot.clone()),
            ..Atlas::new(snapshot.revision, programs, grid, snapshot.slices()?)
        };
        for site in &mut atlas.sites {
            let before = earlier.and_then(|earlier| earlier.site_of(site.label.site.home()));
            if let Some(same) = before.filter(|before| Arc::ptr_eq(&before.sealed.body, &site.sealed.body)) {
                site.work = same.work.clone();
            }
        }
        snapshot.dropped_outputs().for_each(|output| atlas.add_dropped(output));
        Ok(atlas)
    }

    pub fn new(revision: Revision, programs: Programs, deployed: Grid, slices: Vec<SealedSlice>) -> Atlas {
        let homes = homes(&deployed).unwrap_or_default();
        let place = |sealed: SealedSlice| {
            let hub = || {
                (
                    usize::MAX,
                    Contact { name: sealed.open().map(|it| it.name()).unwrap_or_default().into(), address: "".into() },
                )
            };
            let (row, home) = homes.get(&sealed.label.site).cloned().unwrap_or_else(hub);
            (row, Site { home, label: sealed.label.clone(), sealed, work: Arc::default(), dropped: Vec::new() })
        };
        let mut placed: Vec<_> = slices.into_par_iter().map(place).collect();
        placed.par_sort_unstable_by(|one, other| {
            one.0.cmp(&other.0).then_with(|| one.1.home.name.cmp(&other.1.home.name))
        });
        let sites = Vec::from_iter(placed.into_iter().map(|(_, site)| site));
        Atlas {
            revision,
            copy: 0,
            outputs_with_own_bounds: programs
                .iter()
                .flat_map(Program::outputs_with_own_bounds)
                .map(str::to_owned)
                .collect(),
            program: programs.overview(),
            programs,
            controllers: homes.len(),
            by_id: sites.iter().map(|site| site.label.site).zip(0..).collect(),
            sites,
            by_gateway: OnceLock::new(),
            by_host: OnceLock::new(),
            expected: OnceLock::new(),
            deployed,
            in_force: OnceLock::new(),
            topology: OnceLock::new(),
            snapshot: None,
            unwritable: OnceLock::new(),
            bequests: OnceLock::new(),
            dropped: Vec::new(),
        }
    }

    pub fn sites_that_dropped(&self, is_wanted: impl Fn(&Port) -> bool) -> impl Iterator<Item = SiteIndex> {
        (0..self.sites.len()).filter(move |&site| self.sites[site].dropped.iter().any(|(port, _)| is_wanted(port)))
    }

    /// A device that has since left the grid model is left out. One whose site has left is shown with the first.
    fn add_dropped(&mut self, output: &Arc<DroppedOutput>) {
        let setters = Vec::from_iter(self.programs.iter().filter(|it| it.output(&output.name).is_some()));
        if setters.iter().any(|it| it.name.is_main()) {
            return;
        }
        let sites = (0..self.sites.len()).take_while(|_| !setters.is_empty());
        let planned = self.outputs(sites).filter(|(.., it)| *it.port.0 == output.name);
        let claimed = FxHashSet::from_iter(planned.map(|(.., it)| it.port.1.clone()));
        let Some((sheet, id)) = self.deployed.sheets.get(&output.table).and_then(|it| Some((it, it.column("id")?)))
        else {
            return;
        };
        let present: FxHashSet<&str> = (0..sheet.row_count()).map(|row| sheet.cell(row, id)).collect();
        let name: Arc<str> = output.name.as_str().into();
        for device in
            output.devices.iter().filter(|device| present.contains(&*device.id) && !claimed.contains(&device.id))
        {
            let (value, site) = (device.failsafe.to_f64(), self.index_of(device.site).unwrap_or(0));
            let setpoint = Setpoint { value, source: Source::Dropped, version: 0, revision: device.since.0 };
            self.sites[site].dropped.push(((name.clone(), device.id.clone()), setpoint));
        }
        self.dropped.push(output.clone());
    }

    /// Every output and state at these sites, each with its site and gateway.
    pub fn outputs(
        &self,
        sites: impl IntoIterator<Item = SiteIndex>,
    ) -> impl Iterator<Item = (SiteIndex, &Gateway, &Output)> {
        let gateways = sites.into_iter().flat_map(|at| self.sites[at].gateways().iter().map(move |it| (at, it)));
        gateways.flat_map(|(site, gateway)| gateway.outputs.iter().map(move |output| (site, gateway, output)))
    }

    /// Whether a gateway that is cut off may still hold this output under the long lease of a program that has been replaced.
    pub fn may_have_an_old_lease(&self, output: &str) -> bool {
        let find = || {
            let mut ends = FxHashMap::<_, SystemTime>::default();
            for (text, unix_s) in self.snapshot.iter().flat_map(Snapshot::replaced_programs) {
                let Some(program) = text.checked().ok().filter(|it| it.timing.is_long()) else { continue };
                let end =
                    SystemTime::UNIX_EPOCH + Duration::from_secs(unix_s) + CHANGE_OF_PLAN + program.timing.lease();
                for output in program.relations.iter().filter(|it| it.has_setpoints()) {
                    ends.entry(output.name.clone()).and_modify(|it| *it = end.max(*it)).or_insert(end);
                }
            }
            ends
        };
        self.bequests.get_or_init(find).get(output).is_some_and(|&end| SystemTime::now() < end)
    }

    /// That of the output's device.
    pub fn table_of(&self, output: &Output) -> Option<&str> {
        let program = self.programs.named(&output.program)?;
        program.table_of(&program.relations[program.relation_named(&output.port.0)?])
    }

    /// Whether the device's driver cannot write the output.
    pub fn is_unwritable(&self, port: &Port) -> bool {
        self.unwritable.get_or_init(|| unwritable(&self.program, &self.deployed)).contains(port)
    }

    pub fn site_with(&self, gateway: NodeId) -> Option<&Site> {
        let each =
            || self.sites.iter().zip(0..).flat_map(|(site, at)| site.sealed.gateways.iter().map(move |&it| (it, at)));
        Some(&self.sites[*self.by_gateway.get_or_init(|| each().collect()).get(&gateway)?])
    }

    /// The grid model with the facts in force.
    pub fn whole_grid(&self) -> Result<&Grid, Diagnostics> {
        let Some(snapshot) = &self.snapshot else { return Ok(&self.deployed) };
        self.in_force.get_or_init(|| snapshot.grid_for(&self.program)).as_ref().map_err(Diagnostics::clone)
    }

    /// With the facts in force.
    pub fn topology(&self) -> Result<&Topology, Diagnostics> {
        let run = || match self.programs.with_topology() {
            Some(program) => poletop_reference::topology(program, self.whole_grid()?),
            None => Ok(Topology::default()),
        };
        self.topology.get_or_init(run).as_ref().map_err(Diagnostics::clone)
    }

    /// The sites that each controller may host.
    fn by_host(&self) -> &FxHashMap<NodeId, Vec<SiteIndex>> {
        self.by_host.get_or_init(|| {
            let mut by_host = FxHashMap::<_, Vec<_>>::default();
            for (at, site) in self.sites.iter().enumerate() {
                site.label.hosts.iter().for_each(|&host| by_host.entry(host).or_default().push(at));
            }
            by_host
        })
    }

    /// Whether it may host a gateway whose replies are long enough to need a rest.
    pub fn hosts_a_large_gateway(&self, host: NodeId) -> bool {
        let mut gateways =
            self.by_host().get(&host).into_iter().flatten().flat_map(|&site| self.sites[site].gateways());
        gateways.any(|gateway| gateway.inputs.len() + gateway.outputs.len() > LARGE_GATEWAY)
    }

    pub fn expected(&self) -> &FxHashMap<NodeId, (u32, Arc<Reply>)> {
        let of_host = |(&host, sites): (&NodeId, &Vec<SiteIndex>)| {
            let survey = |site: &Site| {
                let is_well = site.label.hosts[0] == host;
                let is_computing = is_well && site.has_work();
                SiteSurvey {
                    site: site.label.site,
                    revision: site.label.revision,
                    is_computing,
                    silent: Vec::new(),
                    refused: Vec::new(),
                    behind: Vec::new(),
                    is_well,
                }
            };
            let mut sites = Vec::from_iter(sites.iter().map(|&at| survey(&self.sites[at])));
            sites.sort_unstable_by_key(|it| it.site);
            let digest = Checkup::digest_of_slices(sites.iter().map(|it| (it.site, it.revision)));
            (host, (digest, Arc::new(Reply::Surveyed(Survey { sites, ..Survey::default() }))))
        };
        self.expected.get_or_init(|| self.by_host().par_iter().map(of_host).collect())
    }

    /// Hubs are the sites that have no controller of their own. They come last.
    pub fn is_hub(&self, site: SiteIndex) -> bool {
        site >= self.controllers
    }

    pub fn index_of(&self, site: SiteId) -> Option<SiteIndex> {
        self.by_id.get(&site).copied()
    }

    pub fn site_of(&self, controller: NodeId) -> Option<&Site> {
        Some(&self.sites[self.index_of(controller.home_site())?])
    }

    pub fn name(&self, site: SiteIndex) -> String {
        self.sites[site].home.name.to_string()
    }

    /// Those that the grid model no longer has are left out.
    pub fn names<'a>(&self, controllers: impl IntoIterator<Item = &'a NodeId>) -> Vec<String> {
        controllers.into_iter().filter_map(|&controller| self.name_of(controller)).collect()
    }

    pub fn name_of(&self, controller: NodeId) -> Option<String> {
        Some(self.site_of(controller)?.home.name.to_string())
    }
}

fn unwritable(program: &Program, grid: &Grid) -> FxHashSet<Port> {
    let outputs = program.relations.iter().filter(|relation| relation.has_setpoints());
    let ports = outputs.filter_map(|output| {
        let devices = cannot_write(grid, &program.relations[output.device_table()?].name, &output.name);
        Some(devices.into_iter().map(|id| (output.name.as_str().into(), id.into())))
    });
    ports.flatten().collect()
}

/// The controller of each site that has one, with its row.
fn homes(grid: &Grid) -> Option<FxHashMap<SiteId, (usize, Contact)>> {
    let sheet = grid.sheets.get("controller")?;
    let (id, address) = (sheet.column("id")?, sheet.column("address"));
    let home = |row| {
        let home =
            Contact { name: sheet.cell(row, id).into(), address: address.map_or("", |it| sheet.cell(row, it)).into() };
        (home.id().home_site(), (row, home))
    };
    Some((0..sheet.row_count()).into_par_iter().map(home).collect())
}
