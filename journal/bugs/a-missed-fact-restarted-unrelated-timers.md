# A missed fact restarted timers that did not read it

**Found by** a tester (a model) who wrote none of the code, on real processes. It came of [an earlier fix](a-timer-missed-a-dip-that-facts-made.md).

**How it showed.** A fact that only another timer read was put and deleted while a gateway was cut off for 1.5 s. That gateway's overvoltage timers started again, and their cut came 9 s late.

**Cause.** One revision stood for all of a gateway's timers.

**Fix.** Hosts follow each timer apart, and name those that each earlier change touched (`Narrowing`).

**Tests.** `a_timer_runs_on_through_a_missed_fact_that_only_another_timer_reads`, and the story `a_missed_fact_restarts_unrelated_timers`.

**Cost.** An assignment has a byte or two for each timer that has been touched since the gateway last checked in. A gateway that changes site among the changes that it misses is told only of those at its new site.
