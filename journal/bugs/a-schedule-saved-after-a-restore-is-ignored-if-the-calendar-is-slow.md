# A schedule that was saved after a restore was ignored, since the keepers' calendar was slow

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** An envelope was raised to 9 kW after the backup. Every keeper was lost, and the new boards' calendars were two days slow. After the restore, an envelope of 2 kW was saved with `--yes`, and the command exited with 0. The gateway stayed at 9 kW. `status` said that the next save or `--clear` would end that, and neither did.

**Cause.** A save is numbered by the leader's calendar, in `judge_schedule` of `crates/control/keeper/src/desk/schedules/saving.rs` and `Schedules::after`. It is not raised above `save_seen`, the number that the controllers have told of, so they keep the lost save until the calendar passes it.

**Fix.** A save's number is raised above the highest that any controller has told of. That is held below the year 3000, so that a stolen controller cannot use the numbers up.

**Cost.** None.

**Test.** The story `a_schedule_saved_after_a_restore_is_ignored_if_the_calendar_is_slow`.
