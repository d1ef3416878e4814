//! Several programs side by side, which are deployed and removed one by one.

use poletop_language::{Programs, check, program_name};
use poletop_random::World;
use poletop_scenario::{Request, Scenario};

use crate::draws::Draws;
use crate::ranges::WITH_PROGRAMS;

const OTHERS: [&str; 2] = ["second", "third"];

pub struct Teams {
    /// This one is never removed.
    first: &'static str,
    /// Any two of these may meet, since requests overtake each other.
    editions: Vec<String>,
}

/// Whether programs come and go in the scenario, and one that it may draw declares this.
pub fn is_a_fact_of_some_edition(relation: &str, scenario: &Scenario) -> bool {
    WITH_PROGRAMS.contains(&scenario.seed) && ["spared", "exempt", "ceiling", "rating", "cap"].contains(&relation)
}

impl Teams {
    pub fn new(draws: &mut Draws) -> Teams {
        Teams { first: draws.pick(&["main", "main", "first"]), editions: Vec::new() }
    }

    /// Each in turn, and then any.
    pub fn next_name(&self, draws: &mut Draws) -> &'static str {
        let names = [self.first, OTHERS[0], OTHERS[1]];
        names.get(self.editions.len()).copied().unwrap_or_else(|| draws.pick(&names))
    }

    pub fn random(&mut self, world: &World, draws: &mut Draws) -> String {
        let name = self.next_name(draws);
        let text = world.program_beside(name, &self.all_but(name), draws.seed());
        self.editions.push(text.clone());
        text
    }

    /// The first program is `own`, if that agrees with the others. Those are of the `limiting` ones, and may abstain, and spare some inverters.
    pub fn example(&mut self, own: String, limiting: [String; 3], draws: &mut Draws) -> String {
        let name = self.next_name(draws);
        let text = if name == self.first {
            let named = |text: &String| format!("program {name}.\n{text}");
            let beside = |text: &String| format!("program other.\n{text}");
            let agrees = |other: &String| {
                let both = [named(&own), beside(other)].iter().map(|text| check("", text)).collect();
                Result::and_then(both, Programs::link).is_ok()
            };
            named(if limiting.iter().all(agrees) { &own } else { &limiting[0] })
        } else {
            let (text, abstains) = (draws.pick(&limiting), draws.pick(&["", " abstains"]));
            let covered = "min(Rated, 1.5)) if inverter(I, _, Rated)";
            let failsafe =
                format!("min(Rated, {})) if inverter(I, _, Rated), not spared(I)", draws.pick(&["1.5", "0", "99"]));
            format!(
                "program {name}{abstains}.\nfact spared(inverter) at inverter.\n{}",
                text.replace(covered, &failsafe)
            )
        };
        self.editions.push(text.clone());
        text
    }

    pub fn removal(&self, draws: &mut Draws) -> Request {
        Request::Remove(draws.pick(&OTHERS).parse().expect("these are names"))
    }

    fn all_but(&self, name: &str) -> Vec<String> {
        self.editions.iter().filter(|text| program_name(text).as_str() != name).cloned().collect()
    }
}
