# A move overfilled a gateway's schedules

**Found by** a tester (a model) who wrote none of the code. It is part of row A7 of the list of `a79917ef`.

**How it showed.** Inverters with two weeks of envelopes were moved to one gateway, and stayed in fail-safe.

**Cause.** Sizes were checked only when rows were saved.

**Fix.** Every change of the grid model is checked too.

**Tests.** `neither_a_move_nor_a_save_that_frees_room_elsewhere_overfills_a_gateway`. **Cost.** The bundles of the sites that change are cut once more.
