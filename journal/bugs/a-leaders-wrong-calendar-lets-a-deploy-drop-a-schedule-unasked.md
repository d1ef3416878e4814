# A leader's wrong calendar let a deploy drop a schedule unasked

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** The leader's calendar was a day ahead. A deploy that no longer read tonight's saved envelope of 0 kW printed one line about that, and was saved with no question. With right calendars it is refused without `--yes`.

**Cause.** `guard_schedules` in `crates/control/keeper/src/desk/schedules/guarding.rs` judges which rows have ended by the leader's calendar alone. A save of rows asks the operator's too.

**Fix.** Each change carries the time by its operator's calendar, and [nothing has ended unless both calendars say so](../two-calendars.md).

**Test.** The story [`a_leaders_wrong_calendar_lets_a_deploy_drop_a_schedule_unasked`](../../testbed/checks/bugs/tests/clocks/a_leaders_wrong_calendar_lets_a_deploy_drop_a_schedule_unasked.py).
