# Three faults that the fixes of R2, R3 and R6 brought

**How it showed.** With no leader, a historian that started saw nothing. A new bus with no meter kept an alarm active for ever, and an alarm
that was kept so swallowed a later sag of another bus. And 400 toggles with long rows were all invalid.

**Found by** a tester.

**Cause.** A program's text could not be read once it had `not_current` beside it. A reading that had never been had counted as lost. An
active alarm was never raised again. And questions were split by the number of their points, and not by the length of their keys.

**Fix.** The client reads the text whatever is beside it. Only a reading that the historian has once had can be lost. An alarm that was
active only for a lost reading is raised again if it is seen while that reading is still lost. Questions are split by length too.

**Cost.** The historian's file of readings names every device that has been read.

**Test.** `clients_leave_a_keeper_that_is_cut_off_and_with_no_other_its_answers_say_so`, `a_new_bus_with_no_meter_is_no_lost_reading`,
`an_alarm_that_is_held_for_a_silent_sensor_is_raised_again_for_another_bus` and `points_with_long_keys_are_spread_over_more_questions`. The
three first cases say OK.
