# B13: a recursion with values was said to fit, and swamped its board

**How it showed.** Each bus learned the voltage of every bus joined to it. `explain` said 16% of a core, and the inverters were in fail-safe
79% of the time.

**Found by** a review.

**Cause.** The cost model took each step of a cycle to run twice. A step runs again whenever a new row reaches it.

**Fix.** It is taken to run half as many times as its cell has rows, or its cycle has steps if that is fewer. Such a program is now refused
unless the operator insists.

**Cost.** Such programs are refused. The engine is no faster at them.

**Test.** `a_recursion_that_passes_many_values_along_a_long_line_is_too_much_for_a_board`. The first case is now refused.
