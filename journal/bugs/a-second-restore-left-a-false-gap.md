# A second restore left a false gap in the history

**How it showed.** In seed 16,152 of the keepers' trials of restores, all the records before one point were archived at once, as if some were missing there. None was lost.

**Found by** those trials. Of seeds 120 to 20,119, only this one, 16,954 and 18,819 failed, all in this way, and all three pass with the fix. [The fix for late restores](late-restore-leaves-out-the-backups-whole-history.md) had brought it in.

**Cause.** A record that one restore had renumbered went back to its first revision, and the record after it still named the other.

**Fix.** Only a gap that the keepers' own history had stays one.

**Test.** `a_record_that_a_second_restore_moves_leaves_no_gap`.

**Cost.** None.
