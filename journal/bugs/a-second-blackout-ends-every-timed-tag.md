# A second blackout ended every timed tag

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A cap of 0 and an override were each given `--for 8h`. The keepers lost power and ran for a while with calendars that had not been set, in 1970. They lost power again, and started with right calendars. Both ended at once, 8 h early, and the inverters went to full power.

**Cause.** `Clock::mark` in `crates/control/keeper/src/clock.rs` writes an unset calendar to the disk, and `Clock::new` takes all that has been gained since for time off. A gateway distrusts a calendar from before 2025, and a keeper does not.

**Fix.** A mark from before 2025 counts no time. A calendar that has gone back at a start is not written down either, since some boards begin at the date of their build: the last sound one is carried on in its place, until it catches up. So the second start counts just the two outages.

**Cost.** If a calendar was really ahead and is corrected while the keepers are off, later outages count for nothing until they add up to that error. Facts then last longer.

The unit test is `a_calendar_that_was_not_set_counts_no_time`.

**Test.** The story [`a_second_blackout_ends_every_timed_tag`](../../testbed/checks/bugs/tests/clocks/a_second_blackout_ends_every_timed_tag.py).
