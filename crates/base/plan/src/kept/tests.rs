//! What the gateway's model of rows is too small to reach.

use super::*;

const SERIES: Series = Series(1);

fn changed(mut stamp: Stamp, start: u32, permit: Option<u64>) -> Stamp {
    stamp.advance(Writer { start, permit: permit.map(|number| (SERIES, number)) }, Revision(1));
    stamp
}

fn yields_to(near: &Stamp, far: &Stamp) -> bool {
    near.clone().merge(far, None)
}

#[test]
fn a_stamp_stays_short_and_beats_every_disk_from_a_thousand_earlier_starts() {
    let mut all = vec![Stamp::default()];
    for start in 0..1_000 {
        let early = changed(all[all.len() - 1].clone(), start, None);
        all.push(changed(early, start, Some(start.into())));
    }
    let newest = all.pop().unwrap();
    assert!(all.iter().all(|old| yields_to(old, &newest) && !yields_to(&newest, old)));
    assert!(postcard::to_stdvec(&newest).unwrap().len() <= 32);
}

#[test]
fn rows_of_an_earlier_release_go_by_their_numbers_and_come_between_unset_rows_and_all_later_changes() {
    let row = poletop_earlier::format4::State { device: Default::default(), name: String::new(), columns: Vec::new() };
    let [low, high] = [5, 900].map(|number| Stamp::from(row.clone().stamped(number, 1).stamp));
    for later in [None, Some(1)].map(|permit| changed(Stamp::default(), 0, permit)) {
        let rising = [&Stamp::unset(Revision(1)), &low, &high, &later];
        for (at, near) in rising.iter().enumerate() {
            assert_eq!(rising.map(|far| yields_to(near, far)), [0, 1, 2, 3].map(|place| place > at));
        }
    }
}
