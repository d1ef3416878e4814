//! Setpoints that operators' facts hold now, and that a change of program would let go.
//!
//! The keepers see from its text if a program no longer reads a fact. They cannot see that a rule which still reads it no
//! longer applies to some device, or no longer wins. So each program is also run without those facts.

use itertools::Itertools;
use poletop_keeper::Snapshot;
use poletop_language::{Grid, counted};

use crate::api::Computed;
use crate::readings::Live;
use crate::shadow::{Outlook, Pairs, pair_up};
use crate::sides::Side;
use crate::world::Prepared;

pub struct Released {
    pub facts: Vec<String>,
    pub sentence: String,
}

/// `None` if there are none. Each array has what is in force, and then what would be. `grid` has the facts in force.
pub fn released(
    snapshots: [&Snapshot; 2],
    grid: &Grid,
    pairs: &Pairs,
    sides: &[Side; 2],
    live: &[Vec<Live>; 2],
) -> Option<Released> {
    let value = |setpoint: Option<Computed>| setpoint.map(|it| it.value);
    let moved = Vec::from_iter(pairs.iter().filter(|(_, [before, after])| value(*before) != value(*after)));
    moved.first()?;
    let with_and_without = |side: usize, model: &Grid| {
        let bare = sides[side].iter().map(|it| Prepared::without_sites(it.program().clone(), model).ok());
        let bare: Vec<_> = bare.collect::<Option<_>>()?;
        Some(pair_up([&sides[side], &bare.iter().collect()].map(|it| Outlook::of_all(it, &live[side]))))
    };
    let bare = snapshots[0].without_operators_facts()?;
    let (now, next) = (with_and_without(0, &bare)?, with_and_without(1, &snapshots[1].without_operators_facts()?)?);
    let is_released = |(port, [before, after]): &&(_, &[Option<Computed>; 2])| {
        let (Some([held, free]), Some([with, without])) = (now.get(*port), next.get(*port)) else { return false };
        // One that something else takes further the same way is not let go.
        let moves_its_way = value(*after).partial_cmp(&value(*before)) == value(*free).partial_cmp(&value(*held));
        moves_its_way && value(*with) == value(*without)
    };
    let ports = Vec::from_iter(moved.iter().filter(is_released).map(|(port, _)| *port));
    let (output, device) = ports.first()?;

    let holds_alone = |fact: &&str| {
        let mut others = grid.clone();
        others.sheets.remove(*fact);
        others.sheets.extend(bare.sheets.get_key_value(*fact).map(|(name, sheet)| (name.clone(), sheet.clone())));
        let pairs = with_and_without(0, &others).unwrap_or_default();
        ports.iter().filter_map(|port| pairs.get(*port)).any(|[held, free]| value(*held) != value(*free))
    };
    let saved = bare.difference(grid).into_iter().flatten().map(|(fact, ..)| fact).sorted().dedup().collect_vec();
    let holders = Vec::from_iter(saved.iter().copied().filter(holds_alone));
    let facts = Vec::from_iter(if holders.is_empty() { saved } else { holders }.into_iter().map(str::to_owned));
    let (all, names) = (counted(ports.len(), "setpoint"), facts.iter().map(|it| format!("`{it}`")).join(" and "));
    let sentence =
        format!("Rows of {names} that operators have saved would no longer hold {all}, such as {output}({device}).");
    Some(Released { facts, sentence })
}
