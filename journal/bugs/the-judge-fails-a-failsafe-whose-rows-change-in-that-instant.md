# The judge fails a fail-safe whose rows change in that instant

**Found by** [the fault search](../the-long-search.md), in seed 118500833.

**How it showed.** A gateway resumed from a pause. In one instant it wrote a fail-safe of 538, took its schedule's new rows, and wrote 279. `stale` failed the first write.

**Cause,** by its record. The judge seems to hold every write of an instant to the rows that the gateway has at its end.

**Fix.** None was tried.

**Test.** `known_issue_the_judge_passes_a_failsafe_whose_rows_change_in_that_instant`.
