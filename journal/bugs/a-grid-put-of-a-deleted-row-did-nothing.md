# A `grid put` of a fact's row that had been deleted did nothing

**How it showed.** After `delete ceiling feeder=f1`, `grid put ceiling feeder=f1 pu=1.02` was saved, and no such row was in force.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** A delete hides the row with its key in every later grid model, so that a stale folder cannot bring it back. A lasting put hides it too, and outlasts a `grid delete`.

**Fix.** A patch that would have no effect for those reasons is refused, and the error names the command that does it. To have it forget the delete would need a new kind of entry, which a79917ef would skip after going back.

**Test.** `a_patch_of_a_facts_row_is_refused_if_an_operators_delete_or_put_would_hide_it`. **Cost.** A patch of a fact's file reads that whole file.
