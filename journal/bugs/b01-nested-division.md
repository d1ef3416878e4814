# B1: nested division hung every host and keeper

**How it showed.** `V / (1 + V / (1 + ...))`, thirty deep, passed `check`. Each host of its sites then hung until its watchdog ended it, and
the old program could not be put back.

**Found by** a review.

**Cause.** Working out bands visited each divisor twice, which doubled the work at each level. The test of a declared range did the same
with its operand.

**Fix.** Each operator now only returns the slacks of its operands, and cannot recurse. One place visits each operand, once.

**Cost.** None.

**Test.** `a_deep_formula_of_any_operator_is_held_in_good_time`. The first case, on real processes, passes.
