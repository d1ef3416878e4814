# A model 704 inverter that restarts with its gateway is left at full power under a long lease

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`. Suggested rank: 1.

**How it showed.** Under `lease 10 min`, an inverter and its gateway restarted before the link was back. The inverter came up with its limit on, at 100% and with no timer, and the gateway read that and wrote no fail-safe.

**Cause,** by reading. `keeps_its_bequest` (`crates/edge/gateway/src/outputs/bequests.rs:84`) asks only whether the device has a timer. `is_vacant` (`crates/edge/drivers/src/sunspec/control/mod.rs`) looks only at `Ena`. Nothing checks that the timer is set, or that the value and the reversion value are those that were left.

**Open.**

**Test.** The story `an_inverter_that_restarts_with_its_gateway_is_left_at_full_power`, in `testbed/checks/bugs/tests/equipment`.
