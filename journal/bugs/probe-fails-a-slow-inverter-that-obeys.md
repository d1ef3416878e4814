# `probe --try-limit` says that a slow inverter does not hold a limit that it holds

**How it showed.** An inverter with model 123 answered in 300 ms, and held the limit throughout. The verdict was "it acknowledges the limit, but does not hold it". One run at 100 ms gave the same.

**Found by** a tester (a model) who wrote none of the code, on `a956b64f`. Suggested rank: 3.

**Cause,** by reading. A step succeeds only if it needs no write. Each takes so long that the reversion timer is due again at the next.

**Fix.** A limit with a timer is held once it is shown and its switch has been written, even if the timer is due again. A limit that is rounded counts too.

**Tests.** `a_slow_inverter_passes_its_trial`, and the story `probe_fails_a_slow_inverter_that_obeys`, in `testbed/checks/bugs`.

**Cost.** None.
