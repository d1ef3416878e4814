# A viewer's listing of a long schedule aborts one leader after another

**How it showed.** Keepers of 512 MB saved 950,400 rows for one inverter, within every limit. `schedule envelope --of i1` aborted two leaders, and nothing could then be saved.

**Found by** a tester (a model) who wrote none of the code, on `69d6cc7b`. Suggested rank: 2.

**Cause,** by reading. The listing expands the whole timetable, with a map of strings for each row, and has no limit or pages.

**Fix.** Not yet fixed.

**Test.** The story `a_viewers_listing_of_a_long_schedule_aborts_each_leader`, in `testbed/checks/bugs`.
