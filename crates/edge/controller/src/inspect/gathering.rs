//! Asks some gateways for their reports, again if a datagram is lost, and replies to the keeper when that is done.
//!
//! Reports share a gateway's link with its leases. So however many are looking, a gateway has one question at a time, whose
//! reply serves all who were waiting when it was sent, and after each report the gateway has a rest from them.
//! The historian paces itself, so a page of the past need not wait for that rest to end.
//!
//! On a narrow link a page may take longer than a keeper waits. The keeper is then told that it is under way, and its
//! gathering *lingers*, with nobody to reply to. The page is kept for when the historian asks for it again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_plan::NodeId;
use poletop_protocol::edge::Post;
use poletop_protocol::history::{Cursor, Pace, Page};
use poletop_protocol::link::MAX_DATAGRAM;
use poletop_protocol::message::{Message, encode};
use poletop_protocol::report::{LONGEST_REST, Query, REPLY_BYTES_PER_S, Report};
use poletop_protocol::timing::REPEAT;

use super::{Checkup, SiteSurvey, Survey};
use crate::outside::Outside;
use crate::{Instant, Remote};

/// A gateway is silent when it has been asked this often. If a tenth of datagrams are lost, one report in 4,000 is.
const TRIES: u32 = 5;
/// However slow its link, a gateway is asked again after this long, so that the keeper is still waiting at the end.
const LONGEST_WAIT: Duration = Duration::from_millis(300);
/// Gateways are first asked this far apart, so that their replies never stand in a queue before a frame.
const GAP: Duration = Duration::from_millis(2);
const LONGEST_SPREAD: Duration = Duration::from_millis(500);
/// A quarter of a poor link. A gateway with 40 inverters is asked about once a second.
const GATEWAY_BYTES_PER_S: f64 = 4_000.0;
/// A keeper waits 4 s for the host of a large gateway. A later reply would leave the host's other gateways unheard too.
const LONGEST_LIFE: Duration = Duration::from_millis(3_500);
/// Of a gathering that lingers, and of a slow page. The historian asks again within a minute.
const LINGER: Duration = Duration::from_secs(90);
/// Any further question for gateways is ignored.
const MOST_GATHERINGS: usize = 64;

#[derive(Default)]
pub struct Gatherings {
    all: Vec<Gathering>,
    /// Until when each gateway is left alone: for its reply to come, or since it would not hear.
    busy: BTreeMap<NodeId, Instant>,
    /// Until when each is asked nothing about the present.
    resting: BTreeMap<NodeId, Instant>,
    /// The last page of each gateway, if it was slow to come: what it follows, and until when it is kept.
    slow_pages: BTreeMap<NodeId, (Cursor, Instant, Page)>,
    /// When there is next anything to do. `None` if that must be worked out.
    due: Option<Instant>,
}

/// For one question of a keeper.
pub struct Gathering {
    pub asker: NodeId,
    /// The keeper's number for its question.
    pub id: u64,
    pub survey: Survey,
    /// Set if the survey is to be summed up.
    pub checkup: Option<Checkup>,
    /// Questions with higher numbers were sent after it began.
    number: u64,
    wants_answers: bool,
    /// See [`Query::steps`].
    steps: Vec<Remote>,
    /// Set if it is the past that is wanted.
    history: Option<(Pace, BTreeMap<NodeId, Cursor>)>,
    began: Instant,
    is_lingering: bool,
    /// For each gateway that has yet to report: when to ask it next, and how often it has been asked.
    awaited: BTreeMap<NodeId, (Instant, u32)>,
}

impl Gathering {
    /// With no `sites` it is about the gateways alone, and they are asked to name their answers.
    pub fn new(
        (asker, id): (NodeId, u64),
        sites: Option<Vec<SiteSurvey>>,
        gateways: BTreeSet<NodeId>,
        history: Option<(Pace, BTreeMap<NodeId, Cursor>)>,
        steps: Vec<Remote>,
        out: &mut Outside,
    ) -> Gathering {
        let (number, wants_answers) = (out.links.next_number(), sites.is_none());
        let gap = GAP.min(LONGEST_SPREAD / gateways.len().max(1) as u32);
        let reports = gateways.iter().map(|&gateway| (gateway, None)).collect();
        let awaited = gateways.into_iter().zip(0..).map(|(gateway, place)| (gateway, (out.now + gap * place, 0)));
        let survey = Survey {
            sites: sites.unwrap_or_default(),
            reports,
            key_generation: out.links.key_generation(),
            ..Survey::default()
        };
        let (began, awaited) = (out.now, awaited.collect());
        Gathering {
            asker,
            id,
            survey,
            checkup: None,
            number,
            wants_answers,
            steps,
            history,
            began,
            is_lingering: false,
            awaited,
        }
    }

    fn ends(&self) -> Instant {
        self.began + if self.is_lingering { LINGER } else { LONGEST_LIFE }
    }

    fn cursor_of(&self, gateway: NodeId) -> Option<Cursor> {
        self.history.as_ref()?.1.get(&gateway).copied()
    }

    fn give_page(&mut self, gateway: NodeId, page: Page) {
        self.survey.reports.insert(gateway, Some(Report { history: Some(page), ..Report::default() }));
    }

    /// The past is asked for from a cursor, so that question is never shared.
    fn is_served_by(&self, gateway: NodeId, number: u64) -> bool {
        let fits = if self.history.is_some() { number == self.number } else { number > self.number };
        fits && self.awaited.contains_key(&gateway)
    }

    /// Those that are due to be asked. Those that have had their last chance are given up.
    fn due(&mut self, out: &Outside) -> Vec<NodeId> {
        let now = out.now;
        self.awaited.retain(|&gateway, (due, tries)| {
            if *tries == TRIES && *due <= now && out.links.is_receiving_a_reply(gateway) {
                *due = now + REPEAT;
            }
            *tries < TRIES || now < *due
        });
        self.awaited.iter().filter(|(_, (due, _))| *due <= now).map(|(&gateway, _)| gateway).collect()
    }

    fn put_off(&mut self, gateway: NodeId, until: Instant, was_asked: bool) {
        if let Some((due, tries)) = self.awaited.get_mut(&gateway).filter(|(_, tries)| *tries < TRIES) {
            (*due, *tries) = (until, *tries + u32::from(was_asked));
        }
    }

    /// Its question for this gateway, if it is about the past.
    fn query_of_the_past(&self, gateway: NodeId, now: Instant) -> Option<Query> {
        let (pace, cursors) = self.history.as_ref()?;
        let pace = Pace { unix_ms: pace.unix_ms.saturating_add((now - self.began).as_millis() as i64), ..*pace };
        Some(Query {
            number: self.number,
            wants_answers: false,
            steps: Vec::new(),
            history: Some((pace, cursors[&gateway])),
        })
    }
}

/// Says when to ask again. Each wait is twice the last, since a long reply takes more than a round trip.
fn ask(gateway: NodeId, query: Query, tries: u32, out: &mut Outside) -> Instant {
    out.links.send(gateway, Message::Question(encode(&query)));
    out.now + (out.links.timeout(gateway).max(REPEAT) * (1 << tries)).min(LONGEST_WAIT)
}

impl Gatherings {
    pub fn is_full(&self) -> bool {
        self.all.iter().filter(|it| !it.is_lingering).count() >= MOST_GATHERINGS
    }

    pub fn add(&mut self, gathering: Gathering) {
        self.all.push(gathering);
        self.due = None;
    }

    pub fn awaits(&self, gateway: NodeId, number: u64) -> bool {
        self.all.iter().any(|gathering| gathering.is_served_by(gateway, number))
    }

    /// `bytes` is the size of the reply.
    pub fn hear(&mut self, now: Instant, (gateway, number): (NodeId, u64), report: &Report, bytes: usize) {
        let sent_at = |bytes_per_s: f64| now + Duration::from_secs_f64(bytes as f64 / bytes_per_s).min(LONGEST_REST);
        let hears = if bytes > MAX_DATAGRAM { sent_at(REPLY_BYTES_PER_S) } else { now };
        if report.history.is_none() {
            self.resting.insert(gateway, sent_at(GATEWAY_BYTES_PER_S));
        }
        for gathering in &mut self.all {
            if gathering.history.is_some() == report.history.is_some() && gathering.is_served_by(gateway, number) {
                gathering.awaited.remove(&gateway);
                gathering.survey.reports.insert(gateway, Some(report.clone()));
                let page = report.history.as_ref().filter(|page| !page.periods.is_empty());
                if let Some((after, page)) = gathering.cursor_of(gateway).zip(page)
                    && now - gathering.began > LONGEST_REST
                {
                    // By the time that it is asked for again, there may be more.
                    self.slow_pages.insert(gateway, (after, now + LINGER, Page { has_more: true, ..page.clone() }));
                }
            }
            gathering.awaited.entry(gateway).and_modify(|waiting| *waiting = (hears, 0));
        }
        self.busy.insert(gateway, hears);
        self.due = self.due.map(|due| due.min(hears));
    }

    /// Asks whoever is due, and gives the gatherings whose gateways have each reported or been given up.
    pub fn advance(&mut self, out: &mut Outside) -> Vec<Gathering> {
        self.slow_pages.retain(|_, (_, until, _)| *until > out.now);
        for (&gateway, (after, _, page)) in &self.slow_pages {
            for gathering in self.all.iter_mut().filter(|it| it.cursor_of(gateway) == Some(*after)) {
                if gathering.awaited.remove(&gateway).is_some() {
                    gathering.give_page(gateway, page.clone());
                }
            }
        }
        if self.due.is_none_or(|due| due <= out.now) {
            self.end_the_overdue(out.now);
            self.busy.retain(|_, until| *until > out.now);
            self.resting.retain(|_, until| *until > out.now);
            let due: BTreeSet<_> = self.all.iter_mut().flat_map(|it| it.due(out)).collect();
            due.into_iter().for_each(|gateway| self.ask_unless_busy(gateway, out));
            let times = self.all.iter().flat_map(|it| it.awaited.values()).map(|&(due, _)| due);
            self.due = Some(times.chain(self.all.iter().map(Gathering::ends)).min().unwrap_or(Instant::NEVER));
        }
        self.all.retain(|it| !it.is_lingering || !it.awaited.is_empty());
        let mut done: Vec<_> = self.all.extract_if(.., |it| it.awaited.is_empty()).collect();
        for Gathering { survey, .. } in &mut done {
            let silent = survey.reports.iter().filter(|(_, report)| report.is_none()).map(|(&gateway, _)| gateway);
            survey.silences_s =
                silent.filter_map(|it| Some((it, (out.now - out.links.heard(it)?).as_secs() as u32))).collect();
        }
        self.due.into_iter().filter(|_| !self.all.is_empty()).for_each(|due| out.wake_by(due));
        done
    }

    /// One that lingers takes the place of the one that has ended, and so keeps its turn. A gateway is in one at most.
    fn end_the_overdue(&mut self, now: Instant) {
        for at in (0..self.all.len()).rev() {
            if now < self.all[at].ends() {
                continue;
            }
            let mut awaited = std::mem::take(&mut self.all[at].awaited);
            let ended = &mut self.all[at];
            if ended.history.is_none() || ended.is_lingering {
                continue;
            }
            awaited.keys().for_each(|&gateway| ended.give_page(gateway, Page::under_way()));
            awaited.retain(|gateway, _| !self.all.iter().any(|it| it.is_lingering && it.awaited.contains_key(gateway)));
            let survey = Survey { sites: Vec::new(), reports: BTreeMap::new(), ..Survey::default() };
            let history = self.all[at].history.clone();
            self.all.insert(
                at,
                Gathering {
                    checkup: None,
                    steps: Vec::new(),
                    survey,
                    history,
                    is_lingering: true,
                    awaited,
                    ..self.all[at]
                },
            );
        }
    }

    /// The gathering that has waited longest has the turn. One about the present shares it with all others that are.
    /// A question that is not answered counts as a try for every one, so a silent gateway is not waited for twice.
    fn ask_unless_busy(&mut self, gateway: NodeId, out: &mut Outside) {
        // Another question would only put a second reply in its way, and use up a try.
        if out.links.is_receiving_a_reply(gateway) {
            return self.all.iter_mut().for_each(|gathering| gathering.put_off(gateway, out.now + REPEAT, false));
        }
        let has_tries = |it: &&Gathering| it.awaited.get(&gateway).is_some_and(|&(_, tries)| tries < TRIES);
        let rest = self.resting.get(&gateway).copied();
        let oldest = self.all.iter().filter(has_tries).find(|it| it.history.is_some() || rest.is_none());
        let past = oldest.and_then(|oldest| oldest.query_of_the_past(gateway, out.now));
        if let (Some(until), None) = (rest, &past) {
            return self.all.iter_mut().for_each(|gathering| gathering.put_off(gateway, until, false));
        }
        let number_of_past = past.as_ref().map(|query| query.number);
        let has_turn = |it: &Gathering| it.history.as_ref().map(|_| it.number) == number_of_past;
        let served = || self.all.iter().filter(has_tries).filter(|it| has_turn(it));
        let wants_answers = served().any(|it| it.wants_answers);
        let tries = served().map(|it| it.awaited[&gateway].1).max().unwrap_or(0);
        let is_free = !self.busy.contains_key(&gateway);
        let until = *self.busy.entry(gateway).or_insert_with(|| {
            let steps = served().flat_map(|it| &it.steps).filter(|step| step.controller == gateway).copied().collect();
            let query =
                past.unwrap_or_else(|| Query { number: out.links.next_number(), wants_answers, steps, history: None });
            ask(gateway, query, tries, out)
        });
        for gathering in &mut self.all {
            gathering.put_off(gateway, until, is_free);
        }
    }
}
