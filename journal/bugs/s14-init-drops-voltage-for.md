# S14: `init`, run again, deleted a `voltage_for` that was set by hand

**How it showed.** After a device was added, a bus had no voltage, and its inverters failed safe for good.

**Found by** a review.

**Cause.** `init` could not tell what a person had set from what an earlier grid had given. It kept some settings always, and others never:
also `unit`, and whole entries.

**Fix.** It compares each file with what the last grid gave. Whatever differs was set by hand, and stays unless the new grid gives it.

**Cost.** A second run plans the gateways twice. A setting that is taken out of the grid now leaves the file too.

**Test.** `a_second_run_keeps_the_equipment_that_was_set_by_hand_and_drops_what_the_grid_no_longer_gives`. The first case, on real
processes, passes.
