# A staggered row that is withdrawn holds the real client for good

Found by a tester (a model) who wrote none of the code.

**How it showed.** In seed 111 of the check `homes`, a home kept a row's value after its control was cancelled. In the story, it has 1 kW under a new fail-safe of 0.5 kW, 50 s after the row was withdrawn and past its end.

**Cause.** `staggered` (`crates/control/utility/src/driver/ahead.rs`) gives a lone row a `randomizeStart`. When such a control is cancelled, `py20305` sets a timer to wind it down, skips that since it is cancelled, and takes no default meanwhile. The server could delay a lone row itself, as it does those that adjoin.

**Fix.** A staggered control that is withdrawn as it runs is superseded by one at the default's values, for the rest of its time. To delay every row at the server would be simpler, but the conformance procedures ask for `randomizeStart`.

**Cost.** One more control.

**Story.** [`a_staggered_row_that_is_withdrawn_holds_the_real_client_for_good`](../../testbed/checks/bugs/tests/connectors/a_staggered_row_that_is_withdrawn_holds_the_real_client_for_good.py)
