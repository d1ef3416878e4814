# A returning gateway set a latch by a plan that it knew to be old

**How it showed.** Every host had had a tag for 5 s. The old plan set the tagged device's `kept` latch, and took a battery from 0 to -10 kW.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** The hosts' warning held back only `hold` commands and values that rise.

**Fix.** It holds back whatever would move an output or a state that has lapsed. So does the wait for a schedule.

**Tests.** `a_state_that_has_lapsed_is_not_set_by_a_plan_that_is_known_to_be_old`, and the story `a_returning_gateway_sets_a_latch_by_the_old_plan`.

**Cost.** None.
