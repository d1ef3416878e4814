# A row at its start has no copy

**Open.** A latch that is still at its start is lifted, if its gateway's disk is emptied while a deploy changes that start.

**How it showed.** A latch started at 1. While its board was replaced, a deploy made that 0, and only that board's inverter got full power.

**Found by** a tester (a model) who wrote none of the code.

**Cause,** by the tester's reading. A row that is at its start is given no copy.

**Left to try.** Copy those too. Nothing has been tried.

**Test.** The story `a_row_at_its_start_has_no_copy`.
