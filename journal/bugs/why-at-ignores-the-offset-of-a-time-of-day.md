# `why --at` drops the offset of a time of day

**How it showed.** `--at 08:02:49-01:00` was answered for a time an hour away.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 3.

**Cause,** by reading. It is parsed as a `civil::Time`, which discards an offset.

**Fix.** A time of day with an offset is the last such moment.

**Test.** `a_past_minute_has_its_rule_or_the_cause_of_its_failsafe_or_is_a_gap`, and the story `why_at_ignores_the_offset_of_a_time_of_day`, in `testbed/checks/bugs`.

That story was void in the first hour of a day in UTC, which failed CI then. It took any refusal for a fix, and in that hour the bug can show as one. It now needs the right answer, at any hour.
