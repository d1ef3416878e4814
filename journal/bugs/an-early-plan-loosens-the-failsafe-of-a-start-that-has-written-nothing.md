# An early plan loosened the fail-safe of a start that had written nothing

**Found by** the fault search, in seed 309881020.

**How it showed.** A gateway restarted with a disk on which a second program's fail-safe was 0. The plan that lacks that program came 45 ms before an override that its manifest names, and the gateway wrote 1.5.
The same happens with a good disk and one program. An operator saves an override of at most 1.5, and then raises the fail-safe to 4. A gateway that has just restarted under a long lease, and gets the plan first, writes 4. No saved state allows that.

**Cause.** A plan that comes early may loosen nothing, so the output keeps the fail-safe of its last write. Under a short lease every start writes at once. One that leaves a long lease to the device has no write, and so had nothing to keep.

**Fix.** It keeps the fail-safe that it owes from its disk (`Port::serve`). My first idea was to count a leaving program's fail-safe in the output's own. That would have missed the case of one program, and kept the tighter value off the disk.

**Cost.** Such a start stays at the tighter fail-safe until its manifest is whole, as any other does.

**Tests.** `a_removal_that_comes_ahead_of_an_override_loosens_no_failsafe_after_a_restart` and `a_plan_that_comes_ahead_of_an_override_ends_the_last_starts_lease_in_no_looser_failsafe`. The seed passes too.
