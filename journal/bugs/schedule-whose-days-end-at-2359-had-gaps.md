# A schedule whose days ended at 23:59 was saved with gaps

**How it showed.** Rows for 00:00 to 12:00 and 12:00 to 23:59 left no row for a minute of each day. Months that ended with their last date left none for that day.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Gaps were let pass if any two rows met, on the guess that such an author knows what `until` means. But 23:59 is how people write the end of a day.

**Fix.** An end that is written as 23:59, or as a month's last date in a row of over a week, refuses the file if the next row begins a minute or a day later. At first a row of any length did, and a second tester (a model) showed that this refused a day off. A week that ends on its last date is not caught, since to leave Sundays out looks the same.

**Cost.** A gap of that kind which is meant needs a row of `none`.

**Tests.** `a_row_that_ends_with_the_last_minute_of_its_day_or_the_last_date_of_its_month_is_refused_though_others_meet`, and the story `schedule_that_ends_each_day_at_2359_has_gaps`.
