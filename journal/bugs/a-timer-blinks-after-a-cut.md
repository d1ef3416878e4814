# A timer blinks after a cut

**Found by** a tester (a model) who wrote none of the code, on real processes.

**How it showed.** A gateway was cut off for 2.5 s or 6 s, with a voltage that stayed high. On its return, others' inverters had full power for up to 0.2 s.

**Cause.** Their timers had been set to 0, and the first answer was computed from that. The past that came with it then ended them again.

**Fix.** A timer that nobody has watched [is missing](a-deaf-area-lifted-the-cut-of-its-timer.md) until it has counted that past. With that alone the story still showed 0.11 s, since its timer is about as long as the past.
So one that had ended stays missing if it will end again within a lease.

**Tests.** `a_timer_that_nobody_could_watch_is_missing_until_it_counts_again`, and the story `a_timer_blinks_after_a_cut`.

**Cost.** The fail-safe of such an outage lasts up to 2 s longer. A timer of over about 5 s starts again, as the manual says.
