# A schedule that ends each day at 23:59 has gaps

**How it showed.** Such a file was saved with no row for a minute of each day. One of whole months had none for each month's last day.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** `ends_just_short` is waived if any two rows meet, and does not look for a gap of a day.

**Not fixed.** The story `schedule_that_ends_each_day_at_2359_has_gaps` shows it.
