# A timer counted through a pause of three minutes

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** An inverter was to reconnect after 10 s of normal voltage, `afresh`. Its gateway was paused with its clock for 185 s, in which the voltage was high. It reconnected after 3 s of normal voltage. The gateway never noticed the pause, and ended no lease. After pauses of 20 s and 100 s it did notice.

**Cause.** A gateway learns that it has lost time only from a host that dates a datagram in its future (`check_the_time` in `crates/edge/gateway/src/timekeeping.rs`). Hosts forget it after 180 s (`FORGET` in `protocol/src/link/upkeep.rs`), and learn its clock afresh from the next handshake. That every host's clock has leapt is not taken as a sign.

**Fix.** It is in [the entry on a long pause](a-timer-counted-through-a-long-pause.md).

**Test.** The story [`a_timer_counts_through_a_pause_of_three_minutes`](../../testbed/checks/bugs/tests/clocks/a_timer_counts_through_a_pause_of_three_minutes.py).
