# S3: a deleted row was back after a rollback

**How it showed.** A row of the grid model was deleted, and deleted again under a model that lacked it. A rollback brought it
back.

**Found by** a review.

**Cause.** A delete was remembered only if the model in force had the row. Otherwise it erased all that had been done to that
key.

**Fix.** Every delete is remembered, also of a fact that the program in force does not declare, and a later put does not
erase it.

**Cost.** The ledger keeps some tens of bytes for each key that was ever deleted. A key that was put and deleted also hides
that row of a later grid model, until it is put again.

**Test.** `a_delete_outlasts_a_rollback_though_the_grid_model_lacked_the_row_at_the_time`, and the plain model. The first
case now passes.
