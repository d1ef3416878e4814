# A timer missed a dip that two facts made

**Found by** a tester (a model) who wrote none of the code, on real processes.

**How it showed.** A fact made an atom false, and was deleted 1.1 s later. A gateway that was cut off meanwhile ended its timer of 8 s only 2.7 s after that.

**Cause.** A timer compared the atoms of the plans that had commanded it, and those were equal. The same held if the gateway had the assignment in between, and no answer under it.

**Fix.** Each host follows the atoms of each gateway's timers from slice to slice (`controller/src/atoms.rs`). With an assignment it names the last earlier revision that could have made one false.
A gateway that missed that revision, or had it and was never answered under it, starts its running timers again with the new plan.

**Test.** `a_timer_counts_from_a_dip_that_facts_made_while_its_gateway_was_cut_off`.

**Cost.** A byte with each assignment. At first [unrelated timers started again too](a-missed-fact-restarted-unrelated-timers.md).

**Not chosen.** Starting again after any missed assignment would let a stream of unrelated facts starve a timer. Putting the revision into the atom's digest would start every timer again whenever the keepers begin a new lineage, as at a revocation.

**Left.** A host that has restarted since, or that never ran that slice, cannot tell.
