# After two restores, a rollback gave an older program than the one named

**How it showed.** The story `rollback_after_two_restores_deploys_another_program_than_the_one_named` failed again once each program had its own editions (b77ee8a3). Empty keepers are restored from a backup of revision 1, and then from one of revision 3. `rollback 2` put revision 1's program in force.

**Cause.** A restore merged the two lists of deploys by revision, but took only those of the backup's editions that were older than the keepers' first. Editions 2 and 3 lie between the keepers' 1 and their first restore, so they were lost, and deploy 2 was left with edition 1.

**Fix.** The editions are interleaved. A plain union would not do: a program that only one history had deployed or removed would carry over into the other's revisions. So at each deploy, every program gets what it had in that deploy's history. `after_two_restores_a_rollback_gives_the_program_of_the_revision_named` tests that with named programs.

**Still open, from reading the code and not reproduced.** If empty keepers take a deploy before they hear from any controller, it may have a revision that the backup also used. A restore then renumbers its record but not the deploy, so a rollback to either number can give the other's program. And a restore whose backup has the later deploy keeps none of the keepers' own deploys, though `history` lists them. Both are older than the editions.
