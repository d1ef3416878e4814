# A restore on keepers with a fast calendar ended a day's tag

**Found by** a tester (a model) who wrote none of the code. Suggested rank: 1.

**How it showed.** Seconds after a backup, it was restored on spares whose calendars were two days fast. A tag and an override of 24 h ended at once, unasked, and the inverters went to full power.

**Cause,** by reading. Both ages in `recovery` (`crates/control/keeper/src/job/restoring.rs`) end at the new leader's calendar. The operator's is a witness only at the backup.

**Fix.** Each change carries the time by its operator's calendar, and [nothing has ended unless both calendars say so](../two-calendars.md).

**Test.** The story `a_restore_ends_a_days_tag_if_the_new_keepers_calendars_are_fast`, in `testbed/checks/bugs`.
