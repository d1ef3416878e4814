# A dropped state's copy comes back on an empty disk

An empty disk is given the old row of a `kept` state that was dropped and declared again while its gateway was away.

**How it showed.** The copy was 0, and the new declaration started at 1. The gateway came back with no disk, and its inverter got full power. Before the keepers had copies, it did not.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Only a gateway's word empties a copy.

**Fix.** [A copy says when its state was dropped](a-dropped-state-comes-back-at-a-gateway-that-was-down.md), and then stands for the starts. So does a word that was on its way at the deploy.

**Tests.** The story `a_dropped_states_copy_comes_back_on_an_empty_disk`, and `a_copy_from_before_its_state_was_dropped_says_so_though_it_is_declared_again_or_told_late`.

**Cost.** The keepers store one row for each declaration that has ever been dropped.
