# Saves that were made after going back a release vanished if one keeper had missed them

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row U5 of the list of a79917ef. Under the earlier release, two of three keepers saved a cap and a revocation. At the next upgrade the third founded the
era, and both were gone with no line in the history.

**The cause.** Each keeper chose between its own two logs, and the founding then compared their tips, which were of different histories.

**The fix.** A log that has set another aside goes ahead by a fixed number of eras, the same at each keeper. If operators go back a second time, both logs have that lead,
and [the later saves decide](../diverged-logs.md).

Raising each era just above the other log's was rejected. Keepers differ in that log too, so a shorter one could have come first.

**Its test.** `what_was_saved_under_the_earlier_release_lasts_though_one_keeper_missed_it_and_another_lost_its_disk`.

**Its cost.** None. The `SET ASIDE` lines are still those of the founder's own copy of the other log, which may lack the last changes before going back.
