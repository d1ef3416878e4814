# After a loss and one deploy, the nightly backup replaced the only whole one

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row U3 of the list of a79917ef. Every keeper's disk was lost, and an administrator deployed to have control meanwhile. `poletop backup` then replaced the only file that had the
facts and the history.

**The cause.** The guard was the keepers' alarm of a loss, which any deploy ends. The command looked only at the first line of the file that it replaced.

**The fix.** The command reads the old backup, and replaces it only if the new one has each of its signed changes. That also covers a restore of an older backup, going back a release, and a loss that nobody noticed.
It no longer replaces a backup of another cluster or of a later release. One with a wrong checksum is still replaced, since nothing can be restored from it.

Keeping the alarm until a restore would have left a cluster that has no backup unable ever to make one.

**Its test.** `a_backup_is_replaced_only_by_one_that_has_all_its_changes`.

**Its cost.** Each backup reads the one before. After a loss the nightly job exits with 1 until that file is restored or moved.
