# A former keeper's old log replaced all that was saved since a restore

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row U1 of the list of a79917ef. `keeper replace s3 s4` was run at some time. Later every keeper was lost, a backup was restored, and more was saved.
At the next power cut s3 founded the new era from the log that it had when it left, and the three keepers wrote that over their own. No disk had been harmed since the restore.

**The cause.** Logs were ordered by their tips: era, term and index. That is right within one history. Keepers with empty disks begin another history at era 1, so any log from before
may have the greater tip.

**The fix.** Within one history, a log has every change that a log with no greater tip knows to be committed. So a keeper with no leader now says which was the last such change,
with its date. A keeper that lacks it, in spite of its tip, knows that there are two histories. If its own is the abandoned one, it counts as an empty disk. A leader makes the same
check before it gives out a seat. [The design](../diverged-logs.md) says how the two are told apart, and what failed.

**Its tests.** `keeper/tests/cluster/divergence.rs` has the case, and random trials of backups, restores, moved seats, old disks and power cuts.

**Its cost.** About 15 bytes in each message between keepers that have no leader. No format has changed, and earlier builds ignore those bytes.
