# A space before a number makes the historian ignore a ceiling

**How it showed.** With the row `f1, 1.03` the rules cut at 1.04 pu, and no alarm was raised.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. The historian parses ceilings and ratings without trimming them, and drops the error.

**Fix.** Not yet fixed.

**Test.** The story `ceiling_with_a_space_raises_no_alarm`, in `testbed/checks/bugs`.
