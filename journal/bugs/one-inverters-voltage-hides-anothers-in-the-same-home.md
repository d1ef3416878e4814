# One inverter's voltage hides another's in the same home

Found by a tester (a model) who wrote none of the code.

**How it showed.** A client posted 1.12 pu at one inverter's usage point, and then 1.0 pu at the other's. The home's `voltage` was 1.0, and it was told to export its whole rating. Release 0.6.0 does the same. Now such a home also has no voltage at all until its third round of posts.

**Cause.** `Meter::of` (`crates/control/utility/src/telemetry/meter.rs`) keeps the point only for an inverter's flows, so the last voltage replaces the other. Yet `lacks_a_twin` (`crates/control/utility/src/telemetry.rs`) counts the points of every kind of meter.

**Fix.** An inverter's voltage keeps its point, and the home's is the highest and the lowest of those that are current. Only flows wait for twins (`Meter::adds_up`).

**Cost.** After a client takes new names, its last voltage under the old ones counts for a post and a half.

**Test.** `a_voltage_is_the_highest_of_its_inverters_and_waits_for_none`, and the story.

**Story.** [`one_inverters_voltage_hides_anothers_in_the_same_home`](../../testbed/checks/bugs/tests/readings/one_inverters_voltage_hides_anothers_in_the_same_home.py)
