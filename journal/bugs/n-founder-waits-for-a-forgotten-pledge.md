# A founder waited up to 9 s for a pledge that an old disk had forgotten

**How it showed.** Seed 26011742 missed promise 1 by 0.6 s, on and off as the edge's timing changed. Gateways had restarted, and had no permit for 6 s after the last keeper was back.

**Found by** the fault search, and traced by logging each keeper's standing at every tick.

**Cause.** A keeper pledged itself to a founder, restarted with a disk from before that, and pledged again as another incarnation. The founder rightly counts only one that answers both rounds as the same.
But it noticed a lost pledge only if the keeper's disk remembered the era, so it waited for its own timeout of 5 to 9 s.

**Fix.** A second pledge from another incarnation shows that the first is lost, and the founder calls for pledges afresh, to a later era. It did that at the timeout anyway, so what is counted has not changed.

**Test.** `a_keeper_that_restarts_with_an_old_disk_amid_a_founding_does_not_hold_up_saves`. Without the fix, 6 of its 90 cases take 6.3 to 9.7 s to save. With it none takes over 5 s.
