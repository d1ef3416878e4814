# A timed tag ended early after a keeper's clock had stood still

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A follower was paused with its clock for 20 s, and was elected before it heard the old leader again. A cap of 0 was put `--for 20s`. At the next change of leader it ended at once, after 2.3 s, and the inverter went to full power. An override's `--for` runs on the same clock.

**Cause.** `Clock::follow` in `crates/control/keeper/src/clock.rs` never goes back to a new leader's time that is before `last_set`, and an election does not compare clocks as `settle` does. So the leader dates the end on one clock, and its successor reads it on another.

**Fix.** A follower takes the time of each new term's leader, even if that is earlier. Whoever has that leader's entries has heard it, so the next leader reads an end on the clock that dated it.

**Cost.** Facts that were put before such a pause last longer by it.

The unit test is `a_follower_takes_a_new_leaders_time_though_that_is_earlier`.

**Test.** The story [`a_timed_tag_ends_early_after_a_keepers_clock_has_stood_still`](../../testbed/checks/bugs/tests/clocks/a_timed_tag_ends_early_after_a_keepers_clock_has_stood_still.py).
