# Going back a release after a move lifts the moved device's latch

**How it showed.** An inverter tripped under `ca7f9eb1`. After the upgrade it was moved, with its latch. On going back it got 100 kW.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 2.

**Cause,** by reading. The earlier log has no record of the move, so nobody hands the state back. Each gateway drops the rows of a device that it neither has nor holds.

**Fix.** The part of the state file that the earlier release reads keeps each state that the gateway had at the upgrade, with its last row there. [A trip at the new gateway](going-back-loses-a-trip-at-the-new-gateway.md) is another bug.

**Test.** `the_release_that_a_gateway_came_from_finds_its_states_though_their_device_has_left_since`, and the story `going_back_after_a_move_lifts_the_moved_devices_latch`.

**Cost.** A few rows in the file, for as long as the copy `state.format-N` is there.
