# After going back a release, archived changes had no line, and were later called saved

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row U5 of the list of a79917ef. Of 1,411 changes that going back took out of force, 499 had no `SET ASIDE` line. Repeating one with its id printed
"Saved", and did nothing.

**The cause.** Both releases use one archive. The lines were made only from the other log's unarchived history, and its archived records stayed, under revisions that the
new log had leapt over.

**The fix.** The archived records get lines too, and are then removed from the archive. A keeper that did not join the logs itself removes them as it archives the record
of the leap.

**Its test.** `archived_changes_of_a_log_that_is_set_aside_are_listed_and_can_be_saved_again`.

**Its cost.** Those changes keep their operator and their words, but not their signatures. If the earlier release archives records too, after some 1,000 changes, it
writes over any with the same revisions, and those get no line.
