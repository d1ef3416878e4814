# A deaf area's timer did without readings that the others had

**Found by** the author of [the fix for required readings](a-deaf-area-lifted-the-cut-of-its-timer.md), a model, who played that story with `optional` ones.

**How it showed.** A grid-wide timer had ended on a high voltage in another area. Its own area then could send but not receive. After 2 s the other areas had full power, by rule, for as long as the fault lasted.

**Cause.** The root's twin in that area gave the others up, and so reset the timer. That is right if they are dead, and it cannot tell. The real root heard both the high voltage and the timer's 0.

**Fix.** Frames mark what rests on a state that has obeyed such an answer, and say how many gateways that lacked (`Strays`). A gateway whose own answer lacks fewer knows that they are alive.
It lets such a command confirm the last one for a lease, and then fails safe.

**Tests.** `an_area_that_can_send_but_not_receive_lifts_no_cut_of_its_timer_elsewhere`. `a_timer_that_does_without_a_dead_area_costs_no_failsafe_when_that_returns` guards its cost.

**Cost.** A few bytes in frames, only while a state does without a site. When that site returns, an output that reads the state at another gateway cannot change until the state has heard of it, which takes a round of the scope.

**A second case.** Counts are compared only within one scope, so a state whose commands were in another scope than its row was not marked, and its cut was lifted.
The compiler now puts the row in the scope of its commands, if that has `optional` readings at another site. It costs a larger scope only in such programs.
The test is `an_area_that_can_send_but_not_receive_lifts_no_cut_of_its_state_in_another_scope`, which was expected to fail and is otherwise unchanged.
