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

**Open.** `revision-forgotten-at-a-restart` escaped about 750 seeds. It lets a gateway write under an assignment that is older than its permit, which is still a bug. The search can hardly reach it:
a permit must arrive, and for 2 s no newer assignment, though both come through the same controllers. So `planted/run` has a test of the gateway catch it. What is left to try is a trial
that gives an area's poles and gateways old disks while its depots are down. The other half of that rule is now planted too, as `old-plan-served-after-a-restart`, and six of the first hundred seeds catch that.
