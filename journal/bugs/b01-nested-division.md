# B1: nested division hung every host and keeper

**How it showed.** `V / (1 + V / (1 + ...))`, thirty deep, passed `check`. Each host of its sites then hung until its watchdog ended it, and
the old program could not be put back.

**Found by** a review.

**Cause.** Working out bands visited each divisor twice, which doubled the work at each level. The test of a declared range did the same
with its operand.

**Fix.** Each operator now only returns the slacks of its operands, and cannot recurse. One place visits each operand, once.

Random formulas then showed that the bands still took time in proportion to a formula's size times its depth, which the cost model does not predict: each level worked
out its operands' values afresh. Each node is now worked out once. The bands are the same as before. Only square roots that are nested in each other still cost their depth, which is 48 at most.

**Cost.** None.

**Test.** `a_deep_formula_of_any_operator_is_held_in_good_time` and `a_random_program_of_deep_and_wide_formulas_is_refused_or_runs_in_about_its_predicted_time`. The first case, on real processes, passes.
