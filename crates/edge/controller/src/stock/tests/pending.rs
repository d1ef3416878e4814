//! A slice whose revision has yet to begin.

use super::*;
use crate::stock::courier::Pending;

fn pending(slice: SealedSlice) -> Parcel {
    Parcel { pending: Some(Pending { replaces: Revision(40) }), ..slice.into() }
}

impl Board {
    fn deliver(&mut self, parcel: &Parcel) {
        self.controller.handle_bulk(self.now, id("depot"), &encode(&vec![parcel]));
        self.exchange();
    }
}

#[test]
fn a_host_confirms_it_only_once_its_disk_has_it() {
    let (mut pole, new) = (Board::start("pole", vec![sealed("keeper", 40, &[])]), pending(sealed("keeper", 41, &[])));
    let confirmed = SliceTalk::Confirmed(vec![new.offer(false)]);
    pole.deliver(&new);
    pole.hear("depot", &SliceTalk::Confirm(vec![new.offer(false)]));
    assert!(!(0..5).any(|_| pole.step_sends("depot", &confirmed)));
    pole.controller.handle_stored(pole.shelf.0);
    assert!(pole.step_sends("depot", &confirmed));
}

#[test]
fn it_is_not_run_until_it_has_begun_even_after_a_restart_with_no_other_slice() {
    let (mut pole, new) = (Board::start("pole", Vec::new()), pending(sealed("keeper", 41, &[])));
    pole.deliver(&new);
    assert_eq!(pole.revision(), 0);
    let mut pole = Board::with_disk("pole", Stored { shelf: pole.shelf.1, ..Default::default() });
    pole.hear("depot", &SliceTalk::Offers(vec![new.offer(false)]));
    pole.hear("depot", &SliceTalk::Begun(Revision(42)));
    assert_eq!(pole.revision(), 0);
    pole.hear("depot", &SliceTalk::Begun(Revision(41)));
    assert_eq!(pole.revision(), 41);
}

#[test]
fn a_depot_gives_a_host_with_an_empty_disk_the_slice_before_it() {
    let old = sealed("keeper", 40, &[]);
    let mut depot = Board::start("depot", vec![old.clone()]);
    depot.deliver(&pending(sealed("keeper", 41, &[])));
    depot.hear("pole", &SliceTalk::Want(vec![old.label.site]));
    assert!(depot.step_sends("pole", &SliceTalk::Sent(packed([old]))));
}

#[test]
fn a_thiefs_does_not_keep_out_the_revocation_whose_revision_it_has_taken() {
    let (mut pole, next) = (Board::start("pole", vec![sealed("keeper", 40, &[])]), Revision::first_of(1).0);
    let revocation = sealed("keeper", next, &[signed(THIEF)]);
    pole.deliver(&pending(sealed(THIEF, next, &[])));
    pole.deliver(&pending(revocation.clone()));
    pole.hear("depot", &SliceTalk::Offers(vec![crate::stock::offer(&revocation, false)]));
    assert_eq!(pole.revision(), 40);
    assert!((0..10).any(|_| pole.step_sends("depot", &SliceTalk::Want(vec![revocation.label.site]))));
    assert_eq!(pole.receive(revocation), next);
}

#[test]
fn only_a_few_are_kept_for_a_site_and_only_a_keeper_can_have_a_spare_kept() {
    let mut pole = Board::start("pole", Vec::new());
    (41..99).for_each(|revision| pole.deliver(&pending(sealed(THIEF, revision, &[]))));
    assert_eq!(pole.shelf.1.len(), 4);
    let mut other = Board::start("other", Vec::new());
    other.deliver(&Parcel { is_spare: true, ..sealed("keeper", 41, &[]).into() });
    assert_eq!(other.shelf.1, []);
}

#[test]
fn a_keeper_that_starts_delivers_a_change_for_other_sites_that_its_own_may_have_overtaken() {
    for (revision, has_begun) in [(5_000, true), (4_999, false), (40, true)] {
        let (own, mut other) = (sealed("keeper", 5_000, &[]), slice(revision, &[]));
        (other.label.site, other.label.hosts) = (id("other").home_site(), vec![id("other")]);
        let other = other.seal(|_| "keeper".into());
        let mut board = Board::start("pole", vec![own.clone()]);
        board.controller.publish(board.now, vec![own, other.clone()], true);
        assert_eq!(board.controller.stock.published_in_force(other.label.site).is_some(), has_begun, "{revision}");
    }
}
