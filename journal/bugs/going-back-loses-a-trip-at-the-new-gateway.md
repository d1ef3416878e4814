# Going back a release lost a trip at a moved device's new gateway

**How it showed.** After an upgrade from `ca7f9eb1`, an inverter was moved, and tripped at its new gateway. On going back it was its old gateway's again, and got 100 kW.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The earlier release's log has no record of the move, so it reads the row from the old gateway's disk, which never had the trip.

**Fix.** The keepers now [have each row](a-gateways-old-or-empty-disk-lifts-a-tripped-latch.md). A gateway asks them after the devices that have left it since its upgrade, and stores their rows where the earlier release reads.
Writing the rows into the earlier log instead fell on paper: that release would take them again with every permit.

**Tests.** The story `going_back_loses_a_trip_at_the_moved_devices_new_gateway`, and `a_device_that_has_left_since_an_upgrade_is_followed_for_the_earlier_release`.

**Cost.** Such a gateway asks for one second in three, until its `state.format-N` is deleted and it restarts. That adds to the log only when a row has changed. A gateway that is off learns nothing.
