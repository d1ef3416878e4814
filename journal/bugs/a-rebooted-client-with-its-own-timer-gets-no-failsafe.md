# A socket client with `own_timer` that restarts with its gateway gets no fail-safe

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`. Suggested rank: 1.

**How it showed.** Under `lease 10 min`, a board with a gateway and an `own_timer` client restarted before its link was back. The client was sent nothing, though it read back full power, so an inverter that had been cut ran at 5 kW.

**Cause,** by reading. `keeps_its_bequest` (`crates/edge/gateway/src/outputs/bequests.rs:84`) turns the fail-safe into `WriteIfVacant` for a whole lease from the start. The socket never finds a device vacant (`crates/edge/drivers/src/socket/client.rs`, `update`), and a client cannot say that it has no lease.

**Open.**

**Test.** The story `a_rebooted_client_with_its_own_timer_gets_no_failsafe`, in `testbed/checks/bugs/tests/equipment`.
