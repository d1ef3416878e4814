# Under a long lease, a blip on a link has SCADA clear an over-voltage that the rules still act on

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`. Suggested rank: 1.

**How it showed.** Under `lease 10 min`, the link of the gateway with the over-voltage broke for a few seconds. SCADA and `watch` showed the indication as off and the peak as 1.0 pu, valid and not in doubt, while the feeder was still cut for 1.08 pu.

**Cause,** by reading. A silent gateway's `optional` readings are in doubt only for the constant `LIVING_FOR` (`crates/edge/controller/src/inspect/gathering.rs:27`), and then count as missing (`crates/control/inspect/src/readings.rs:90`). Its hosts count them by the lease.

**Open.**

**Test.** The story `scada_clears_an_over_voltage_in_a_blip_under_a_long_lease`, in `testbed/checks/bugs/tests/equipment`.
