# After two restores, a rollback gave an older program than the one named

**How it showed.** The story `rollback_after_two_restores_deploys_another_program_than_the_one_named` failed again once each program had its own editions (b77ee8a3). Empty keepers are restored from a backup of revision 1, and then from one of revision 3. `rollback 2` put revision 1's program in force.

**Cause.** A restore merged the two lists of deploys by revision, but took only those of the backup's editions that were older than the keepers' first. Editions 2 and 3 lie between the keepers' 1 and their first restore, so they were lost, and deploy 2 was left with edition 1.

**Fix.** The editions are interleaved. A plain union would not do: a program that only one history had deployed or removed would carry over into the other's revisions. So at each deploy, every program gets what it had in that deploy's history. `after_two_restores_a_rollback_gives_the_program_of_the_revision_named` tests that with named programs.

## Two deploys with one revision

This was found by reading that code. Empty keepers that hear from no controller number their deploys from 1 again. A restore moved their records to after the backup's, but not the deploys, so a rollback to either number could give the other's program.
And if the backup had the later deploy, the keepers' own were dropped, though `history` listed them. A rollback to one of those silently gave the backup's last program.

Deploys and editions now move with their records, and both histories' deploys are always kept. The tests are `a_rollback_gives_the_program_that_the_history_lists…` and `a_restore_keeps_the_keepers_own_deploys…`.
