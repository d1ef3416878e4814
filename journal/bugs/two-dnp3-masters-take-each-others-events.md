# Two DNP3 masters take each other's events

**How it showed.** With one IP address and one DNP3 address, the first got three events and the second none, with no flag of overflow. The fix in `39b30e43` brought this in.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 2.

**Cause,** by reading. Live sessions share one queue, and either's confirmation empties it.

**Fix.** Not yet fixed.

**Test.** The story `two_dnp3_masters_take_each_others_events`, in `testbed/checks/bugs`.
