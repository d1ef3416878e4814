# A slow Modbus meter's change is dropped unless its sign of life moves in the same poll

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`. Suggested rank: 1.

**How it showed.** A logger stored its sign of life half a second before its voltage. The last report's voltage was dated as new, and 1.1 pu stood in the register for a whole period with the inverter at full power.

**Cause,** by reading. `MappedDevice::signs` (`crates/edge/drivers/src/map/mod.rs`) has only the `signs_of_life`, so `Freshness::date_poll` (`modbus/freshness.rs`) drops a poll in which only an input has changed. By reading, two reports with the same sign do the same.

**Open.**

**Test.** The story `a_slow_meters_change_is_dropped_unless_its_sign_of_life_moves_too`, in `testbed/checks/bugs/tests/equipment`.
