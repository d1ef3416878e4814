# A slow Modbus meter's change is dropped unless its sign of life moves in the same poll

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`. Suggested rank: 1.

**How it showed.** A logger stored its sign of life half a second before its voltage. The last report's voltage was dated as new, and 1.1 pu stood in the register for a whole period with the inverter at full power.

**Cause.** `MappedDevice::signs` (`crates/edge/drivers/src/map/mod.rs`) has only the `signs_of_life`, so `Freshness::date_poll` (`modbus/freshness.rs`) drops a poll in which only an input has changed. By reading, two reports with the same sign do the same.

**Fix.** A poll in which only an input has changed gives samples with the date of the last ones. So the new value counts at once, and for no longer than the signs of life vouch.

**Not chosen.** Counting every input as a sign of life is simpler. But an input may be a register that the gateway writes, or one that a logger fills in for a dead meter, and then frozen values would be believed for ever.
A change in `limit_kw` or in an output's own register is no news here, since a rule that steps from it would step again and again on one measurement.

**Left.** The last report's value still counts as new from when the sign moves until the new value is stored. The Rust test is `a_value_that_is_stored_after_its_sign_of_life_is_read_and_is_no_newer_for_that`.

**Test.** The story `a_slow_meters_change_is_dropped_unless_its_sign_of_life_moves_too`, in `testbed/checks/bugs/tests/equipment`.
