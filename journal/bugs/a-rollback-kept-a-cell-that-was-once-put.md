# A rollback kept a cell that was once put

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A bad deploy happened to set a cell as a patch had long before. The rollback kept it.

**Cause.** The first fix of row A5 kept patches for good, with no dates.

**Fix.** Each patch's hashes follow its revision, and a rollback takes along only those after its target.

**Tests.** `an_added_rows_cells_are_guarded_and_a_rollback_takes_only_later_patches_along`. **Cost.** None.
