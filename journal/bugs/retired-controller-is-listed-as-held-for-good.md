# After a restore, a retired controller was listed as held

**How it showed.** `status` listed `controller/p2` as a device that waits for its gateway.

**Found by** a tester (a model) who wrote none of the code, on `42d31898`.

**Cause.** Restored keepers took every row of the grid to have a gateway that had written.

**Fix.** Rows of `controller.csv` have none.

**Test.** `a_controller_that_is_retired_after_a_restore_is_no_device_to_be_held`, and the story `retired_controller_is_listed_as_held_for_good`.

**Cost.** None.
