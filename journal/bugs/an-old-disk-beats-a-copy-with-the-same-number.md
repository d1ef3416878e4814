# An old disk beats a copy with the same number

An old disk lifts a latch that was reset and tripped again while no keeper led.

**How it showed.** With no leader a row went 1, 0, 1, and the disk was copied at 0. That copy was restored after a later permit, and the inverter got full power.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A row that is back at its copy's value is not told again, so the copy keeps its old number, and the old disk looks later.

**Fix.** A row is told whenever the disk has had another since its last word. A start cannot know of that, so it tells every row.
A mark beside each row would spare that word, but would change the gateway's format.

**Tests.** The story `an_old_disk_beats_a_copy_with_the_same_number`, and `a_row_that_is_back_at_its_copy_still_beats_a_disk_from_in_between`.

**Cost.** Each start of a gateway with `kept` states takes a second permit, and one more entry of the log with all its rows.
That waits 5 s, so that after a blackout it holds up nobody's first permit.
