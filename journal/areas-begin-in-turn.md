# The areas begin a change in turn

**The problem.** Once [lateness added no traffic](bugs/deploy-on-a-calm-grid-sets-off-a-storm.md), a deploy to 300 controllers on six cores broke no promise, but still cost about 3,000 inverter-seconds of fail-safe.
All 3,000 gateways checked a seal, began a second plan and checked in with four hosts within one moment. That is several seconds of the cores that were spare.

**Options.**

1. **Each host paces its own gateways.** A pole has some twenty, and cannot know that every other pole is doing the same. Not built.
2. **Each scope waits for a random time.** That would delay a fact for one feeder too. Not built.
3. **The keeper paces it.** Only it knows how large a change is. It already tells each area when the change has begun, so it now does that in turn, at 0.7 ms for each gateway. This was chosen.

The turns use only what is left of the 1.5 s that delivery may take, and 0.5 s more, since delivery is slowest when turns are most needed. A change of one area does not wait at all.
A scope that spans areas still begins together, since a note of the new plan is a sign that it has begun.

The turns now [quicken while gateways keep up](cheap-changes.md#turns).

**Test.** `the_areas_of_a_large_grid_begin_a_change_in_turn`.

**Cost.** No bytes. A deploy to a large grid is in force up to about 1.8 s later. If every keeper dies during the turns, some areas stay on the old revision until they see a sign of the new one, as they could before if a word was lost.
