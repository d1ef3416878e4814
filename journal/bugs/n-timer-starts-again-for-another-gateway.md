# A timer that had ended started again for a gateway that it did not need

**How it showed.** Voltages were optional, and `for N s` on their peak was true. One voltage rose, the gateway of the one that had been high before died, and an operator saved an unrelated fact within 2 s.
The timer started again, so a cut was lifted for its whole time. A sweep of such faults in the simulator then showed a plainer case: the restart of any gateway with an optional reading in the atom did the same, though another reading was high throughout.

**Found by** a tester, and the sweep.

**Cause.** The hosts of a new plan have never heard a gateway that is dead, so it is silent in all of their past. They showed a dip before the rise, and since [a new plan's dips count](n-timer-misses-dips.md), the timer believed it.
And a gateway's past reached back only to its start. Nothing could be concluded of the time before, and the earlier answers of a calm scope end up to 1.4 s sooner, so the timer had a gap that nobody had seen.

**Fix.** A gateway that has just started shows its readings as missing until then, and frames say when that was (`Frame::restarted`). No new spell counts from before it, since those readings may have counted.
A part that has the gateway's last frame from its earlier start lets that stand in the past, as it does for a gateway that has been given up. And a timer takes no dip from a new plan that is from before a restart, or from before
its answers lost a gateway that they still lack. Such a dip counts if the gateway returns and the past still shows it.

**Cost.** Each frame has a byte more. If a threshold is raised within 3.3 s of a gateway's death or restart in the same scope, the timer keeps its time over the old threshold, as it does when that was crossed earlier.
A dip in an optional reading that its gateway crashed before sending is not seen, just as if the gateway had stayed dead. A required reading is missing in a restart, which is a dip as before.

**Test.** `a_timer_runs_on_when_a_fact_is_saved_just_after_a_gateway_has_died`, `a_timer_runs_on_when_a_gateway_restarts_whose_optional_reading_it_does_not_need`,
`a_timer_runs_on_when_a_gateway_restarts_just_after_another_reading_has_taken_over` and `a_timer_on_an_absence_counts_nothing_from_before_a_gateway_restarted`. Of 600 draws of the sweep, 167 lifted a cut, and 10 of those still do, as do 5 of 300 new draws.
On real processes the fact lifted the cut in 4 rounds of 4, and now in none. Nor does a restart, which a tester had found as well.

**What the fix broke.** A timer [goes on after a dip that younger readings do not show](n-timer-misses-dips.md). If the gateway whose reading made the dip restarted just afterwards, its past no longer showed it, and a timer on that reading's absence
was true again at once, in 17 draws of 600. No dip is now forgiven by a past that reaches back beyond a restart: `a_timer_does_not_forgive_a_dip_that_a_restarted_gateway_has_forgotten`.

**Open.** In each that is left, one reading took over from another less than 2 s before that one's gateway failed, and the answer then came from a host that never had its last frame: after a failover, or as the gateway returned to a standby or a new plan. The timer counts from the rise.
The dip that such a host shows is either in a time that no earlier answer has covered, or comes just as a gateway returns, which is how a real dip is told late. Ignoring it would end timers early, so that was not tried.
Having the answer say which gateways its host has never heard would settle the second case, and has not been tried either. In the first, no living node may have the readings.
`a_timer_runs_on_when_a_gateway_and_its_pole_die_just_after_another_reading_has_taken_over` is expected to fail.
