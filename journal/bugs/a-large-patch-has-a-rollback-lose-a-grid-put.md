# A large patch has a rollback lose a `grid put`

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** An inverter was derated to 2 kW with `grid put`, and a `grid patch` added 250 others. The rollback of an earlier deploy of the grid gave it 5 kW again, with no question. After a patch of 100 it kept its 2 kW.

**Cause.** The keepers remember only the last 1,000 marks of patches (`PATCHED_ROWS_KEPT` in `keeper/src/ledger/content.rs`), and an added row has one for each cell and one for its key. `job/undoing.rs` takes a change with no mark for a deploy's.

**Fixed** [with three others of its kind](patches-were-forgotten.md), which has the fix and its cost. The story `a_large_patch_has_a_rollback_lose_a_grid_put` tests it.
