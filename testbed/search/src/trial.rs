//! The scenario of one seed: a spell of trouble, and then a lull in which all must converge.

use std::time::Duration;

use poletop_scenario::{Conditions, Devices, Happening, PlantEvent, Request, Scenario};

use crate::draws::Draws;
use crate::faults::Faults;
use crate::ranges::{
    STEADY, WITH_PROGRAMS, has_commands, has_long_absences, has_overrides, has_scheduled_failsafes, has_schedules,
    has_times, is_frantic, is_in_the_field, spares_nothing,
};
use crate::subject::Subject;
use crate::times::{Times, longer_to_converge};
use crate::{absences, field, overrides};

/// For a request to be answered, keepers who all lost power having first to find each other; and then to converge.
const LULL: Duration = Duration::from_secs(20);

#[derive(Clone)]
pub struct Trial {
    pub scenario: Scenario,
    pub temper: Temper,
    /// A program of the second edition is known to be valid only with the first facts. So a request may be refused, but
    /// only if the reference also finds that it would leave the program invalid. So may a schedule, if deploys have overtaken
    /// each other and left the grid without one of its devices.
    pub may_be_refused: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Temper {
    /// An example program on standard links, with either changes or one failure. No fail-safe may be seen at all.
    Gentle,
    /// Anything.
    Rough,
    /// Readings stand still, and a cut may not be lifted even for a moment.
    Steady,
}

impl Trial {
    /// The tests name seeds that once failed. So draw anything new last, and only for seeds that are not among them.
    pub fn new(seed: u64) -> Trial {
        let draws = &mut Draws(fastrand::Rng::with_seed(seed ^ 0x5eed));
        if STEADY.contains(&seed) {
            let mut scenario = crate::steady::scenario(seed, draws);
            add_lull(&mut scenario);
            crate::attachments::declare(&mut scenario, draws);
            return Trial { scenario, temper: Temper::Steady, may_be_refused: false };
        }
        let temper = if draws.percent(20) { Temper::Gentle } else { Temper::Rough };
        let is_random = temper == Temper::Rough && draws.percent(60);
        let mut subject = if is_random { Subject::random(draws) } else { Subject::example(draws) };
        if is_in_the_field(seed) {
            subject.vary(draws);
        }
        if spares_nothing(seed) {
            subject.widen(draws);
        }
        if has_commands(seed) {
            subject.command();
        }
        subject.times = has_times(seed).then(|| Times::new(draws));
        if WITH_PROGRAMS.contains(&seed) {
            subject.share(temper == Temper::Gentle, draws);
        }
        let program = subject.program(draws);
        let others = if WITH_PROGRAMS.contains(&seed) { draws.0.u32(..3) } else { 0 };
        let mut scenario = Scenario {
            beside: (0..others).map(|_| subject.program(draws)).collect(),
            seed,
            sun: draws.pick(&[0.3, 1.0]),
            readings: subject.readings(draws),
            links: links(temper, draws),
            devices: devices(seed, temper, draws),
            drift_ppm: 400.0,
            ..Scenario::new(subject.grid.clone(), program, draws.ms(2_000..12_000))
        };
        for _ in 0..draws.0.u32(1..12) {
            let weather = subject.weather(temper == Temper::Rough, draws);
            scenario.add(draws.before(scenario.length), Happening::Plant(weather));
        }
        let faults = Faults::new(&scenario, draws);
        match temper {
            Temper::Gentle if draws.percent(50) => {
                faults.add_single(draws.before(scenario.length), &mut scenario, draws)
            }
            Temper::Gentle | Temper::Steady => add_requests(&mut scenario, &mut subject, draws),
            Temper::Rough => {
                add_requests(&mut scenario, &mut subject, draws);
                for _ in 0..draws.0.u32(1..if is_frantic(seed) { 18 } else { 9 }) {
                    faults.add_any(moment(&scenario, draws), &mut scenario, draws);
                }
            }
        }
        if temper == Temper::Rough && seed % 10 == 9 {
            faults.add_full_disks(moment(&scenario, draws), &mut scenario, draws);
        }
        if is_in_the_field(seed) {
            field::set_conditions(&mut scenario, temper, draws);
            let count = if temper == Temper::Rough { draws.0.u32(..if is_frantic(seed) { 12 } else { 6 }) } else { 0 };
            (0..count).for_each(|_| field::add_fault(moment(&scenario, draws), &mut scenario, draws));
        }
        crate::radios::set_conditions(&mut scenario, temper, draws);
        if let Some(times) = &subject.times {
            times.stretch(&mut scenario, draws);
        }
        add_lull(&mut scenario);
        // Chance alone almost never lines these up. They follow the lull, so all before is judged as it would have been.
        match (temper, seed % 10) {
            (Temper::Rough, 0..4) if spares_nothing(seed) => add_moves(&mut scenario, &mut subject, &faults, draws),
            (Temper::Rough, 6) => add_quick_remodels(&mut scenario, &mut subject, &faults, draws),
            (Temper::Rough, 8) => add_save_and_power_cut(&mut scenario, &mut subject, &faults, draws),
            _ => {}
        }
        if temper == Temper::Rough && has_long_absences(seed) {
            absences::add(&mut scenario, &mut subject, &faults, draws);
            add_lull(&mut scenario);
        }
        if temper == Temper::Rough && has_overrides(seed) {
            overrides::add(&mut scenario, &mut subject, &faults, draws);
        }
        if temper == Temper::Rough && has_schedules(seed) {
            crate::schedules::add(&mut scenario, &mut subject, &faults, has_scheduled_failsafes(seed), draws);
        }
        if let Some(times) = &subject.times {
            times.slow_the_meters(&mut scenario);
        }
        crate::attachments::declare(&mut scenario, draws);
        Trial {
            scenario,
            temper,
            may_be_refused: subject.is_second_edition || WITH_PROGRAMS.contains(&seed) || has_schedules(seed),
        }
    }
}

fn links(temper: Temper, draws: &mut Draws) -> Conditions {
    let standard = Conditions::STANDARD;
    let shuffling = Conditions { duplicate: 0.1, reorder: 0.2, ..standard };
    match temper {
        Temper::Gentle | Temper::Steady => standard,
        Temper::Rough => draws.pick(&[Conditions::default(), standard, standard, shuffling, Conditions::HARSH]),
    }
}

fn devices(seed: u64, temper: Temper, draws: &mut Draws) -> Devices {
    let devices = Devices {
        noise_pu: draws.pick(&[0.0, 0.0002]),
        noise_kw: draws.pick(&[0.0, 0.01]),
        loss: if temper == Temper::Rough { draws.pick(&[0.0, 0.0, 0.01]) } else { 0.0 },
        ..Devices::default()
    };
    // This draw once chose a kind of device link. Without it, each of the older seeds would have other faults.
    if !is_in_the_field(seed) {
        draws.percent(15);
    }
    devices
}

fn add_requests(scenario: &mut Scenario, subject: &mut Subject, draws: &mut Draws) {
    let count = draws.0.u32(0..if is_frantic(scenario.seed) { 28 } else { 7 });
    let mut times: Vec<_> = (0..count).map(|_| moment(scenario, draws)).collect();
    times.sort();
    let mut deployed = scenario.program.clone();
    for at in times {
        let request = subject.request(&deployed, draws);
        if let Request::Deploy { program, .. } = &request {
            deployed = program.clone();
        }
        scenario.add(at, Happening::Operator(request));
    }
}

fn add_quick_remodels(scenario: &mut Scenario, subject: &mut Subject, faults: &Faults, draws: &mut Draws) {
    let (program, began) = (subject.program(draws), scenario.length);
    for _ in 0..draws.0.u32(2..7) {
        let request =
            Request::Deploy { program: program.clone(), grid: Some(subject.shuffle(draws)), leave: Default::default() };
        scenario.add(scenario.length, Happening::Operator(request));
        let within_ms = draws.pick(&[300, 4_000]);
        scenario.length += draws.ms(1..within_ms);
    }
    faults.add_single(began + draws.before(scenario.length - began), scenario, draws);
    add_lull(scenario);
}

/// Devices change gateway, and are removed and put back, amid faults of every kind and the loss of any number of disks.
fn add_moves(scenario: &mut Scenario, subject: &mut Subject, faults: &Faults, draws: &mut Draws) {
    let (program, began) = (subject.program(draws), scenario.length);
    for _ in 0..draws.0.u32(1..8) {
        let (program, grid) = (program.clone(), Some(subject.rewire(draws)));
        scenario
            .add(scenario.length, Happening::Operator(Request::Deploy { program, grid, leave: Default::default() }));
        let within_ms = draws.pick(&[300, 4_000]);
        scenario.length += draws.ms(1..within_ms);
    }
    add_trouble(began, scenario, faults, draws);
    add_lull(scenario);
}

/// From then until just after the scenario's present end.
pub fn add_trouble(began: Duration, scenario: &mut Scenario, faults: &Faults, draws: &mut Draws) {
    let span = scenario.length - began + Duration::from_secs(2);
    (0..draws.0.u32(..3)).for_each(|_| faults.add_any(began + draws.before(span), scenario, draws));
    (0..draws.0.u32(..5)).for_each(|_| field::add_fault(began + draws.before(span), scenario, draws));
    if draws.percent(50) {
        let at = began + draws.before(span);
        faults.add_amnesia(at, scenario, draws);
        field::add_amnesia(at, scenario, draws);
    }
}

fn add_save_and_power_cut(scenario: &mut Scenario, subject: &mut Subject, faults: &Faults, draws: &mut Draws) {
    let (at, program) = (scenario.length, subject.program(draws));
    faults.add_worst_power_cut(at, scenario);
    scenario.add(
        at + draws.ms(1..500),
        Happening::Operator(Request::Deploy { program, grid: None, leave: Default::default() }),
    );
    add_lull(scenario);
}

/// As often as not just after a fault or a request, since bugs live where two things overlap.
fn moment(scenario: &Scenario, draws: &mut Draws) -> Duration {
    let stirs = scenario.events.iter().filter(|event| match &event.happening {
        Happening::Plant(event) => matches!(event, PlantEvent::Field { .. }),
        _ => true,
    });
    let times: Vec<_> = stirs.map(|event| event.at).filter(|&at| at < scenario.length).collect();
    if times.is_empty() || draws.percent(50) {
        return draws.before(scenario.length);
    }
    let within_ms = draws.pick(&[100, 1_000]);
    draws.pick(&times) + draws.ms(0..within_ms)
}

pub fn add_lull(scenario: &mut Scenario) {
    let ends = scenario.events.iter().map(|event| match event.happening {
        Happening::Fault { lasting: Some(lasting), .. }
        | Happening::Plant(PlantEvent::Field { lasting: Some(lasting), .. }) => event.at + lasting,
        _ => event.at,
    });
    let healed = ends.fold(scenario.length, Duration::max) + Duration::from_millis(250);
    scenario.add(healed, Happening::Plant(PlantEvent::Freeze { lasting: None }));
    scenario.length = healed + LULL;
    if has_times(scenario.seed) {
        scenario.length += longer_to_converge(scenario);
    }
}
