//! What each output and state had during a lull, from a second before its deadline.

use std::fmt;

use poletop_language::Number;
use poletop_record::{CommandSpell, Record, Source, Time, Write};
use rustc_hash::FxHashMap;

use super::Lull;
use crate::history::History;

/// A value or a command, with its source in the words of the reference's run.
#[derive(Clone, Copy, PartialEq)]
pub struct Held<'a> {
    pub value: Option<Number>,
    pub source: &'a str,
}

/// A stretch of a lull in which an output had one thing, or nothing.
#[derive(Clone, Copy)]
pub struct Spell<'a> {
    pub from: Time,
    pub until: Time,
    pub held: Option<Held<'a>>,
}

impl Held<'_> {
    pub fn is_failsafe(&self) -> bool {
        self.source == "failsafe"
    }
}

impl From<&Write> for Held<'_> {
    fn from(write: &Write) -> Self {
        Held { value: Some(write.value), source: if write.source == Source::Rule { "rule" } else { "failsafe" } }
    }
}

impl fmt::Display for Held<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.value {
            Some(value) => write!(f, "{value} ({})", self.source),
            None => f.write_str(self.source),
        }
    }
}

/// What reached the device.
pub fn of_writes<'a>(history: &History<'a>, lull: &Lull) -> Vec<Spell<'a>> {
    let held = history.held(lull.watched_from(), lull.end);
    spells(held.map(|write| (write.map_or(Time(0), |write| write.at), write.map(Held::from))), lull)
}

/// The commands that gateways had in force, by state or output, and device.
pub struct Commands<'a>(FxHashMap<(&'a str, &'a str), Vec<&'a CommandSpell>>);

impl<'a> Commands<'a> {
    pub fn new(record: &'a Record) -> Self {
        let mut commands = FxHashMap::<_, Vec<_>>::default();
        for spell @ CommandSpell { line: (name, device, ..), .. } in &record.plant.commands {
            commands.entry((&**name, &**device)).or_default().push(spell);
        }
        commands.values_mut().for_each(|spells| spells.sort_by_key(|spell| spell.from));
        Commands(commands)
    }

    pub fn spells(&self, name: &str, device: &str, lull: &Lull) -> Vec<Spell<'a>> {
        let all = self.0.get(&(name, device)).into_iter().flatten();
        let (mut changes, mut covered_until) = (Vec::new(), lull.watched_from());
        for CommandSpell { line: (.., value, source), from, until } in all.filter(|it| lull.overlaps(it.from, it.until))
        {
            changes.extend((covered_until < *from).then_some((covered_until, None)));
            changes.push((*from, Some(Held { value: *value, source })));
            covered_until = covered_until.max(*until);
        }
        changes.extend((covered_until <= lull.end).then_some((covered_until, None)));
        spells(changes, lull)
    }
}

/// Each change comes with its time, in order. One that changes nothing begins no new spell.
fn spells<'a>(changes: impl IntoIterator<Item = (Time, Option<Held<'a>>)>, lull: &Lull) -> Vec<Spell<'a>> {
    let mut spells: Vec<Spell> = Vec::new();
    for (at, held) in changes {
        let from = at.max(lull.watched_from());
        if spells.last().is_none_or(|last| last.held != held) {
            spells.last_mut().into_iter().for_each(|last| last.until = from);
            spells.push(Spell { from, until: lull.end, held });
        }
    }
    spells
}
