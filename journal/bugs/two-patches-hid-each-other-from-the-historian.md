# Two patches of the grid model hid each other from the historian

**How it showed.** While the historian was down, `grid put` moved an inverter, and another moved it back. All that it made in between was dropped. If the second was of another row, that energy went to the old feeder.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The keepers list only the last of several patches in a row, [so that patches do not use up the kept deploys](patches-used-up-the-kept-deploys.md). The historian counted that list to learn whether it had missed a model.

**Fix.** It also counts the patches in the history, back to the deploy before, up to 5,000 records.

**Cost.** It reads that many records after each deploy or patch.

**Test.** The story `two_grid_puts_hide_each_other_from_the_historian`, which failed before.
