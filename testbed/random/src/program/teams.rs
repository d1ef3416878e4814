//! Random programs that can run side by side, and that mostly set the same outputs.

use poletop_language::{Kind, Program, Programs, Role, Type, check};

use super::deployable;
use crate::World;
use crate::dice::Dice;
use crate::schema::OUTPUTS;

impl World {
    /// The texts of `main` or `first`, of `second`, and often of `third`.
    pub fn programs(&self, seed: u64) -> Vec<String> {
        let dice = &mut Dice::new("teams", seed);
        let names = [dice.pick(&["main", "first"]), "second", "third"];
        let mut texts = Vec::new();
        for name in names.into_iter().take(dice.within(2..=3)) {
            texts.push(self.program_beside(name, &texts, dice.within(0..=1 << 30) as u64));
        }
        texts
    }

    /// One of this name that agrees with each of the others. Only one output is ever declared `hold`, so that the rest can be shared.
    pub fn program_beside(&self, name: &str, others: &[String], seed: u64) -> String {
        let dice = &mut Dice::new("team", seed);
        let others = Vec::from_iter(others.iter().filter_map(|text| check("random.rules", text).ok()));
        let agrees = |text: &String| {
            let own = check("random.rules", text).expect("it is valid by construction");
            let agrees = |other: &Program| Programs::link(vec![other.clone(), own.clone()]).is_ok();
            own.relations.iter().all(|it| it.role != Role::Hold || it.name == "tap") && others.iter().all(agrees)
        };
        let draft = || {
            let seed = dice.within(0..=1 << 30) as u64;
            let text = if dice.percent(50) { self.program(seed) } else { self.second_edition_program(seed) };
            self.as_a_team(name, text, dice)
        };
        std::iter::repeat_with(draft).find(agrees).expect("some draft agrees")
    }

    fn as_a_team(&self, name: &str, mut text: String, dice: &mut Dice) -> String {
        let program = check("random.rules", &text).expect("it is valid by construction");
        let mut edits = self.takes(&program);
        let abstains = !edits.is_empty() && dice.percent(40);
        if name != "main" && dice.percent(50) {
            edits.extend(self.narrowing(&program, dice));
        }
        edits.sort_by_key(|(range, _)| range.start);
        edits.into_iter().rev().for_each(|(range, new)| text.replace_range(range, &new));
        deployable(format!("program {name}{}.\n{text}", if abstains { " abstains" } else { "" }))
    }

    /// Gives each leased output the `take` that it has in all programs of this world.
    fn takes(&self, program: &Program) -> Vec<Edit> {
        let leased = program.relations.iter().filter(|it| it.has_setpoints() && it.role == Role::Plain);
        let edit = |output: &poletop_language::Relation| {
            let place = OUTPUTS.iter().position(|it| it.name == output.name).unwrap_or(0);
            let take = if (place + self.grid().row_count()).is_multiple_of(3) { "max" } else { "min" };
            let end = output.span.end;
            let written = if output.kind == (Kind::Output { take: None }) { 0 } else { " take min".len() };
            (end - written..end, format!(" take {take}"))
        };
        leased.map(edit).collect()
    }

    /// Leaves one device of each table out of the `failsafe` rules.
    fn narrowing(&self, program: &Program, dice: &mut Dice) -> Vec<Edit> {
        let row = dice.within(0..=1_000);
        let edit = |rule: &poletop_language::Rule| {
            let poletop_language::Expr::Variable(device) = *rule.terms[0].expr() else { return None };
            let Type::Id(table) = rule.variables[device].ty else { return None };
            let sheet = &self.grid().sheets[&program.relations[table].name];
            let id = sheet.cell(row % sheet.row_count(), sheet.column("id")?);
            Some((rule.span.end..rule.span.end, format!(", {} != {id:?}", rule.variables[device].name)))
        };
        program.rules.iter().filter(|rule| rule.failsafe).filter_map(edit).collect()
    }
}

type Edit = (std::ops::Range<usize>, String);
