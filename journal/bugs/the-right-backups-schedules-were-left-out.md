# The right backup's schedules were left out after a wrong one was restored

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row U6 of the list of a79917ef. Monday's backup was restored by mistake, one device's rows were saved, and then Tuesday's was restored. Another device
went on following Monday's rows.

**The cause.** The keepers took their own rows to include the backup's if their last save was the later, unless they had begun from nothing.

**The fix.** If the backup's last save of a schedule is one that the keepers have never had, its rows go over theirs. The command lists the keepers' own saves of that
schedule, to be repeated.

To keep those saves where they overlap, each row would have to say which save it came from, and that is a new format. Keepers that have archived the first restore, after
some 500 more changes, still take the backup to be of their own past.

**Its test.** `the_right_backup_brings_its_rows_though_a_wrong_one_was_restored_and_added_to`.

**Its cost.** Overlapping rows that were saved between the two restores must be saved again. If an earlier build's log still has such a restore as an entry, replaying it
now brings the backup's rows.
