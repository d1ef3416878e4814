# C15: deploys on harsh links set off a storm, and a wrong value stood after the deadline

**How it showed.** After a burst of deploys the poles' links of 256 kbit/s overflowed, in 5 draws of 24. The test of it had been deleted when the rule that it tested was taken back.

**Found by** a review.

**Cause.** Only a node's own lateness was strain, so nothing held back on a full link. Each false alarm also kept a standby awake for 1.85 s, under every plan.

**Fix.** [Cheaper hedging](../cheap-hedging.md) made late datagrams strain a node, and let standbys sleep early, which cured these draws. [C8](c08-storms.md) added slow round trips, which show a full link
whichever way it is full.

**Cost.** None beyond those two entries'.

**Test.** `old_plans_fall_asleep_without_crowding_out_the_new_one` is back, with nine draws of each of its seeds, where it had one to four. The first case passes in 48 draws of 48.
