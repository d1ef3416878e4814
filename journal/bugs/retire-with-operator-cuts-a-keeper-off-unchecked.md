# `rotate retire --operator` cuts a keeper off with no check

**How it showed.** It retired the keys with which two keepers answered, which not even `--force` allows. Nothing could then be saved.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 3.

**Cause,** by reading. The command skips its check for any name that is said to be an operator's, and the keepers guard only the leader's key.

**Fix.** Not yet fixed.

**Test.** The story `retire_with_operator_cuts_a_keeper_off_unchecked`, in `testbed/checks/bugs`.
