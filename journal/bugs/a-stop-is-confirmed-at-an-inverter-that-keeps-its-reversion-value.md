# A stop is confirmed at an inverter that keeps its reversion value

**Found by** a tester (a model) who wrote none of the code, while working out what [the check `stops`](../drawn-stops.md) may ask of disobedient equipment. Suggested rank: 1.

**How it showed.** A rule had cut a SunSpec model 704 inverter to 0, with its timer running towards the fail-safe of 1.5 kW. It then acknowledged writes and ignored them. `stop` said that every device had confirmed it, and when the timer ran out the inverter went to 1.5 kW. Under the default lease that was within a second.

**Cause,** by reading. `Witness::evidence` (`crates/edge/drivers/src/witness.rs`) goes by the limit and the power that are read after the write. Both were 0 already. What the inverter will revert to is no part of the evidence.

**Fix.** A reversion value that is read to be above the fail-safe contradicts the limit, as a power above it does.

**Cost.** None. That register was being read already. A running timer's reversion value could count as a `rival`.

**Test.** The story `a_stop_is_confirmed_at_an_inverter_that_keeps_its_reversion_value`, in `testbed/checks/bugs`.
