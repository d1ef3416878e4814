# A fact made the rules drop a gateway that was still heard

Found by a tester (a model) who wrote none of the code, on real processes: row V2 of the list of a79917ef. A gateway could send and not receive. Its `optional` 1.08 pu kept its feeder cut,
until an unrelated fact was saved. The other inverters then got full power for good.

**Cause.** The new plan learned that a missing gateway lived only from its reply to a call, and this one heard no call.

**Fix.** A controller that has an urgent frame from a gateway tells its parts of every other plan. One that has never had a frame of that gateway takes it to be alive and to lack the plan,
so whatever could depend on it fails safe (`hear_under_another_plan`). A gateway that gets no answer sends such frames to every host twice a second, even once the old plan has been forgotten.
Comparing the two plans' counts of missing gateways was not chosen, since a plan that adds a dead gateway raises that too.

**What failed.** At first any frame counted, and `a_gateway_that_has_long_been_late_is_not_doubted_afresh_after_a_change` had a fail-safe of 2.2 s at each change.
A note that took over 800 ms is no sign of life here either.

**Test.** `a_gateway_that_is_heard_only_under_another_plan_is_not_taken_for_dead`.

**Cost.** That feeder is in fail-safe until the gateway gets the plan or falls silent, as the manual says.

**Left.** The controller that answers must hear the gateway itself. One that a deploy has moved to wholly other hosts still counts as dead.
