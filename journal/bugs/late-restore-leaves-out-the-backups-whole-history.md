# A late restore leaves out the backup's whole history

**How it showed.** After a loss and a stopgap deploy, 1,100 changes were saved. The restore exited with 0, and `history` had none of the backup's records.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. Once the keepers' own history has been trimmed, any lower revision counts as archived.

**Fix.** Not yet fixed.

**Test.** The story `late_restore_leaves_out_the_backups_whole_history`, in `testbed/checks/bugs`.
