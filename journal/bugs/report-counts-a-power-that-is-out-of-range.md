# `report` counts the energy of a power that is outside its declared range

**How it showed.** A register read 0xffff for 2 s, under `kw: 0..10`. The report had 3.674 kWh, where 10 kW throughout would have been 0.035.

**Found by** a tester (a model) who wrote none of the code, on `a956b64f`. Suggested rank: 2.

**Cause,** by reading. A gateway tallies every sample, whatever range the program declares, and the historian uses the mean.

**Fix.** Open.

**Test.** The story `report_counts_a_power_that_is_out_of_range`, in `testbed/checks/bugs`.
