# Patches used up the deploys that are kept

**Found by** a tester (a model) who wrote none of the code. It is part of row A5 of the list of `a79917ef`.

**How it showed.** With a `grid put` after each deploy, `rollback` reached back 16 deploys and not 32.

**Cause.** The entry that dates a run of patches was counted.

**Fix.** It is not. A keeper whose snapshot an earlier release made may lack the oldest, so a rollback to one of those carries its own program and model.

**Tests.** `patches_use_up_none_of_the_deploys_that_are_kept`. **Cost.** None.
