# E6: a gateway and its area lost their disks, and it looked like a first start

**How it showed.** The gateway began again at its first version.

**Found by** a review, and the outside check.

**Cause.** A host with an empty disk cannot tell that it has forgotten, so it answered that there had been no start.

**Fix.** Permits: see [E4](e04-lost-disk-repeats-versions.md).

**Cost.** As for E4.

**Test.** `versions_and_revisions_rise_whatever_disks_are_harmed_but_the_keepers` in the simulator. The first cases now pass.
