//! Random attachments of gateways, random spells of their radios, and slow meters.

use std::time::Duration;

use poletop_scenario::{
    Conditions, ConditionsChange, Fault, GatewayLinks, Happening, PlantEvent, Scenario, Spells, cells,
};

use crate::Temper;
use crate::draws::Draws;

/// Seeds from here on draw them.
const FIRST_WITH_RADIOS: u64 = 40_000_000;

const HARSH: ConditionsChange = ConditionsChange {
    delay_ms: Some(100.0),
    extra_delay_ms: None,
    jitter_ms: Some(100.0),
    loss: Some(0.05),
    duplicate: None,
    reorder: None,
    burst: Some(3.0),
    pole_kbit_s: None,
    mtu: None,
};

/// Call it before the lull is added, so that every spell has ended by then.
pub fn set_conditions(scenario: &mut Scenario, temper: Temper, draws: &mut Draws) {
    if scenario.seed < FIRST_WITH_RADIOS {
        return;
    }
    // A gentle trial may show no fail-safe, and none of the others can be ridden out by every design.
    if temper == Temper::Gentle {
        return scenario.gateways.has_one_radio = draws.percent(50);
    }
    let is_wired = draws.percent(25);
    if is_wired {
        scenario.device_links = Conditions::default();
    }
    scenario.gateways = GatewayLinks {
        is_wired,
        has_one_radio: !is_wired && draws.percent(70),
        weak: draws.percent(40).then(|| (draws.pick(&[0.1, 0.5]), HARSH)).filter(|_| !is_wired),
        dark: draws.percent(50).then(|| spells(&[(20, 500, 3_000), (100, 3_000, 10_000)], draws)),
        stalls: draws.percent(50).then(|| spells(&[(4, 300, 1_000), (30, 300, 1_000), (30, 1_000, 3_000)], draws)),
        until: Some(scenario.length),
        ..Default::default()
    };
    if draws.percent(20) {
        scenario.devices.measure_every = Duration::from_millis(draws.pick(&[400, 1_000]));
        // One lost reading of such a meter is a missing one, and then no lull would ever come.
        scenario.devices.loss = 0.0;
    }
    if draws.percent(30) {
        add_surge(scenario, draws);
    }
}

/// Each choice has the seconds between spells, and their least and greatest length in milliseconds.
fn spells(choices: &[(u64, u64, u64)], draws: &mut Draws) -> Spells {
    let (every_s, shortest_ms, longest_ms) = draws.pick(choices);
    let [every, shortest, longest] = [1_000 * every_s, shortest_ms, longest_ms].map(Duration::from_millis);
    Spells { every, shortest, longest }
}

/// Some gateways' links gain a delay for a while.
fn add_surge(scenario: &mut Scenario, draws: &mut Draws) {
    let all = Vec::from_iter(cells(&scenario.grid, "bus", ["id"]).into_iter().map(|[id]| id.to_owned()));
    let (buses, lasting) = (draws.some(&all, all.len()), Some(draws.ms(500..6_000)));
    let fault =
        Fault::Links(ConditionsChange { extra_delay_ms: Some(draws.pick(&[200.0, 700.0])), ..Default::default() });
    let surge = PlantEvent::Field { buses, controllers: Vec::new(), fault, lasting };
    scenario.add(draws.before(scenario.length), Happening::Plant(surge));
}

#[cfg(test)]
mod tests {
    use poletop_scenario::Devices;

    use super::*;
    use crate::Trial;

    #[test]
    fn only_the_new_seeds_draw_these_conditions_and_they_draw_them_all() {
        let drawn = |seed| {
            let Scenario { gateways: it, devices, .. } = Trial::new(seed).scenario;
            let is_slow = devices.measure_every != Devices::POLL;
            [it.is_wired, it.has_one_radio, it.weak.is_some(), it.dark.is_some(), it.stalls.is_some(), is_slow]
        };
        assert!((FIRST_WITH_RADIOS - 20..FIRST_WITH_RADIOS).all(|seed| drawn(seed) == [false; 6]));
        let new = Vec::from_iter((FIRST_WITH_RADIOS..FIRST_WITH_RADIOS + 40).map(drawn));
        assert!((0..6).all(|condition| new.iter().any(|it| it[condition])));
    }
}
