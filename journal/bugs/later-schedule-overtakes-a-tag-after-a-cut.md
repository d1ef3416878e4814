# A later schedule overtakes a tag after a cut

**How it showed.** While an area was cut off from the keepers, an inverter at 0 was tagged, and then its schedule was raised. On the area's return it had 5 kW for about a second, after four cuts of four. With no cut it had that for 0.45 s while its pole was dead, and for 1.25 s while another gateway was. The deletion of a tag likewise overtook a lower schedule, for about 10 ms.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** By reading: rows and slices travel and take effect apart. Only a lift waits for the changes that were saved before it.

**Fix.** A bundle is sealed with the revision of its site's slice. A gateway takes its booklet only once it has that assignment, so its fail-safes are those of the tag. From then on, a plan that the assignment replaces raises nothing. If the rows would raise its fail-safe above the new plan's, the output moves on to the new plan at once.
Without that last part, one cut in eight still gave 1.5 kW for an instant. Keeping the old fail-safe under the old revision was tried, and is no value that the reference gives.
The first booklet that waits is kept. If each later one took its place, streams of facts and rows together could keep them all out.

Holding the bundle back at the keepers until the plan had begun was rejected. It does nothing for an area that is cut off.

**Tests.** `rows_wait_for_a_change_that_was_saved_before_them_and_the_plan_that_it_replaces_raises_nothing`, `rows_that_are_saved_just_after_a_tag_raise_neither_its_inverter_nor_that_ones_failsafe`, and the story `later_schedule_overtakes_a_tag_after_a_cut`.

**Cost.** Rows that are saved just after a fact wait for that fact's plan to begin, which takes up to 1.5 s while a host is dead. A bundle has one more number.

**Left.** The other order is [a bug of its own](a-deleted-tag-overtakes-a-lower-schedule.md).
