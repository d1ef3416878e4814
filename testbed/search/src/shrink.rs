//! Makes a failing trial smaller, so that a person can see what matters in it.

use poletop_scenario::{Conditions, Devices, Happening, PlantEvent, Scenario, Who};

use crate::Trial;

/// Each takes away one of the hardships that last for a whole trial, and says whether it was there.
const RELIEFS: [fn(&mut Scenario) -> bool; 15] = [
    |scenario| scenario.wrong_bands.take().is_some(),
    |scenario| reset(&mut scenario.new_addresses, false),
    |scenario| reset(&mut scenario.clocks_stop_in_pauses, false),
    |scenario| reset(&mut scenario.board_cores, 1.0),
    |scenario| reset(&mut scenario.device_links, Conditions::default()),
    |scenario| reset(&mut scenario.links, Conditions::default()),
    |scenario| reset(&mut scenario.devices, Devices::default()),
    |scenario| reset(&mut scenario.drift_ppm, 0.0),
    |scenario| reset(&mut scenario.devices.measure_every, Devices::POLL),
    |scenario| reset(&mut scenario.meters, Default::default()),
    |scenario| reset(&mut scenario.gateways.is_wired, false),
    |scenario| reset(&mut scenario.gateways.has_one_radio, false),
    |scenario| scenario.gateways.weak.take().is_some(),
    |scenario| scenario.gateways.dark.take().is_some(),
    |scenario| scenario.gateways.stalls.take().is_some(),
];

fn reset<T: PartialEq>(setting: &mut T, to: T) -> bool {
    let was = std::mem::replace(setting, to);
    was != *setting
}

impl Trial {
    /// Takes away events, victims and hardships one at a time, for as long as it still fails the same check. `None` if
    /// it does not fail.
    pub fn shrink(&self) -> Option<Trial> {
        // A broken promise is told with the name of its check first.
        let check = |failure: &String| failure.split([' ', '(']).next().unwrap_or_default().to_owned();
        let outcome = self.judge();
        let Some(wanted) = outcome.failures.last().map(check) else {
            let relapsing = outcome.relapse.map(|_| self.shrink_while(|trial| trial.judge().relapse.is_some()));
            let stranding = |_| self.shrink_while(|trial| trial.judge().bystander.is_some());
            return relapsing.or_else(|| outcome.bystander.map(stranding));
        };
        Some(self.shrink_while(|trial| trial.judge().failures.iter().any(|failure| check(failure) == wanted)))
    }

    pub fn shrink_while(&self, mut fails: impl FnMut(&Trial) -> bool) -> Trial {
        let mut smallest = self.clone();
        let mut attempt = |trial: &mut Trial, change: &dyn Fn(&mut Scenario) -> bool| {
            let mut smaller = trial.clone();
            let is_better = change(&mut smaller.scenario) && fails(&smaller);
            if is_better {
                *trial = smaller;
            }
            is_better
        };
        loop {
            let mut has_shrunk = false;
            for relief in RELIEFS {
                has_shrunk |= attempt(&mut smallest, &relief);
            }
            for event in (0..smallest.scenario.events.len()).rev() {
                has_shrunk |= attempt(&mut smallest, &|scenario| remove(scenario, event))
                    || attempt(&mut smallest, &|scenario| halve_victims(scenario, event, 0))
                    || attempt(&mut smallest, &|scenario| halve_victims(scenario, event, 1));
            }
            if !has_shrunk {
                return smallest;
            }
        }
    }
}

/// The freeze stays, since nothing converges without it.
fn remove(scenario: &mut Scenario, event: usize) -> bool {
    !matches!(scenario.events.remove(event).happening, Happening::Plant(PlantEvent::Freeze { .. }))
}

fn halve_victims(scenario: &mut Scenario, event: usize, half: usize) -> bool {
    let names = match &mut scenario.events[event].happening {
        Happening::Fault { who: Who::Named(names), .. } => names,
        Happening::Plant(PlantEvent::Field { buses, controllers, .. }) => {
            if buses.is_empty() {
                controllers
            } else {
                buses
            }
        }
        _ => return false,
    };
    let can_halve = names.len() > 1;
    let (first, second) = names.split_at(names.len() / 2);
    *names = [first, second][half].to_vec();
    can_halve
}
