# B8: the historian forgot who was revoked when it restarted

**How it showed.** It restarted while no keeper answered, and a revoked operator acknowledged its alarms.

**Found by** a review.

**Cause.** The list was only in memory, began empty, and was replaced by that of whichever keeper answered last, even one that was behind.

**Fix.** The list is on disk. The leader's replaces it, and any other keeper can only add to it. The historian asks the keepers before it opens its port. With no list it admits nobody until the leader has given it one.

**Cost.** With no leader a start takes 4 s longer. A historian with a new folder shows nobody anything until it has heard from the keepers.

**Test.** `a_revocation_is_remembered_and_until_the_leader_is_heard_nobody_is_admitted`. `historian_forgets_who_is_revoked` says OK.
