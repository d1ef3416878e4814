# Restoring every keeper can silently undo an operator's revocation

**How it showed.** A backup was made, an operator was revoked, and all the keepers were restored. No alarm was raised, and the revoked profile shut an inverter.
If a gateway's disk was then emptied too, its versions fell.

**Found by** a tester.

**Cause.** A loss is noticed only when a controller or gateway shows a later revision than the keepers have, and a change that alters no slice reaches none.
Promises 3 and 4 assume that one keeper's disk at most is old, but the loss should not be silent.

**Fix.** Every saved change but a shadow's now reaches a controller that is not a keeper. If a plan has no such slice of its own revision, the smallest slice of each of
three areas is given that revision, and is otherwise the same (`witnesses.rs` in the compiler). That covers the revocation of an operator, a `release`, a fact that
changes nothing, and a deploy that changes only a comment. Restored keepers then report the loss, take no fact, and say that operators must be revoked again.

That left a revoked administrator able to deploy. So each slice now carries the revocations of operators as of its revision, as the administrators signed them. The slice that shows
a loss brings them back, keepers pass them on with the revision that they have seen, and the leader logs them before it judges any change (`recalling.rs`). One that no administrator signed, or a revoked one did, is not believed.

Permits are numbered by the keepers' log, so a gateway that lost its disk as well could repeat versions. A new era now skips four places in the log for each second since its founder's disk was written, up to 30 days' worth.
A tester used the numbers up with 89 such starts, so no leap now goes past place 400 million (`calendars_that_leap_at_every_start_do_not_use_the_numbers_up`).

**What cannot be mended.** Restored keepers cannot tell a backup from a power cut until a controller shows them a later slice. If none that has a slice from after the revocation can be reached, nothing that they hear knows of it.
Likewise only a calendar can say how long they were away. Numbers can repeat if the boards have none, if every disk is empty, or if the lost log had used more places than are skipped. All this is beyond promises 3 and 4.

**Cost.** The revocation of an operator and a `release` now wait for a compile, as a fact does, unless the leader has no plan. A change that alters nothing sends out three slices, and new
assignments to their gateways. No part restarts. Each revocation of an operator adds about 100 bytes to every later slice, and the first about 400. The ledger and the keepers' messages have a new last field,
which is absent when it is empty, and the log has a new kind of entry. A revocation that an earlier build saved is in no slice. Versions leap after a power cut to all the keepers.

**Test.** `keepers_that_are_all_restored_notice_the_loss_of_a_change_that_alters_no_part`. The keepers' bench used to suppose that controllers see the revision of every plan. They now see only those on its slices.
Then `a_revoked_administrator_stays_revoked_though_every_keeper_is_restored`, `a_lost_revocation_comes_back_through_any_one_keeper_and_goes_out_again_in_later_slices`,
`no_revocation_comes_back_from_a_slice_unless_an_administrator_who_is_not_revoked_has_signed_it` and `numbers_rise_though_every_keeper_is_restored_from_a_backup`.

**Since.** A tester restored the keepers while the poles were off, and revoked another operator under the lost revision. Both changes had the same witnesses, so [no fork](n-restored-keepers-reuse-a-revision.md) showed.
The witnesses of a revocation are now drawn by the operator's name (`the_revocations_of_two_operators_have_different_slices`). With five sites two changes still draw the same three one time in ten, and with a hundred hardly ever.
To rule that out, each slice would have to bear a hash of the change, which was not tried.
