# A slow inverter that obeys is listed as `DISOBEYS`

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`. Suggested rank: 3.

**How it showed.** An inverter behind a logger that measures seldom, with its input declared `fresh`, obeyed a cap at once. `status` listed it as `DISOBEYS` 30 s later.

**Cause,** by reading. `Session::poll` (`crates/edge/drivers/src/modbus/session.rs`) notes the power of every poll as new, before `Freshness` has dropped it. `Witness::has_long_exceeded` (`witness.rs`) then counts by the clock, and not by measurements.

**Open.**

**Test.** The story `a_slow_inverter_that_obeys_is_listed_as_disobeying`, in `testbed/checks/bugs/tests/equipment`.
