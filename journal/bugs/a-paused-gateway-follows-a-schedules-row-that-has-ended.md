# A paused gateway followed a schedule's row that had ended

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Gateways were paused with their clocks while an envelope fell from 10 kW to 0. They woke 3 s after that, with right calendars, and saw that they had lost time. In most runs, up to two thirds of them then wrote 10 kW afresh, by rule, for under a second.

**Cause.** `do_chores` in `crates/edge/daemon/src/gateway/daemon.rs` reads the calendar once a second, and the gateway carries that on by its own clock. `allow_for_lost_time` in `crates/edge/gateway/src/timekeeping.rs` does not void it.

**Fix.** It is in [the entry on a woken gateway](a-woken-gateway-followed-an-ended-row.md).

**Test.** The story [`a_paused_gateway_follows_a_schedules_row_that_has_ended`](../../testbed/checks/bugs/tests/clocks/a_paused_gateway_follows_a_schedules_row_that_has_ended.py).
