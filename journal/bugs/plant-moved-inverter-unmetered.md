# `poletop plant` did not meter a moved inverter

**How it showed.** After a `grid put` the inverter was controlled, and its energy was in no report. This is part of row H10.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`.

**Cause.** Each gateway sampled only the devices that some grid of the scenario gave it.

**Fix.** In a plant that runs without end, a gateway also samples whatever its assignment names.

**Test.** The story `plant_moved_inverter_unmetered`, in `testbed/checks/bugs`.
