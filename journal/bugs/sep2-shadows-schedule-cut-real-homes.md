# A shadow's schedule cut real homes by IEEE 2030.5

**Found by** a tester (a model) who wrote none of the code, on `d9c0dde5`.

**How it showed.** Rows that only a shadow declared were published as future controls, and held a home at 0 W. So were those of a schedule that a deploy had dropped.

**Cause.** The driver published any timetable in the gateway's booklet that had a column named like an output. Rows outlast programs by design.

**Fix.** A column is published only if a program in force declares it, in that schedule and at that table, and sets that output of that device. So one team's schedule cannot cut an output that only another's program has, either.

**Cost.** A schedule that was declared in one program, for an output of another, is no longer published.

**Tests.** The story `a_shadows_schedule_cuts_real_homes`, and `a_schedule_is_published_ahead_only_where_it_tightens_the_default`, which drops the schedule and rolls that back.
