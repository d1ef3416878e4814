# Catching up still fails on busy cores

**Open.** **Found by** the project's own stories, played beside a build and the simulated tests.

**How it showed.** `an_area_that_returns_closes_tagged_switches` closed one tagged switch, and `a_lift_overtakes_the_schedule_that_was_saved_before_it` gave 8 kW for 0.05 s. Both had passed since their fixes.

**Cause.** It has not been traced. A gateway waits for its hosts to catch up for only a second or two, which a busy machine may use up.

`an_area_in_failsafe_returns_and_runs_under_a_stop` then closed a tagged switch with only other stories beside it, so load may not be the whole cause.
Three more stories that rest on the same wait are open again too, though they have not shown.
