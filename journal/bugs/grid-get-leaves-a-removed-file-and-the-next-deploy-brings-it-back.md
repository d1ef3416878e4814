# `grid get --replace` leaves a removed file, and the next deploy brings it back

**How it showed.** Another administrator had removed `exempt.csv`. The manual's `grid get`, `init` and `deploy` brought it back unasked, and a cap of 0 then left the inverter at 100 kW.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. `grid get` only writes files.

**Fix.** Not yet fixed.

**Test.** The story `grid_get_leaves_a_removed_file_and_the_next_deploy_brings_it_back`, in `testbed/checks/bugs`.
