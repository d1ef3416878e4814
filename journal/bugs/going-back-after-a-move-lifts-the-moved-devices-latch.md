# Going back a release after a move lifts the moved device's latch

**How it showed.** An inverter tripped under `ca7f9eb1`. After the upgrade it was moved, with its latch. On going back it got 100 kW.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. The earlier log has no record of the move, so nobody hands the state back. Each gateway drops the rows of a device that it neither has nor holds.

**Fix.** Not yet fixed.

**Test.** The story `going_back_after_a_move_lifts_the_moved_devices_latch`, in `testbed/checks/bugs`.
