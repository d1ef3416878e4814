# An old disk and a former keeper undid a restore that had heard no controller

**How it showed.** The restore began below the lost revisions. At a power cut, one keeper came back with a disk from before the loss, and another was late. All that was saved since was gone.

**Found by** the keepers' random trials.

**Cause.** The two old disks founded an era, and its snapshot replaced the log of the one keeper that spoke against them.

**Fix.** They [wait until that keeper has heard its own majority](../diverged-logs.md#when-two-old-disks-agree), and give way if it has one.

**Test.** `an_old_disk_and_a_former_keeper_do_not_undo_a_restore_that_heard_no_controller`. The random trials no longer leave this case out.

**Cost.** No leader while two logs have diverged and the keeper that could decide is away.
