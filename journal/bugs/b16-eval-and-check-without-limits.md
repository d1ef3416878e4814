# B16: `eval` took all memory, and `check` overflowed its stack

**How it showed.** A rule that paired every inverter with four others made `eval` abort. A chain of 9,000 views did the same to `check`.
(The third case of this row, a hang of `sim`, has its own entry.)

**Found by** a review.

**Cause.** The reference bounded only static recursion, and kept every member of every group. The search for running totals followed views
by recursion.

**Fix.** All that the reference derives before any reading is bounded, in rows looked at and in rows kept, and it stops at the first fault.
Groups keep running tallies. The search for running totals follows 100 views at most, which can only cost it a better plan.

**Cost.** A program beyond those limits is refused by `eval`, `test` and the inspector.

**Test.** `a_rule_that_pairs_too_many_rows_is_refused` and `a_long_chain_of_views_does_not_overflow_the_stack`. Both first cases pass.
