//! Reaches gateways for which the program in force has no work. They are in no survey.
//!
//! Such a gateway calls only its own controller and its area's substations, and any hosts that it once had. The hosts of its
//! site need be none of those, so their word that it does not answer proves nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use poletop_controller::inspect::Question;
use poletop_language::{CONTROLLER, Home, Program, Type};
use poletop_plan::NodeId;
use poletop_protocol::timing::PATIENCE;

use crate::Inspector;
use crate::post::Inquiry;
use crate::readings::Device;
use crate::readings::may_count;
use crate::survey::{Picture, Told};
use crate::world::{Atlas, SiteIndex};

/// By gateway, each question about it, and whether that went to a controller which it is sure to call.
#[derive(Default)]
pub struct Idle(BTreeMap<NodeId, Vec<(Arc<Inquiry>, bool)>>);

impl Idle {
    pub fn report(&self, gateway: NodeId) -> Option<Told<'_>> {
        self.0.get(&gateway)?.iter().find_map(|(inquiry, _)| inquiry.report(gateway))
    }

    /// Of one with no report: whether it is known not to be running.
    pub fn is_silent(&self, gateway: NodeId) -> bool {
        let mut surveys = self.0.get(&gateway).into_iter().flatten().filter_map(|(inquiry, _)| inquiry.survey());
        self.has_a_contacts_word(gateway) && !surveys.any(|survey| may_count(survey, gateway, PATIENCE))
    }

    fn has_a_contacts_word(&self, gateway: NodeId) -> bool {
        self.0.get(&gateway).into_iter().flatten().any(|(inquiry, is_called)| *is_called && inquiry.survey().is_some())
    }
}

impl Atlas {
    /// The controller that a device is `at`, by way of any other rows.
    pub fn home_of(&self, program: &Program, device: &Device) -> Option<NodeId> {
        let (mut table, mut id) = (program.relations[device.relation].device_table()?, &**device.id);
        while table != CONTROLLER {
            let relation = &program.relations[table];
            let Home::At(column) = relation.home else { return None };
            let Type::Id(next) = relation.columns[column].ty else { return None };
            let (sheet, row) = self.deployed.find(&relation.name, &relation.columns[0].name, id)?;
            (table, id) = (next, sheet.cell(row, sheet.column(&relation.columns[column].name)?));
        }
        Some(NodeId::of(id))
    }
}

impl Inspector {
    /// Each gateway comes with its site, and with its own controller if that is known.
    pub(crate) fn ask_the_idle(
        &self,
        picture: &Picture,
        gateways: impl Iterator<Item = (NodeId, SiteIndex, Option<NodeId>)>,
    ) -> Idle {
        let (world, gateways, mut idle) = (picture.world, BTreeSet::from_iter(gateways), Idle::default());
        let first = gateways.iter().flat_map(|&(gateway, site, home)| {
            let host = world.sites[site].label.hosts.iter().copied().find(|&host| picture.surveys_by(host).is_some());
            [host, home].into_iter().flatten().map(move |asked| (asked, gateway, Some(asked) == home))
        });
        self.ask_each(world, first, &mut idle);
        let rest = gateways.iter().filter(|it| idle.report(it.0).is_none() && !idle.has_a_contacts_word(it.0));
        let by_depots = rest.flat_map(|&(gateway, site, home)| {
            let depots = world.sites[site].label.depots.iter().filter(move |&&depot| Some(depot) != home);
            depots.map(move |&depot| (depot, gateway, true))
        });
        self.ask_each(world, Vec::from_iter(by_depots), &mut idle);
        idle
    }

    /// Each question is a controller, a gateway, and whether that is sure to call it.
    fn ask_each(&self, world: &Atlas, questions: impl IntoIterator<Item = (NodeId, NodeId, bool)>, idle: &mut Idle) {
        let mut by_controller: BTreeMap<_, BTreeMap<_, bool>> = BTreeMap::new();
        for (controller, gateway, is_called) in questions {
            *by_controller.entry(controller).or_default().entry(gateway).or_default() |= is_called;
        }
        let mut awaited = Vec::new();
        for (controller, gateways) in by_controller {
            let question = Question::Gateways(gateways.keys().copied().collect());
            let inquiry = self.post.ask(controller, question, self.surveys.patience(controller));
            for (gateway, is_called) in gateways {
                idle.0.entry(gateway).or_default().push((inquiry.clone(), is_called));
                awaited.push((gateway, inquiry.clone()));
            }
        }
        self.post.wait(world, || {
            awaited.retain(|(gateway, inquiry)| inquiry.is_awaited() && idle.report(*gateway).is_none());
            awaited.is_empty()
        });
    }
}
