# A dropped state's copy comes back on an empty disk

**Open.** An empty disk is given the old row of a `kept` state that was dropped and declared again while its gateway was away.

**How it showed.** The copy was 0, and the new declaration started at 1. The gateway came back with no disk, and its inverter got full power. Before the keepers had copies, it did not.

**Found by** a tester (a model) who wrote none of the code.

**Cause,** by the tester's reading. Only a gateway's word empties a copy.

**Left to try.** Have the keepers empty it when a deploy drops the state. Nothing has been tried.

**Test.** The story `a_dropped_states_copy_comes_back_on_an_empty_disk`.
