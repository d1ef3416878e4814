# A lost change that is saved again after a restore is called saved, and does nothing

**How it showed.** The keepers lost their logs and kept their archives. After the restore and the next trim, `put cap ... kw=0 --id wo-12` printed "Saved" with its old revision, and the limit stayed 100.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. Any archived record below the start of the history counts as this log's.

**Fix.** Each record names the one before it. Whatever that chain leaps over is moved from the archive to `history.set-aside`, since it may be the only copy. That replaces a special
case for going back a release, and also mends an archive that an earlier build has left so.

**Test.** `the_records_of_lost_changes_are_set_aside_once_the_history_has_leapt_over_them`, and the story `change_saved_again_after_a_restore_is_called_saved_and_does_nothing`.

**Cost.** The archive is read through again when that happens.
