# Rows that began a second late left gaps

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** A retailer writes its intervals as 14:00:01 to 14:30:00. Such a file was saved with no word, and at each boundary the inverter was written its fail-safe for a second.

**Cause.** The check for rows that just miss each other looked for a round time only where the next row begins.

**Fix.** It looks at both edges of the gap, so such a file is refused like one whose rows end at 14:29:59. Closing the gap unasked would guess at what the author meant.

**Cost.** A file with such gaps on purpose needs rows of `none` for them.

**Tests.** `rows_that_begin_just_after_the_last_are_refused`, and the story `schedule_rows_that_begin_a_second_late_leave_gaps`.
