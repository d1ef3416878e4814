//! The random programs are valid, use every construct, and mostly give setpoints that depend on other sites.
//!
//! `POLETOP_SEEDS=20000 cargo test --release -p poletop-random --test coverage -- --nocapture` prints the shares.

use std::collections::BTreeMap;

use poletop_language::{
    Aggregate, HeadTerm, Home, Kind, Model, Program, Readings, RelationId, Role, Rule, Term, Type, check,
};
use poletop_random::{Survey, World, with_states};
use poletop_reference::{Explanation, Reference};

fn seeds() -> u64 {
    std::env::var("POLETOP_SEEDS").map_or(300, |seeds| seeds.parse().unwrap())
}

fn aggregates(rule: &Rule) -> impl Iterator<Item = Aggregate> {
    rule.terms.iter().filter_map(HeadTerm::aggregate)
}

/// Only the rules that some output depends on count.
fn constructs(program: &Program) -> Vec<(&'static str, bool)> {
    let is_output = |id: RelationId| matches!(program.relations[id].kind, Kind::Output { .. });
    let mut used: Vec<bool> = (0..program.relations.len()).map(is_output).collect();
    for _ in 0..program.rules.len() {
        for rule in &program.rules {
            rule.atoms.iter().chain(&rule.negated).for_each(|atom| used[atom.relation] |= used[rule.head]);
        }
    }
    let rule = |test: &dyn Fn(&Rule) -> bool| program.rules.iter().any(|rule| used[rule.head] && test(rule));
    let relation = |test: &dyn Fn(RelationId) -> bool| (0..used.len()).any(|id| used[id] && test(id));
    let live = |id: RelationId| program.relations[id].live;
    let aggregate = |test: fn(Aggregate) -> bool| rule(&|rule| live(rule.head) && aggregates(rule).any(test));
    let aggregated = |id| live(id) && program.rules.iter().any(|it| it.head == id && aggregates(it).next().is_some());
    let measured = |rule: &Rule, term: &Term| matches!(term, Term::Variable(id) if rule.variables[*id].measured);
    let recursion = |is_live: bool, views: usize| {
        let mut strata = program.strata.iter().filter(|stratum| stratum.recursive && stratum.relations.len() >= views);
        strata.any(|stratum| used[stratum.relations[0]] && live(stratum.relations[0]) == is_live)
    };
    let kind = |test: fn(Kind) -> bool| relation(&|id| test(program.relations[id].kind));
    let joins_on_readings = |rule: &Rule| {
        let terms: Vec<_> =
            rule.atoms.iter().flat_map(|atom| &atom.terms).filter(|term| measured(rule, term)).collect();
        (0..terms.len()).any(|at| terms[..at].contains(&terms[at]))
    };
    let groups_by_readings = |rule: &Rule| {
        let mut columns = rule.terms.iter().zip(&program.relations[rule.head].columns);
        aggregated(rule.head) && columns.any(|(term, column)| matches!(term, HeadTerm::Expr(_)) && column.measured)
    };
    let extreme_of_text = |rule: &Rule| {
        let columns = rule.terms.iter().zip(&program.relations[rule.head].columns);
        columns.into_iter().any(|(term, column)| term.aggregate().is_some() && column.ty != Type::Number)
    };
    let negates_readings = |rule: &Rule| {
        rule.negated.iter().any(|atom| !live(atom.relation) && atom.terms.iter().any(|term| measured(rule, term)))
    };
    vec![
        ("sum", aggregate(|it| matches!(it, Aggregate::Sum))),
        ("avg", aggregate(|it| matches!(it, Aggregate::Avg))),
        ("min or max", aggregate(|it| matches!(it, Aggregate::Min | Aggregate::Max))),
        ("count", aggregate(|it| it == Aggregate::Count)),
        ("min or max of text or ids", rule(&extreme_of_text)),
        (
            "aggregates in a row",
            rule(&|it| aggregated(it.head) && it.atoms.iter().any(|atom| aggregated(atom.relation))),
        ),
        ("groups made of readings", rule(&groups_by_readings)),
        ("join on measured values", rule(&joins_on_readings)),
        ("live negation", rule(&|rule| rule.negated.iter().any(|atom| live(atom.relation)))),
        ("static negation with a measured variable", rule(&negates_readings)),
        ("assignment", rule(&|rule| !rule.assignments.is_empty())),
        ("live recursion", recursion(true, 1)),
        ("mutual recursion", recursion(true, 2)),
        ("static recursion", recursion(false, 1)),
        (
            "pinned view",
            relation(&|id| program.relations[id].kind == Kind::View && program.relations[id].home != Home::Free),
        ),
        ("fact", kind(|kind| kind == Kind::Fact)),
        ("optional input", kind(|kind| kind == Kind::Input { optional: true })),
        ("required input", kind(|kind| kind == Kind::Input { optional: false })),
        ("take", kind(|kind| matches!(kind, Kind::Output { take: Some(_) }))),
        ("no take", kind(|kind| kind == Kind::Output { take: None })),
    ]
}

/// Which kinds of setpoint the program gives, on four sets of readings.
fn outcomes(world: &World, program: &Program, seed: u64) -> Vec<(&'static str, bool)> {
    let model = Model::bind(program, world.grid()).unwrap();
    let reference = Reference::prepare(program, &model).unwrap();
    let mut explanations = Vec::new();
    for draw in 0..4 {
        let run = reference.evaluate(&Readings::bind(program, &model, &world.readings(4 * seed + draw)).unwrap());
        explanations.extend(run.setpoints().map(|it| run.explain(it.output, it.device).unwrap()));
    }
    let any = |test: fn(&Explanation) -> bool| explanations.iter().any(test);
    vec![
        ("fail-safe for a missing reading", any(|it| matches!(it, Explanation::MissingReading { .. }))),
        ("fail-safe for a fault", any(|it| matches!(it, Explanation::Fault { .. }))),
        ("fail-safe for no candidate", any(|it| *it == Explanation::NoCandidate)),
        ("fail-safe for a conflict", any(|it| matches!(it, Explanation::Conflict(_)))),
    ]
}

#[test]
fn programs_cover_every_construct_and_depend_on_other_sites() {
    let (mut programs, mut total) = (BTreeMap::<&str, u64>::new(), Survey::default());
    for seed in 0..seeds() {
        let world = World::new(seed);
        let text = world.program(seed);
        // Not the readings that the program was chosen on.
        let survey = world.survey(&text, seed + 1);
        total.setpoints += survey.setpoints;
        total.computed += survey.computed;
        total.remote += survey.remote;
        let program = check("random.rules", &text).unwrap();
        let remote = [("a setpoint that depends on another site", survey.remote > 0)];
        for (name, present) in constructs(&program).into_iter().chain(outcomes(&world, &program, seed)).chain(remote) {
            *programs.entry(name).or_default() += u64::from(present);
        }
    }
    println!("{total:?}\nof {} programs: {programs:#?}", seeds());
    assert!(programs.values().all(|&count| 100 * count >= seeds()), "some construct is in under 1% of programs");
    assert!(2 * total.remote > total.setpoints);
}

#[test]
fn programs_of_the_second_edition_cover_what_it_adds() {
    let mut programs = BTreeMap::<&str, u64>::new();
    for seed in 0..seeds() {
        let world = World::new(seed);
        let text = world.second_edition_program(seed);
        let program = check("random.rules", &text).unwrap();
        let model = Model::bind(&program, world.grid()).unwrap();
        let readings =
            with_states(Readings::bind(&program, &model, &world.readings(seed)).unwrap(), &program, &model, seed);
        let printed = Reference::prepare(&program, &model).unwrap().evaluate(&readings).to_csv();
        let sweep = |live, views| {
            let mut sweeps = program.strata.iter().filter(|it| it.sweep && it.relations.len() >= views);
            sweeps.any(|it| program.relations[it.relations[0]].live == live)
        };
        let is_pooled =
            |it: &poletop_language::Stratum| !it.sweep && it.rules.len() > 1 && program.rules[it.rules[0]].aggregates();
        let ranged = |kind: fn(Kind) -> bool| {
            let mut relations = program.relations.iter().filter(|it| kind(it.kind) && !it.is_state());
            relations.any(|it| it.columns.iter().any(|column| column.range.is_some()))
        };
        let found = [
            ("live sweep", sweep(true, 1)),
            ("static sweep", sweep(false, 1)),
            ("sweep through two views", sweep(true, 2)),
            ("pooled aggregate", program.strata.iter().any(is_pooled)),
            ("ranged input", ranged(Kind::is_input)),
            ("ranged output", ranged(Kind::is_output)),
            ("ranged view", ranged(|kind| kind == Kind::View)),
            ("alarm", program.relations.iter().any(|it| it.role == Role::Alarm)),
        ];
        let written = ["floor(", "mod(", ") for ", " hold.", "use "].map(|it| (it, text.contains(it)));
        let commands = [",next\n", ",rate\n", ",hold\n", ",,failsafe\n"].map(|it| (it, printed.contains(it)));
        for (name, present) in found.into_iter().chain(written).chain(commands) {
            *programs.entry(name).or_default() += u64::from(present);
        }
    }
    println!("of {} programs: {programs:#?}", seeds());
    assert!(programs.values().all(|&count| 100 * count >= seeds()), "some construct is in under 1% of programs");
}

#[test]
fn programs_stay_valid_as_facts_change() {
    for seed in 0..seeds() / 10 {
        let world = World::new(seed);
        let program = check("random.rules", &world.program(seed)).unwrap();
        let mut grid = world.grid().clone();
        for change in (0..10).map(|step| world.fact_change(10 * seed + step)) {
            match change.apply(&program, &grid) {
                Ok(changed) => grid = changed,
                Err(why) => assert!(!change.put, "seed {seed}: {why}"),
            }
            Reference::prepare(&program, &Model::bind(&program, &grid).unwrap()).unwrap();
        }
    }
}

#[test]
fn a_seed_always_gives_the_same_program() {
    assert_eq!(World::new(5).program(9), World::new(5).program(9));
    assert_ne!(World::new(5).program(9), World::new(5).program(10));
}
