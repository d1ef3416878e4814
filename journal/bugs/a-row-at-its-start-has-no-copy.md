# A row at its start has no copy

A latch that is still at its start is lifted, if its gateway's disk is emptied while a deploy changes that start.

**How it showed.** A latch started at 1. While its board was replaced, a deploy made that 0, and only that board's inverter got full power.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A row that is at its start is given no copy.

**Fix.** Every row has a copy. Those at their starts are left out only if a permit would otherwise have no room for the rest.

**Tests.** The story `a_row_at_its_start_has_no_copy`, and `a_row_at_its_start_outlasts_its_disk_and_a_change_of_that_start`.

**Cost.** The keepers hold a row for each device and `kept` state, and each permit has all of its gateway's.
With 3,000 inverters at one gateway on standard links, the two permits of a copy came 0.5 to 0.75 s apart, where they had come 0.35 to 0.5 s apart.
