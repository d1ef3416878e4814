# A paused gateway raised a limit on a reading older than its `fresh`

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** Under `fresh 8 s`, a gateway was paused with its clock for 14 s, and its meter died. The gateway saw that it had lost time and ended its leases. It then granted full power for 6 s more, on a sample that was up to 20.7 s old. With `fresh 11 min` that would go on for minutes.

**Cause.** `allow_for_lost_time` in `crates/edge/gateway/src/timekeeping.rs` leaves the samples alone, and only refuses answers dated before `lost_before`. A held sample is dated as if it were new (`shelf_life.rs`, `date`), so it passes.

**Fix.** It is in [the entry on old samples](an-old-sample-acted-as-a-new-one.md).

**Test.** The story [`a_paused_gateway_raises_a_limit_on_a_reading_older_than_its_fresh`](../../testbed/checks/bugs/tests/clocks/a_paused_gateway_raises_a_limit_on_a_reading_older_than_its_fresh.py).
