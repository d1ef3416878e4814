//! Asks some gateways for their reports, again if a datagram is lost, and replies to the keeper when that is done.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use poletop_plan::NodeId;
use poletop_protocol::edge::Post;
use poletop_protocol::history::{Cursor, Pace};
use poletop_protocol::message::{Message, encode};
use poletop_protocol::report::{Query, Report};
use poletop_protocol::timing::REPEAT;

use super::{SiteSurvey, Survey};
use crate::Instant;
use crate::outside::Outside;

/// A gateway is silent when it has been asked this often. If a tenth of datagrams are lost, one report in 4,000 is.
const TRIES: u32 = 5;
/// However slow its link, a gateway is asked again after this long, so that the keeper is still waiting at the end.
const LONGEST_WAIT: Duration = Duration::from_millis(300);
/// Gateways are first asked this far apart, so that their replies never stand in a queue before a frame.
const GAP: Duration = Duration::from_millis(2);
const LONGEST_SPREAD: Duration = Duration::from_millis(500);

pub struct Gathering {
    pub asker: NodeId,
    /// The keeper's number for its question.
    pub id: u64,
    pub survey: Survey,
    query: Query,
    /// Set if it is the past that is wanted.
    history: Option<(Pace, BTreeMap<NodeId, Cursor>)>,
    began: Instant,
    /// For each gateway that has yet to report: when to ask it next, and how often it has been asked.
    awaited: BTreeMap<NodeId, (Instant, u32)>,
    due: Instant,
}

impl Gathering {
    /// With no `sites` it is about the gateways alone, and they are asked to name their answers.
    pub fn new(
        (asker, id): (NodeId, u64),
        sites: Option<Vec<SiteSurvey>>,
        gateways: BTreeSet<NodeId>,
        history: Option<(Pace, BTreeMap<NodeId, Cursor>)>,
        out: &mut Outside,
    ) -> Gathering {
        let query = Query { number: out.links.next_number(), wants_answers: sites.is_none(), history: None };
        let gap = GAP.min(LONGEST_SPREAD / gateways.len().max(1) as u32);
        let reports = gateways.iter().map(|&gateway| (gateway, None)).collect();
        let awaited = gateways.into_iter().zip(0..).map(|(gateway, place)| (gateway, (out.now + gap * place, 0)));
        let survey = Survey { sites: sites.unwrap_or_default(), reports };
        Gathering { asker, id, survey, query, history, began: out.now, awaited: awaited.collect(), due: out.now }
    }

    pub fn awaits(&self, gateway: NodeId, number: u64) -> bool {
        self.query.number == number && self.awaited.contains_key(&gateway)
    }

    pub fn hear(&mut self, gateway: NodeId, report: Report) {
        self.awaited.remove(&gateway);
        self.survey.reports.insert(gateway, Some(report));
    }

    /// Asks whoever is due, and says whether each gateway has now reported or been given up.
    pub fn advance(&mut self, out: &mut Outside) -> bool {
        if self.due <= out.now {
            self.awaited.retain(|_, (due, tries)| *tries < TRIES || out.now < *due);
            for (&gateway, (due, tries)) in self.awaited.iter_mut().filter(|(_, (due, _))| *due <= out.now) {
                let history = self.history.as_ref().map(|(pace, cursors)| {
                    let unix_ms = pace.unix_ms.saturating_add((out.now - self.began).as_millis() as i64);
                    (Pace { unix_ms, ..*pace }, cursors[&gateway])
                });
                out.links.send(gateway, Message::Question(encode(&Query { history, ..self.query })));
                (*due, *tries) = (out.now + out.links.timeout(gateway).clamp(REPEAT, LONGEST_WAIT), *tries + 1);
            }
            self.due = self.awaited.values().map(|&(due, _)| due).min().unwrap_or(Instant::NEVER);
        }
        out.wake_by(self.due);
        self.awaited.is_empty()
    }
}
