# A gateway that was back from a restart took a timer's end back

**Found by** a new sweep of [an old case](n-timer-starts-again-for-another-gateway.md), which is row K14 of the list of `a79917ef`.

**How it showed.** Two `optional` voltages were high in turn, with no gap, and the first one's gateway restarted. In 15 draws of 240 the cut was lifted as that gateway returned.

**Cause.** A host of a new plan never had the gateway's last frame, and so shows a dip before the second rise. A timer ignores that while the gateway is missing, and believed it once that was back. But a gateway that has restarted has nothing to say of that time.

**Fix.** A gateway's return takes no end back for a dip from before a restart.

**Test.** `a_timer_runs_on_when_a_gateway_is_back_from_a_restart_just_after_a_fact`.

**Cost.** If another gateway returns just then with a real dip from before that restart, a timer that has ended stays so.

**Open.** Four draws still lift the cut. In each the second reading rose 0.3 s or less before the restart, so no answer had yet covered it. `known_issue_a_timer_runs_on_when_a_gateway_restarts_before_the_reading_that_took_over_is_heard` shows that.

What was left open here was taken up by [missing timers](../missing-timers.md), which also renamed its tests.
