# A master that wrote off on each scan could never read the stop point

**How it showed.** It was invalid in 12 scans of 12, on a healthy cluster.

**Found by** a tester (a model) who wrote none of the code, on `42d31898`.

**Cause.** Each confirmed off made the point invalid until the next poll, in case someone else's stop kept it on.

**Fix.** An off has just read which stops are in force, so the point takes its value from that.

**Test.** `after_an_off_the_point_says_whether_anyones_stop_is_left`, and the story `scanned_off_keeps_the_stop_point_invalid`, in `testbed/checks/bugs`.
