# A space before a number makes the historian ignore a ceiling

**How it showed.** With the row `f1, 1.03` the rules cut at 1.04 pu, and no alarm was raised.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. The historian parses ceilings and ratings without trimming them, and drops the error.

**Fix.** The historian, and the keepers' sums by feeder, trim a ceiling or a rating as the language does.

**Test.** `a_ceiling_may_have_spaces_around_it`, and the story `ceiling_with_a_space_raises_no_alarm`, in `testbed/checks/bugs`.
