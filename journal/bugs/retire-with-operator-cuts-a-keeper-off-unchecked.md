# `rotate retire --operator` cuts a keeper off with no check

**How it showed.** It retired the keys with which two keepers answered, which not even `--force` allows. Nothing could then be saved.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 3.

**Cause,** by reading. The command skips its check for any name that is said to be an operator's, and the keepers guard only the leader's key.

**Fix.** `--operator` only allows a name that no node has. A node of that name is checked as ever.

**Test.** A case in `sunspec/keys.rs`, and the story `retire_with_operator_cuts_a_keeper_off_unchecked`.

**Cost.** Retiring an operator's key asks the nodes first.
