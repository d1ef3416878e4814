//! Fail-safes that a change would loosen. While all is well no setpoint shows that.

use std::collections::BTreeMap;

use poletop_language::{Kind, Number, Take};
use poletop_plan::ProgramName;

use crate::api::{Computed, Source};
use crate::sides::Side;

/// One program's fail-safe for one device.
#[derive(Clone, Copy)]
struct Declared<'a> {
    program: &'a ProgramName,
    value: Number,
    take: Option<Take>,
}

/// For each output that has any, every device's fail-safe before and after. One that is not loosened is given as unchanged.
///
/// A program may fail safe alone, so its own counts as well as the tightest of all.
pub fn loosened_failsafes<'a>(sides: &[Side<'a>; 2]) -> BTreeMap<&'a str, Vec<[Computed; 2]>> {
    let ([before, after], mut all) = (sides.each_ref().map(declared), BTreeMap::<_, Vec<_>>::new());
    for (port, new) in &after {
        let Some(old) = before.get(port) else { continue };
        let looseness = |it: &Declared| match new[0].take {
            Some(Take::Min) => it.value.to_f64(),
            Some(Take::Max) => -it.value.to_f64(),
            None => it.value.to_f64().abs(),
        };
        let tightest = [old, new].map(|all| {
            *all.iter().min_by(|a, b| looseness(a).total_cmp(&looseness(b))).expect("a device is listed by its first")
        });
        let own = new.iter().filter_map(|new| Some([*old.iter().find(|old| old.program == new.program)?, *new]));
        let loosened = [tightest].into_iter().chain(own).find(|[old, new]| looseness(new) > looseness(old));
        let pair = loosened.unwrap_or([tightest[1]; 2]);
        all.entry(port.0)
            .or_default()
            .push(pair.map(|it| Computed { value: it.value.to_f64(), source: Source::Failsafe }));
    }
    all.retain(|_, pairs| pairs.iter().any(|[old, new]| old != new));
    all
}

/// By output and device.
fn declared<'a>(side: &Side<'a>) -> BTreeMap<(&'a str, &'a str), Vec<Declared<'a>>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    for &prepared in side {
        let program = prepared.program();
        for (id, output) in program.relations.iter().enumerate() {
            let Kind::Output { take } = output.kind else { continue };
            for (device, ..) in prepared.devices(id) {
                if let Some(value) = prepared.with_reference(|reference| reference.failsafe(&output.name, device)) {
                    all.entry((&*output.name, &**device)).or_default().push(Declared {
                        program: &program.name,
                        value,
                        take,
                    });
                }
            }
        }
    }
    all
}

#[cfg(test)]
mod tests {
    use poletop_language::{Grid, check};

    use super::*;
    use crate::world::Prepared;

    /// Each program is its heading and its fail-safe.
    fn loosened(take: &str, sides: [&[(&str, i8)]; 2]) -> Option<[f64; 2]> {
        let files = [("controller", "id\np"), ("unit", "id,controller\nu,p")];
        let grid = Grid::parse(files.map(|(name, text)| (name.to_owned(), text.to_owned()))).unwrap();
        let prepare = |(heading, failsafe): &(&str, i8)| {
            let text = format!(
                "{heading} table unit(id; controller) at controller. output out(unit; n: number) at unit {take}.
                failsafe out(U, {failsafe}) if unit(U, _).
                input heat(unit; c: number) at unit. out(U, C) if heat(U, C)."
            );
            Prepared::on(check("out.rules", &text).unwrap(), &grid).unwrap()
        };
        let sides = sides.map(|side| Vec::from_iter(side.iter().map(prepare)));
        Some(loosened_failsafes(&sides.each_ref().map(Vec::from_iter)).get("out")?[0].map(|it| it.value))
    }

    #[test]
    fn looser_depends_on_the_outputs_take() {
        for (take, looser, tighter) in [("take min", 5, -4), ("take max", -4, 5), ("", -4, 1)] {
            assert_eq!(loosened(take, [&[("", 2)], &[("", looser)]]), Some([2.0, looser.into()]), "{take}");
            assert_eq!(loosened(take, [&[("", 2)], &[("", tighter)]]), None, "{take}");
        }
    }

    #[test]
    fn another_programs_tighter_failsafe_hides_nothing_and_its_removal_loosens() {
        let other = ("program other.", 1);
        assert_eq!(loosened("take min", [&[("", 2), other], &[("", 5), other]]), Some([2.0, 5.0]));
        assert_eq!(loosened("take min", [&[("", 2), other], &[("", 2)]]), Some([1.0, 2.0]));
        assert_eq!(loosened("take min", [&[("", 2)], &[("", 2), ("program other.", 9)]]), None);
    }
}
