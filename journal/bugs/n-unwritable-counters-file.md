# A `counters` file that could not be written stopped every start

**How it showed.** A controller whose `counters` file was on a read-only mount exited at each start. A gateway did the same.

**Found by** a tester.

**Cause.** Any error in starting the watchers ended the process.

**Fix.** A `counters` file or a metrics port that cannot be had is logged, and done without.

**Cost.** It is not tried again until the next start.

**Test.** `a_counters_file_that_cannot_be_written_stops_no_start`. The first case now passes.
