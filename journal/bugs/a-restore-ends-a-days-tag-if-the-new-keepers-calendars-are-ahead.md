# A restore ends a day's tag if the new keepers' calendars are ahead

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** A restore on keepers whose calendars are ahead ends 24 h tags and overrides at once, unasked, and the inverters go to full power.

**Cause,** by that engineer's account. `recovery` in `crates/control/keeper/src/job/restoring.rs` takes the present from the new leader's calendar alone.

**Fix.** Each change carries the time by its operator's calendar, and [nothing has ended unless both calendars say so](../two-calendars.md).

**Test.** The story [`a_restore_ends_a_days_tag_if_the_new_keepers_calendars_are_ahead`](../../testbed/checks/bugs/tests/restoring/a_restore_ends_a_days_tag_if_the_new_keepers_calendars_are_ahead.py).
