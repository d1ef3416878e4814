# A restart of the outstation lifts a confirmed stop

**How it showed.** One master wrote off to a stop point on each scan, and another gave the stop on a second point. The scans were refused until the outstation restarted. The next lifted the stop.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 1.

**Cause,** by reading. The only guard against a repeated off is in memory, and a stop is known by its operator, not its point.

**Fix.** An off lifts only the stop of its own point. That came with `2a212cb3`, for other bugs.

**Test.** The story `restart_of_the_outstation_lifts_a_confirmed_stop`, in `testbed/checks/bugs`.
