# After the upgrade, a second `grid put` forgets the first

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Under `a79917ef` an inverter was derated to 2 kW with `grid put`. After the upgrade another put moved it. The rollback of an earlier deploy of the grid kept the move, gave it 5 kW again, and asked nothing.

**Cause.** That release marked a patch by a hash of its whole row, and `patches_lacking_from` in `keeper/src/job/undoing.rs` knows it only while the row is unchanged. A new patch marks only the cells that it changes.

**Fixed** [with three others of its kind](patches-were-forgotten.md), which has the fix and its cost. The story `upgrade_has_a_second_grid_put_forget_the_first` tests it.
