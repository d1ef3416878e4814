# A restart beside a silent inverter failed the feeder safe

**How it showed.** A gateway with one silent `optional` input was restarted at once. Another gateway's inverter failed safe for up to 0.8 s, in 9 tries of 10.

**Found by** a tester (a model) who wrote none of the code, on `c3c58f1a`. [Awaiting readings after a start](../known-to-be-alive.md) brought it in.

**Cause.** The gateway held all its readings back for 1.5 s, in case that sensor was only slow.

**Fix.** It keeps on its disk which sensors are silent, and waits only for the others (`gateway/src/silences.rs`). A shorter wait would have let a slow meter's cut lift again.

**Test.** The story `a_restart_beside_a_silent_inverter_fails_the_feeder_safe`, and `a_gateway_that_starts_holds_no_frame_back_for_a_meter_that_was_already_silent`.

**Cost.** A write to the disk when a sensor falls silent, four at once and then one in five minutes, and another when it returns.

**Not cured.** If the disk is empty, or the sensor dies with the restart, the fail-safe still comes. An old disk may call a living sensor silent, and its first reading is then not waited for.
