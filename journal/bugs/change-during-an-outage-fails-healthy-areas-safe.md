# A change during an outage failed the healthy areas safe

A tester (a model) who wrote none of the code found it: row F1 of the list of a79917ef.

**How it showed.** A program caps a grid-wide total of `optional` readings. One area is dark, and the others rightly go on without it. An operator adds a bus to the dark area,
or an area that is not yet installed. From the new plan's deadline every healthy device was in fail-safe, for as long as the outage lasted.

**Cause.** A gateway doubts a new plan that has more gateways behind unheard sites than an old plan has, since [a living site may lack the plan](n-new-plan-lacks-a-living-site.md).
But the counts of two plans are of different sets. The count also rises when the new plan merely has more behind a site that is dead in both. The doubt kept the old plan running, and that kept the doubt fresh.

**Fix.** The old plan now says what the count only hinted at. A gateway that is heard under its new plans marks its frames of the old one with its assignment's revision, `left_for`, and each part passes on the least.
An old plan all of whose gateways have left for the new one casts no doubt on it, and so ends. The field is in the frame's block for added fields: an earlier build drops it, and then behaves as before.

**Not built.** Counting the gateways that are reached, in place of those that are not, fails in the same way when a deploy deletes a healthy one. A digest of the unheard sites cannot say whether one set holds another, and a hub does not know the sites behind a child.

**Still so, on purpose.** If a deploy moves a living gateway to hosts that are all dark, the old plan hears it and the new one cannot. What depends on its readings then fails safe, and does not go on without them.

**Tests.** `a_bus_that_is_added_to_a_dark_area_costs_the_other_areas_nothing` and `a_program_that_begins_to_read_a_dark_area_costs_the_other_areas_nothing`.

**Cost.** About four bytes in each frame of a plan that has been replaced. No time.
