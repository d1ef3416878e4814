# A step of the historian's calendar cleared an alarm, held one back, or deleted the history

**How it showed.** Put back 30 s, it cleared an alarm whose sensor then died. Put back ten minutes, it kept an over-voltage from being raised. A year ahead for 8 s, it deleted every minute on disk.

**Found by** a tester.

**Cause.** Times from the calendar were compared across the step, and it alone decided what had expired.

**Fix.** A reading's loss is dated after every alarm that is active. A condition whose wait began in the future waits afresh. A date expires only when there are as many later dates on disk as are to be kept.

**Cost.** After days with no record, old dates stay for that much longer. Minutes that are fetched while the calendar is wrong still bear the wrong time.

**Test.** `a_calendar_that_is_put_back_holds_back_no_alarm_and_clears_none` and `a_calendar_that_is_far_ahead_removes_only_what_later_dates_have_replaced`.
