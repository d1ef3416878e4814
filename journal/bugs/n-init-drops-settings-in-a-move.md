# `init` dropped what was set by hand when a device moved to another gateway

**How it showed.** An inverter's `nominal_v` and `revert_s` were in no file afterwards. The same tester saw that the gateway's systemd unit closed its folder to the group that may use its socket.

**Found by** a tester.

**Cause.** `init` looked for a device's settings only in the same gateway's old file.

**Fix.** It first reads the entries of devices that leave a gateway, and carries their settings over. The unit's folder has the mode 0750.

The first form of that wiped an entry which had been made ready by hand at the new gateway, as a tester showed. Such an entry now stays, and what the device brings fills its gaps.
Only the file of a gateway that the last grid did not have is taken to be out of date.

**Cost.** The gateway's group can read its state file, though not its key.

**Test.** `what_was_set_by_hand_follows_a_device_to_another_gateway`, and for testers' later cases `what_was_set_by_hand_follows_a_device_back_to_a_gateway_that_the_grid_had_dropped` and `what_was_set_by_hand_at_a_new_gateway_stays_when_the_device_comes`. The unit has no test.
