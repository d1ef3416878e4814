# T8: planted bugs no longer applied, and two seeds failed by the rig's own fault

**How it showed.** Some patches of `testbed/checks/planted` did not apply. Seeds 3702699 and 3735366 broke promise 4 through a disk that the scenario had not harmed.

**Found by** a review.

**Cause.** The code had moved under the patches. A gateway that a fault named twice kept that fault's damage for its next restart, which
[has been mended](../boot-records.md).

**Fix.** All 21 patches apply, and they are hunted from seed 20,000,000. Five are new: a relapse on harsh links, a state whose command lapses in the middle
of a lull, a `hold` output that is written again, an old address, and a clock that has lost time.

**Cost.** None.

**Test.** Both seeds pass. Twenty of the bugs were each caught within 66 seeds. That was with one build which had all of them behind switches, and not
with `planted/run` itself.

**Since.** `revision-forgotten-at-a-restart` escaped about 750 seeds. It let a gateway write under an assignment that was older than its permit. That is still a bug, and
`a_host_with_an_old_slice_does_not_take_the_revision_back` fails with it. But the search can hardly reach it: a permit must arrive, and for 2 s no newer assignment, though both come through the same
controllers. The patch now plants the other half of that rule, so that a gateway takes answers under the plan on its old disk. Six of the first hundred seeds catch that.
