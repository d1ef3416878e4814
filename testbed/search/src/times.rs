//! Random leases, paces and ages, and meters that seldom report. Each edition of a program draws its own, so deploys shorten and lengthen them.

use std::collections::BTreeMap;
use std::time::Duration;

use poletop_language::{Program, Relation, Role, Timing, check};
use poletop_scenario::{Happening, PlantEvent, ProgramText, Request, Scenario};

use crate::draws::Draws;

pub struct Times {
    /// In seconds. Most editions have the first.
    leases: [u64; 2],
    has_slow_meters: bool,
    /// By input: how often its meters report, if they are slow.
    meters: BTreeMap<String, Option<Duration>>,
}

impl Times {
    pub fn new(draws: &mut Draws) -> Times {
        let lease = |draws: &mut Draws| if draws.percent(5) { 60 } else { draws.pick(&[2, 3, 5, 10, 10, 10, 20]) };
        Times { leases: [lease(draws), lease(draws)], has_slow_meters: draws.percent(50), meters: BTreeMap::new() }
    }

    /// The text with a lease, a pace and ages. No meter is too slow for them, or no lull would ever come.
    pub fn declare(&mut self, mut text: String, draws: &mut Draws) -> String {
        let lease = self.leases[usize::from(draws.percent(35))];
        let slowest_ms = Timing::paces(Duration::from_secs(lease)).end().as_millis() as u64;
        let pace_ms = draws.pick(&[200, 200, 500, 1_000, 2_000, slowest_ms]).min(slowest_ms);
        let program = check("edition.rules", &text).expect("a subject's programs are valid");
        for input in program.relations.iter().rev().filter(|it| is_measured(it)) {
            let period = |draws: &mut Draws| Duration::from_millis(draws.pick(&[1_400, 3_000, 6_000]));
            let drawn = (self.has_slow_meters && draws.percent(60)).then(|| period(draws));
            let period = *self.meters.entry(input.known_name().to_owned()).or_insert(drawn);
            let is_timed = program.relations.iter().any(Relation::is_timer);
            let needs_none = period.is_none_or(|it| !is_timed && it * 9 / 4 < Duration::from_secs(lease));
            if !needs_none || draws.percent(20) {
                let fresh = lease + period.map_or(0, |it| it.as_secs()) + draws.pick(&[1, 4, 12]);
                text.insert_str(input.span.end, &format!(" fresh {fresh} s"));
            }
        }
        format!("{text}\nlease {lease} s.\npace {pace_ms} ms.\n")
    }

    /// Most trouble is over within a long lease, and comes before the grid has grown calm. So it may come later, and last longer.
    pub fn stretch(&self, scenario: &mut Scenario, draws: &mut Draws) {
        let lease = self.leases[0].min(20);
        let (delay, factor) = (draws.ms(0..1_500 * lease), draws.pick(&[1, 1, lease as u32 / 2]));
        for event in &mut scenario.events {
            event.at = delay + event.at * factor;
            if let Happening::Fault { lasting: Some(lasting), .. }
            | Happening::Plant(
                PlantEvent::Field { lasting: Some(lasting), .. } | PlantEvent::Mute { lasting: Some(lasting), .. },
            ) = &mut event.happening
            {
                *lasting *= factor;
            }
        }
        scenario.length = delay + scenario.length * factor;
        scenario.gateways.until = scenario.gateways.until.map(|_| scenario.length);
    }

    /// Call it last, when the scenario has all its programs.
    pub fn slow_the_meters(&self, scenario: &mut Scenario) {
        scenario.meters = self.meters.iter().filter_map(|(input, period)| Some((input.clone(), (*period)?))).collect();
        if !scenario.meters.is_empty() {
            scenario.devices.loss = 0.0;
        }
    }
}

fn is_measured(input: &Relation) -> bool {
    input.kind.is_input() && input.role == Role::Plain && !poletop_verify::is_clock(input.known_name())
}

/// How much longer than usual the scenario's programs may take to converge: for a silent meter to go missing, for a lease to be
/// renewed, and for a state to have a new report.
pub fn longer_to_converge(scenario: &Scenario) -> Duration {
    let deployed = scenario.events.iter().filter_map(|event| match &event.happening {
        Happening::Operator(Request::Deploy { program, .. }) => Some(program),
        _ => None,
    });
    let longer = |Program { timing, relations, .. }: Program| {
        let lease = timing.promised_age();
        let fresh = relations.iter().filter_map(|it| it.fresh).fold(lease, Duration::max);
        lease + fresh + if fresh > lease { fresh } else { Duration::ZERO }
    };
    let checked = |ProgramText { name, text }: &ProgramText| check(name, text).ok();
    deployed.chain([&scenario.program]).filter_map(checked).map(longer).max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Trial;
    use crate::ranges::WITH_TIMES;

    #[test]
    fn the_new_seeds_draw_leases_that_change_paces_and_slow_meters() {
        let drawn = |seed| {
            let scenario = Trial::new(seed).scenario;
            let first = check("first", &scenario.program.text).unwrap();
            let later = scenario.events.iter().filter_map(|event| match &event.happening {
                Happening::Operator(Request::Deploy { program, .. }) => Some(check("later", &program.text).unwrap()),
                _ => None,
            });
            let changes = Vec::from_iter(later.map(|it| it.timing.lease().cmp(&first.timing.lease())));
            [
                changes.iter().any(|it| it.is_lt()),
                changes.iter().any(|it| it.is_gt()),
                first.timing.pace() > Timing::USUAL.pace(),
                first.relations.iter().any(|it| it.fresh.is_some()),
                !scenario.meters.is_empty(),
            ]
        };
        assert!((WITH_TIMES.start - 10..WITH_TIMES.start).all(|seed| drawn(seed) == [false; 5]));
        let new = Vec::from_iter(WITH_TIMES.take(40).map(drawn));
        assert!((0..5).all(|condition| new.iter().any(|it| it[condition])));
    }
}
