# `report` counts the energy of a power that is outside its declared range

**How it showed.** A register read 0xffff for 2 s, under `kw: 0..10`. The report had 3.674 kWh, where 10 kW throughout would have been 0.035.

**Found by** a tester (a model) who wrote none of the code, on `a956b64f`. Suggested rank: 2.

**Cause,** by reading. A gateway tallies every sample, whatever range the program declares, and the historian uses the mean.

**Fix.** A gateway sums up samples that are out of their range apart from the rest, and the historian takes no energy from such a part. Their seconds are not metered. A far-out voltage is still in the minute's extremes.

**Cost.** Where the gateway does not know the range, since it is of an earlier release or no rule reads the power, the whole minute is not metered.

**Test.** `samples_that_are_out_of_their_range_are_summed_apart`, `a_power_that_is_out_of_its_declared_range_is_not_metered`, and the story `report_counts_a_power_that_is_out_of_range`, in `testbed/checks/bugs`.
