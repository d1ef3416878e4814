# Late local time in the hour that comes twice is taken for new

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** An MQTT report with a local time that arrives an hour late, in the hour that comes twice, is used as if it were new.

**Cause,** by that engineer's account. A local time that comes twice is taken for the later, unless that is in the future.

**Fix,** in part. Of a time's two meanings, the driver takes the one that leaves the message about as late as that meter's last. So a logger that was an hour late before the clocks went back stays so (`a_logger_that_is_an_hour_late_stays_so_in_the_hour_that_comes_twice`).

**Left.** The story's driver starts within that hour, and has no earlier message. It gets the very same bytes, at the same time, from a logger that is an hour late and from a meter that is prompt. To take the earlier would ignore every prompt meter's over-voltage for up to an hour, which is the worse of the two. A timestamp with its offset has no such doubt.

**Test.** The story [`late_local_time_in_the_hour_that_comes_twice_is_taken_for_new`](../../testbed/checks/bugs/tests/readings/late_local_time_in_the_hour_that_comes_twice_is_taken_for_new.py).
