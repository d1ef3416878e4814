# Overrides that gain devices fill the keepers' memory

**How it showed.** Overrides were given on a small feeder, and 8,000 inverters were then switched to it. A crew's override was refused, and after a restart no lift could be saved.

**Found by** a tester (a model) who wrote none of the code, on `69d6cc7b`. Suggested rank: 2.

**Cause,** by reading. A change of grid is judged as if the overrides stayed as they were, and the pieces that follow it are not judged.

**Fix.** The job that judges a deploy is given each override's rows, and weighs the pieces that the new grid would add. The leader charges the deploy for those. A rollback is charged only for what is beyond the present size, since devices that return are covered already. Refusing the pieces afterwards was rejected: a device would then join a row and not be bounded.

**Tests.** `a_change_of_grid_is_charged_for_the_devices_that_overrides_gain_by_it`, and the story `overrides_that_gain_devices_fill_the_keepers_memory`, in `testbed/checks/bugs`.

**Cost.** While an override on rows is in force, a deploy reads the old grid and the new once more. A rollback can now be refused for memory.
