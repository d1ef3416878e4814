# S16: a lost revocation of a retired board could not be repeated

**How it showed.** A pole was revoked and retired, and all keepers then lost their disks. `revoke` said that there was no
such controller, and after the next power cut no controller took its slice.

**Found by** a review.

**Cause.** Only names in the grid model in force could be revoked.

**Fix.** A name in any model that is kept can be revoked, and any name at all while the revisions show that a revocation is
missing. A name that is not in the model in force gets a warning.

**Cost.** None.

**Test.** `a_lost_revocation_can_be_repeated_though_its_board_has_been_retired`. The first case now passes.
