# A slow inverter loses its long lease when its gateway restarts

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`. Suggested rank: 2.

**How it showed.** Under `lease 60 s`, a clean restart of the gateway raised a model 704 inverter that answers in 200 ms from its cut of 0.5 kW to the fail-safe of 2 kW, for 2 s.

**Cause,** by reading. The gateway learns of the inverter's own timer only from the first whole poll (`Writer::judge`, `crates/edge/drivers/src/modbus/writer.rs`). If that takes over 2 s, `keeps_its_bequest` (`crates/edge/gateway/src/outputs/bequests.rs:84`) is false when the first write is due.

**Open.**

**Test.** The story `a_slow_inverter_loses_its_long_lease_when_its_gateway_restarts`, in `testbed/checks/bugs/tests/equipment`.
