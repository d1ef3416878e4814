# Outputs failed safe until a slow meter reported

**Found by** a tester (a model) who wrote none of the code. It is row T9 of the list of `d9c0dde5`.

**How it showed.** After a deploy, a move, a save or a restart, outputs whose readings were all present and in date had their fail-safes until the scope's slow meters had each reported again. Beside a timer on a feeder, they did so 83% of the time.
A driver could not send a report from before a reboot, since its time was negative.

**Cause.** Each guard of order asked for readings that were taken after some event. A scope with such a timer has frames with the usual lease, and its samples were given that too.

**Fix.** The guards go by [`as_of`](../a-samples-times.md). In a watched scope a frame is dated as of its making, and says apart from that when its setpoints' leases must end. The socket takes a negative `taken`.

**Cost.** As [for timers](a-timer-waited-for-slow-meters.md).

**Tests.** `no_deploy_waits_for_slow_meters`, `no_restart_waits_for_slow_meters`, `a_timer_counts_through_slow_samples_and_makes_none_go_missing`, and five of the row's six stories.

**Still open.** `a_save_turns_a_blink_into_a_long_lapse`. Its six lapses were all 1.07 to 1.34 s. Four are now 0.5 to 0.7 s, and two are still 1.3 s. The first may be the doubt that follows a gateway's start. The last was not traced.
