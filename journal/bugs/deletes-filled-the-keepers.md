# Deleted rows filled the keepers for good

**Found by** a tester (a model) who wrote none of the code, on release 0.6.0. After 24,000 deletes and a blackout, keepers with 48 MB changed leader ten times a second, and no gateway got a permit.

**Cause.** A delete is remembered, so that a deploy or a rollback does not bring the grid model's row back. Each was kept for ever, and none was checked for room. After a restart no keeper could be sent the log.

**Fix.** Every 256 revisions the keepers forget all but the latest 1,000 deletes, and those that some kept grid model could need. That is judged generously: the fact's file has each cell of the key somewhere. It goes by the revision, so every keeper forgets the same, with no new entry. A store that is full already heals at its next multiple of 256.
A delete with a key of over 1 kB that ends no row is weighed like a put.

**Options.** To forget such a delete at once was simpler. But the next put of its row waits for it to begin, so that a latch sees the gap, and a grid model that is deployed the same day may have the row.

**Cost.** A row comes back if it was deleted over 1,000 deletes ago, no kept grid model had it, and a new one does.

**What is left.** Lifted overrides still take some bytes each for ever, and each retired key is in every slice.

**Tests.** `deletes_are_forgotten_unless_a_grid_model_has_their_rows`, and the heavy story `deletes_overfill_the_keepers_and_no_leader_follows_a_blackout`.
