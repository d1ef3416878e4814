//! Setpoints that operators' facts hold now, and that a change of program would let go.
//!
//! The keepers see from its text if a program no longer reads a fact. They cannot see that a rule which still reads it no
//! longer applies to some device, or no longer wins. So each program is also run without those facts.

use poletop_keeper::Snapshot;
use poletop_language::counted;

use crate::api::Computed;
use crate::readings::Live;
use crate::shadow::{Outlook, Pairs, pair_up};
use crate::sides::Side;
use crate::world::Prepared;

/// Says so in a sentence, if there are any. Each array has what is in force, and then what would be.
pub fn released(snapshots: [&Snapshot; 2], pairs: &Pairs, sides: &[Side; 2], live: &[Vec<Live>; 2]) -> Option<String> {
    let value = |setpoint: Option<Computed>| setpoint.map(|it| it.value);
    let moved = Vec::from_iter(pairs.iter().filter(|(_, [before, after])| value(*before) != value(*after)));
    moved.first()?;
    let with_and_without = |side: usize| {
        let model = snapshots[side].without_operators_facts()?;
        let bare = sides[side].iter().map(|it| Prepared::without_sites(it.program().clone(), &model).ok());
        let bare: Vec<_> = bare.collect::<Option<_>>()?;
        Some(pair_up([&sides[side], &bare.iter().collect()].map(|it| Outlook::of_all(it, &live[side]))))
    };
    let (now, next) = (with_and_without(0)?, with_and_without(1)?);
    let is_released = |(port, [before, after]): &&(_, &[Option<Computed>; 2])| {
        let (Some([held, free]), Some([with, without])) = (now.get(*port), next.get(*port)) else { return false };
        // One that something else takes further the same way is not let go.
        let moves_its_way = value(*after).partial_cmp(&value(*before)) == value(*free).partial_cmp(&value(*held));
        moves_its_way && value(*with) == value(*without)
    };
    let mut released = moved.iter().filter(is_released);
    let ((output, device), _) = released.next()?;
    let all = counted(1 + released.count(), "setpoint");
    Some(format!("Facts that operators have saved would no longer hold {all}, such as {output}({device})."))
}
