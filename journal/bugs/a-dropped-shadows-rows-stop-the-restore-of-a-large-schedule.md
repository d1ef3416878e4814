# A dropped shadow's rows stop the restore of a large schedule

**Found by** a tester (a model) who wrote none of the code.

**How it showed.** One row of another schedule was saved for a shadow, which was then dropped. After a loss of every keeper, `restore` ended with "Repeat the restore" each time, and the later envelopes of the program in force were missing. With the shadow kept, all were restored.

**Cause.** Rows beyond 8 MB follow a restore as ordinary saves, which must be declared by the program or the shadow, and fit its columns and ranges. Rows outlast those. `restore` stops at the first save that is refused, and so also skips signing revocations again and the oldest records.

**Fix.** Only rows that a save would take are split off to follow the restore. The rest go with the restore itself. That also keeps the later rows of a device that has left the grid, which were dropped in silence.

**Tests.** `a_restore_in_several_requests_brings_rows_that_could_no_longer_be_saved`, and the story `a_dropped_shadows_rows_stop_the_restore_of_a_large_schedule`.

**Left.** Such rows count against the size of one request.
