# Late local time in the hour that comes twice is taken for new

**Found by** the engineer (a model) who fixed a bug of the same kind. A tester (a model) who wrote none of the code showed it on `02399a4e`.

**How it showed.** An MQTT report with a local time that arrives an hour late, in the hour that comes twice, is used as if it were new.

**Cause,** by that engineer's account. A local time that comes twice is taken for the later, unless that is in the future.

**Fix.** Open.

**Test.** The story [`late_local_time_in_the_hour_that_comes_twice_is_taken_for_new`](../../testbed/checks/bugs/tests/readings/late_local_time_in_the_hour_that_comes_twice_is_taken_for_new.py).
