# A rollback lost a later patch

**Found by** a tester (a model) who wrote none of the code. It is part of row A5 of the list of `a79917ef`.

**How it showed.** An inverter that had been put at 2 kW went back to 5 when an earlier deploy was rolled back.

**Cause.** A patch is of bytes, so it reached only the deploys with the very model in force.

**Fix.** A rollback finds the patches that its model lacks, and applies them by key. If the result does not bind, it asks and goes back plainly, so it is never blocked.
It is logged as a deploy with a patch. Giving the old entry a new meaning would have changed what stored logs replay to.

**Tests.** `a_rollback_to_another_model_takes_later_patches_along_or_asks`. **Cost.** Such a rollback binds the grid once more, and is tried as a deploy is.
