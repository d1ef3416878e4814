# A restore took the keepers' own records out of the history

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row U9 of the list of a79917ef. Empty keepers that no controller told of the loss saved a deploy, a stop and a put as revisions 1 to 3. A restore
removed all three records, and the stop stayed in force.

**The cause.** It kept only the records whose revisions were above the backup's last.

**The fix.** It keeps each record that the backup lacks, and numbers it after the backup's if need be. No signature covers a revision. Records that such keepers have
already archived are still written over.

**Its test.** `keepers_keep_the_records_that_they_saved_under_the_backups_revisions`.

**Its cost.** Such a record has another revision than its operator was told.
