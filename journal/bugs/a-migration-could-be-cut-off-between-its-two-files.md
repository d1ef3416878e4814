# A migration could be cut off between its two files

**Found by** a reviewer (a model) who wrote none of the code, by reading it.

**How it showed.** With two logs that had parted, a crash after the migration's commit left the abandoned history in the archive, and raised no alarm.

**Cause.** The next start found today's format, and did not know that a trim was owed.

**Fix.** The migration's own transaction notes the trim, and each start finishes any that is noted. Trimming first would have lost the list of changes to save again.

**Cost.** A table that exists only until the trim is done.

**Test.** `a_migration_that_is_cut_off_before_it_trims_the_archive_is_finished_at_the_next_start`.
