# A restore of a large schedule brought withdrawn rows back

**Who found it.** A tester (a model) who wrote none of the code.

**How it showed.** Row U6 of the list of a79917ef. A device's 5,000 rows were withdrawn after a backup with over 8 MB of schedules. A restore on the running keepers
brought 2,187 of them back.

**The cause.** Rows that do not fit the restore's request follow as saves that fill empty spans. They were always sent, and a withdrawn span is an empty one.

**The fix.** `later_rows.rs` compares the two histories. It sends none to keepers that had the backup's last save of that schedule and have changed it since. Each part's
id says which it is, so a repeat sends only what an earlier try did not.

One request for the whole backup would need none of this. But it could have 256 MB of rows, and would hold up the stop in the log.

**Its test.** `a_restore_in_several_requests_brings_no_withdrawn_row_back`.

**Its cost.** To restore a backup that has schedules, the command reads the keepers' whole history.
