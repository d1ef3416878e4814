# E20: a deploy that changed a timer wrote the fail-safe to its whole scope

**How it showed.** `for 30 s` became `for 20 s`, nothing failed, and every device had its fail-safe for a moment.

**Found by** a review.

**Cause.** A gateway dropped the old plan's states with the new assignment, so to the old plan, which was still serving, they were
missing.

**Fix.** A state that is dropped, or whose columns change, stays for the plans from before that assignment, and goes on obeying
them. It is no longer saved.

**Cost.** None.

**Test.** `a_plan_that_is_still_serving_keeps_the_states_that_a_deploy_has_dropped`. The first case now passes.
