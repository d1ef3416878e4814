# A client that restarts with new names has its power doubled, and then lost for good

Found by a tester (a model) who wrote none of the code.

**How it showed.** A client with one inverter of 4 kW restarted 2 s after a post, declared its point under new mRIDs, and posted at once. `power` was 8 kW. Once the old point had fallen silent, its later posts gave no `power` at all. Release 0.6.0 followed every post.

**Cause.** `is_renamed` (`crates/control/utility/src/telemetry.rs`) takes an old point for a new one only if the new one's first reading is over half a `post_s` later. That compares two times that never change, so the verdict stands for good: the two are summed, and then `is_missed` waits for the old one. The disk keeps both.

**Fix.** Open.

**Story.** [`a_client_that_restarts_with_new_names_loses_its_power_for_good`](../../testbed/checks/bugs/tests/readings/a_client_that_restarts_with_new_names_loses_its_power_for_good.py)
