# The historian stored some periods twice, and so counted their energy twice

**How it showed.** `history_and_alarms_come_through_failures` found 0.8% more energy than the plant had offered, in 4 of 20 runs. Two periods of each of one pole's gateways were stored twice, 2 s apart.

**Found by** CI.

**Cause.** The historian was killed after it had stored those periods, and before it had saved its cursors at the end of the round. Rounds had become longer, since they now wait for slow pages.
It looks for a period that it has already only in the minute that the period is dated to, and the date had moved. A gateway took one question that came over 3 s late, probably held up while its pole restarted, for a clock that had been set back.

**Fix.** The cursors are saved with each batch. The minute is noted first, so a crash between the two is made good from the batch itself.
A review found two gaps in that. A crash before a late batch was stored took the minute's earlier batch for it, which could set a cursor back to a gateway's earlier boot. And a second crash forgot what the first had left.
So the note also says which batch of the minute it is, and the cursors are saved as soon as they are made good.
A gateway believes an earlier time only once every question for 10 s has told it.

**Cost.** The historian writes `storing.json` for each batch. After its clock is set back, one more minute can be dated by the old time.

**Test.** `a_period_is_not_stored_again_after_a_crash_though_its_gateway_has_been_told_another_time` and `questions_that_were_held_up_move_no_period_but_a_clock_that_stays_set_back_is_followed`.
With the fix, `history_and_alarms_come_through_failures` passed 20 runs of 20, four at a time on a busy machine.
Then `a_crash_before_a_late_batch_is_stored_takes_no_cursor_back_to_an_earlier_boot` and `a_second_crash_does_not_forget_the_batch_that_the_first_left_without_its_cursors`.
