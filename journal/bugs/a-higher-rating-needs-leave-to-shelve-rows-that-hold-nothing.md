# A higher rating needs leave to shelve rows that hold nothing

**Found by** a tester (a model) who wrote none of the code, by reading a fix. Suggested rank: 3.

**How it showed.** With a market that dispatches all of the rating, `grid put inverter rated_kw=12 --yes` was refused unless it shelved `enrolled` and `dispatch`. The build before saved it.

**Cause,** by reading. `let_go` (`crates/control/keeper/src/job/releasing.rs`) compares the new bound with what other rules give, but not the old one, which was no tighter than those either.

**Fix.** A bound above 0 counts only if it was tighter than what the other rules always gave.

**Test.** The story `a_higher_rating_needs_leave_to_shelve_rows_that_hold_nothing`, in `testbed/checks/bugs`.
