# A test failed when a pole served its site in the very microsecond in which it woke

**How it showed.** `a_pole_that_wakes_from_a_pause` failed at `df55f7d`, and passed again when other changes moved its timing.

**Found by** CI.

**Cause.** The test was wrong, and the system right. The pole is paused from second 2 to second 6, and the test asked that it serve again only after 6. At that commit its socket had held all that came meanwhile, in 4 draws of 12.
So on waking it had its children's newest frames, and over device links that take no time its answer was written at exactly 6. That answer had readings 200 ms younger than the standby's, kept every promise, and
the site did not change hands again. It has not been seen in 150 draws of later code.

**Fix.** The test now asks that the pole serve no sooner than second 6, in whole microseconds.

**Cost.** None.

**Test.** That one.
