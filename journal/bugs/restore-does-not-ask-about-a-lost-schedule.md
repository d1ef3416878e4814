# A restore asked nothing if only schedules were lost

**How it showed.** An envelope was lowered from 50 to 2 kW after the backup. The restore asked nothing, and the next save, for another device, put 50 kW back.

**Found by** a tester (a model) who wrote none of the code, on `42d31898`.

**Cause.** The keepers judged a loss by slices, and a save of a schedule makes none.

**Fix.** The controllers that are asked before a restore also tell their latest save. To ask whenever a backup has schedules would have stopped scripts that lose nothing.
Controllers keep bundles only in memory, which was [another bug](a-lost-schedule-goes-unnoticed-once-controllers-restart.md).

**Test.** `a_restore_is_not_saved_unasked_if_a_controller_has_a_later_save_than_the_backup`, and the story `restore_does_not_ask_about_a_lost_schedule`.

**Cost.** Such a restore needs `--yes`. So may one after a loss whose rows take several requests.
