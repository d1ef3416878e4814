# One wild reading of power lets a later stop be confirmed at 4 kW

**How it showed.** A mapped register read 0xFFFFFFFF for half a second. A later stop was confirmed, while `watch` showed 4 kW.

**Found by** a tester (a model) who wrote none of the code, on `4b367692`. Suggested rank: 2.

**Cause,** by reading. With no rating, a device's size is the most that was ever read, and the tolerance is 2% of that.

**Fix.** With no rating, a device's size is what it last produced within its limit. The most that it has produced within its limit would not do, since a program may give a huge limit for none.

**Cost.** A large device with no rating, which was producing little, has a tolerance as low as 0.02 kW. Its meter's error can then keep it from confirming a stop.
A wild reading still counts if it is under the limit and is the very last before the stop.

**Test.** `a_wild_reading_does_not_make_a_device_larger`, and the story `one_wild_power_reading_confirms_every_later_stop`, in `testbed/checks/bugs`.
