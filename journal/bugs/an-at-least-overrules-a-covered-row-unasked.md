# An `--at-least` overrules a covered row unasked

**Found by** a tester (a model) who wrote none of the code, by reading it. Suggested rank: 1.

**How it showed.** A lasting row of `cap` held an inverter at 0, and a timed row of 4 kW covered that. `override --at-least 3` was saved with no question. When the timed row ended, `facts` showed the row of 0 in force, and the inverter ran at 3 kW. With no timed row the same command is refused. It takes no fault.

**Cause,** by reading. `Orders::model` (`crates/control/keeper/src/overrides/overruling.rs`) has only the rows that are in force. The end of a timed row cannot be refused, and `reach_of` looks ahead only to the end of timed switchings.

**Fix.** An override is judged against the facts in force, against those that are left when every timed row has ended, and against up to eight states in between in which one timed row uncovers another.

**Test.** The story `an_at_least_overrules_a_covered_row_unasked`, in `testbed/checks/bugs`.
