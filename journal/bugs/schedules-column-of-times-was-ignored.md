# A schedule's column of times of day was ignored

**How it showed.** A file had its dates under `start` and its times under `time`. Its rows for noon were saved for midnight.

**Found by** a tester (a model) who wrote none of the code.

**Cause.** Columns that are not needed are ignored, and a bare date means midnight.

**Fix.** A row is refused if it starts with a bare date, and has a time of day in a column that is not read, and whose name suggests one. At first any name would do, which refused a column `duration`. To refuse a second column with one of the names for `from` would have missed `from time`, and refused sound files.

**Cost.** None. **Tests.** `a_time_of_day_in_a_column_of_its_own_is_not_ignored`, and the story `schedules_column_of_times_is_ignored`.
