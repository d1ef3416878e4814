# Any new model forgot the patches

**Found by** a tester (a model) who wrote none of the code. It is part of row A5 of the list of `a79917ef`.

**How it showed.** A stale folder undid a `grid put` unasked, once another model had been deployed that kept the row.

**Cause.** The list of patches was emptied at each change of model. A test even expected that.

**Fix.** The list stays. An entry counts only while the model in force still has what it did.

**Tests.** `a_whole_model_that_would_undo_a_patch_needs_consent`. **Cost.** None.
