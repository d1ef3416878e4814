# Two lost disks lost a save of a schedule unnoticed

**How it showed.** An envelope was lowered while one keeper was down, and the other two lost their disks. `status` was clean, and the next save put the old row back.

**Found by** a tester (a model) who wrote none of the code, on `bb6afd55`.

**Cause.** Only a restore compared the controllers' latest save with the keepers' own.

**Fix.** The leader always does, and has an alarm until the next save. It refuses nothing, since a controller's word has no seal, and to save again is the remedy.

**Test.** `a_save_that_only_controllers_have_is_an_alarm_until_the_next`, and the story `two_lost_disks_lose_a_schedule_unnoticed`.

**Cost.** A stolen controller can raise that alarm.
