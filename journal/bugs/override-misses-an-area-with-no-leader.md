# An override missed an area that returned while there was no leader

A tester (a model) who wrote none of the code found it. The area was down at the save, and the keepers had all restarted since. Their boards handed it the plan, tags included, but not the override.

**Cause.** A keeper took nothing from its ledger until it had caught up, since its disk may be old. Its controller keeps slices on disk, and no overrides.

**Fix.** A keeper that has found no leader for 2 s spreads the overrides on its disk. No manifest names them yet, so only their upper bounds act, and any manifest that knows of a lift ends them.

**Cost.** With no leader, a keeper's old disk can bring a lifted upper bound back at a gateway that never heard of the lift.

**Test.** The story `an_override_misses_an_area_that_returns_with_no_leader`.
