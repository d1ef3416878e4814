//! What an area's controllers and gateways would tell a keeper if all were well. The readings are made up, and every
//! device of the slices has them.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use poletop_controller::inspect::{Batch, Builds, Checkup, Form, Letter, Question, Reply, SiteSurvey, Survey, Tally};
use poletop_edge::BUILD;
use poletop_language::Number;
use poletop_plan::{Command, Input, NodeId, Output, Revision, SealedSlice, SiteId};
use poletop_protocol::history::{Control, Cursor, InputName, InputSummary, OutputSummary, Pace, Page, Period, Spread};
use poletop_protocol::leaf::Values;
use poletop_protocol::message::encode;
use poletop_protocol::report::{Obeyed, OutputReport, Reading, Report, Source, Written};

use crate::progress::{Progress, Total};
use crate::turns::now;

pub struct Poles {
    slices: BTreeMap<SiteId, SealedSlice>,
    /// Real poles work side by side, so each one's survey is made only once for each plan.
    surveys: HashMap<NodeId, Vec<u8>>,
    /// The same for the digest of its slices, and for its tallies, which come with the digest of their form.
    digests: HashMap<NodeId, u32>,
    tallies: HashMap<NodeId, (u32, Option<Vec<Tally>>)>,
    progress: Progress,
}

/// One gateway's.
#[derive(Default)]
struct Devices {
    /// Of its slice.
    revision: Revision,
    inputs: Vec<Input>,
    /// Each with the revision of its plan.
    outputs: Vec<(Output, Revision)>,
}

impl Poles {
    pub fn new(progress: Progress) -> Poles {
        Poles {
            slices: BTreeMap::new(),
            surveys: HashMap::new(),
            digests: HashMap::new(),
            tallies: HashMap::new(),
            progress,
        }
    }

    pub fn take(&mut self, slice: SealedSlice) {
        for host in &slice.label.hosts {
            self.surveys.remove(host);
            self.digests.remove(host);
        }
        self.slices.insert(slice.label.site, slice);
    }

    /// As the depot would pass them on.
    pub fn answer_all(&mut self, questions: Vec<Letter<Question>>) -> Vec<Letter<Vec<u8>>> {
        let (mut batch, builds) = (Batch::default(), Builds { controller: BUILD.into(), gateways: BUILD.into() });
        for question in questions {
            let checkup = question.content.checkup();
            match checkup.and_then(|it| Some((it, self.tallies_if_well(question.controller, it)?))) {
                Some((checkup, tallies)) => {
                    batch.add_well(now(), (question.id, checkup), builds.clone(), &tallies, true)
                }
                None => batch.add_reply(now(), self.answer(question)),
            }
        }
        batch.take_due(poletop_protocol::Instant::NEVER).unwrap_or_default()
    }

    fn tallies_if_well(&mut self, host: NodeId, checkup: &Checkup) -> Option<Vec<Tally>> {
        if let Some(bytes) = &checkup.form {
            let tallies = postcard::from_bytes::<Form>(bytes).ok()?.tally(checkup.groups.len(), &self.reports(host));
            self.tallies.insert(host, (Checkup::digest_of(bytes), tallies));
        }
        if !self.digests.contains_key(&host) {
            self.digests.insert(
                host,
                Checkup::digest_of_slices(self.sites_of(host, false).iter().map(|it| (it.site, it.revision))),
            );
        }
        let (of_form, tallies) =
            if checkup.groups.is_empty() { (0, Some(Vec::new())) } else { self.tallies.get(&host)?.clone() };
        tallies.filter(|_| self.digests[&host] ^ of_form == checkup.digest)
    }

    fn answer(&mut self, Letter { controller, id, content }: Letter<Question>) -> Letter<Vec<u8>> {
        let content = match content {
            Question::History(pace, cursors) => {
                self.progress.add(Total::Recalled, cursors.len());
                let gateways = self.gateways_of(controller);
                let report = |(gateway, after)| (gateway, gateways.get(&gateway).map(|it| it.past(pace, after)));
                packed(Vec::new(), cursors.into_iter().map(report).collect())
            }
            Question::Checkup(checkup) if checkup.groups.is_empty() => {
                packed(self.sites_of(controller, true), BTreeMap::new())
            }
            _ => {
                let survey = self.surveys.remove(&controller).unwrap_or_else(|| self.survey(controller));
                self.surveys.insert(controller, survey.clone());
                survey
            }
        };
        Letter { controller, id, content }
    }

    fn sites_of(&self, host: NodeId, is_summed_up: bool) -> Vec<SiteSurvey> {
        let labels = self.slices.values().map(|slice| &slice.label).filter(|label| label.hosts.contains(&host));
        let sites = labels.map(|label| SiteSurvey {
            site: label.site,
            revision: label.revision,
            is_computing: label.hosts[0] == host,
            silent: Vec::new(),
            refused: Vec::new(),
            behind: Vec::new(),
            is_well: is_summed_up && label.hosts[0] == host,
        });
        sites.collect()
    }

    fn survey(&self, host: NodeId) -> Vec<u8> {
        packed(self.sites_of(host, false), self.reports(host))
    }

    fn reports(&self, host: NodeId) -> BTreeMap<NodeId, Option<Report>> {
        self.gateways_of(host).into_iter().map(|(gateway, devices)| (gateway, Some(devices.present(host)))).collect()
    }

    /// Of the sites that it is the first host of.
    fn gateways_of(&self, host: NodeId) -> HashMap<NodeId, Devices> {
        let mut gateways = HashMap::<_, Devices>::new();
        let hosted = self.slices.values().filter(|slice| slice.label.hosts.first() == Some(&host));
        for slice in hosted.filter_map(SealedSlice::open) {
            for (part, leaf) in slice.parts.iter().flat_map(|part| part.gateways.iter().map(move |leaf| (part, leaf))) {
                let devices = gateways.entry(NodeId::of(&leaf.name)).or_default();
                devices.revision = slice.label.revision;
                devices.inputs.extend(leaf.inputs.iter().cloned());
                devices.outputs.extend(leaf.outputs.iter().map(|output| (output.clone(), part.revision)));
            }
        }
        gateways
    }
}

/// As a controller packs it.
fn packed(sites: Vec<SiteSurvey>, reports: BTreeMap<NodeId, Option<Report>>) -> Vec<u8> {
    Reply::Surveyed(Survey { sites, reports, ..Survey::default() }).pack()
}

/// It passes for a voltage or for a power, and compresses as badly as a real one.
fn measurement() -> Number {
    Number::from_f64(1.0 + 0.04 * fastrand::f64())
}

fn values(input: &Input) -> Values {
    input.columns.iter().map(|_| measurement()).collect()
}

fn spread(mean: Number) -> Spread {
    Spread { least: mean.min(measurement()), mean, most: mean.max(measurement()) }
}

impl Devices {
    fn present(&self, host: NodeId) -> Report {
        let mut report = Report { revision: self.revision, served_by: Some(host), ..Report::default() };
        for input in &self.inputs {
            let reading =
                Reading { device: input.device.id.clone(), age_ms: fastrand::u32(..200), values: values(input) };
            report.add_reading(&input.device.table, &input.name, &input.columns, reading);
        }
        for &(ref output, revision) in &self.outputs {
            let value = measurement();
            let written = Some(Written { value, source: Source::Rule, revision, version: fastrand::u64(..1 << 48) });
            let obeyed = Some(Obeyed { command: Command::Set(value), revision, answer: None });
            let device = output.device.id.clone();
            report.add_output(
                &output.name,
                OutputReport {
                    standing: Default::default(),
                    device,
                    written,
                    obeyed,
                    held_back: None,
                    claims: Vec::new(),
                    failure: None,
                    overrides: Vec::new(),
                },
            );
        }
        report
    }

    /// The last whole period, unless the historian has it.
    fn past(&self, pace: Pace, after: Cursor) -> Report {
        let length_ms = Duration::from_secs(pace.period_s.into()).as_millis() as u32;
        let number = (pace.unix_ms / i64::from(length_ms) - 1) as u32;
        let input = |(input, at): (&Input, u32)| InputSummary {
            input: at,
            covered_ms: length_ms,
            has_gap: false,
            spreads: values(input).into_iter().map(spread).collect(),
            last: Some(values(input)),
        };
        let output = |at| OutputSummary {
            output: at,
            values: spread(measurement()),
            last: (measurement(), Control::Rule),
            ms: [length_ms, 0, 0, 0, 0],
        };
        let period = Period {
            number,
            began_ms: i64::from(number) * i64::from(length_ms),
            length_ms,
            inputs: self.inputs.iter().zip(0..).map(input).collect(),
            outputs: (0..self.outputs.len() as u32).map(output).collect(),
            revision: self.revision,
            ..Period::default()
        };
        let name =
            |it: &Input| InputName { device: it.device.clone(), name: it.name.clone(), columns: it.columns.clone() };
        let page = Page {
            boot: 1,
            inputs: self.inputs.iter().map(name).collect(),
            outputs: self.outputs.iter().map(|(output, _)| (output.device.clone(), output.name.clone())).collect(),
            periods: Vec::from_iter((after.number < number).then(|| encode(&period))),
            ..Page::default()
        };
        Report { history: Some(page), ..Report::default() }
    }
}
