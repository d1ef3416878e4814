# An upgrade left the grid in fail-safe

**How it showed.** All boards were restarted on a new build. Control did not come back until someone saved a change.

**Found by** a tester.

**Cause.** The new compiler made another plan of the same revision. Nobody takes a slice or an assignment that is no newer than the one that
it has, so old and new plans were left side by side. The form of stored slices had changed too, and its number had not.

**Fix.** A keeper hands out no plan whose lineage differs from the saved one. The leader saves such a plan as a revision of its own first.
The number of the stored form is raised.

**Cost.** A new kind of entry in the log, which older builds cannot read. An upgrade may add a line to the history.

**Test.** `the_plan_of_another_build_is_saved_as_a_revision_of_its_own_before_anyone_has_it`. The first case, on real processes, passes.
