# One wild reading of power lets a later stop be confirmed at 4 kW

**How it showed.** A mapped register read 0xFFFFFFFF for half a second. A later stop was confirmed, while `watch` showed 4 kW.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 2.

**Cause,** by reading. With no rating, a device's size is the most that was ever read, and the tolerance is 2% of that.

**Fix.** Not yet fixed.

**Test.** The story `one_wild_power_reading_confirms_every_later_stop`, in `testbed/checks/bugs`.
