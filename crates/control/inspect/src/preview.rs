//! What a deploy, a rollback or a promotion would do: to the program's text, and to setpoints on live readings.

use std::collections::BTreeSet;

use imara_diff::{Algorithm, BasicLineDiffPrinter, Diff, InternedInput, UnifiedDiffConfig};
use itertools::Itertools;
use poletop_keeper::{Change, ProgramText, Shelved, Snapshot};
use poletop_language::{Gateways, Grid, Program, Relation, counted, length_of_time};
use poletop_plan::ProgramName;

use crate::api::{Computed, Effect, Preview, Source};
use crate::failsafes::loosened_failsafes;
use crate::readings::oldest_usable;
use crate::released::{Released, released};
use crate::shadow::{Compared, largest_differences, missing};
use crate::world::Prepared;
use crate::{Error, Inspector};

const LISTED: usize = 5;
/// A setpoint moves *far* if it moves by more than this share. An effect is large if this share of an output's
/// setpoints move far, or if all its moves add up to more than this share of its total.
const SHARE: f64 = 0.1;
/// So many far moves are large on any grid. Without this, turning off one feeder in a hundred would pass unasked.
const MANY: usize = 20;

impl Inspector {
    pub fn preview(&self, snapshot: &Snapshot, change: Change) -> Result<Preview, Error> {
        let Some(replaces) = snapshot.deploys().next_back() else {
            let first = change.texts().into_iter().filter_map(|text| text.checked().ok());
            return Ok(Preview {
                summary: first.flat_map(|it| times([None, Some(&it)])).collect(),
                ..Preview::default()
            });
        };
        let (replaces, names) = (Some(replaces.0), snapshot.programs_of(&change));
        let is_promotion = matches!(change, Change::Promote { .. });
        let is_rollback = matches!(change, Change::Rollback { .. });
        let is_unnamed = matches!(change, Change::Rollback { program: None, grid: false, .. });
        let refused = |refusal: String| Ok(Preview { replaces, refusal: Some(refusal), ..Preview::default() });
        let after = match snapshot.after(change.shelving_all()) {
            Ok(after) => after,
            Err(refusal) => return refused(refusal.to_string()),
        };
        let sides = match self.sides(snapshot, &after)? {
            Ok(sides) => sides,
            Err(refusal) => return refused(refusal.to_string()),
        };
        let (world, grid, both) = (&sides.world, &sides.grid, sides.both());
        let texts = |name| [snapshot, &after].map(|it| it.programs().text_of(name).map(|text| &**text));
        let mut preview = Preview {
            replaces,
            diff: names.iter().flat_map(|name| diff(texts(name))).collect(),
            grid_files: if after.has_the_model_of(snapshot) { Vec::new() } else { changed_files(&world.grid, grid) },
            ..Preview::default()
        };
        for name in &names {
            preview.tell_of_the_others(name, [snapshot, &after], is_unnamed);
        }
        for name in names.iter().filter(|name| texts(name)[0] != texts(name)[1]) {
            let named = [snapshot, &after].map(|it| it.programs().checked().iter().find(|it| it.name == *name));
            preview.summary.extend(times(named));
            for sentence in named[1].into_iter().flat_map(|it| shorter_lives(it, snapshot.programs().checked())) {
                preview.is_large = true;
                preview.summary.push(sentence);
            }
        }
        for Shelved { fact, what, .. } in after.shelved_since(snapshot) {
            preview.shelved.push(fact);
            preview.undoes(what + ".");
        }
        if let Some(revision) =
            names.first().filter(|_| is_promotion).and_then(|it| snapshot.program_changed_after_the_shadow(it))
        {
            preview.undoes(format!(
                "It would replace the program of revision {revision}, which is newer than the shadow."
            ));
        }
        if snapshot.has_lost_changes {
            preview.summary.push("The keepers have lost saved changes, so they do not know what is in force.".into());
        }
        // The comparison reads each device where it is now, and so cannot show this.
        for gateway in after.revoked_gateways_back_since(snapshot) {
            preview.is_large = true;
            preview.summary.push(format!("Devices would be behind the revoked gateway {gateway}, and fail safe."));
        }
        if !after.has_the_model_of(snapshot)
            && let Some(sentence) = moves(&world.grid, grid)
        {
            // Whoever deploys a grid has made the gateways' files from it.
            preview.is_large |= is_rollback;
            preview.summary.push(sentence);
        }
        let too_large = sides.why_setpoints_are_unknown();
        if snapshot.has_lost_changes || too_large.is_some() {
            let why = too_large.map(|why| format!(": {why}")).unwrap_or_default();
            preview.summary.push(format!("Its effect is not known{why}."));
            return Ok(Preview { is_large: true, ..preview });
        }
        for (output, pairs) in loosened_failsafes(&both) {
            let unit = both[1].iter().find_map(|it| unit_of(it, output)).unwrap_or_default();
            let effect = effect(pairs.into_iter().map(|pair| pair.map(Some)));
            let (moved, by) = (counted(effect.moved, "device"), amount(effect.up + effect.down));
            preview.is_large |= effect.is_large;
            preview
                .summary
                .push(format!("The fail-safe of {output} would be looser at {moved}, by {by} {unit} in all."));
        }
        let Compared { pairs, live, freshness, unseen } = self.compare(world, both.clone());
        for (output, pairs) in &pairs.iter().chunk_by(|((output, _), _)| output) {
            let unit = both.iter().rev().flatten().find_map(|it| unit_of(it, output)).unwrap_or_default();
            preview.outputs.push(Effect { output: output.clone(), unit, ..effect(pairs.map(|(_, pair)| *pair)) });
        }
        if let Some(Released { facts, sentence }) = released([snapshot, &after], &world.grid, &pairs, &both, &live) {
            preview.released = facts;
            preview.undoes(sentence);
        }
        preview.is_large |= preview.outputs.iter().any(|effect| effect.is_large);
        preview.summary.extend(preview.outputs.iter().map(sentence));
        // Where a reading is lacking, both programs give what they give without it, which does not show that they agree.
        let changes_nothing = preview.diff.is_empty() && preview.grid_files.is_empty();
        for effect in preview.outputs.iter().filter(|_| !changes_nothing) {
            let seems_near = |key: &&(String, String)| pairs.get(key).is_some_and(|&pair| !is_far(pair));
            let unknown = unseen.iter().filter(|key| key.0 == effect.output).filter(seems_near).count();
            if unknown > 0 {
                preview.is_large |= are_many(effect.moved_far + unknown, effect.devices);
                let unknown = counted(unknown, "setpoint");
                preview.summary.push(format!("{}: its effect on {unknown} is not known.", effect.output));
            }
        }
        preview.summary.extend(missing(&both[1], &live[1], None).into_iter().map(|(input, count)| {
            format!("It was judged without {} of {input}, which could not be had.", counted(count, "reading"))
        }));
        if !freshness.unheard.is_empty() {
            preview.summary.push(format!("Nothing was heard from {}.", counted(freshness.unheard.len(), "site")));
        }
        preview.differences = largest_differences(pairs, LISTED);
        Ok(preview)
    }
}

fn moves(old: &Grid, new: &Grid) -> Option<String> {
    let mut moves = Gateways::changes(old, new).into_iter().filter_map(|it| Some((it.id, it.old?, it.new?)));
    let (id, from, to) = moves.next()?;
    let others = match moves.count() {
        0 => String::new(),
        more => format!(" {} would change gateway too.", counted(more, "other device")),
    };
    Some(format!(
        "{id} would move from the gateway {from} to {to}, which controls it only if its gateway.toml has it.{others}"
    ))
}

/// What the times that a program declares mean, and what becomes of the lease of the one that it replaces.
fn times([before, after]: [Option<&Program>; 2]) -> Vec<String> {
    let leases = before.zip(after).map(|(before, after)| [before, after].map(|it| it.timing.promised_age()));
    let change = leases.filter(|[old, new]| old != new).map(|[old, new]| {
        let meanwhile = if new < old { " A gateway that is cut off now keeps the longer one." } else { "" };
        format!("The lease would go from {} to {}.{meanwhile}", length_of_time(old), length_of_time(new))
    });
    change.into_iter().chain(after.into_iter().flat_map(Program::times_in_words)).collect()
}

/// The inputs that a program in force declares to be slower than this one allows. A reading that has just come does not show that.
fn shorter_lives<'a>(program: &'a Program, in_force: &'a [Program]) -> impl Iterator<Item = String> {
    program.relations.iter().filter(|it| it.kind.is_input()).filter_map(move |input| {
        let table_of = |program: &'a Program, it: &Relation| Some(&program.relations[it.device_table()?].name);
        let is_same = |other, it: &Relation| {
            it.known_name() == input.known_name() && table_of(other, it) == table_of(program, input)
        };
        let same = in_force.iter().flat_map(|other| other.relations.iter().filter(move |it| is_same(other, it)));
        let (declared, allowed) = (same.filter_map(|it| it.fresh).max()?, oldest_usable(program, input));
        let [was, would_be] = [declared, allowed].map(length_of_time);
        let name = &input.name;
        (allowed < declared).then(|| {
            format!(
                "A reading of `{name}` may now be {was} old. For {} it would be missing after {would_be}.",
                program.name
            )
        })
    })
}

impl Preview {
    /// Says how a change of one program stands to the rest. Whoever gives a rollback no name may mean the last deploy of any.
    fn tell_of_the_others(&mut self, name: &ProgramName, [now, after]: [&Snapshot; 2], is_unnamed_rollback: bool) {
        let others = after.programs().in_force().map(|(other, ..)| other).filter(|&other| other != name).join(", ");
        match [now, after].map(|it| it.programs().text_of(name).is_some()) {
            [false, _] => self.summary.push(format!("The program {name} is new, and would run beside {others}.")),
            [_, false] => {
                self.is_large = true;
                self.removed.push(name.to_string());
                self.summary
                    .push(format!("The program {name} would be removed, with its fail-safes, leaving {others}."));
            }
            _ => {}
        }
        let last = now.programs().editions().pop().filter(|&(last, _)| last != name && is_unnamed_rollback);
        if let Some((last, _)) = last {
            self.undoes(format!("This rolls back {name}, though {last} was deployed last. Name that with --program."));
        }
    }

    fn undoes(&mut self, sentence: String) {
        self.summary.push(sentence.clone());
        self.undone.push(sentence);
        self.is_large = true;
    }
}

/// A program that is not in force has no text. A removal is told in a sentence, and not line by line.
fn diff(texts: [Option<&ProgramText>; 2]) -> Vec<String> {
    let none = ProgramText { name: "(not in force)".to_owned(), text: String::new() };
    let [old, new] = texts.map(|text| text.unwrap_or(&none));
    if old.text == new.text || texts[1].is_none() {
        return Vec::new();
    }
    let input = InternedInput::new(old.text.as_str(), new.text.as_str());
    let mut diff = Diff::compute(Algorithm::Histogram, &input);
    diff.postprocess_lines(&input);
    let (printer, mut config) = (BasicLineDiffPrinter(&input.interner), UnifiedDiffConfig::default());
    config.context_len(1);
    let hunks = diff.unified_diff(&printer, config, &input).to_string();
    [format!("--- {}", old.name), format!("+++ {}", new.name)]
        .into_iter()
        .chain(hunks.lines().map(Into::into))
        .collect()
}

fn changed_files(old: &Grid, new: &Grid) -> Vec<String> {
    let names: BTreeSet<_> = old.sheets.keys().chain(new.sheets.keys()).collect();
    let differs =
        |name: &&String| ![old, new].map(|grid| grid.sheets.get(*name).map(|it| it.text())).iter().all_equal();
    names.into_iter().filter(differs).map(|name| format!("{name}.csv")).collect()
}

fn unit_of(prepared: &Prepared, output: &str) -> Option<String> {
    let program = prepared.program();
    let relation = &program.relations[program.relation_named(output)?];
    Some(relation.columns.get(1).filter(|_| relation.kind.is_output())?.name.clone())
}

/// From each device's setpoint before and after the change.
fn effect(pairs: impl Iterator<Item = [Option<Computed>; 2]>) -> Effect {
    let (mut effect, mut total) = (Effect::default(), 0.0);
    for [before, after] in pairs {
        let [old, new] = [before, after].map(|it| it.map_or(0.0, |it| it.value));
        total += old.abs().max(new.abs());
        effect.devices += 1;
        effect.moved += usize::from(before != after);
        effect.moved_far += usize::from(is_far([before, after]));
        effect.to_failsafe += usize::from(fails([before, after]));
        if after.is_none() {
            effect.dropped += usize::from(before.is_some());
        } else if before.is_none() {
            effect.added += 1;
        } else {
            effect.up += (new - old).max(0.0);
            effect.down += (old - new).max(0.0);
        }
    }
    Effect { is_large: are_many(effect.moved_far, effect.devices) || effect.up + effect.down > SHARE * total, ..effect }
}

fn fails([before, after]: [Option<Computed>; 2]) -> bool {
    before.zip(after).is_some_and(|(old, new)| old.source == Source::Rule && new.source != Source::Rule)
}

fn is_far(pair: [Option<Computed>; 2]) -> bool {
    let [old, new] = pair.map(|it| it.map_or(0.0, |it| it.value));
    fails(pair) || pair[0].is_none() != pair[1].is_none() || (new - old).abs() > SHARE * old.abs().max(new.abs())
}

fn are_many(some: usize, all: usize) -> bool {
    some >= MANY || some as f64 >= SHARE * all as f64
}

/// As in "limit: 96 of 150 setpoints would move, down by 412.5 kw in all."
fn sentence(Effect { output, unit, devices, moved, to_failsafe, added, dropped, up, down, .. }: &Effect) -> String {
    let mut text = format!("{output}: {moved} of {} would move", counted(*devices, "setpoint"));
    let ways = [("down", down), ("up", up)].into_iter().filter(|(_, by)| **by > 0.0);
    let ways = ways.map(|(way, by)| format!("{way} by {} {unit}", amount(*by))).join(" and ");
    if !ways.is_empty() {
        text += &format!(", {ways} in all");
    }
    for (count, fate) in
        [(to_failsafe, "go to the fail-safe"), (added, "begin to be set"), (dropped, "no longer be set")]
    {
        if *count > 0 {
            text += &format!("; {count} would {fate}");
        }
    }
    text + "."
}

fn amount(value: f64) -> String {
    format!("{value:.*}", if value < 10.0 { 3 } else { 1 })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So many devices stay at 5, and the rest move as given.
    fn of(steady: usize, moves: &[(f64, f64)]) -> Effect {
        let pair = |&(old, new): &(f64, f64)| [old, new].map(|value| Some(Computed { value, source: Source::Rule }));
        effect([(5.0, 5.0)].repeat(steady).iter().chain(moves).map(pair))
    }

    #[test]
    fn small_moves_and_a_few_far_ones_are_not_large() {
        assert!(!of(150, &[]).is_large);
        assert!(!of(0, &[(5.0, 4.8); 150]).is_large);
        assert!(!of(147, &[(5.0, 0.0); 3]).is_large);
    }

    #[test]
    fn one_feeder_of_a_large_grid_or_one_very_large_device_is_large() {
        assert!(of(50_000, &[(5.0, 0.0); 20]).is_large);
        assert!(of(149, &[(500.0, 0.0)]).is_large);
    }

    #[test]
    fn a_held_output_that_neither_program_sets_does_not_move() {
        let effect = effect([[None, None]].into_iter());
        assert_eq!((effect.dropped, effect.is_large), (0, false));
    }

    #[test]
    fn a_device_that_nothing_sets_does_not_rise_from_zero() {
        let effect = effect([[None, Some(Computed { value: 3.0, source: Source::Rule })]].into_iter());
        let effect = Effect { output: "limit".into(), ..effect };
        assert_eq!(sentence(&effect), "limit: 1 of 1 setpoint would move; 1 would begin to be set.");
        assert!(effect.is_large);
    }

    #[test]
    fn an_input_that_loses_its_fresh_is_named() {
        let program = |fresh: &str| {
            let text = format!(
                "table unit(id; controller) at controller. input heat(unit; c: number) at unit {fresh}.
                output out(unit; n: number) at unit. failsafe out(U, 0) if unit(U, _). out(U, C) if heat(U, C)."
            );
            poletop_language::check("heat.rules", &text).unwrap()
        };
        let count = |old, new| shorter_lives(&program(new), &[program(old)]).count();
        assert_eq!(
            [count("fresh 5 min", ""), count("fresh 5 min", "fresh 5 min"), count("", "fresh 5 min")],
            [1, 0, 0]
        );
    }

    #[test]
    fn rises_and_falls_do_not_cancel() {
        let effect = of(0, &[(5.0, 1.0), (1.0, 5.0)]);
        assert_eq!((effect.up, effect.down, effect.is_large), (4.0, 4.0, true));
    }
}
