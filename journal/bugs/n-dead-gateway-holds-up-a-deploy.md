# One dead gateway held a deploy up for 10 s

**How it showed.** A deploy brought a gateway that was off into a larger scope. Every device of that scope stayed on the old
program for 10 s, where promise 1 allows 5.

**Found by** a tester.

**Cause.** An output waited 10 s for a new plan to cover as many gateways as the old.

**Fix.** It waits 4.3 s. It waits longer, up to 10 s, only while more gateways keep joining the new plan.

**Cost.** If part of a scope was over 4.3 s behind the rest in getting a new plan, the rest acted as if that part were down.
That has [since been fixed](n-half-delivered-revision.md).

**Test.** `a_new_plan_that_lacks_a_dead_gateway_is_in_force_within_five_seconds_unless_others_are_still_joining`. The first case
now passes.
