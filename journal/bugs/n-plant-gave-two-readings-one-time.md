# The judge found phantom setpoints where the plant had given two readings the same time

**How it showed.** In the seeds 26007300 and 26012711 the first setpoints differed from the reference in the third digit, with no fault.

**Found by** the fault search.

**Cause.** The fault was the plant's. A device that a deploy moves is wired to both gateways, and once in 200 they sample it at the same instants. Each got its own noise, and the judge, which knows a reading by its time, took the other gateway's.

**Fix.** Two samples of one instant are the same. The judge is unchanged.

**Cost.** None.

**Test.** `seeds_that_once_had_two_readings_with_one_time`.
