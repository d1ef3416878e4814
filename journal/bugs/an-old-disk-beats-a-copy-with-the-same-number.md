# An old disk beats a copy with the same number

**Open.** An old disk lifts a latch that was reset and tripped again while no keeper led.

**How it showed.** With no leader a row went 1, 0, 1, and the disk was copied at 0. That copy was restored after a later permit, and the inverter got full power.

**Found by** a tester (a model) who wrote none of the code.

**Cause,** by the tester's reading. A row that is back at its copy's value is not told again, so the copy keeps its old number, and the old disk looks later.

**Left to try.** Tell every row that has changed on disk since the last word. Nothing has been tried.

**Test.** The story `an_old_disk_beats_a_copy_with_the_same_number`.
