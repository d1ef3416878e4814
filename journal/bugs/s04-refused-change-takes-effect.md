# S4: a change that was refused took effect

**How it showed.** The leader's disk said at the sync that it was full. The command said "Refused", and after a restart the
change was in force.

**Found by** a review.

**Cause.** "No room" was taken for proof that the record was not on the disk.

**Fix.** Any failed write makes the outcome of its changes unknown. The special case is gone.

**Cost.** The one change that is under way when the leader's disk fills is now unknown, where it was refused.

**Test.** `a_change_whose_sync_failed_is_unknown_since_it_may_be_on_the_disk`, and failed syncs in the random trials. The
first case now passes.
