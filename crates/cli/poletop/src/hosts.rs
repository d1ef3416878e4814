//! Asks the compiler which controllers compute each feeder, so that a report can tell whose failure an episode met.

use std::collections::{BTreeMap, BTreeSet};

use poletop_compiler::{Options, compile};
use poletop_plan::{NodeId, Part};
use poletop_plant::GridModel;
use poletop_record::{Answer, FeederHosts, Hosts, Record, Saved};

/// They are empty unless a controller failed in a run with episodes, since a large grid takes long to compile.
pub fn of(record: &Record) -> Hosts {
    let outages = record.outages();
    if record.plant.episodes.is_empty() || !record.run.roster.0.iter().any(|it| outages.contains_key(&*it.name)) {
        return Hosts::default();
    }
    let names = record.run.roster.0.iter().map(|member| (NodeId::of(&member.name), member.name.as_str())).collect();
    let deploys = record.operator.iter().filter(|operation| operation.verb == "deploy");
    let planned = deploys.filter_map(|deploy| match deploy.answer {
        Answer::Saved(revision) => Some((deploy.answered, of_feeders(record.revisions.get(&revision)?, &names)?)),
        _ => None,
    });
    let mut hosts = Hosts(planned.collect());
    hosts.0.sort_by_key(|(saved, _)| *saved);
    hosts
}

/// A feeder's parts are those that read or drive its buses and inverters, and all above them.
fn of_feeders(Saved { program, grid, .. }: &Saved, names: &BTreeMap<NodeId, &str>) -> Option<FeederHosts> {
    let plan = compile(&poletop_language::check(&program.name, &program.text).ok()?, grid, &Options::default()).ok()?;
    let parts = plan.slices.iter().flat_map(|slice| slice.parts.iter().map(|part| (&**part, &slice.label.hosts)));
    let parts: BTreeMap<_, _> = parts.map(|placed| ((placed.0.plan, placed.0.position), placed)).collect();
    let model = GridModel::of(grid);
    let mut feeders = FeederHosts::new();
    for placed in parts.values() {
        let upwards = std::iter::successors(Some(placed), |(part, _)| parts.get(&(part.plan, part.parent?.position)));
        let named = |hosts: &[NodeId]| hosts.iter().filter_map(|host| Some((*names.get(host)?).to_owned())).collect();
        let hosts: Vec<Vec<String>> = upwards.map(|(_, hosts)| named(hosts)).collect();
        for feeder in feeders_of(placed.0, &model) {
            feeders.entry(feeder.to_owned()).or_default().extend(hosts.iter().cloned());
        }
    }
    Some(feeders)
}

fn feeders_of<'a>(part: &Part, model: &'a GridModel) -> BTreeSet<&'a str> {
    let devices = part.inputs().map(|input| &input.device).chain(part.outputs().map(|output| &output.device));
    let feeders = devices.filter_map(|device| match &*device.table {
        "bus" => model.buses.get(&device.id),
        "inverter" => model.inverters.get(&device.id).map(|(feeder, _)| feeder),
        _ => None,
    });
    feeders.map(|feeder| &**feeder).collect()
}

#[cfg(test)]
mod tests {
    use poletop_scenario::{Roster, Scenario};

    use super::*;

    #[test]
    fn each_feeder_has_the_hosts_of_its_own_parts_and_no_others() {
        let Scenario { program, grid, .. } =
            Scenario::load("../../../examples/scenarios/sunrise.toml".as_ref()).unwrap();
        let roster = Roster::of(&grid);
        let names = roster.0.iter().map(|member| (NodeId::of(&member.name), member.name.as_str())).collect();
        let feeders = of_feeders(&Saved::alone(program, grid.clone()), &names).unwrap();
        assert_eq!(feeders.len(), 4);
        let owners = [("bus", ["feeder", "controller"]), ("feeder", ["id", "controller"])];
        let [buses, heads] = owners.map(|(table, columns)| poletop_scenario::cells(&grid, table, columns));
        for (feeder, parts) in &feeders {
            let firsts = Vec::from_iter(parts.iter().map(|hosts| [feeder.as_str(), hosts[0].as_str()]));
            assert!(buses.iter().filter(|bus| bus[0] == feeder).all(|bus| firsts.contains(bus)), "{parts:?}");
            assert!(firsts.iter().all(|first| buses.contains(first) || heads.contains(first)), "{parts:?}");
            assert!(parts.iter().all(|hosts| hosts.len() >= 3), "{parts:?}");
        }
    }
}
