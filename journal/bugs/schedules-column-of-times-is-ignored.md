# A schedule's column of times is ignored

**How it showed.** Rows for noon were saved for midnight, with no warning.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Of the columns `from`, `start` and `time`, the first is taken and the others are ignored.

**Not fixed.** The story `schedules_column_of_times_is_ignored` shows it.
