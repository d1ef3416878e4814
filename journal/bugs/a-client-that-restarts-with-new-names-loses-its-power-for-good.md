# A client that restarts with new names has its power doubled, and then lost for good

Found by a tester (a model) who wrote none of the code.

**How it showed.** A client with one inverter of 4 kW restarted 2 s after a post, declared its point under new mRIDs, and posted at once. `power` was 8 kW. Once the old point had fallen silent, its later posts gave no `power` at all. Release 0.6.0 followed every post.

**Cause.** `is_renamed` (`crates/control/utility/src/telemetry.rs`) takes an old point for a new one only if the new one's first reading is over half a `post_s` later. That compares two times that never change, so the verdict stands for good: the two are summed, and then `is_missed` waits for the old one. The disk keeps both.

**Fix.** The rule goes by the order of posts, and no longer by their dates. A point that has not been posted since a twin was declared is that twin, until it is posted again. Each reading bears a digest of the points that were declared as it came. A count would not do, since it stops growing at 64.

**Cost.** If a client declares its second inverter only after it has posted the first, `power` lacks the first until that is posted again. Nothing is confirmed for a post and a half.

**Test.** `a_point_is_renamed_however_soon_and_is_a_second_inverter_once_it_is_posted_again`, and the story.

**Story.** [`a_client_that_restarts_with_new_names_loses_its_power_for_good`](../../testbed/checks/bugs/tests/readings/a_client_that_restarts_with_new_names_loses_its_power_for_good.py)
