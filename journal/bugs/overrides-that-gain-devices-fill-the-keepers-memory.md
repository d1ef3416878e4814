# Overrides that gain devices fill the keepers' memory

**How it showed.** Overrides were given on a small feeder, and 8,000 inverters were then switched to it. A crew's override was refused, and after a restart no lift could be saved.

**Found by** a tester (a model) who wrote none of the code, on `69d6cc7b`. Suggested rank: 2.

**Cause,** by reading. A change of grid is judged as if the overrides stayed as they were, and the pieces that follow it are not judged.

**Fix.** Not yet fixed.

**Test.** The story `overrides_that_gain_devices_fill_the_keepers_memory`, in `testbed/checks/bugs`.
