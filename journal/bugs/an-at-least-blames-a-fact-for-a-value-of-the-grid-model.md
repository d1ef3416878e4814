# An `--at-least` blames a fact for a value of the grid model

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A rule gave `min(K, 100 * (G - V))`, where `K` is a rating and `G` a fact. Under `--at-least 3`, `grid put inverter id=i1 kw=2` was refused with "the fact `gain` holds at 2". The 2 is the rating, which another rule gives with no fact. `--yes` passes it.

**Cause,** by reading. Since [an earlier fix](at-least-beats-a-cap-that-is-combined-with-a-reading.md), a fact holds a device if the ceiling of a rule that reads it is below the `at_least`. Nothing asks which term set that ceiling.

**Fix.** None was tried. It costs a needless question, and no wrong setpoint.

**Test.** `known_issue_an_at_least_needs_no_leave_for_a_value_of_the_grid_model`.
