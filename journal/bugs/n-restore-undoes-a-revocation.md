# Restoring every keeper can silently undo an operator's revocation

**How it showed.** A backup was made, an operator was revoked, and all the keepers were restored. No alarm was raised, and the revoked profile shut an inverter.
If a gateway's disk was then emptied too, its versions fell.

**Found by** a tester.

**Cause.** A loss is noticed only when a controller or gateway shows a later revision than the keepers have, and a change that alters no slice reaches none.
Promises 3 and 4 assume that one keeper's disk at most is old, but the loss should not be silent.

**Fix.** Every saved change but a shadow's now reaches a controller that is not a keeper. If a plan has no such slice of its own revision, the smallest slice of each of
three areas is given that revision, and is otherwise the same (`witnesses.rs` in the compiler). That covers the revocation of an operator, a `release`, a fact that
changes nothing, and a deploy that changes only a comment. Restored keepers then report the loss, take no fact, and say that operators must be revoked again.

**Open.** The revocation itself does not come back from the slices. A controller cannot tell a revoked administrator's signature from another's, so such a one could then shut all the others out.
A revoked administrator can therefore still deploy after a restore, until revoked again, but the history and the alarms show the loss. Permits are numbered by the keepers' log,
so a gateway that loses its disk as well can still repeat versions. Both are beyond promises 3 and 4, and the second is silent if nothing at all was saved after the backup.
`known_issue_a_revoked_administrator_stays_revoked_though_every_keeper_is_restored` and `known_issue_numbers_rise_though_every_keeper_is_restored_from_a_backup` show them. Left to try: a leap in the permits' numbers after a loss.

**Cost.** The revocation of an operator and a `release` now wait for a compile, as a fact does, unless the leader has no plan. A change that alters nothing sends out three slices, and new
assignments to their gateways. No part restarts.

**Test.** `keepers_that_are_all_restored_notice_the_loss_of_a_change_that_alters_no_part`. The keepers' bench used to suppose that controllers see the revision of every plan. They now see only those on its slices.

**Since.** A tester restored the keepers while the poles were off, and revoked another operator under the lost revision. Both changes had the same witnesses, so [no fork](n-restored-keepers-reuse-a-revision.md) showed.
The witnesses of a revocation are now drawn by the operator's name (`the_revocations_of_two_operators_have_different_slices`). With five sites two changes still draw the same three one time in ten, and with a hundred hardly ever.
To rule that out, each slice would have to bear a hash of the change, which was not tried.
