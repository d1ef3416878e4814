# A patch was known only by its whole row

**Found by** a tester (a model) who wrote none of the code. It is part of row A5 of the list of `a79917ef`.

**How it showed.** After `grid delete inverter id=i5`, a stale folder whose file had gained a column brought i5 back unasked.

**Cause.** A patch was remembered as a hash of all its row's cells.

**Fix.** It is remembered by the keys that it added or removed, and by each cell that it changed, with names and numbers spelt one way. The stored list is still one of hashes, so its format is the same.

**Tests.** `a_patch_is_known_by_its_key_whatever_columns_and_deploys_come_between`. **Cost.** None.
