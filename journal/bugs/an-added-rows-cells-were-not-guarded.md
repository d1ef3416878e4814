# An added row's cells were not guarded

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A model that had the key of a row which `grid put` had added, with other cells, replaced it unasked.

**Cause.** The first fix of row A5 remembered an added row by its key alone.

**Fix.** Its cells are remembered too.

**Tests.** `an_added_rows_cells_are_guarded_and_a_rollback_takes_only_later_patches_along`. **Cost.** The 1,000 hashes that are kept cover fewer added rows.
