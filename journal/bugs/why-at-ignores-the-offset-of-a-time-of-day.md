# `why --at` drops the offset of a time of day

**How it showed.** `--at 08:02:49-01:00` was answered for a time an hour away.

**Found by** a tester (a model) who wrote none of the code, on `a79917ef`. Suggested rank: 3.

**Cause,** by reading. It is parsed as a `civil::Time`, which discards an offset.

**Fix.** Not yet fixed.

**Test.** The story `why_at_ignores_the_offset_of_a_time_of_day`, in `testbed/checks/bugs`.
