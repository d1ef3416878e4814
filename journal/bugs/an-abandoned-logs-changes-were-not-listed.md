# An abandoned log's changes were not listed

**Found by** reading the keepers' random trials against what they were to show.

**How it showed.** A keeper came back with a disk from before a restore. Its log was [rightly abandoned](../diverged-logs.md), but it had the only copy of a saved change, and was replaced in silence.

**Cause.** Only going back a release listed what it set aside.

**Fix.** Whenever a keeper's log is replaced, each saved change that the new one lacks gets a line `SET ASIDE` in the history. A former keeper that has no seat keeps its disk, and lists nothing until it has one.
Nor is a change listed whose revision the keepers have already archived.

**Tests.** `an_old_disk_and_a_former_keeper_do_not_undo_a_restore_that_heard_no_controller`, and the trials beside it. **Cost.** A revision for each line.
