# A state that got no commands was reported as a sound reading

**Found by** a tester (a model) who wrote none of the code, on real processes.

**How it showed.** A feeder's timer had ended, and held every inverter at 0. Its gateway then could send but not receive. After 2.8 s all had full power, by rule, at 1.2 pu, for as long as the fault lasted.
So it was while another gateway was in a crash loop: the healthy gateways' timers never began to count.

**Cause.** A timer that nobody has watched for 3 s starts again, and its gateway went on reporting that 0. In the crash loop every answer lacked the living, so the command to count was withheld, and the limit on the frozen timer was renewed as harmless.
A latch that cannot be tripped is the same case.

**Fix.** A state is *tended* by each command that it is free to follow, and by a withheld one that would not have moved it. After 3 s with none it is missing, so what requires it fails safe, as when its gateway is dead.
It comes back with the first command that is not withheld.

**Tests.** The stories `a_deaf_timer_gateway_lifts_the_feeders_cut`, `a_crash_looping_gateway_stops_the_others_timers` and `a_deaf_gateway_and_a_save_stop_the_others_latches`, and `a_required_state_is_missing_while_no_command_reaches_it`.

**Cost.** After an outage of over 3 s, outputs that require a state wait one more round of their scope.

**What was rejected.** Making an `optional` state missing too: after any outage of its hosts, the first answer would then do without a tripped latch. It keeps its row, which may be out of date.
And letting any command that would not move it bring a state back: a missing timer's own command is `failsafe`, so it would come and go every 3 s.

A second tester (a model) broke the first form, which counted a command as it was computed. An old plan's commands then tended a state that discarded them, and so did the fail-safes of a site that had lost its parent.

**What is left.** A gateway in a crash loop counts as alive, so outputs that could depend on its `optional` readings fail safe when they would change. Dead, it would cost them nothing.

**Later.** That left [a whole area that is deaf](a-deaf-area-lifted-the-cut-of-its-timer.md).
