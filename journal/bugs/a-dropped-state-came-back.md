# A dropped state, or a trip that had been reset, came back

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** A state that was not `kept` was dropped and declared again while one gateway was cut off. That gateway went on from its old row, and gave full power for good.
And a latch that ceased to be `kept`, was reset, and became `kept` again had its old trip back after a restart.

**Cause.** Assignments listed only the drops of `kept` states. A state that ceased to be `kept` left its last row behind, in every copy.

**Fix.** Assignments list the drops of all states and timers. A gateway whose state is no longer `kept` resets that row as soon as the state leaves it.

I first had the keepers void the rows when the word `kept` went. An existing test showed that to be wrong: a gateway that is down throughout has seen no reset, and would lose a trip.

**Cost.** A deploy that drops any state or timer makes every slice new, and adds about 9 bytes to every assignment for good. That includes one which changes a timer's time.

**Tests.** The story `a_dropped_state_that_is_not_kept_comes_back`, and `a_trip_that_is_reset_while_its_state_is_not_kept_stays_reset`.
