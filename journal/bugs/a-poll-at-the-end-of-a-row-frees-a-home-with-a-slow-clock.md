# A poll at the end of a row frees a home with a slow clock

Found by a tester (a model) who wrote none of the code.

**How it showed.** In seed 37 of the check `homes`, `py20305` cancelled a control that had left the list just before its end by the client's clock, and went to its default. A client that is 4 s slow, of the 5 that are allowed, exported 1.5 kW for 3.4 s between adjoining rows of 0 and 0.1 kW.

**Cause.** `Controls::poll` (`crates/control/sep2/src/controls.rs`) unlists a control at its end by the server's clock, with no room for `clock_error_s`. And `unleased` (`controls/timeline.rs`) leaves the next one's start where it is.

**Fix.** If a control has ended within `clock_error_s` of a poll, the row that has begun is given a start that the slowest clock has passed, as a lease's control is.

**Cost.** That row's control is replaced once.

**Story.** [`a_poll_at_the_end_of_a_row_frees_a_home_with_a_slow_clock`](../../testbed/checks/bugs/tests/connectors/a_poll_at_the_end_of_a_row_frees_a_home_with_a_slow_clock.py)
